package txn

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A retry keeps the age of its first attempt, and gives up optimism step by step. In the end it locks all
// that it reads and keeps its locks, so that only an older transaction can abort it.
const (
	// failuresBeforeLocking makes every regional read take a shared lock.
	failuresBeforeLocking = 2
	// failuresBeforeWaiting makes the locks wait for global holds rather than precede them (precedence.go).
	failuresBeforeWaiting = 3
	// globalConflictsBeforeLocking makes the global reads lock too. That makes a global transaction, which
	// is much slower than a plain retry, and a row that has just changed rarely changes again at once.
	globalConflictsBeforeLocking = 2
)

// retryHistory describes the failed attempts that precede a transaction. It is zero for a first attempt.
type retryHistory struct {
	firstStatement                    *kv.StatementProfile
	firstStart                        hlc.Timestamp
	failureCount, globalConflictCount int
	// schemaConflictCount counts the global conflicts that are not known to have been on a table's rows.
	schemaConflictCount int
	wasVictim           bool
	// wasRemoteReader is set if the last attempt only read, and rows of several regions changed as it began.
	wasRemoteReader bool
}

// recognizeRetry takes the transaction for a retry if it begins with the same statement as the failed
// one before it. Any other may belong to another client of a connection pool.
func (t *transaction) recognizeRetry(firstStatement *kv.StatementProfile) {
	if t.session.lastFailure.firstStatement == firstStatement {
		t.history = t.session.lastFailure
	}
	t.history.firstStatement = firstStatement
	t.locksReads = t.history.failureCount >= failuresBeforeLocking && !t.options.ReadOnly
}

// recordOutcome leaves the history for a retry if the transaction failed in a conflict.
func (t *transaction) recordOutcome() {
	t.session.lastFailure = retryHistory{}
	t.evaluateLearnedLocks()
	t.learnFromConflict()
	if !pgerror.IsRetryable(t.failure) && !t.statement.hasFailedFetch {
		return
	}
	history := t.history
	history.firstStart = cmp.Or(history.firstStart, t.id.Start)
	history.failureCount++
	history.wasRemoteReader = t.readsAtLeaders && t.hasOnlyRead()
	history.wasVictim = history.wasVictim || pgerror.GetCode(t.failure) == pgerrcode.DeadlockDetected
	if t.hasGlobalConflict {
		history.globalConflictCount++
		if t.contested == nil || kv.GetIndexID(t.contested.Span.Start).IsInternal() {
			history.schemaConflictCount++
		}
	}
	t.session.lastFailure = history
}

// LocksReads implements kv.Txn.
func (t *transaction) LocksReads() bool { return t.locksReads }

// StopLockingReads implements kv.Txn.
func (t *transaction) StopLockingReads() { t.locksReads = false }

// ExemptFromBudget implements kv.Txn.
func (t *transaction) ExemptFromBudget() { t.options.IsInteractive = false }

func (t *transaction) getPriority() protocol.Priority {
	// Neither a schema change nor a bulk write has a concurrent form that a refusal could point to.
	isInteractive := t.options.IsInteractive && !t.locksSchema && !t.isBulk()
	return protocol.Priority{
		FirstStart: t.history.firstStart, IsInteractive: isInteractive, IsContended: t.hasWaited,
		WasVictim: t.history.wasVictim, HasExactLock: t.hasExactLock,
		KeepsLocks: t.requiresLocks, RequestNumber: t.requestNumber, ProcessID: t.options.ProcessID,
	}
}
