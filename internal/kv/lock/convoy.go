package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A global transaction keeps an exclusive lock for hundreds of milliseconds, so a hot row can serve
// only about one a second. These rules keep the excess from stalling everyone else: a transaction
// that waits for such a row, or for a draining one, yields its other locks, and each such lock is followed
// by a cooldown in which no drain starts. Neither affects safety, since a prepare takes its locks again (S7).
const (
	// minContenderCount is the number of holds and waiters from which a row's waiters yield.
	minContenderCount = 4
	// maxWaitBeforeYield is about two local transactions, and maxDrainBeforeYield one global one.
	maxWaitBeforeYield  = 20 * time.Millisecond
	maxDrainBeforeYield = 600 * time.Millisecond
	// cooldownPerWaiter bounds the rate at which global transactions delay a row's escrow requests.
	cooldownPerWaiter = 25 * time.Millisecond
	maxCooldown       = 5 * time.Second
	// maxHoldDelay is how long exclusive locks may follow one another while an escrow request waits.
	maxHoldDelay = 200 * time.Millisecond
	// maxPriorityRows bounds the locks that hasPriority visits.
	maxPriorityRows = 32
)

// hasDeferredHold disregards ignored, which may be nil.
func (r *rowLock) hasDeferredHold(ignored *hold) bool {
	return slices.ContainsFunc(r.modes, func(held modeCount) bool {
		return held.mode.IsDeferred && held.mode.isWriter() && held.includesOtherThan(ignored)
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
// stay closed for the sum of the waits at the others. That waiter stops the supply of such requests.
func (o *Owner) hasPriority(mode Mode) bool {
	return mode.isEscrow() && !mode.IsDeferred && slices.ContainsFunc(o.holds[:min(len(o.holds), maxPriorityRows)], func(held *hold) bool {
		return held.row.queue.findStarvingWaiter(held.mode, nil, o.LastRequestAt) != nil
	})
}

// needsDrain reports whether the waiter conflicts with deferred holds, on a row that has had holds.
func (w *Waiter) needsDrain() bool {
	return w.queue.row != nil && w.queue.row.escrow != nil && !w.mode.isEscrow() && !w.mode.IsPreceding
}

// isStarving reports whether later requests may no longer overtake the waiter. Stopping local ones
// is useless before a drain has ended.
func (w *Waiter) isStarving(now hlc.Timestamp) bool {
	return now.Sub(w.since) >= maxBypass && !(w.needsDrain() && (w.queue.row.isCoolingDown(now) || w.awaitsDrain(now)))
}

// awaitsDrain reports whether deferred holds of others remain, unless the drain has lasted for
// maxBypass: holds that pass it as local ones and then turn global could prolong it without end.
func (w *Waiter) awaitsDrain(now hlc.Timestamp) bool {
	row := w.queue.row
	return row.hasDeferredHold(row.findHold(w.owner)) && (!row.isDraining() || now.Sub(row.escrow.drainStart) < maxBypass)
}

func (w *Waiter) mustYield(now hlc.Timestamp) bool {
	row, limit := w.queue.row, maxWaitBeforeYield
	if !w.MayYield || row == nil || row.escrow == nil || w.mode.isEscrow() && w.awaitsEscrow ||
		len(row.holds)+len(row.queue.waiters) < minContenderCount || !row.hasDeferredHold(nil) && !row.isDraining() {
		return false
	}
	if own := row.findHold(w.owner); own != nil && own.mode.IsExclusive {
		// It waits only for readers, which a retry would meet again.
		return false
	} else if own != nil && own.mode.IsDraining && w.mode == (Mode{IsExclusive: true}) {
		limit = maxDrainBeforeYield
	}
	return now.Sub(w.since) >= limit
}

// ReviewWaiters applies the rules that depend on the time alone. The table's user calls it
// periodically. A waiter that must yield is cancelled with protocol.Contended.
func (t *Table) ReviewWaiters(now hlc.Timestamp) {
	for waiter := range t.waiters {
		if waiter.mustYield(now) {
			t.CancelWaiters(waiter.owner, protocol.Contended)
		} else if waiter.needsDrain() && !waiter.queue.row.isDraining() || waiter.mode.IsPreceding && waiter.awaitsEscrow {
			t.markDirty(waiter.queue)
		}
	}
}
