package sqltxn

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/settings"
)

// maxSavepoints bounds the savepoints that exist at one time in a transaction.
const maxSavepoints = 100_000

// uncheckedSavepointCount is the number of savepoints that a transaction may have on a node without memory.
const uncheckedSavepointCount = 4

// Savepoint is a state to which a transaction can return. Each return undoes the writes, the deferred checks, the
// notifications and the settings. They differ in what the client can notice:
//
//	                   Locks      nextval, currval    Used by
//	RollBackTo         Released   Kept                ROLLBACK TO, and a nested statement's error handler
//	RestartStatement   Kept       Repeated            PrepareRetry
//	ReplayTransaction  Retained   Repeated            PrepareRetry
type Savepoint struct {
	// name is empty unless SAVEPOINT has defined it.
	name                        string
	phase                       Phase
	isReadOnly                  bool
	enclosing                   []Savepoint
	settings, committedSettings *settings.Values
	sequences                   sequenceMark
	notifications               notificationMark
	cursors                     StoredCursors
	// lockCount is the number of advisory and table locks that the transaction held.
	lockCount, writeCount int

	// The remaining fields describe the kv.Txn with txnNumber, which is zero if there was none.
	txnNumber      int
	position       kv.Savepoint
	pendingChanges ddl.Pending
	// deferredKeyCount is the length of exec.Context.DeferredKeys.
	deferredKeyCount int
	deferredTriggers []exec.DeferredTrigger
}

// TakeSavepoint stores the current state in target.
func (t *Transaction) TakeSavepoint(target *Savepoint) {
	target.phase, target.enclosing, target.lockCount = t.phase, slices.Clip(t.savepoints), t.Locks.CountTransactionLocks()
	target.writeCount, target.pendingChanges = t.writeCount, t.Schema.pendingChanges
	t.markRestart(target)
}

// markRestart is the part of TakeSavepoint that RestartStatement needs, and so every statement pays for.
func (t *Transaction) markRestart(target *Savepoint) {
	target.settings, target.committedSettings = t.settings.Values, t.settings.Committed
	target.notifications = t.Notifications.takeMark()
	target.isReadOnly, target.sequences, target.cursors = t.isReadOnly, t.Sequences.takeMark(), t.Cursors
	t.markWrites(target)
}

func (t *Transaction) markWrites(target *Savepoint) {
	if target.txnNumber = 0; t.HasSnapshot() {
		target.txnNumber, target.position = t.txnCount, t.execution.Txn.Savepoint()
		target.deferredKeyCount, target.deferredTriggers = len(t.execution.DeferredKeys), t.execution.DeferredTriggers
	}
}

// restore is the part of a return to target that all kinds share.
func (t *Transaction) restore(target *Savepoint) {
	if c := t.execution; t.HasSnapshot() {
		position, deferredKeyCount := t.txnStart, 0
		if c.DeferredTriggers = nil; target.txnNumber == t.txnCount {
			position, deferredKeyCount, c.DeferredTriggers = target.position, target.deferredKeyCount, target.deferredTriggers
		}
		c.Txn.RollbackTo(position)
		c.DeferredKeys = c.DeferredKeys[:deferredKeyCount]
	}
	t.Notifications.rollBackTo(target.notifications)
	t.settings.Replace(target.settings, target.committedSettings)
	t.isReadOnly = target.isReadOnly
}

// RollBackTo undoes all that has followed target, except for the calls of sequence functions.
func (t *Transaction) RollBackTo(target *Savepoint) error {
	hadOwnSchema := t.Schema.HasOwnChanges()
	t.undoAfter(target)
	if target.writeCount == t.writeCount {
		return nil // No schema change has followed target.
	}
	t.markWrites(&t.retries.statementStart)
	// A suspended query reads no catalog for its functions when it continues.
	if hadOwnSchema && t.HasSuspendedQueries || t.Sequences.dependsOnOwnSchema() {
		if err := t.RefreshCatalog(0); err != nil {
			return err
		}
		t.Sequences.rollBackTo(target)
	}
	return nil
}

func (t *Transaction) undoAfter(target *Savepoint) {
	if t.Schema.pendingChanges = (ddl.Pending{}); target.txnNumber == t.txnCount {
		t.Schema.pendingChanges = target.pendingChanges
	}
	t.restore(target)
	t.Cursors = t.Cursors.keepOnly(target.cursors)
	t.Locks.ReleaseAfter(target.lockCount)
}

// NewNoBlockError returns the error of a command that needs an explicit transaction.
func NewNoBlockError(command string) *pgerror.Error {
	return pgerror.New(pgerrcode.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

// CountSavepoints returns the number of named savepoints.
func (t *Transaction) CountSavepoints() int { return len(t.savepoints) }

// DropSavepoints keeps the transaction from continuing after its next error.
func (t *Transaction) DropSavepoints() { t.savepoints = nil }

// DefineSavepoint implements SAVEPOINT.
func (t *Transaction) DefineSavepoint(name string) error {
	if t.phase == Implicit {
		return NewNoBlockError("SAVEPOINT")
	} else if len(t.savepoints) == maxSavepoints {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a transaction may have at most %d savepoints",
			maxSavepoints)
	}
	// Each savepoint can keep its own version of the settings and of the schema.
	if len(t.savepoints) >= uncheckedSavepointCount {
		if err := memory.Check(); err != nil {
			return err
		}
	}
	defined := Savepoint{name: name}
	t.TakeSavepoint(&defined)
	t.savepoints = append(t.savepoints, defined)
	return nil
}

// findSavepoint returns the index of the newest savepoint name.
func (t *Transaction) findSavepoint(command, name string) (int, error) {
	if t.phase == Implicit {
		return 0, NewNoBlockError(command)
	}
	for i := len(t.savepoints) - 1; i >= 0; i-- {
		if t.savepoints[i].name == name {
			return i, nil
		}
	}
	return 0, pgerror.New(pgerrcode.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

func (t *Transaction) truncateSavepoints(count int) {
	t.savepoints = t.savepoints[:count]
	if count < len(t.retries.transactionStart.enclosing) {
		t.savepoints = slices.Clip(t.savepoints)
	}
}

// ReleaseSavepoint implements RELEASE.
func (t *Transaction) ReleaseSavepoint(name string) error {
	index, err := t.findSavepoint("RELEASE SAVEPOINT", name)
	if err == nil {
		t.isReadOnly = t.savepoints[index].isReadOnly
		t.truncateSavepoints(index)
	}
	return err
}

// ReturnToSavepoint begins ROLLBACK TO. It makes the savepoint name the newest, and returns it for RollBackTo.
func (t *Transaction) ReturnToSavepoint(name string) (*Savepoint, error) {
	index, err := t.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return nil, err
	}
	t.truncateSavepoints(index + 1)
	t.phase = Explicit
	return &t.savepoints[index], nil
}
