package plan

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// newPrimitive returns an immutable function, called on NULL too, that implements a piece of syntax.
func newPrimitive(name string, result types.Type, compute func(arguments []types.Value) types.Value) *builtin.Function {
	return &builtin.Function{Name: name, Result: result, CalledOnNull: true,
		Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) { return compute(arguments), nil }}
}

var (
	notFunction = newPrimitive("NOT", types.Bool, func(arguments []types.Value) types.Value {
		if arguments[0].IsNull() {
			return types.Null
		}
		return types.NewBool(!arguments[0].Bool())
	})
	isNullFunction    = newNullTest("IS NULL", true)
	isNotNullFunction = newNullTest("IS NOT NULL", false)
)

// newNullTest returns a test that a record passes only if all its fields do.
func newNullTest(name string, expectsNull bool) *builtin.Function {
	return newPrimitive(name, types.Bool, func(values []types.Value) types.Value {
		if record := values[0].Record(); record != nil {
			values = record.Values
		}
		return types.NewBool(!slices.ContainsFunc(values, func(value types.Value) bool {
			return value.IsNull() != expectsNull
		}))
	})
}

func newBooleanTest(test pg_query.BoolTestType) *builtin.Function {
	name := strings.ReplaceAll(test.String(), "_", " ")
	expectsTrue := strings.HasSuffix(name, "TRUE")
	expectsNull := strings.HasSuffix(name, "UNKNOWN")
	isNegated := strings.Contains(name, " NOT ")
	return newPrimitive(name, types.Bool, func(values []types.Value) types.Value {
		return types.NewBool((values[0].Bool() == expectsTrue && values[0].IsNull() == expectsNull) != isNegated)
	})
}

// isDistinctFunction takes two values and the result of comparing them with =.
var isDistinctFunction = newPrimitive("DISTINCT", types.Bool, func(values []types.Value) types.Value {
	return types.NewBool(!values[2].Bool() && !(values[0].IsNull() && values[1].IsNull()))
})

// newExtremum returns GREATEST or LEAST, which ignore NULL.
func newExtremum(name string, t types.Type) *builtin.Function {
	requireComparable(t, "ordering")
	sign := 1
	if name == "LEAST" {
		sign = -1
	}
	evaluate := func(c *builtin.Context, values []types.Value) (extremum types.Value, _ error) {
		for _, value := range values {
			if order, err := c.CompareValues(value, extremum); err != nil {
				return types.Null, err
			} else if !value.IsNull() && (extremum.IsNull() || order*sign > 0) {
				extremum = value
			}
		}
		return extremum, nil
	}
	return &builtin.Function{Name: name, Result: t, CalledOnNull: true, Eval: evaluate}
}
