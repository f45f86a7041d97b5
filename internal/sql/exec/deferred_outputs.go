package exec

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// DeferredOutputs is the part of a select list that a cursor computes when a row is fetched, under the settings of
// that moment, although it may have read the row earlier. For `SELECT id + 1, created_at::date`, Cursor.Next returns
// the inputs (id + 1, created_at), and ComputeRow applies the cast. It reads no table, and so needs no snapshot.
type DeferredOutputs struct {
	state   *State
	inputs  []Expr
	outputs []Expr
	// inputRow is the argument of the running ComputeRow.
	inputRow []types.Value
}

// deferredInput reads a value of DeferredOutputs.inputRow.
type deferredInput struct {
	Operation
	owner *DeferredOutputs
	index int
}

func (e *deferredInput) Eval(*State) (types.Value, error) { return e.owner.inputRow[e.index], nil }
func (e *deferredInput) getLabel() string                 { return "input" }

// DeferOutputs makes Next return the input rows of the result, which stays valid after Close. It returns nil, and
// changes nothing, if no output depends on a setting. It requires Statement.CanReadAhead.
func (c *Cursor) DeferOutputs() *DeferredOutputs {
	if !slices.ContainsFunc(c.outputs, isDeferrable) {
		return nil
	}
	d := splitOutputs(c.outputs)
	d.state, c.outputs, c.row, c.hasDeferredOutputs = c.state, d.inputs, make([]types.Value, len(d.inputs)), true
	return d
}

func splitOutputs(outputs []Expr) *DeferredOutputs {
	d := new(DeferredOutputs)
	for _, output := range outputs {
		isInput := !isDeferrable(output)
		d.outputs = append(d.outputs, Rewrite(output, func(e Expr) Expr {
			if _, isColumn := e.(*ColumnRef); !isInput && !isColumn && !readsSnapshot(e) {
				return nil
			}
			d.inputs = append(d.inputs, e)
			return &deferredInput{NewOperation(e.Type()), d, len(d.inputs) - 1}
		}))
	}
	return d
}

// canDeferSideEffects reports whether st has none, or only calls of set_config in outputs that are deferred as a whole.
func (st *Statement) canDeferSideEffects() bool {
	runsBeforeFetch := func(e Expr) bool {
		call, isCall := e.(*Call)
		return readsSnapshot(e) || isCall && !call.Function.IsRepeatable() && call.Function.Name != "set_config"
	}
	return st.UnrepeatableCallCount == 0 || st.HasRepeatableRoot() &&
		!slices.ContainsFunc(st.Outputs, func(output Expr) bool { return Contains(output, runsBeforeFetch) })
}

// isDeferrable excludes an output with a conditional subquery, because an input is evaluated for every row.
func isDeferrable(output Expr) bool {
	return FollowsSettings(output) &&
		!Contains(output, func(e Expr) bool { return IsConditional(e) && Contains(e, readsSnapshot) })
}

func readsSnapshot(expression Expr) bool {
	if once, isOnce := expression.(*Once); isOnce {
		return readsSnapshot(once.Arguments[0])
	}
	return GetOwnEffects(expression).HasAny(builtin.ReadsTables)
}

// ComputeRow returns the result row for inputRow, a row of Cursor.Next.
func (d *DeferredOutputs) ComputeRow(inputRow []types.Value) (row []types.Value, err error) {
	defer pgerror.RecoverRaised(&err)
	d.inputRow, row = inputRow, make([]types.Value, len(d.outputs))
	return row, d.state.evalInto(row, d.outputs)
}
