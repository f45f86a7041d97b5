package txn

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// A local transaction's locks may precede the escrow holds of global transactions (S16). That is
// optimistic: the transaction fails if one of those takes effect before it commits, or if it turns out to
// be global itself. Its retries must then wait for the holds instead.

// maxPrecedingKeys is the size from which a request is unlikely to be part of a short transaction.
const maxPrecedingKeys = 16

// recordLockHome notes that the transaction is about to lock a row homed in home. The first such
// row outside this region makes it a global transaction.
func (t *transaction) recordLockHome(home clusterid.RegionID) error {
	isFirstOther := !t.locks.hasOtherHomes && home != t.gateway.host.Region
	t.locks.hasOtherHomes = t.locks.hasOtherHomes || isFirstOther
	switch {
	case t.isRefused():
		return t.failOn(t.locks.pastBudget, newBudgetError())
	case !isFirstOther:
	case t.locks.hasPreceded():
		t.sendNotice(t.attempts.AbortAsGlobal())
		preceded := &protocol.Read{Span: kvkey.Span{Start: t.locks.precededKey}}
		return t.failOn(preceded, newSerializationError("pending updates of a locked row by cross-region transactions"))
	case t.isGlobalTxn() && t.attempts.HasLocks():
		t.sendNotice(t.attempts.AnnounceGlobalCommit())
	}
	return nil
}

func (t *transaction) isGlobalTxn() bool { return t.locks.hasOtherHomes }

// isRefused reports whether the transaction can only read from now on, because of a row's budget.
func (t *transaction) isRefused() bool { return t.locks.pastBudget != nil && t.isGlobalTxn() }

// isOptimistic reports whether the transaction is local and accepts a risk of 40001 to avoid long waits.
func (t *transaction) isOptimistic() bool {
	return !t.locks.hasOtherHomes && !t.isBulk() && t.retry.history.failureCount < failuresBeforeWaiting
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
			t.locks.hasRequested = true
			t.statement.lastWrittenKey, t.statement.isLastWriteEscrow = c.read.GetFirstKey(), false
			t.locks.hasSchema = t.locks.hasSchema || kvkey.GetIndexID(c.read.GetFirstKey()).IsInternal()
		}
		c.read.IsGlobalTxn, c.read.LockOptions = t.isGlobalTxn(), t.getLockOptions()
		c.read.MayPrecede = t.isOptimistic() && c.canPrecede()
		c.read.PrecedesOnlyIfHot = t.locks.waitsForHolds()
		c.read.ExpectsWait = t.statement.Profile != nil && t.statement.Profile.HasWaited.Load()
		c.read.ReportsStall = t.shouldReportStall(batch.stall)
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
	if response.StableThrough != 0 && t.locks.precededKey == nil {
		t.locks.precededKey = c.read.GetFirstKey()
	}
	t.recordStability(response)
	t.locks.hasHotRow = t.locks.hasHotRow || response.HasHotRow
	if response.ConflictingRead != nil {
		t.locks.pastBudget = response.ConflictingRead
	}
	if c.read.TakesLocks() {
		t.locks.hasExactLock = true
		t.recordLockWait(c)
	}
}

// recordStability keeps the lowest bound on V that a leader has reported and that is still ahead.
func (t *transaction) recordStability(response *protocol.Response) {
	reported := response.StableThrough
	if reported != 0 && (reported < t.locks.stableThrough || t.locks.stableThrough <= t.gateway.host.Clock.Latest()) {
		t.locks.stableThrough = reported
	}
}

// limitToStability lowers validThrough to the reported bound. If that has passed, the leader's
// refusal brings a new one.
func (t *transaction) limitToStability(validThrough, now hlc.Timestamp) hlc.Timestamp {
	if t.locks.stableThrough <= now {
		return validThrough
	}
	return min(validThrough, t.locks.stableThrough)
}
