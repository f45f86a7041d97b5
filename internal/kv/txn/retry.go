package txn

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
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
	// maxQueueRestarts bounds the restarts that countRestart exempts for one statement.
	maxQueueRestarts = 32
)

// retryPolicy decides how much optimism a transaction has left, and collects what its own retry needs to know.
type retryPolicy struct {
	history retryHistory
	// restartCount counts the restarts of all statements, and queueRestartCount those that lead to no escalation.
	restartCount, queueRestartCount int
	// locksReads makes every regional read take a shared lock.
	locksReads bool
	// conflictingRead names the keys that caused the transaction's failure, if they are known.
	conflictingRead   *protocol.Read
	hasGlobalConflict bool
}

// retryHistory describes the failed attempts that precede a transaction. It is zero for a first attempt.
type retryHistory struct {
	firstStatement                    *kv.StatementProfile
	firstStart                        hlc.Timestamp
	failureCount, globalConflictCount int
	// schemaConflictCount counts the global conflicts that are not known to have been on a table's rows.
	schemaConflictCount int
	wasVictim           bool
	// wasRefused is set if the budget has refused a lock of an attempt.
	wasRefused bool
	// hasLockedSchema is set if an attempt has asked for a lock on one of the cluster's own rows, as a schema change does.
	hasLockedSchema bool
	// wasRemoteReader is set if the last attempt only read, and rows of several regions changed as it began.
	wasRemoteReader bool
}

func (p *retryPolicy) isRetry() bool { return p.history.failureCount > 0 }

// begin takes the transaction for a retry if its first statement is that of lastFailure, the session's previous
// transaction. Any other may belong to another client of a connection pool.
func (p *retryPolicy) begin(lastFailure *retryHistory, first *kv.StatementOptions, isReadOnly bool) {
	if lastFailure.firstStatement == first.Profile {
		p.history = *lastFailure
	}
	p.history.firstStatement = first.Profile
	p.locksReads = p.history.failureCount >= failuresBeforeLocking && !isReadOnly
	if wait := first.InterruptedWait; wait != nil && p.history.firstStart == 0 {
		p.history.firstStart = wait.StartedAt
	}
}

// getHistoryAfter returns the history for the retry of a transaction that began at start and ended with failure.
func (p *retryPolicy) getHistoryAfter(start hlc.Timestamp, failure error, wasRemoteReader bool) retryHistory {
	history := p.history
	history.firstStart = cmp.Or(history.firstStart, start)
	history.failureCount++
	history.wasRemoteReader = wasRemoteReader
	history.wasVictim = history.wasVictim || pgerror.GetCode(failure) == pgerrcode.DeadlockDetected
	if p.hasGlobalConflict {
		history.globalConflictCount++
		if p.conflictingRead == nil || kvkey.GetIndexID(p.conflictingRead.Span.Start).IsInternal() {
			history.schemaConflictCount++
		}
	}
	return history
}

// recordOutcome leaves the history for a retry if the transaction failed in a conflict.
func (t *transaction) recordOutcome() {
	t.session.lastFailure = retryHistory{}
	t.evaluateLearnedLocks()
	t.learnFromConflict()
	t.recordWriterOutcome()
	if pgerror.IsRetryable(t.failure) || isBudgetError(t.failure) || t.statement.hasFailedFetch {
		t.session.lastFailure = t.retry.getHistoryAfter(t.id.Start, t.failure, t.routing.readsAtLeaders && t.hasOnlyRead())
		t.session.lastFailure.wasRefused = t.retry.history.wasRefused || t.findRefusedRow() != nil
		t.session.lastFailure.hasLockedSchema = t.retry.history.hasLockedSchema || t.locks.hasSchema
	}
}

// countRestart exempts a statement that competes for the first rows of a queue. It restarts when another has
// committed them. A lock on its scan would block the commit of the next one, for whose rows it then waits: a deadlock.
func (t *transaction) countRestart() {
	t.retry.restartCount++
	if s := &t.locks.statement; s.locksFirstRows && s.queueRestartCount < maxQueueRestarts {
		s.queueRestartCount++
		t.retry.queueRestartCount++
	}
}

// CountQueueRestarts implements kv.Txn.
func (t *transaction) CountQueueRestarts() int { return t.locks.statement.queueRestartCount }

// LocksReads implements kv.Txn.
func (t *transaction) LocksReads() bool { return t.retry.locksReads }

// StopLockingReads implements kv.Txn.
func (t *transaction) StopLockingReads() { t.retry.locksReads = false }

// ExemptFromBudget implements kv.Txn.
func (t *transaction) ExemptFromBudget() { t.options.IsInteractive = false }

func (t *transaction) getLockOptions() protocol.LockOptions {
	// Neither a schema change nor a bulk write has a concurrent form that a refusal could point to.
	isInteractive := t.options.IsInteractive && !t.locks.hasSchema && !t.isBulk()
	return protocol.LockOptions{
		FirstStart: t.retry.history.firstStart, IsInteractive: isInteractive, IsContended: t.locks.hasWaited,
		WasVictim: t.retry.history.wasVictim, HasExactLock: t.locks.hasExactLock,
		KeepsLocks: t.locks.areRequired, RequestNumber: t.locks.requestNumber, ProcessID: t.options.ProcessID,
	}
}
