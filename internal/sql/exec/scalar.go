package exec

import "regionsql/internal/sql/types"

// Scalar evaluates a statement of the form SELECT expression without a cursor. One goroutine uses it at a time.
type Scalar struct {
	output Expr
	state  *State
}

// NewScalar returns nil unless st has that form, and no subquery.
func (st *Statement) NewScalar() *Scalar {
	if st.Root != SingleRow || len(st.Outputs) != 1 || len(st.Accesses) > 0 || Contains(st.Outputs[0], isSubquery) {
		return nil
	}
	return &Scalar{st.Outputs[0], NewState(nil, st.Layout)}
}

// Eval returns the value for parameters.
func (e *Scalar) Eval(c *Context, parameters []types.Value) (types.Value, error) {
	s := e.state
	s.Context, s.Parameters, s.memoryUsed = c, parameters, 0
	s.execution++
	return e.output.Eval(s)
}
