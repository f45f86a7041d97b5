package plan

import (
	"cmp"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// BoundValue is one value of a schema.PartitionBound.
type BoundValue struct {
	types.Value
	// infinity is -1 for MINVALUE and 1 for MAXVALUE.
	infinity int
}

// Compare orders two values of one key column.
func (v BoundValue) Compare(other BoundValue) int {
	if v.infinity != 0 || other.infinity != 0 {
		return cmp.Compare(v.infinity, other.infinity)
	}
	return types.Compare(v.Value, other.Value)
}

// Bound is an evaluated schema.PartitionBound.
type Bound struct{ Values, From, To []BoundValue }

// EvaluateBound parses the values of bound.
func EvaluateBound(environment *Environment, bound *schema.PartitionBound) (Bound, error) {
	evaluate := func(text string) BoundValue {
		if infinity := slices.Index([]string{schema.MinimumBound, schema.NullBound, schema.MaximumBound}, text); infinity >= 0 {
			return BoundValue{infinity: infinity - 1}
		}
		scope := NewScope(environment).newDetachedScope()
		value := pgerror.Must(scope.CompileExpression(pgerror.Must(parse.ParseExpression(text))))
		return BoundValue{Value: pgerror.Must(value.Eval(scope.NewState(new(exec.Context))))}
	}
	return catchError(func() Bound {
		return Bound{mapSlice(bound.Values, evaluate), mapSlice(bound.From, evaluate), mapSlice(bound.To, evaluate)}
	})
}

// Overlaps reports whether one row can be within both bounds, neither of which is a default.
func (b Bound) Overlaps(other Bound) bool {
	if len(b.From) > 0 {
		return slices.CompareFunc(b.From, other.To, BoundValue.Compare) < 0 && slices.CompareFunc(other.From, b.To, BoundValue.Compare) < 0
	}
	return slices.ContainsFunc(b.Values, func(value BoundValue) bool {
		return slices.ContainsFunc(other.Values, func(otherValue BoundValue) bool { return value.Compare(otherValue) == 0 })
	})
}

// mayMatch reports whether "key operator operand" can hold for the first key column of a row within b. For the
// operator = and a key of one column, the answer is exact.
func (b Bound) mayMatch(operator string, operand types.Value) bool {
	compare := func(value BoundValue) int { return value.Compare(BoundValue{Value: operand}) }
	allowsLess, allowsGreater := operator[0] == '<', operator[0] == '>'
	allowsEqual := operator[len(operator)-1] == '='
	if len(b.From) == 0 {
		return slices.ContainsFunc(b.Values, func(value BoundValue) bool {
			order := compare(value)
			return !value.IsNull() && (order < 0 && allowsLess || order == 0 && allowsEqual || order > 0 && allowsGreater)
		})
	}
	from, to := compare(b.From[0]), compare(b.To[0])
	return (allowsGreater || from < 0 || from == 0 && allowsEqual) && (allowsLess || to > 0 || to == 0 && len(b.To) > 1 && allowsEqual)
}
