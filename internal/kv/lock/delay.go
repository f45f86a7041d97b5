package lock

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A local transaction that waits for a cross-region one is stalled. So that the long wait does not spread to its
// other rows, its locks count as cross-region: others precede its holds, and pass the requests that wait for it.
// If it keeps a hold off a row, it loses its locks, unless its client relies on them. An interactive transaction, which
// the server cannot repeat, loses them only for a hot row.

// delay names the slowest kind of lock that a waiter waits for.
type delay uint8

const (
	// delayedByNoLock means that the waiter only awaits its turn, or the outcomes of holds.
	delayedByNoLock delay = iota
	delayedLocally
	delayedAcrossRegions
)

// findSlowestLock returns the delay of waiter, and the holder if it has a cross-region exact lock on the waiter's row.
func (t *Table) findSlowestLock(waiter *Waiter) (slowest delay, holder *Owner) {
	row := waiter.queue.row
	if row == nil {
		for blocker := range t.listBlockers(waiter) {
			if slowest = delayedLocally; blocker.isCrossRegion() {
				return delayedAcrossRegions, nil
			}
		}
		return slowest, nil
	}
	if waiter.mode.IsPreceding && waiter.awaitsEscrow {
		slowest = delayedAcrossRegions
	}
	own := row.findHold(waiter.owner)
	for _, held := range row.modes {
		switch {
		case !held.excludes(own, waiter.mode):
		case !held.mode.isCrossRegion():
			slowest = max(slowest, delayedLocally)
		case held.mode.isEscrow() && held.mode.Shared&waiter.mode.Changed == 0:
			slowest = delayedAcrossRegions
		default:
			index := slices.IndexFunc(row.holds, func(other *grantedLock) bool {
				return other.mode == held.mode && other != own
			})
			return delayedAcrossRegions, row.holds[index].owner
		}
	}
	return slowest, nil
}

// reviewWaiter applies the rules that depend on what a parked waiter waits for. It may cancel the waiter.
func (t *Table) reviewWaiter(waiter *Waiter, now hlc.Timestamp) {
	delay, holder := t.findSlowestLock(waiter)
	waiter.queue.countWaiter(waiter, -1)
	waiter.delay, waiter.isStarving = delay, waiter.tier != tierDefault && t.isBlockedOnlyByBypassers(waiter)
	waiter.queue.countWaiter(waiter, 1)
	switch {
	case holder == nil:
	case holder.isPreemptible() && waiter.mode.isEscrow() &&
		(!holder.LockOptions.IsInteractive || t.isHot(waiter.span.Start, waiter.mode.Changed, now)):
		t.victims = append(t.victims, holder.Txn)
		return
	default:
		t.budget.recordDelay(waiter, holder, now)
	}
	if delay > delayedLocally || waiter.localWaitSince == 0 {
		waiter.localWaitSince = now
	}
	switch {
	case t.mustRefuse(waiter, now):
		t.cancelWaiter(waiter, protocol.OverBudget)
	case waiter.isCrossRegion || delay <= delayedLocally:
	case waiter.ReportsStall:
		t.cancelWaiter(waiter, protocol.Stalled)
	default:
		// Each try of the request undoes this, so waking the waiters of those locks could repeat without end.
		waiter.owner.setGlobalTxn(true)
	}
}

// MarkStalled follows a SetGlobalTxn that only a stall has caused, if the transaction accepts the loss of its locks.
func (o *Owner) MarkStalled() { o.hasStalled = true }

// FindPrecedingLock returns the conflict with an exclusive lock that has preceded a hold of owner during its stall, or nil.
// The prepare of owner must wait for that lock. Its next request waits instead, or it could lock a row that the other
// transaction needs next, and deadlock. It examines the first locks only, so that its cost is bounded.
func (t *Table) FindPrecedingLock(owner *Owner) *Conflict {
	if !owner.hasStalled || owner.isGlobalTxn {
		return nil
	}
	for _, held := range owner.holds[:min(len(owner.holds), maxPrecededRows)] {
		if held.mode.isEscrow() && held.row.hasExclusiveHold(held) {
			return &Conflict{queue: &held.row.queue, mode: Mode{Changed: held.mode.Changed}}
		}
	}
	return nil
}

func (o *Owner) isPreemptible() bool {
	return o.hasStalled && o.isGlobalTxn && !o.LockOptions.KeepsLocks
}
