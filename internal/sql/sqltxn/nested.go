package sqltxn

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// This file has what the statements of routines need beyond those of a client.

// StartReadOnly begins a transaction for a routine that runs outside any request. It uses the caller's kv.Txn, if any.
func (t *Transaction) StartReadOnly() (end func()) {
	t.Start()
	t.isReadOnly = true
	borrowsTxn := t.HasSnapshot()
	return func() {
		if !borrowsTxn {
			t.DiscardTxn()
		}
		t.settings.Replace(t.initialSettings, t.initialSettings)
		t.block, t.Schema.schemaChanges = block{phase: Idle}, schemaChanges{}
	}
}

// PrepareNestedStatement precedes the planning of each statement of a routine. Like the next statement of a client, one
// that is volatile sees what the previous holder of an advisory or table lock has committed.
func (t *Transaction) PrepareNestedStatement(isVolatile bool) error {
	if !t.HasSnapshot() {
		return t.BeginStatement(StatementStart{})
	} else if !t.isSnapshotOutdated || !isVolatile {
		return nil
	}
	err := t.execution.Txn.RequireSnapshot(t.execution.Ctx, kv.CurrentSnapshot)
	t.isSnapshotOutdated = err != nil
	return err
}

// CanEndWithinRequest reports whether the client's statement runs outside a block, so that a procedure may commit.
func (t *Transaction) CanEndWithinRequest() bool {
	return t.Request.IsSingleStatement || t.Request.IsExtended && t.phase == Implicit
}

// reportCommittedPart replaces the errors of a fault or an overload, which tell the client that nothing has committed.
func (t *Transaction) reportCommittedPart(err error) error {
	failure, hasCode := errors.AsType[*pgerror.Error](err)
	if !t.Request.HasCommittedPart || !hasCode || failure.IsRaised {
		return err
	} else if code := failure.Code; code != pgerror.RegionUnavailable && code != pgerrcode.AdminShutdown && !pgerrcode.IsInsufficientResources(code) {
		return err
	}
	return pgerror.New(pgerrcode.StatementCompletionUnknown, "the procedure has committed, and then failed with %s: %s", failure.Code, failure.Message)
}

// RunAfterCommit runs attempt as a statement of its own, for a procedure that has ended a transaction and so cannot
// run again as a whole. It restarts attempt unless that sets Request.IsIrreversible.
func (t *Transaction) RunAfterCommit(attempt func() error) (err error) {
	t.Request.IsIrreversible, t.Waits = false, Waits{}
	defer func() { t.Request.IsIrreversible = true }()
	t.Sequences.forgetCalls()
	t.BeginAttempts()
	for retry := RestartStatement; retry != NoRetry; retry, err = t.PrepareRetry(err, RestartStatement) {
		if err = t.BeginStatement(StatementStart{MayWrite: true}); err == nil {
			err = attempt()
		}
	}
	return err
}

// Reload reads the schema again after a nested statement has changed it, or after a rollback of that.
func (s *Schema) Reload() error {
	txn := s.txn.execution.Txn
	defer txn.SetVisibleWrites(txn.SetVisibleWrites(txn.Savepoint()))
	return s.loadCatalog(0, false)
}

// saveWithinStatement is savePendingChanges for a nested statement. A restart makes the changes pending again.
func (s *Schema) saveWithinStatement() error {
	unsaved := s.pendingChanges
	if s.pendingAtRestart == nil {
		s.pendingAtRestart = &unsaved
	}
	txn := s.txn.execution.Txn
	if err := s.pendingChanges.Save(s.txn.execution.Ctx, txn); err != nil {
		return err
	}
	s.hasSavedChanges = true
	txn.SetVisibleWrites(txn.Savepoint())
	return nil
}

// RollBackNested is RollBackTo for a savepoint within the running statement, which then had catalog.
func (t *Transaction) RollBackNested(target *Savepoint, catalog *schema.Catalog) error {
	if t.execution.CheckStatement(nil) != nil {
		return kv.ErrRestartStatement // The reads and writes before target are gone too.
	}
	t.undoAfter(target)
	if t.Schema.Catalog == catalog {
		return nil
	}
	if err := t.Schema.Reload(); err != nil {
		return err
	}
	t.Sequences.rollBackTo(target)
	return nil
}
