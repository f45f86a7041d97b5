package txn

import (
	"bytes"
	"context"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// The detector reports deadlocks from waits for withdrawn locks until the withdrawal has reached their leaders, and
// their next reports have reached the detector. A deadlock counts as real only beyond both of these bounds.
const (
	maxOutdatedDeadlocks = 3
	maxWithdrawalDelay   = time.Second
)

// deadlockRetryDelay paces the requests for a key whose leader reports a deadlock at once.
const deadlockRetryDelay = 10 * time.Millisecond

// withdrawRequests makes the leaders forget the lock requests from first on. No recorded read may rely on those.
func (t *transaction) withdrawRequests(first protocol.RequestNumber) {
	t.sendNotice(t.attempts.WithdrawRequests(protocol.RequestRange{First: first, Last: t.locks.requestNumber}))
	t.locks.requestNumber++
}

// yieldKey releases the locks of a statement whose call victim has lost the race for a key, and restarts the statement.
func (t *transaction) yieldKey(ctx context.Context, victim *readCall) error {
	// A release keeps the holds, so a deadlock that outlasts one may run through those.
	mayAwaitHolds := t.locks.hasReleased && len(t.reads.conditions) > 0
	if !t.locks.statement.hasEarlierLocks && !mayAwaitHolds {
		t.releaseLocks()
		return t.restartStatement()
	}
	t.locks.statement.hasYielded = true
	restart := t.restartStatement()
	t.withdrawRequests(t.locks.statement.firstRequest)
	if err := t.awaitKey(ctx, victim.Group, bytes.Clone(victim.Response.ConflictingRead.Span.Start)); err != nil {
		t.locks.statement.isRestarting = false
		t.withdrawRequests(t.locks.requestNumber)
		return t.failStatement(err)
	}
	return restart
}

// awaitKey waits for the lock on key while the statement has no other, so that only earlier statements can cause a deadlock.
func (t *transaction) awaitKey(ctx context.Context, group clusterid.GroupID, key []byte) error {
	withdrawnAt := time.Now()
	for deadlockCount := 0; ; deadlockCount++ {
		isFinal := deadlockCount >= maxOutdatedDeadlocks && time.Since(withdrawnAt) >= maxWithdrawalDelay
		t.locks.requestNumber++
		batch := &readBatch{template: t.newReadTemplate(kv.ReadOptions{Lock: kv.LockWait})}
		c := batch.findCall(group, key)
		c.read.Keys = append(c.read.Keys, key)
		if err := t.classifyLocks(batch); err != nil {
			return err
		}
		if err := t.runReadBatch(ctx, batch); err != nil || c.Response.Status != protocol.Deadlock {
			return err
		}
		if isFinal {
			return t.convertRefusal(&c.call)
		}
		if err := ctxtime.Sleep(ctx, deadlockRetryDelay); err != nil {
			return err
		}
	}
}

func isRefusal(status protocol.Status) bool { return status != protocol.OK }

func isDeadlock(status protocol.Status) bool { return status == protocol.Deadlock }

// isRecoverableLockFailure reports whether a transaction can continue from a savepoint after status.
func isRecoverableLockFailure(status protocol.Status) bool {
	return status == protocol.Blocked || status == protocol.Overloaded || status == protocol.OutOfMemory
}
