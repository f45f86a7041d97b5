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
	"bytea", "uuid", "date", "time", "timestamp", "timestamptz", "interval", "jsonb", "oid", "xid", "anyarray", "anyenum"}

func init() {
	for name, outcomes := range comparisonOutcomes {
		compare := func(_ *Context, left, right Value) (Value, error) {
			return types.NewInt(outcomes[types.Compare(left, right)+1]), nil
		}
		for _, family := range comparableFamilies {
			for left := range strings.FieldsSeq(family) {
				for _, signature := range expandSignature(name+"("+left+", T) bool", family) {
					declareIn(operators, signature, Function{Binary: compare, IsComparison: true, Specialize: requireOrdering})
				}
			}
		}
		defineOperator(name+"(record, record) bool", func(c *Context, left, right Value) (Value, error) {
			if err := checkSimilarRecords(left.Record().Fields, right.Record().Fields); err != nil {
				return types.Null, err
			}
			return compare(c, left, right)
		})
	}
	Define("num_nulls(any...) int4 nonstrict", func(_ *Context, arguments []Value) (Value, error) {
		return newInt(countNulls(arguments)), nil
	})
	Define("num_nonnulls(any...) int4 nonstrict", func(_ *Context, arguments []Value) (Value, error) {
		return newInt(len(arguments) - countNulls(arguments)), nil
	})
}

func requireOrdering(f *Function) error {
	if !f.Arguments[0].IsOrdered() {
		return pgerror.New(pgerrcode.UndefinedFunction, "could not identify an equality operator for type %s", f.Arguments[0])
	}
	return nil
}

func checkSimilarRecords(left, right []types.Field) error {
	if len(left) != len(right) {
		return pgerror.New(pgerrcode.DatatypeMismatch, "cannot compare record types with different numbers of columns")
	}
	for i := range left {
		if !left[i].Type.Is(right[i].Type) {
			return pgerror.New(pgerrcode.DatatypeMismatch, "cannot compare dissimilar column types %s and %s at record column %d",
				left[i].Type, right[i].Type, i+1)
		}
	}
	return nil
}

func countNulls(values []Value) (count int) {
	for _, v := range values {
		if v.IsNull() {
			count++
		}
	}
	return count
}
