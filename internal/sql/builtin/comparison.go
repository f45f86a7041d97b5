package builtin

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// comparisonOutcomes holds, for each operator, its result for less, equal and greater.
var comparisonOutcomes = map[string][3]int64{
	"<": {1, 0, 0}, "<=": {1, 1, 0}, "=": {0, 1, 0}, "<>": {1, 0, 1}, ">=": {0, 1, 1}, ">": {0, 0, 1},
}

// comparableFamilies lists the types that compare with one another without a cast.
var comparableFamilies = []string{integerTypes, "float4 float8", "text name", "numeric", "bpchar", "char", "bool",
	"bytea", "uuid", "date", "time", "timestamp", "timestamptz", "interval", "jsonb", "oid", "bit", "varbit", "tsvector",
	"tsquery", "pg_lsn", "inet", "tid", "anyarray", "anyenum"}

func init() {
	for name, outcomes := range comparisonOutcomes {
		compare := func(c *Context, left, right Value) (Value, error) {
			order, err := c.CompareValues(left, right)
			return types.NewInt(outcomes[order+1]), err
		}
		operator := Function{Binary: compare, IsComparison: true, Specialize: specializeComparison}
		for _, family := range comparableFamilies {
			for left := range strings.FieldsSeq(family) {
				for _, signature := range expandSignature(name+"("+left+", T) bool", family) {
					declareIn(operators, signature, operator)
				}
			}
		}
		defineOperator(name+"(record, record) bool", func(c *Context, left, right Value) (Value, error) {
			order, err := compareRecords(c, left.Record(), right.Record())
			return types.NewInt(outcomes[order+1]), err
		})
		if name == "=" || name == "<>" { // These types have no operators for an order.
			declareIn(operators, name+"(xid, xid) bool", operator)
			declareIn(operators, name+"(hstore, hstore) bool", operator)
			defineOperator(name+"(xid, int4) bool", func(c *Context, left, right Value) (Value, error) {
				return compare(c, left, newInt(uint32(right.Int())))
			})
		}
	}
	Define("num_nulls(any...) int4 nonstrict", func(_ *Context, arguments []Value) (Value, error) {
		return newInt(countNulls(arguments)), nil
	})
	Define("num_nonnulls(any...) int4 nonstrict", func(_ *Context, arguments []Value) (Value, error) {
		return newInt(len(arguments) - countNulls(arguments)), nil
	})
}

func specializeComparison(f *Function) error {
	f.IsComparison = f.Name == "=" || f.Name == "<>" || f.Arguments[0].HasOrderedKeys()
	return requireOrdering(f)
}

// requireOrdering specializes a function that compares its first argument, or the elements of that.
func requireOrdering(f *Function) error { return checkOrdering(f.Arguments[0]) }

func checkOrdering(t types.Type) error {
	if !t.IsOrdered() {
		return pgerror.New(pgerrcode.UndefinedFunction, "could not identify an equality operator for type %s", t)
	}
	return nil
}

// compareRecords checks the types of the fields only up to the first pair that differs.
func compareRecords(c *Context, left, right *types.RecordValue) (int, error) {
	for i := range min(len(left.Fields), len(right.Fields)) {
		leftType, rightType := left.Fields[i].Type, right.Fields[i].Type
		if !leftType.Is(rightType) {
			return 0, pgerror.New(pgerrcode.DatatypeMismatch,
				"cannot compare dissimilar column types %s and %s at record column %d", leftType, rightType, i+1)
		}
		if err := checkOrdering(leftType); err != nil {
			return 0, err
		}
		if order, err := c.CompareValues(left.Values[i], right.Values[i]); order != 0 || err != nil {
			return order, err
		}
	}
	if len(left.Fields) != len(right.Fields) {
		return 0, pgerror.New(pgerrcode.DatatypeMismatch,
			"cannot compare record types with different numbers of columns")
	}
	return 0, nil
}

func countNulls(values []Value) (count int) {
	for _, v := range values {
		if v.IsNull() {
			count++
		}
	}
	return count
}
