package sql

import (
	"errors"

	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
)

func (t *transaction) hasOwnSchema() bool { return t.hasChangedSchema || !t.pendingChanges.IsEmpty() }

// canPostponeSave reports whether the statement should be a pending schema change, which blocks no unrelated one. A
// transaction that depends on the whole schema would fail if one committed.
func (s *Session) canPostponeSave() bool {
	t := &s.transaction
	if t.phase != phaseExplicit || t.isSentAtOnce || t.locksCatalog {
		return false
	}
	return !t.pendingChanges.IsFull() && !s.usedObjects.IncludesAll()
}

// executeSchemaChange runs request in the statement that has begun. After an error the statement may restart.
func (s *Session) executeSchemaChange(request *ddl.Request) (*ddl.Result, error) {
	t := &s.transaction
	pending := t.pendingChanges
	if s.canPostponeSave() {
		request.Pending = &pending
	} else if err := s.savePendingChanges(); err != nil {
		return nil, err
	}
	request.UseQueryTables = func(query *exec.Statement) error { return s.useTables(s.listPlanLocks(query)) }
	request.RunWithTableLocks, request.LockTimeout = s.runJobTransaction, s.settings.LockTimeout
	request.DescribeSession = s.describeSession
	start := s.execution.Txn.Savepoint()
	change, err := s.engine.schemaChanges.Execute(request)
	switch {
	case errors.Is(err, ddl.ErrOutdatedCatalog):
		t.isSnapshotOutdated = true
		t.pendingChanges.KeepReservedOIDs(&pending)
		return nil, kv.ErrRestartStatement
	case errors.Is(err, ddl.ErrCatalogLocked):
		t.locksCatalog = true
		return nil, kv.ErrRestartStatement
	case err != nil:
		return nil, err
	}
	if err := s.useTables(s.listChangeLocks(request.Statement, change.LockedRelations)); err != nil {
		s.execution.Txn.RollbackTo(start)
		return nil, err
	}
	if request.Pending != nil {
		t.pendingChanges = pending
	} else {
		t.hasChangedSchema = true
	}
	return change, nil
}

// savePendingChanges makes the transaction lock the catalog for its further schema changes. If some are pending,
// it saves them in a statement of their own, and begins another, whose restart keeps them.
func (s *Session) savePendingChanges() error {
	t := &s.transaction
	t.locksCatalog = true
	if t.pendingChanges.IsEmpty() {
		return nil
	}
	err := repeatOnRestart(func() error {
		if err := s.beginStatement(kv.TxnOptions{}, false, 0); err != nil {
			return err
		}
		return t.pendingChanges.Save(s.execution.Ctx, s.execution.Txn)
	})
	if err != nil {
		return err
	}
	t.hasChangedSchema = true
	s.collectStats()
	t.countedStats = kv.Stats{}
	s.execution.Txn.BeginStatement(t.statementOptions)
	return nil
}
