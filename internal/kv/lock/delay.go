package lock

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A local transaction that waits for a cross-region one is stalled. So that the long wait does not spread to its
// other rows, its locks count as cross-region: others precede its holds, and pass the requests that wait for it.
// If it keeps a hold off a hot row, it loses its locks, unless its client relies on them.

// delay names the slowest kind of lock that a waiter waits for.
type delay uint8

const (
	// delayedByNoLock means that the waiter only awaits its turn, or the outcomes of holds.
	delayedByNoLock delay = iota
	delayedLocally
	delayedByCrossRegionHold
	delayedByCrossRegionExactLock
	// delayedByPassingLock is the cross-region exact lock of a younger transaction. It lets no local request
	// pass, or each would turn cross-region and let the next one pass, without end.
	delayedByPassingLock
)

// classifyExactLock returns the delay of w by a conflicting exact lock of holder.
func (w *Waiter) classifyExactLock(holder *Owner) delay {
	switch {
	case !holder.isCrossRegion():
		return delayedLocally
	case w.owner.isOlderThan(holder):
		return delayedByPassingLock
	}
	return delayedByCrossRegionExactLock
}

func (t *Table) findDelay(waiter *Waiter) delay {
	slowest, _ := t.findSlowestLock(waiter)
	return slowest
}

// findSlowestLock also returns the holder, if it has a cross-region exact lock on the waiter's row.
func (t *Table) findSlowestLock(waiter *Waiter) (slowest delay, holder *Owner) {
	row := waiter.queue.row
	if row == nil {
		t.spans.root.find(waiter.span, func(held *spanLock) bool {
			if t.conflictsWithSpan(&waiter.request, held) {
				slowest = waiter.classifyExactLock(held.owner)
			}
			return slowest > delayedLocally
		})
		return slowest, nil
	}
	if waiter.mode.IsPreceding && waiter.awaitsEscrow {
		slowest = delayedByCrossRegionHold
	}
	own := row.findHold(waiter.owner)
	for _, held := range row.modes {
		switch {
		case !held.excludes(own, waiter.mode):
		case !held.mode.isCrossRegion():
			slowest = max(slowest, delayedLocally)
		case held.mode.isEscrow() && held.mode.Shared&waiter.mode.Changed == 0:
			slowest = delayedByCrossRegionHold
		default:
			index := slices.IndexFunc(row.holds, func(other *hold) bool {
				return other.mode == held.mode && other != own
			})
			holder = row.holds[index].owner
			return waiter.classifyExactLock(holder), holder
		}
	}
	return slowest, nil
}

// reviewWaiter applies the rules that depend on what a parked waiter waits for. It may cancel the waiter.
func (t *Table) reviewWaiter(waiter *Waiter, now hlc.Timestamp) {
	delay, holder := t.findSlowestLock(waiter)
	switch {
	case holder == nil:
	case holder.isPreemptible() && waiter.mode.isEscrow() && t.isHot(waiter.span.Start, waiter.mode.Changed, now):
		t.victims = append(t.victims, holder.Txn)
		return
	default:
		t.budget.recordDelay(waiter, holder, now)
	}
	if delay > delayedLocally || waiter.localWaitSince == 0 {
		waiter.localWaitSince = now
	}
	if delay == delayedByCrossRegionHold && !waiter.isCrossRegion && waiter.isDrain() {
		waiter.hasAwaitedDrain = true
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

func (o *Owner) isPreemptible() bool { return o.hasStalled && o.isGlobalTxn && !o.Priority.KeepsLocks }
