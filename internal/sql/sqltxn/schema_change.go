package sqltxn

import (
	"errors"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
)

// canPostponeSave reports whether the statement should be a pending schema change, which blocks no unrelated one. A
// transaction that depends on the whole schema would fail if one committed.
func (s *Schema) canPostponeSave() bool {
	t := s.txn
	if t.phase != Explicit || t.isPipelined || s.locksCatalog || t.execution.Depth > 0 {
		return false
	}
	return !s.pendingChanges.IsFull() && !s.used.IncludesAll()
}

// ExecuteChange runs request in the statement that has begun. After an error the statement may restart.
func (s *Schema) ExecuteChange(manager *ddl.Manager, request *ddl.Request) (*ddl.Result, error) {
	t := s.txn
	if s.isChanging { // The outer change would overwrite the catalog of this one.
		return nil, pgerror.Unsupported("a schema change in a function that another schema change calls")
	}
	s.isChanging = true
	defer func() { s.isChanging = false }()
	pending := s.pendingChanges
	if s.canPostponeSave() {
		request.Pending = &pending
	} else if err := s.savePendingChanges(); err != nil {
		return nil, err
	}
	if s.HasOwnChanges() {
		request.CommittedCatalog = s.baseCatalog
	}
	request.UseQueryTables = func(query *exec.Statement) error { return t.UseTables(ListPlanLocks(s.Catalog, query)) }
	request.RunWithTableLocks, request.LockTimeout = t.RunWithTableLocks, t.settings.LockTimeout
	start := t.execution.Txn.Savepoint()
	change, err := manager.Execute(request)
	switch {
	case errors.Is(err, ddl.ErrOutdatedCatalog):
		t.isSnapshotOutdated = true
		s.pendingChanges.KeepReservedOIDs(&pending)
		return nil, kv.ErrRestartStatement
	case errors.Is(err, ddl.ErrCatalogLocked):
		s.locksCatalog = true
		return nil, kv.ErrRestartStatement
	case err != nil:
		return nil, err
	}
	if err := t.UseTables(listChangeLocks(request.Statement, change.LockedRelations)); err != nil {
		t.execution.Txn.RollbackTo(start)
		return nil, err
	}
	if request.Pending != nil {
		s.pendingChanges = pending
	} else {
		s.hasSavedChanges = true
	}
	return change, nil
}

// savePendingChanges makes the transaction lock the catalog for its further schema changes. If some are pending,
// it saves them in a statement of their own, and begins another, whose restart keeps them.
func (s *Schema) savePendingChanges() error {
	t := s.txn
	s.locksCatalog = true
	if s.pendingChanges.IsEmpty() {
		return nil
	} else if t.execution.Depth > 0 {
		return s.saveWithinStatement()
	}
	err := t.RunSilentStatement(StatementStart{IsSchemaChange: true}, func() error {
		return s.pendingChanges.Save(t.execution.Ctx, t.execution.Txn)
	})
	if err != nil {
		return err
	}
	s.hasSavedChanges = true
	t.ContinueStatement(t.statementOptions)
	return nil
}
