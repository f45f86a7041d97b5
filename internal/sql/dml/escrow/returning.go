package escrow

import (
	"slices"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// compileReturningAtCommit returns the escrow update of a statement that needs an exclusive lock only for
// its RETURNING list, or nil. If the statement is a whole transaction, that list can be evaluated after the
// commit. It must then consist of plain columns, because no error may follow.
func (p *Plan) compileReturningAtCommit(
	scope *plan.Scope, source *plan.Source, returning []exec.Expr,
) *update {
	e := p.newUpdate()
	for _, expression := range returning {
		ordinals := p.Table.listReadOrdinals(p.FirstSlot, expression)
		if _, isColumn := expression.(*exec.ColumnRef); !isColumn || len(ordinals) != 1 {
			return nil
		}
		e.returnedOrdinals = append(e.returnedOrdinals, ordinals[0])
	}
	exclusiveReason := e.addChanges(p, source, nil)
	if exclusiveReason != "" || p.Table.IsChanging {
		return nil
	}
	hasKey := e.addKeyConjuncts(source.Conjuncts, false)
	if !hasKey || len(e.filters) > 0 {
		return nil
	}
	return e.finishCompiling(scope)
}

// deferReturning leaves the statement's result row to its session. The commit stores the row in committed.
func (e *update) deferReturning(s *exec.State, key []byte, committed *kvrow.Row) {
	key = slices.Clone(key)
	s.GetCommittedRow = func() ([]types.Value, error) {
		row := make([]types.Value, e.table.Layout.Width)
		err := e.fullDecoder.Decode(key, *committed, row)
		values := make([]types.Value, len(e.returnedOrdinals))
		for i, ordinal := range e.returnedOrdinals {
			values[i] = row[ordinal]
		}
		return values, err
	}
}
