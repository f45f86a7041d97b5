package lock

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// This file decides who goes next. Safety depends on none of it: a prepare takes its locks again (S7).
//
// A request is for an escrow hold, or is exact: shared or exclusive. It is local, and keeps its lock for
// milliseconds, or cross-region, and keeps it a hundred times as long.
//
//  1. Waiters are served oldest first, after upgrades and the cross-region exact requests of transactions that
//     already have an exact lock. No request passes a waiter that it conflicts with.
//  2. A local request does pass a waiter, unless only local locks delay that. Even then, local holds pass a local
//     waiter for maxBypass.
//  3. Batches alternate: the holds that have waited for an exact lock go next, and so do the local requests that
//     have waited for a cross-region one. Local exact requests that have waited for cross-region holds go together.
//  4. Cross-region exact locks have a budget (budget.go).
//  5. Holds pass a hold that waits for the outcomes of others, but only until those that it first met have ended.
//     Those that only help it, such as a restock, pass until the holds that were open at that time have ended too.
//
// journal/design/lock-queue-order.md has the effect of each rule.

// maxBypass is several local transactions, so that an exact request usually finds a gap between holds.
const maxBypass = 100 * time.Millisecond

// rank orders a queue, highest first. Age orders each rank.
type rank int8

const (
	// rankDeferred belongs to a request that the budget can refuse, while local locks follow one another.
	rankDeferred rank = iota - 1
	rankDefault
	// rankHasLock belongs to a cross-region exact request whose wait prolongs other exact locks.
	rankHasLock
	rankLocalBatch
	// rankPassed belongs to a cross-region waiter that has waited for a younger cross-region transaction. Such
	// transactions could otherwise pass it without end, from the two ranks below.
	rankPassed
	rankHoldBatch
	// rankPassedTwice is needed because a hold of a batch may be upgraded.
	rankPassedTwice
	rankUpgrade
)

// compareTurn returns a negative number if r is served before other.
func (r *request) compareTurn(other *request) int {
	if r.rank != other.rank {
		return cmp.Compare(other.rank, r.rank)
	}
	return r.owner.compareAge(other.owner)
}

// findPredecessor returns a waiter of q that r may not pass, or nil.
func (t *Table) findPredecessor(q *queue, r *request) *Waiter {
	if r.owner.passesWaiters || (r.mode.isEscrow() && q.exactCount+q.starvingCount == 0) {
		return nil
	}
	for _, waiter := range q.waiters[:q.findPosition(r)] {
		if waiter.span.Overlaps(r.span) && !t.mayPass(r, waiter) && t.sharesRow(r, waiter.span, &waiter.scope) {
			return waiter
		}
	}
	return nil
}

// mayPass reports whether r can be granted before waiter, whose turn comes first.
func (t *Table) mayPass(r *request, waiter *Waiter) bool {
	// A preceding lock ignores the holds that are granted, but still delays those that wait.
	mode := r.mode
	mode.IsPreceding = false
	isShared, isOlder := mode.isShared(), r.owner.isOlderThan(waiter.owner)
	switch {
	case waiter.owner == r.owner || r.rank == rankUpgrade:
		return true
	case r.grantableDelta != nil && waiter.isStarving() && r.prolongsWaitOf(waiter):
		return false
	case !mode.conflictsWith(waiter.mode):
		return true
	case isShared && isOlder:
		return true
	case isShared && waiter.rank == rankUpgrade:
		// The retries of the upgrade's victims would delay it without end.
		return false
	case r.isCrossRegion:
		return false
	case r.owner.Priority.WasVictim && !isOlder:
		// The retry would close the same cycle again.
		return false
	case mode.isEscrow() && waiter.admitsLocalHolds(r.owner.LastRequestAt):
		return true
	}
	delay := t.findDelay(waiter)
	return delay != delayedLocally && delay != delayedByPassingLock
}

// isStarving reports whether rule 5 stops new holds for w.
func (w *Waiter) isStarving() bool { return w.awaitsEscrow && w.starvingSince != 0 }

// prolongsWaitOf reports whether the hold r changes columns that waiter depends on, unless it raises one of
// waiter.doubtfulForms and lowers none. The commit of such a hold brings waiter closer to its grant. It may also roll back or
// lower the sum later, so waiter.stopsAllHolds ends the exception.
func (r *request) prolongsWaitOf(waiter *Waiter) bool {
	if r.mode.Changed&^waiter.ignoredColumns == 0 {
		return false
	}
	if waiter.stopsAllHolds {
		return true
	}
	changes, raisesForm := intervals(nil).widen(r.grantableDelta), false
	for _, terms := range waiter.doubtfulForms {
		lowest, highest := changes.getRange(terms)
		if lowest < 0 {
			return true
		}
		raisesForm = raisesForm || highest > 0
	}
	return !raisesForm
}

func (w *Waiter) admitsLocalHolds(now hlc.Timestamp) bool {
	return !w.isCrossRegion && w.rank != rankUpgrade && now.Sub(w.since) < maxBypass
}

// promoteBatch applies rule 3 when holder releases an exact lock on span.
func (t *Table) promoteBatch(q *queue, holder *Owner, span kv.Span) {
	if q.exactCount == 0 {
		return
	}
	oldest := q.findOldestDrain(span)
	defersRefusable := !holder.isCrossRegion() && t.budget.isExceeded()
	hasDrainBatch := !holder.isCrossRegion() && q.maybeFormDrainBatch()
	for _, waiter := range q.waiters {
		switch {
		case !waiter.span.Overlaps(span):
		case hasDrainBatch && waiter.isCrossRegion && waiter.mode.isEscrow():
		case defersRefusable && waiter.rank < rankPassed && waiter.isRefusable():
			waiter.rank = rankDeferred
		default:
			waiter.rank = max(waiter.rank, waiter.findBatchRank(holder, oldest))
		}
	}
	slices.SortStableFunc(q.waiters, func(a, b *Waiter) int { return a.compareTurn(&b.request) })
}

// maybeFormDrainBatch lets the local exact requests that have waited for cross-region holds go before further such
// holds, and reports whether any is left. Each would otherwise wait for holds again, and the row would serve two a
// second. One such batch at most passes a cross-region waiter.
func (q *queue) maybeFormDrainBatch() (hasBatch bool) {
	isNew := !slices.ContainsFunc(q.waiters, func(waiter *Waiter) bool { return waiter.followsDrainBatch })
	for _, waiter := range q.waiters {
		if waiter.hasAwaitedDrain && (isNew || waiter.rank == rankLocalBatch) {
			waiter.rank, hasBatch = max(waiter.rank, rankLocalBatch), true
		}
	}
	if hasBatch && isNew {
		for _, waiter := range q.waiters {
			waiter.followsDrainBatch = waiter.isCrossRegion
		}
	}
	return hasBatch
}

// findBatchRank returns the rank that w has earned by waiting for holder. oldestDrain may be nil.
func (w *Waiter) findBatchRank(holder *Owner, oldestDrain *Waiter) rank {
	followsDrain := w.isCrossRegion && oldestDrain != nil && oldestDrain.owner.isOlderThan(w.owner)
	isPassed := holder.isCrossRegion() && w == oldestDrain && w.owner.isOlderThan(holder)
	switch {
	case w.mode.isEscrow() && !followsDrain:
		return rankHoldBatch
	case holder.isCrossRegion() && !w.isCrossRegion:
		return rankLocalBatch
	case isPassed && w.rank == rankPassed:
		return rankPassedTwice
	case isPassed:
		return rankPassed
	}
	return rankDefault
}

// isDrain reports whether r waits for the holds of global transactions too, and therefore stops new ones.
func (r *request) isDrain() bool { return !r.mode.isEscrow() && !r.mode.IsPreceding }

func (q *queue) findOldestDrain(span kv.Span) (oldest *Waiter) {
	for _, waiter := range q.waiters {
		isOlder := oldest == nil || waiter.owner.isOlderThan(oldest.owner)
		if isOlder && waiter.isDrain() && waiter.span.Overlaps(span) {
			oldest = waiter
		}
	}
	return oldest
}

// ReleasePassingHolds precedes the SetGlobalTxn of an owner without a logged prepare. Its holds may have passed
// an older waiter only because they were local (rule 2). The prepare asks for them again, under rule 1.
func (t *Table) ReleasePassingHolds(owner *Owner) {
	if owner.isCrossRegion() || owner.passesWaiters {
		return
	}
	wasPassed := func(waiter *Waiter) bool { return waiter.isDrain() && waiter.owner.isOlderThan(owner) }
	kept := owner.holds[:0]
	for _, held := range owner.holds {
		q := &held.row.queue
		if held.mode.isOnlyEscrow() && q.exactCount > 0 && slices.ContainsFunc(q.waiters, wasPassed) {
			t.releaseHold(held)
		} else {
			kept = append(kept, held)
		}
	}
	owner.holds = kept
}
