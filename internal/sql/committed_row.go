package sql

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// committedRow is the result of an UPDATE ... RETURNING that is known only after the commit.
type committedRow struct {
	columns []exec.Column
	// getValues is exec.Context.GetCommittedRow, or nil if there is no such row.
	getValues func() ([]types.Value, error)
}

// acceptsCommittedRow reports whether nothing but the client consumes the rows of plan, after the commit.
func (s *Session) acceptsCommittedRow(st *step, plan *compiledPlan) bool {
	isWholeTransaction := st.isSingleStatement && s.transaction.phase == phaseImplicit
	sendsAllRows := st.maxRows == 0 && st.copyOut == nil
	return isWholeTransaction && sendsAllRows && plan.Command == "UPDATE" && len(plan.Mutations) == 1
}

// takeCommittedRow returns the row that the statement which has just run left for after the commit.
func (s *Session) takeCommittedRow(plan *compiledPlan) committedRow {
	row := committedRow{plan.Columns, s.execution.GetCommittedRow}
	s.execution.AcceptsCommittedRow, s.execution.GetCommittedRow = false, nil
	return row
}

func (s *Session) writeCommittedRow(st *step, row committedRow) error {
	if row.getValues == nil {
		return nil
	}
	values, err := row.getValues()
	if err != nil {
		return pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot decode the committed row: %v", err)
	}
	return writeCommittedResult(func() { s.client.WriteRow(&s.execution.Env, row.columns, st.formats, values) })
}

// writeCommittedResult calls write, which encodes the result of a statement that has committed. It converts a raised
// error to 40003, because any other SQLSTATE would tell the client that nothing has committed.
func writeCommittedResult(write func()) error {
	if err := pgerror.Catch(write); err != nil {
		return pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot send the result after the commit: %v", err)
	}
	return nil
}
