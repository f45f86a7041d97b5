package executor

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// arguments are those of EXECUTE. They are a part of its statement: their effects select how that begins, and a restart
// discards their reads and writes.
type arguments struct {
	// scope is nil if there are none.
	scope       *plan.Scope
	expressions []exec.Expr
}

func (a arguments) getEffects() Effects {
	if a.scope == nil {
		return 0
	}
	return convertCallEffects(a.scope.GetCallEffects())
}

func (a arguments) evaluate(c *exec.Context) (values []types.Value, err error) {
	state, values := a.scope.NewState(c), make([]types.Value, len(a.expressions))
	for i, expression := range a.expressions {
		if values[i], err = expression.Eval(state); err != nil {
			return nil, err
		}
	}
	if c.Statement.Writes { // It does not expect rows that change after its start. As in PostgreSQL, a query keeps its view.
		c.Txn.SetVisibleWrites(c.Txn.Savepoint())
	}
	return values, nil
}
