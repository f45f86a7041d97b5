package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A global transaction keeps an exclusive lock for hundreds of milliseconds, so a hot row can serve
// only about one a second. These rules keep the excess from stalling everyone else: a transaction
// that waits for such a row, or for one that blocks global holds, releases its other locks, and each such
// lock is followed by a cooldown in which global holds are not blocked.
// Neither affects safety, since a prepare takes its locks again (S7).
const (
	// minContenderCount is the number of holds and waiters from which a row's waiters yield.
	minContenderCount = 4
	// maxWaitBeforeYield is about two local transactions, and maxGlobalWaitBeforeYield one global one.
	maxWaitBeforeYield       = 20 * time.Millisecond
	maxGlobalWaitBeforeYield = 600 * time.Millisecond
	// cooldownPerWaiter bounds the rate at which global transactions delay a row's escrow requests.
	cooldownPerWaiter = 25 * time.Millisecond
	maxCooldown       = 5 * time.Second
	// maxHoldDelay is how long exclusive locks may follow one another while an escrow request waits.
	maxHoldDelay = 200 * time.Millisecond
	// maxPriorityRows bounds the locks that hasPriority visits.
	maxPriorityRows = 32
)

// hasGlobalHold disregards ignored, which may be nil.
func (r *rowLock) hasGlobalHold(ignored *hold) bool {
	return slices.ContainsFunc(r.modes, func(held modeCount) bool {
		return held.mode.IsGlobalTxn && held.mode.isWriter() && held.includesOtherThan(ignored)
	})
}

func (r *rowLock) isCoolingDown(now hlc.Timestamp) bool { return now < r.escrow.cooldownEnd }

// recordExclusiveRelease gives the row to all waiting local holds, as one batch, if one has waited for
// maxHoldDelay. In arrival order each exclusive request would split them, and a long queue would be
// served more slowly than it grows. The lock of a committed global transaction also starts a cooldown.
func (r *rowLock) recordExclusiveRelease(isGlobalCommit bool, now hlc.Timestamp) {
	var cooldown, longestWait time.Duration
	for _, waiter := range r.queue.waiters {
		if waiter.mode.isEscrow() {
			cooldown, longestWait = cooldown+cooldownPerWaiter, max(longestWait, now.Sub(waiter.since))
		}
	}
	r.escrow.lastExclusiveRelease = now
	r.escrow.resumesHoldsFirst = longestWait >= maxHoldDelay || isGlobalCommit && cooldown > 0
	if isGlobalCommit {
		r.escrow.cooldownEnd = now.Add(min(cooldown, maxCooldown))
	}
}

// hasPriority reports whether the owner's request for mode overtakes starving waiters: it is for a
// local hold, and one of the owner's first rows has a starving waiter too. Otherwise each hot row would
// stay closed for the sum of the waits at the others. That waiter blocks further such requests.
func (o *Owner) hasPriority(mode Mode) bool {
	return mode.isEscrow() && !mode.IsGlobalTxn && slices.ContainsFunc(o.holds[:min(len(o.holds), maxPriorityRows)], func(held *hold) bool {
		return held.row.queue.findStarvingWaiter(held.mode, nil, o.LastRequestAt) != nil
	})
}

// conflictsWithGlobalHolds reports whether the waiter conflicts with global holds, on a row that has had holds.
func (w *Waiter) conflictsWithGlobalHolds() bool {
	return w.queue.row != nil && w.queue.row.escrow != nil && !w.mode.isEscrow() && !w.mode.IsPreceding
}

// isStarving reports whether later requests may no longer overtake the waiter. Stopping local ones
// is useless while global holds remain.
func (w *Waiter) isStarving(now hlc.Timestamp) bool {
	return now.Sub(w.since) >= maxBypass && !(w.conflictsWithGlobalHolds() && (w.queue.row.isCoolingDown(now) || w.awaitsGlobalHolds(now)))
}

// awaitsGlobalHolds reports whether global holds of others remain, unless new ones have been blocked for
// maxBypass: holds that are granted as local ones and then turn global could prolong the wait without end.
func (w *Waiter) awaitsGlobalHolds(now hlc.Timestamp) bool {
	row := w.queue.row
	return row.hasGlobalHold(row.findHold(w.owner)) && (!row.blocksGlobalEscrow() || now.Sub(row.escrow.globalEscrowBlockedAt) < maxBypass)
}

func (w *Waiter) mustYield(now hlc.Timestamp) bool {
	row, limit := w.queue.row, maxWaitBeforeYield
	if !w.MayYield || row == nil || row.escrow == nil || w.mode.isEscrow() && w.awaitsEscrow ||
		len(row.holds)+len(row.queue.waiters) < minContenderCount || !row.hasGlobalHold(nil) && !row.blocksGlobalEscrow() {
		return false
	}
	if own := row.findHold(w.owner); own != nil && own.mode.IsExclusive {
		// It waits only for readers, which a retry would meet again.
		return false
	} else if own != nil && own.mode.BlocksGlobalEscrow && w.mode == (Mode{IsExclusive: true}) {
		limit = maxGlobalWaitBeforeYield
	}
	return now.Sub(w.since) >= limit
}

// ReviewWaiters applies the rules that depend on the time alone. The table's user calls it
// periodically. A waiter that must yield is cancelled with protocol.Contended.
func (t *Table) ReviewWaiters(now hlc.Timestamp) {
	for waiter := range t.waiters {
		if waiter.mustYield(now) {
			t.CancelWaiters(waiter.owner, protocol.Contended)
		} else if waiter.conflictsWithGlobalHolds() && !waiter.queue.row.blocksGlobalEscrow() || waiter.mode.IsPreceding && waiter.awaitsEscrow {
			t.markDirty(waiter.queue)
		}
	}
}
