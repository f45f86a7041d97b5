package txn

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A local transaction's locks may precede the escrow holds of global transactions (S16). That is
// optimistic: the transaction fails if one of those takes effect before it commits, or if it turns out to
// be global itself. Its retries must then wait for the holds instead.

// maxPrecedingKeys is the size from which a request is unlikely to be part of a short transaction.
const maxPrecedingKeys = 16

// recordLockHome notes that the transaction is about to lock a row homed in home. The first such
// row outside this region makes it a global transaction.
func (t *transaction) recordLockHome(home kv.RegionID) error {
	isFirstOther := !t.locksOtherHomes && home != t.gateway.host.Region
	t.locksOtherHomes = t.locksOtherHomes || isFirstOther
	switch {
	case t.isRefused():
		return t.failOn(t.pastBudget, newBudgetError())
	case !isFirstOther:
	case t.hasPreceded():
		t.sendNotice(t.attempts.AbortAsGlobal())
		preceded := &protocol.Read{Span: kv.Span{Start: t.precededKey}}
		return t.failOn(preceded, newSerializationError("pending updates of a locked row by cross-region transactions"))
	case t.isGlobalTxn() && t.attempts.HasLocks():
		t.sendNotice(t.attempts.AnnounceGlobalCommit())
	}
	return nil
}

func (t *transaction) isGlobalTxn() bool { return t.locksOtherHomes }
func (t *transaction) hasPreceded() bool { return t.stableThrough != 0 }

// isRefused reports whether the transaction can only read from now on, because of a row's budget.
func (t *transaction) isRefused() bool { return t.pastBudget != nil && t.isGlobalTxn() }

// shouldReportStall reports whether the transaction has locks that must not make others wait while it
// waits for a cross-region transaction.
func (t *transaction) shouldReportStall() bool { return t.attempts.HasLocks() && t.isOptimistic() }

// announceStall answers protocol.Stalled. Others may then precede the transaction's holds, and without
// RequireLocks it loses its locks in a group where one keeps a hold off a hot row. Its next request there ends that.
func (t *transaction) announceStall() { t.sendNotice(t.attempts.AnnounceStall()) }

// isOptimistic reports whether the transaction is local and accepts a risk of 40001 to avoid long waits.
func (t *transaction) isOptimistic() bool {
	return !t.locksOtherHomes && !t.isBulk() && t.history.failureCount < failuresBeforeWaiting
}

// classifyLocks tells the locking requests of batch what kind of transaction they belong to.
func (t *transaction) classifyLocks(batch *readBatch) error {
	for _, c := range batch.calls {
		if c.read.TakesLocks() {
			if err := t.recordLockHome(c.Home); err != nil {
				return err
			}
		}
	}
	for _, c := range batch.calls {
		if !c.read.TakesLocks() {
			continue
		}
		if !c.hasOptionalLocks {
			t.hasRequestedLocks = true
			t.statement.lastWrittenKey, t.statement.isLastWriteEscrow = c.read.GetFirstKey(), false
			t.locksSchema = t.locksSchema || kv.GetIndexID(c.read.GetFirstKey()).IsInternal()
		}
		c.read.IsGlobalTxn, c.read.Priority = t.isGlobalTxn(), t.getPriority()
		c.read.MayPrecede = t.isOptimistic() && c.canPrecede()
		// A wait for holds would stop the writers of a hot row that the transaction has locked.
		c.read.PrecedesOnlyIfHot = t.excludesHolds && !t.locksHotRow
		c.read.ExpectsWait = t.statement.Profile != nil && t.statement.Profile.HasWaited.Load()
		c.read.ReportsStall = !batch.hasStalled && t.shouldReportStall()
	}
	return nil
}

func (c *readCall) canPrecede() bool {
	if c.hasOptionalLocks {
		return true
	}
	keyCount := len(c.read.Keys)
	return c.read.LockRows == kv.LockWait && keyCount > 0 && keyCount <= maxPrecedingKeys
}

// recordGrant keeps what the response of c says about the transaction's locks.
func (t *transaction) recordGrant(c *readCall) {
	response := c.Response
	if response.StableThrough != 0 && t.precededKey == nil {
		t.precededKey = c.read.GetFirstKey()
	}
	t.recordStability(response)
	t.locksHotRow = t.locksHotRow || response.HasHotRow
	if response.Contested != nil {
		t.pastBudget = response.Contested
	}
	if c.read.TakesLocks() {
		t.hasExactLock = true
		t.recordLockWait(c)
	}
}

// recordStability keeps the lowest bound on V that a leader has reported and that is still ahead.
func (t *transaction) recordStability(response *protocol.Response) {
	reported := response.StableThrough
	if reported != 0 && (reported < t.stableThrough || t.stableThrough <= t.gateway.host.Clock.Latest()) {
		t.stableThrough = reported
	}
}

// limitToStability lowers validThrough to the reported bound. If that has passed, the leader's
// refusal brings a new one.
func (t *transaction) limitToStability(validThrough, now hlc.Timestamp) hlc.Timestamp {
	if t.stableThrough <= now {
		return validThrough
	}
	return min(validThrough, t.stableThrough)
}
