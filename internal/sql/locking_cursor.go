package sql

import (
	"math"

	"regionsql/internal/kv"
	"regionsql/internal/sql/types"
)

// isLockingQuery reports whether p locks rows and changes none.
func (p *prepared) isLockingQuery() bool {
	return p.plan.HasLockingClause && len(p.plan.Mutations) == 0 && p.statement.Node.GetSelectStmt() != nil
}

// startLockingCursor starts the locking query p, of which the caller sends the first sentCount rows at once.
//
// A first run locks all rows, and is the result if it ends within sentCount. A query with volatile calls must run
// only once, and omits it. The other run has a plan that skips, at each fetch, the rows that the transaction has
// meanwhile updated or deleted, as PostgreSQL does.
func (s *Session) startLockingCursor(p *prepared, values []types.Value, sentCount int64) (result, error) {
	if !p.plan.HasVolatileCalls {
		r, err := s.startPlan(p, p.plan.Statement, values, false)
		if err == nil && sentCount > 0 {
			err = r.bufferRows(s.execution.MemoryLimit)
		}
		if err != nil || r.cursor == nil && int64(len(r.buffered)) <= sentCount {
			return r, err
		}
		if _, err := skipRows(&r, math.MaxInt64); err != nil {
			return r, err
		}
	} else if s.execution.Txn.LocksReads() && p.plan.HasRepeatableRoot() {
		// This retry would fail again if a row changed before its fetch.
		r, err := s.startPlan(p, p.plan.Statement, values, false)
		if err == nil {
			err = r.cursor.SkipRemainingRows()
		}
		r.close()
		if err != nil {
			return r, err
		}
	}
	compiled, err := s.executor.CompileForFetches(p.plan)
	if err != nil {
		return result{}, err
	}
	if err := s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.FixedSnapshot); err != nil {
		return result{}, err
	}
	s.txn.HasSuspendedQueries = true
	return s.startPlan(p, compiled, values, true)
}
