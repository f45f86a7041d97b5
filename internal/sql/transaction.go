package sql

import (
	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
)

// This file runs the statements that control a transaction, and ends the portals with it.

func (s *Session) startTransaction() {
	s.hasStartTime = false
	s.txn.Start()
}

// commitTransaction ends the transaction. After an error the transaction is implicit, so that the
// caller can either replay it or let Fail roll it back.
func (s *Session) commitTransaction() error {
	s.txn.EndBlock()
	if s.txn.HasSnapshot() {
		if err := s.holdCursors(); err != nil {
			return err
		}
	}
	if err := s.executor.CommitTxn(); err != nil {
		return err
	}
	s.portals.closeMatching(func(p *portal) bool {
		p.isHeld = p.isHoldable
		return !p.isHeld
	})
	s.txn.FinishCommit()
	return nil
}

func (s *Session) rollBackTransaction() {
	s.hasStartTime = false
	s.portals.closeMatching(func(p *portal) bool { return !p.isHeld })
	s.txn.RollBack()
}

// Sync commits an implicit transaction.
func (s *Session) Sync() error {
	switch s.txn.GetPhase() {
	case sqltxn.Implicit:
		return s.runStep(&step{})
	case sqltxn.Explicit:
		return s.StartBoundPortals()
	case sqltxn.Idle:
		s.rollBackTransaction() // That closes the portals which were only bound.
	}
	return nil
}

// Fail aborts the transaction because of err, as sqltxn.Transaction.Fail does. It returns the error to report.
func (s *Session) Fail(err error) error {
	err = s.txn.Schema.RecordFailedUse(err)
	s.engine.recordError(err, s.activity.query)
	s.locks.skipsReleaseWait = pgerror.GetCode(err) == pgerror.RegionUnavailable
	defer func() { s.locks.skipsReleaseWait = false }()
	s.replay.reset(true)
	s.stopTimer()
	if phase := s.txn.GetPhase(); phase == sqltxn.Idle || phase == sqltxn.Implicit {
		s.rollBackTransaction()
	}
	s.txn.Fail()
	return err
}

// checkUsable refuses p in a failed transaction, unless p ends that state.
func (s *Session) checkUsable(p *prepared) error {
	if s.txn.GetPhase() != sqltxn.Failed || p.statement == nil {
		return nil
	}
	switch p.statement.Node.GetTransactionStmt().GetKind() {
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT, pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK,
		pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return nil
	}
	return pgerror.New(pgerrcode.InFailedSQLTransaction,
		"current transaction is aborted, commands ignored until end of transaction block")
}

func (s *Session) runTransactionStatement(_ *step, node *pg_query.TransactionStmt) (completion, error) {
	switch node.Kind {
	case pg_query.TransactionStmtKind_TRANS_STMT_BEGIN:
		return newCompletion("BEGIN"), s.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_START:
		return newCompletion("START TRANSACTION"), s.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT:
		if s.txn.GetPhase() != sqltxn.Failed {
			return newCompletion("COMMIT"), s.endBlock(true, node.Chain)
		}
		fallthrough
	case pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return newCompletion("ROLLBACK"), s.endBlock(false, node.Chain)
	case pg_query.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return newCompletion("SAVEPOINT"), s.txn.DefineSavepoint(node.SavepointName)
	case pg_query.TransactionStmtKind_TRANS_STMT_RELEASE:
		return newCompletion("RELEASE"), s.releaseSavepoint(node.SavepointName)
	case pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return newCompletion("ROLLBACK"), s.rollBackToSavepoint(node.SavepointName)
	}
	return completion{}, pgerror.Unsupported("two-phase commit (PREPARE TRANSACTION)")
}

func (s *Session) beginBlock(modes []*pg_query.Node) error {
	if s.txn.GetPhase() == sqltxn.Explicit {
		s.writeNotice("WARNING",
			pgerror.New(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress"))
	}
	s.txn.BeginBlock()
	return s.applyTransactionModes(modes, "", settings.ScopeTransaction)
}

func (s *Session) endBlock(commits, chains bool) error {
	if isImplicit := s.txn.GetPhase() == sqltxn.Implicit; isImplicit && chains {
		return sqltxn.NewNoBlockError("AND CHAIN")
	} else if isImplicit {
		s.writeNotice("WARNING", pgerror.New(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress"))
	}
	modes := s.txn.GetModes()
	if !commits {
		s.rollBackTransaction()
	} else if err := s.commitTransaction(); err != nil {
		return err
	}
	if chains {
		s.txn.StartChained(modes)
	}
	return nil
}

func (s *Session) releaseSavepoint(name string) error {
	err := s.txn.ReleaseSavepoint(name)
	for _, p := range s.portals.named {
		p.savepointCount = min(p.savepointCount, s.txn.CountSavepoints())
	}
	return err
}

func (s *Session) rollBackToSavepoint(name string) error {
	target, err := s.txn.ReturnToSavepoint(name)
	if err != nil {
		return err
	}
	s.portals.closeMatching(func(p *portal) bool { return !p.isHeld && p.savepointCount >= s.txn.CountSavepoints() })
	return s.txn.RollBackTo(target)
}
