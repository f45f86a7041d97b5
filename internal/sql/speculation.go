package sql

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
)

// An INSERT that is a whole transaction may assume that its keys are free, and leave the check to its commit
// (kv.TxnOptions.MaySpeculate). A refused commit is replayed like any conflict.

// maySpeculate reports whether st, which runs p, can run again until its commit has succeeded.
func (st *step) maySpeculate(p *prepared) bool {
	if !st.isSingleStatement || st.hasSpeculated || st.isIrreversible || st.prepared != p {
		return false
	}
	insert := p.statement.Node.GetInsertStmt()
	return insert != nil && insert.WithClause == nil
}

// restartIfSpeculative replaces the error of a statement that has assumed keys to be free: if one is taken,
// the statement may have another error or none. The restart reads the keys.
func (s *Session) restartIfSpeculative(st *step, err error) error {
	txn := s.execution.Txn
	if txn == nil || !(s.work.hasSpeculated || txn.Stats().HasSpeculated) || !st.maySpeculate(st.prepared) {
		return err
	}
	if pgerror.IsRetryable(err) || pgerror.GetCode(err) == pgerror.RegionUnavailable {
		return err
	}
	st.hasSpeculated = true
	s.discardTxn()
	return kv.ErrRestartStatement
}
