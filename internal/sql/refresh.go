package sql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/sqltxn"
)

// runConcurrentRefresh runs REFRESH MATERIALIZED VIEW CONCURRENTLY. Its table lock excludes only other refreshes and DDL.
func (s *Session) runConcurrentRefresh(st *step, node *pg_query.Node) (completion, error) {
	outcome := newCompletion(ddl.GetTag(node))
	if err := s.txn.CheckWritable(outcome.command); err != nil {
		return outcome, err
	} else if err := s.refreshCatalog(0); err != nil {
		return outcome, err
	}
	request := &ddl.Request{Context: s.execution, Statement: node, RunQuery: s.newQueryRunner(st),
		UseQueryTables: func(query *exec.Statement) error { return s.txn.UseTables(sqltxn.ListPlanLocks(s.getCatalog(), query)) }}
	// The previous holder of the lock may have replaced the view.
	for lockedOID := schema.OID(0); ; {
		request.Environment = s.executor.NewEnvironment(st.prepared.statement.Source)
		view, err := s.engine.schemaChanges.ResolveConcurrentRefresh(request)
		if err != nil {
			return outcome, err
		} else if view.OID == lockedOID {
			s.txn.Schema.RecordUse(view.OID)
			if s.execution.Depth > 0 {
				err = s.executor.CheckRelationsUnused(outcome.command, []schema.OID{view.OID})
			}
			if err != nil {
				return outcome, err
			}
			return outcome, ddl.RefreshConcurrently(request, view)
		}
		lockedOID = view.OID
		if err := s.acquireTableLock(sessionlock.NewTableLock(view.OID, sessionlock.Exclusive), s.txn.NewLockOptions(false)); err != nil {
			return outcome, err
		} else if err := s.beginStatement(sqltxn.StatementStart{MayWrite: true}); err != nil {
			return outcome, err
		}
	}
}
