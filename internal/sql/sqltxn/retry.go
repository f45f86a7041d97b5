package sqltxn

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/sessionlock"
)

// The server hides a conflict by a further attempt, for as long as the client has seen nothing of the failed one. The
// caller runs BeginAttempts before each statement, PrepareRetry after each failure, and EndAttempts at the end.

const (
	// maxStatementRestarts bounds the restarts of one statement within a kv.Txn.
	maxStatementRestarts = 100
	// MaxReplays bounds the replays for one Request.
	MaxReplays = 50
	// The first immediateReplays replays do not wait. Each later one waits replayDelayStep longer.
	immediateReplays = 2
	replayDelayStep  = 2 * time.Millisecond
)

// Retry is how much of a transaction runs again. Each value includes the previous one.
type Retry uint8

const (
	NoRetry Retry = iota
	// RestartStatement runs the failed statement again.
	RestartStatement
	// ReplayTransaction runs all statements again, from the first one that used data, in a new kv.Txn.
	ReplayTransaction
)

type retryState struct {
	// transactionStart precedes the first request that used data. statementStart precedes the running statement,
	// except that its writes are those of the latest kv.Txn.BeginStatement.
	transactionStart, statementStart Savepoint
	restartCount, replayCount        int
	// needsFreshSchema is set once a bounded-stale statement could not be planned at its snapshot, or a nested one has a smaller bound.
	needsFreshSchema bool
	// enforcedStaleness is the bound that the statement has applied. A restart that applied it again would get a new
	// uncertainty limit, and might never pass one.
	enforcedStaleness time.Duration
}

// BeginAttempts makes the current state the one to which RestartStatement returns.
func (t *Transaction) BeginAttempts() {
	r := &t.retries
	t.markRestart(&r.statementStart)
	t.Schema.pendingAtRestart = nil
	r.restartCount, r.needsFreshSchema, r.enforcedStaleness = 0, false, 0
}

// PrepareRetry decides what follows an attempt that ended with err, and returns the transaction to the start of that.
// reach is the largest retry whose output the caller can retract. An error ends the request. It accompanies NoRetry,
// or a replay that was cancelled after it had discarded the earlier statements.
func (t *Transaction) PrepareRetry(err error, reach Retry) (Retry, error) {
	if err == nil {
		return NoRetry, nil
	} else if t.Request.IsIrreversible {
		reach = NoRetry
	}
	r := &t.retries
	t.acknowledgeDiscard() // The statement runs again, or the client gets an error.
	err = t.restartIfSpeculative(err)
	if errors.Is(err, kv.ErrRestartStatement) && reach >= RestartStatement && r.restartCount < maxStatementRestarts {
		if err := context.Cause(t.execution.Ctx); err != nil {
			return NoRetry, err
		}
		r.restartCount++
		t.repeatFrom(&r.statementStart)
		return RestartStatement, nil
	}
	err = ConvertRestart(err)
	if reach < ReplayTransaction || r.replayCount == MaxReplays || !t.mayPassInReplay(err) {
		return NoRetry, err
	}
	r.replayCount++
	t.DiscardTxn()
	t.phase, t.savepoints = r.transactionStart.phase, r.transactionStart.enclosing
	t.isPipelined = t.isPipelined || isOverBudget(err)
	t.Locks.ReleaseTableUsesAfter(r.transactionStart.lockCount) // A LOCK TABLE that waits for those may have caused err.
	t.repeatFrom(&r.transactionStart)
	return ReplayTransaction, ctxtime.Sleep(t.execution.Ctx, time.Duration(r.replayCount-immediateReplays)*replayDelayStep)
}

func (t *Transaction) acknowledgeDiscard() {
	if t.HasSnapshot() {
		t.execution.Txn.AcknowledgeDiscard()
	}
}

func (t *Transaction) repeatFrom(start *Savepoint) {
	t.restore(start)
	if t.Cursors = start.cursors; t.Schema.pendingAtRestart != nil {
		t.Schema.pendingChanges = *t.Schema.pendingAtRestart
	}
	t.Sequences.rewind(start.sequences)
	t.Work.RetryCount++
}

// EndAttempts follows the last attempt, which ended with err. It returns the error for the client.
func (t *Transaction) EndAttempts(err error) error {
	if t.retries.replayCount > 0 {
		t.retries.replayCount = 0
		t.Locks.ReleaseRetainedLocks()
	}
	if err != nil {
		if _, isConflict := errors.AsType[*kv.ConflictError](err); isConflict {
			t.store.PaceRefusedRetry(t.execution.Ctx)
		}
		err = t.reportCommittedPart(t.Schema.describeConflict(err))
		t.maybeDelayDeadlockVictim(err)
	}
	return err
}

func (t *Transaction) mayPassInReplay(err error) bool {
	if isOverBudget(err) {
		// A hot row refuses only interactive transactions. A look-ahead in the extended protocol waits for the
		// client, so it happens only after a refusal.
		return t.client.HasSentCommit(true)
	}
	return pgerror.IsRetryable(err) && !errors.Is(err, sessionlock.ErrDeadlock)
}

func isOverBudget(err error) bool {
	conflict, isConflict := errors.AsType[*kv.ConflictError](err)
	return isConflict && conflict.Err.Code == pgerror.HotRowBudgetExceeded
}

// restartIfSpeculative replaces the error of a statement that has assumed keys to be free (kv.TxnOptions.MaySpeculate):
// if one is taken, the statement may have another error or none. The restart reads the keys.
func (t *Transaction) restartIfSpeculative(err error) error {
	t.collectStats()
	if !t.HasSnapshot() || !t.Work.hasSpeculated || t.Request.ForbidsSpeculation || t.Request.IsIrreversible ||
		pgerror.IsRetryable(err) || pgerror.GetCode(err) == pgerror.RegionUnavailable {
		return err
	}
	t.Request.ForbidsSpeculation = true
	t.DiscardTxn()
	return kv.ErrRestartStatement
}

// ConvertRestart returns the error for the client of a statement that cannot restart.
func ConvertRestart(err error) error {
	if errors.Is(err, kv.ErrRestartStatement) {
		return pgerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
	}
	return err
}
