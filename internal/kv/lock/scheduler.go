package lock

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/hlc"
)

// The scheduler orders requests that conflict. Safety depends on none of it: a prepare takes its locks again (S7).
//
//  1. Order. A queue is served by class, shortest locks first, and within a class by the age of the transaction.
//  2. Backfilling. A local request for a row is granted whenever no lock conflicts with it. A cross-region request, whose
//     lock lasts a hundred times as long, also waits for the conflicting waiters ahead of it.
//  3. Aging. A waiter starves if it has waited for maxBypass, and only transactions that have bypassed it still block it.
//     The oldest such waiter is promoted, with those ahead of it. No conflicting request bypasses a starving promoted waiter.
//
// An upgrade counts as promoted, and the budget (budget.go) can deny a promotion. journal/design/lock-scheduler.md has the alternatives.

// maxBypass is several local transactions, so that an exact request usually finds a gap between holds.
const maxBypass = 100 * time.Millisecond

// class is the expected cost of a lock to others. Exact means shared or exclusive.
type class uint8

const (
	classLocalHold class = iota
	classLocalExact
	// classLockHolder is a cross-region exact request whose wait prolongs other exact locks.
	classLockHolder
	// classCrossRegion includes the retry of a deadlock victim, which would close the same cycle if it bypassed the winner.
	classCrossRegion
)

// tier orders a queue before the class does.
type tier uint8

const (
	tierUpgrade tier = iota
	tierPromoted
	tierDefault
)

// grantNumber orders the grants of one table.
type grantNumber uint64

func (o *Owner) classifyRequest(mode Mode) class {
	switch {
	case o.isGlobalTxn && o.LockOptions.HasExactLock && !mode.isEscrow():
		return classLockHolder
	case o.isGlobalTxn || o.LockOptions.WasVictim:
		return classCrossRegion
	case mode.isEscrow():
		return classLocalHold
	}
	return classLocalExact
}

// compareTurn returns a negative number if r is served before other.
func (r *request) compareTurn(other *request) int {
	if order := cmp.Or(cmp.Compare(r.tier, other.tier), cmp.Compare(r.class, other.class)); order != 0 {
		return order
	}
	return r.owner.compareAge(other.owner)
}

// findPredecessor returns a waiter of q that r may not bypass, or nil.
func (t *Table) findPredecessor(q *queue, r *request) *Waiter {
	if r.owner.passesWaiters || r.tier == tierUpgrade || (r.mode.isEscrow() && q.exactCount+q.starvingCount == 0) {
		return nil
	}
	for _, waiter := range q.waiters[:q.findPosition(r)] {
		if r.mayBackfill() && r.span.IsPoint() && waiter.tier == tierDefault {
			break
		}
		if waiter.span.Overlaps(r.span) && !r.mayBypass(waiter) && t.sharesRow(r, waiter.span, &waiter.scope) {
			return waiter
		}
	}
	return nil
}

func (r *request) mayBackfill() bool { return r.class <= classLocalExact }

// mayBypass reports whether r can be granted before waiter, whose turn comes first.
func (r *request) mayBypass(waiter *Waiter) bool {
	switch {
	case waiter.owner == r.owner:
		return true
	case r.grantableDelta != nil && waiter.stopsHolds() && r.prolongsWaitOf(waiter):
		return false
	case !r.conflictsWith(&waiter.request), r.mode.isShared() && r.owner.isOlderThan(waiter.owner):
		return true
	case !r.mayBackfill() || waiter.isStarving:
		return false
	case waiter.tier == tierUpgrade:
		// A reader would probably upgrade too, and deadlock.
		return !r.mode.isShared() && waiter.delay == delayedAcrossRegions
	}
	// A scan can keep its lock for long.
	return r.span.IsPoint() || waiter.delay == delayedAcrossRegions
}

// conflictsWith compares modes only. A preceding lock ignores the holds that are granted, but delays those that wait.
func (r *request) conflictsWith(other *request) bool {
	mode := r.mode
	mode.IsPreceding = false
	return mode.conflictsWith(other.mode)
}

// stopsHolds reports whether w is a starving hold. Other holds conflict with that by their values, not by their mode.
func (w *Waiter) stopsHolds() bool { return w.isStarving && w.awaitsEscrow && w.mode.isEscrow() }

// prolongsWaitOf reports whether the hold r changes columns that waiter depends on, unless it raises one of
// waiter.undecidedConditions and lowers none. The commit of such a hold brings waiter closer to its grant. It may also roll back or
// lower the sum later, so the exception ends with the holds that were granted before the promotion.
func (r *request) prolongsWaitOf(waiter *Waiter) bool {
	if r.mode.Changed&^waiter.ignoredColumns == 0 {
		return false
	}
	changes, raisesForm := intervals(nil).widen(r.grantableDelta), false
	for _, terms := range waiter.undecidedConditions {
		lowest, highest := changes.getRange(terms)
		if lowest < 0 {
			return true
		}
		raisesForm = raisesForm || highest > 0
	}
	return !raisesForm || !slices.ContainsFunc(waiter.queue.row.holds, func(held *grantedLock) bool {
		return held.grantNumber <= waiter.owner.promotedAfter && waiter.awaitsOutcomeOf(held)
	})
}

// isBlockedOnlyByBypassers reports whether w has blockers, and all are younger transactions that were granted their
// locks after w began to wait.
func (t *Table) isBlockedOnlyByBypassers(w *Waiter) (isBlocked bool) {
	for blocker, granted := range t.listBlockers(w) {
		if granted <= w.arrivedAfter || blocker.isOlderThan(w.owner) {
			return false
		}
		isBlocked = true
	}
	return isBlocked
}

// findStarvingWaiter returns the oldest waiter of q that is due for a promotion, or nil.
func (t *Table) findStarvingWaiter(q *queue, now hlc.Timestamp) (oldest *Waiter) {
	promoted := q.waiters[:q.findPosition(&request{tier: tierPromoted, class: classCrossRegion + 1})]
	isLockedLocally := q.row.isLockedOnlyLocally()
	for _, waiter := range q.waiters[len(promoted):] {
		switch {
		case isLockedLocally && waiter.mode.IsExclusive && q.row.holds[0].owner.isOlderThan(waiter.owner):
			// This is the usual result of isBlockedOnlyByBypassers in a long queue.
		case now.Sub(waiter.since) < maxBypass, oldest != nil && oldest.owner.isOlderThan(waiter.owner):
		case waiter.followsOneOf(promoted) || !t.isBlockedOnlyByBypassers(waiter):
		case t.deniesPromotion(waiter):
			waiter.isDeferred = true
		default:
			oldest = waiter
		}
	}
	return oldest
}

// followsOneOf reports whether w conflicts with an older one of promoted. Its own promotion then waits for a later
// round, so that a backlog of long locks does not go ahead of all short ones.
func (w *Waiter) followsOneOf(promoted []*Waiter) bool {
	for _, other := range slices.Backward(promoted) {
		if other.owner.isOlderThan(w.owner) && other.span.Overlaps(w.span) && w.conflictsWith(&other.request) {
			return true
		}
	}
	return false
}

// maybePromoteWaiters applies rule 3. The waiters of the starving one's class that can share its lock are promoted too.
func (t *Table) maybePromoteWaiters(q *queue, now hlc.Timestamp) {
	starving := t.findStarvingWaiter(q, now)
	if starving == nil {
		return
	}
	isAhead := true
	for _, waiter := range q.waiters {
		isInBatch := isAhead || waiter.class == starving.class && !waiter.conflictsWith(&starving.request)
		if waiter == starving || isInBatch && waiter.tier == tierDefault && waiter.span.Overlaps(starving.span) && !t.deniesPromotion(waiter) {
			waiter.tier = tierPromoted
			waiter.owner.promote(t.lastGrant)
		}
		isAhead = isAhead && waiter != starving
	}
	slices.SortStableFunc(q.waiters, func(a, b *Waiter) int { return a.compareTurn(&b.request) })
	t.markDirty(q)
}

// promote lasts for the owner's current request, which may have to wait in other queues too.
func (o *Owner) promote(lastGrant grantNumber) {
	o.firstUnpromotedRequest, o.promotedAfter = o.LockOptions.RequestNumber+1, lastGrant
}

// ReleasePassingHolds precedes the SetGlobalTxn of an owner without a logged prepare. Its holds may have bypassed
// an older waiter only because they were local (rule 2). The prepare asks for them again.
func (t *Table) ReleasePassingHolds(owner *Owner) {
	if owner.isCrossRegion() || owner.passesWaiters {
		return
	}
	wasPassed := func(waiter *Waiter) bool {
		return !waiter.mode.isEscrow() && !waiter.mode.IsPreceding && waiter.owner.isOlderThan(owner)
	}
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
