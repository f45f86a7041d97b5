package sql

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/sqltxn"
)

// This file implements the parts of executor.Connection that routines use.

// routineNotice is a notice of the running attempt. The client gets it also if the attempt fails for good.
type routineNotice struct {
	severity string
	notice   *pgerror.Error
}

// WriteRoutineNotice implements executor.Connection. Like a row, a notice is held back so that a retry can retract it.
func (c connection) WriteRoutineNotice(severity string, notice *pgerror.Error) error {
	s := c.Session
	s.client.WriteNotice(severity, notice)
	s.notices = append(s.notices, routineNotice{severity, notice})
	if s.txn.Request.HasEndedTransaction {
		s.txn.Request.IsIrreversible = true
	}
	if flushed, written := s.client.GetOffsets(); written-flushed < FlushThresholdBytes {
		return nil
	}
	s.txn.DisableForwarding() // That would have to retract the notices.
	if s.txn.HasSnapshot() {
		if err := s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.FixedSnapshot); err != nil {
			return err
		}
	}
	return s.flushNotices()
}

func (s *Session) flushNotices() error {
	s.notices = nil
	return s.client.Flush()
}

// restoreNotices follows the last attempt of failed.
func (s *Session) restoreNotices(failed *step) {
	if getWrittenOffset(s.client) > failed.start {
		return // Its output has not been retracted.
	}
	for _, kept := range s.notices {
		s.client.WriteNotice(kept.severity, kept.notice)
	}
}

// EndTransaction implements executor.Connection.
func (c connection) EndTransaction(commits bool) error {
	s := c.Session
	if s.replay.isRepeatingStep() { // Its first attempt did not end the transaction, and later messages have relied on that.
		s.txn.Request.IsIrreversible = true
		return sqltxn.ConvertRestart(kv.ErrRestartStatement)
	} else if !commits {
		s.rollBackTransaction()
	} else if err := s.commitTransaction(); err != nil {
		return err
	}
	request := &s.txn.Request
	request.HasEndedTransaction, request.HasCommittedPart, request.IsIrreversible = true, request.HasCommittedPart || commits, true
	return s.flushNotices()
}

// RunUtility implements executor.Connection.
func (c connection) RunUtility(nested *executor.Statement, variables plan.Variables) (result executor.UtilityResult, err error) {
	s, node := c.Session, nested.Node
	defer func(isSingle bool) { s.txn.Request.IsSingleStatement = isSingle }(s.txn.Request.IsSingleStatement)
	s.txn.Request.IsSingleStatement = false
	switch n := node.Node.(type) {
	case *pg_query.Node_VariableShowStmt:
		shown, err := s.computeShow(n.VariableShowStmt)
		return executor.UtilityResult{Columns: shown.columns, Rows: shown.buffered}, err
	case *pg_query.Node_TransactionStmt, *pg_query.Node_CopyStmt, *pg_query.Node_PrepareStmt, *pg_query.Node_ExecuteStmt,
		*pg_query.Node_DeallocateStmt, *pg_query.Node_DeclareCursorStmt, *pg_query.Node_FetchStmt,
		*pg_query.Node_ClosePortalStmt, *pg_query.Node_DiscardStmt:
		return result, pgerror.Unsupported("the SQL statement %s in a function", strings.ToUpper(parse.ListTokens(nested.Text)[0].Text))
	case *pg_query.Node_VacuumStmt:
		if n.VacuumStmt.IsVacuumcmd {
			return result, pgerror.New(pgerrcode.ActiveSQLTransaction, "VACUUM cannot be executed from a function")
		}
	}
	inner := &statement{utility: findUtility(node)}
	inner.Statement.Statement, inner.Variables = nested.Statement, variables
	outcome, err := inner.utility.run(s, &step{prepared: &prepared{statement: inner}})
	return executor.UtilityResult{RowCount: outcome.storedRowCount}, err
}

// fetchStoredRows runs FETCH or MOVE on cursor, which a routine has opened.
func (s *Session) fetchStoredRows(st *step, node *pg_query.FetchStmt, cursor *sqltxn.StoredRows) (completion, error) {
	rows, err := s.txn.Cursors.Fetch(node.Portalname, node.Direction, node.HowMany)
	if err != nil || node.Ismove {
		return completion{command: "MOVE", rowCount: int64(len(rows))}, err
	}
	if st.describesRows {
		s.client.WriteRowDescription(cursor.Columns, nil)
	}
	return s.deliverResult(&result{command: "FETCH", columns: cursor.Columns, buffered: slices.Clone(rows)}, st)
}
