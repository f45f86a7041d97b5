package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// This file decides who goes next. Safety depends on none of it: a prepare takes its locks again (S7).
//
// A request is for an escrow hold, or is exact: shared or exclusive. It is local, and keeps its lock for
// milliseconds, or cross-region, and keeps it a hundred times as long. No request passes a waiter that it
// conflicts with, unless a rule says so:
//
//  1. Cross-region requests are served oldest first, so a waiting exact one stops new cross-region holds.
//  2. Local requests pass a waiter while a cross-region transaction delays it: until only they do.
//  3. Local holds pass a local exact request for maxBypass. After that they go in batches: a hold joins those
//     that wait, and the exact requests that arrive meanwhile follow.
//  4. Cross-region exact locks may delay one in requestsPerDelay of a row's other requests. Past that
//     budget, those of interactive transactions are refused: at once on a hot row, and on any other if it
//     does not become idle soon. Only one hot row of a group gets the chance to exceed its budget at a time.
//
// For progress, an upgrade goes first, and a shared request passes younger waiters but no older upgrade.
// Nothing else passes the winner of a deadlock.
// So that a long wait does not spread to other rows, the locks of a local transaction that waits for a
// cross-region one count as cross-region. journal/hot-row-locks.md has the effect of each rule.
const (
	// maxBypass is several local transactions, so that an exact request usually finds a gap between holds.
	maxBypass = 100 * time.Millisecond
	// requestsPerDelay is the budget. A checkout of three rows then meets a delay less often than once in 100.
	requestsPerDelay = 500
	// delayAllowance is the number of delays beyond the budget that a row accepts, so that a coincidence
	// on a quiet row refuses nobody.
	delayAllowance = 4
	// A row is hot if minHotRowCommits holds committed within activityWindow, so that a cross-region lock
	// likely delays one. activityWindow also bounds the wait for a row to become idle.
	minHotRowCommits = 4
	activityWindow   = 2 * time.Second

	_ = uint64(protocol.FlushDelay - activityWindow)
)

// findPosition returns the number of waiters of q that are ahead of r.
func (t *Table) findPosition(q *queue, r *request) int {
	switch {
	case q.resumed == r.owner:
		return len(q.waiters)
	case r.isUpgrade:
		return q.findUpgradePosition()
	case r.mode.isEscrow() && q.exactCount == 0:
		return len(q.waiters)
	case r.isCrossRegion:
		return q.joinBatch(r, q.findCrossRegionPosition(r))
	case r.owner.Priority.WasVictim:
		return len(q.waiters)
	}
	return q.joinBatch(r, t.findLocalPosition(q, r))
}

func (q *queue) findUpgradePosition() int {
	for position, waiter := range slices.Backward(q.waiters) {
		if waiter.hasWonDeadlock {
			return position + 1
		}
	}
	return 0
}

// findCrossRegionPosition implements rule 1.
func (q *queue) findCrossRegionPosition(r *request) int {
	for position, waiter := range slices.Backward(q.waiters) {
		isAhead := !waiter.isPassableCrossRegion() || waiter.owner.isOlderThan(r.owner)
		if isAhead && waiter.span.Overlaps(r.span) {
			return position + 1
		}
	}
	return 0
}

// findLocalPosition implements rule 2. A cross-region waiter shares the delay of the waiters ahead of it.
func (t *Table) findLocalPosition(q *queue, r *request) (position int) {
	isDelayed := false
	for index, waiter := range q.waiters {
		if !waiter.span.Overlaps(r.span) {
			continue
		}
		isDelayed = isDelayed || t.letsLocalRequestsPass(waiter)
		isPassed := isDelayed && waiter.isPassableCrossRegion()
		if !isPassed && !r.bypasses(waiter) {
			position = index + 1
		}
		isDelayed = isDelayed || (waiter.isCrossRegion && !waiter.mode.isEscrow())
	}
	return position
}

func (w *Waiter) isPassableCrossRegion() bool {
	return w.isCrossRegion && !w.isUpgrade && !w.hasWonDeadlock
}

// bypasses reports whether the local request r goes ahead of waiter under rule 3.
func (r *request) bypasses(waiter *Waiter) bool {
	switch {
	case !r.mode.isEscrow() || waiter.isUpgrade || waiter.hasWonDeadlock:
		return false
	case waiter.mode.isEscrow():
		return waiter.isCrossRegion
	}
	return !waiter.isCrossRegion && r.owner.LastRequestAt.Sub(waiter.since) < maxBypass
}

// joinBatch implements rule 3 for a request that would otherwise wait at position.
func (q *queue) joinBatch(r *request, position int) int {
	if !r.mode.isEscrow() || q.row == nil {
		return position
	}
	for index, waiter := range slices.Backward(q.waiters[:position]) {
		if waiter.mode.isEscrow() && !waiter.awaitsEscrow {
			return index + 1
		}
		if r.isCrossRegion && !waiter.mode.IsPreceding {
			break
		}
	}
	return position
}

// mustQueue reports whether r, which conflicts with no held lock, must wait for its turn in q.
func (t *Table) mustQueue(q *queue, r *request) bool {
	return len(q.waiters) > 0 && t.findPredecessor(q, t.findPosition(q, r), r) != nil
}

// findPredecessor returns one of the first position waiters of q that r may not pass, or nil.
func (t *Table) findPredecessor(q *queue, position int, r *request) *Waiter {
	if r.owner.passesWaiters || (r.mode.isEscrow() && q.exactCount == 0) {
		return nil
	}
	passesCrossRegion, isOrdinaryLocal := false, !r.isCrossRegion && !r.owner.Priority.WasVictim
	for _, waiter := range q.waiters[:position] {
		if !waiter.span.Overlaps(r.span) || (passesCrossRegion && waiter.isPassableCrossRegion()) {
			continue
		}
		if !t.mayPass(r, waiter) {
			return waiter
		}
		passesCrossRegion = passesCrossRegion || (isOrdinaryLocal && t.letsLocalRequestsPass(waiter))
	}
	return nil
}

func (t *Table) mayPass(r *request, waiter *Waiter) bool {
	// A preceding lock ignores the holds that are granted, but still delays those that wait.
	mode := Mode{Shared: r.mode.Shared, Changed: r.mode.Changed, IsExclusive: r.mode.IsExclusive}
	mode.IsUpdate = r.mode.IsUpdate
	isShared := !mode.isWriter() && !mode.IsUpdate
	switch {
	case waiter.owner == r.owner || !mode.conflictsWith(waiter.mode):
		return true
	case isShared && r.owner.isOlderThan(waiter.owner):
		return true
	case waiter.hasWonDeadlock:
		return false
	case r.isUpgrade:
		return true
	case r.owner.Priority.WasVictim && waiter.owner.isOlderThan(r.owner):
		// The winner of a deadlock across groups does not know that it has won.
		return false
	case isShared && waiter.isUpgrade:
		return false
	}
	return !r.isCrossRegion && t.letsLocalRequestsPass(waiter)
}

// letsLocalRequestsPass reports whether stopping local requests would not help waiter, or is not owed to it.
func (t *Table) letsLocalRequestsPass(waiter *Waiter) bool {
	return waiter.awaitsEscrow || t.findDelay(waiter).allowsPassing() || waiter.queue.row.defers(&waiter.request)
}

// delay names the slowest kind of lock that a waiter waits for.
type delay uint8

const (
	delayedLocally delay = iota
	delayedByCrossRegionHold
	delayedByCrossRegionExactLock
	// delayedByPassingLock is an exact lock that passed the waiter as a local one, and then turned cross-region.
	delayedByPassingLock
)

// allowsPassing is false for a passing lock, or each would let the next one pass, without end.
func (d delay) allowsPassing() bool { return d != delayedLocally && d != delayedByPassingLock }

// classifyExactLock returns the delay of w by a conflicting exact lock of holder.
func (w *Waiter) classifyExactLock(holder *Owner) delay {
	switch {
	case !holder.isCrossRegion():
		return delayedLocally
	case holder.CreatedAt >= w.since && w.owner.isOlderThan(holder):
		return delayedByPassingLock
	}
	return delayedByCrossRegionExactLock
}

func (t *Table) findDelay(waiter *Waiter) delay {
	row, slowest := waiter.queue.row, delayedLocally
	if row == nil {
		t.spans.root.find(waiter.span, func(held *spanLock) bool {
			if waiter.conflictsWithSpan(held) {
				slowest = waiter.classifyExactLock(held.owner)
			}
			return slowest != delayedLocally
		})
		return slowest
	}
	if waiter.mode.IsPreceding && waiter.awaitsEscrow {
		slowest = delayedByCrossRegionHold
	}
	own := row.findHold(waiter.owner)
	for _, held := range row.modes {
		if !held.mode.isCrossRegion() || !held.excludes(own, waiter.mode) {
			continue
		}
		if !held.mode.isEscrow() || held.mode.Shared&waiter.mode.Changed != 0 {
			index := slices.IndexFunc(row.holds, func(other *hold) bool {
				return other.mode == held.mode && other != own
			})
			return waiter.classifyExactLock(row.holds[index].owner)
		}
		slowest = delayedByCrossRegionHold
	}
	return slowest
}

// reviewWaiter applies the rules that depend on what a parked waiter waits for. It may cancel the waiter.
func (t *Table) reviewWaiter(waiter *Waiter, now hlc.Timestamp) {
	row, delay := waiter.queue.row, t.findDelay(waiter)
	isProtected := !waiter.isCrossRegion || waiter.mode.isEscrow()
	if row != nil && isProtected && delay >= delayedByCrossRegionExactLock {
		row.budget.recordDelay(waiter)
	}
	isDeferred := row.defers(&waiter.request)
	if !isDeferred || delay.allowsPassing() || waiter.deferredSince == 0 {
		waiter.deferredSince = now
	}
	switch {
	case row != nil && t.mustRefuse(waiter, now):
		t.cancelWaiter(waiter, protocol.OverBudget)
	case waiter.isCrossRegion || delay == delayedLocally:
	case waiter.ReportsStall:
		t.cancelWaiter(waiter, protocol.Stalled)
	default:
		// Each try of the request undoes this, so waking the waiters of those locks could repeat without end.
		waiter.owner.setGlobalTxn(true)
	}
}

// budget is a row's account for rule 4.
type budget struct {
	// debt grows by requestsPerDelay with each delayed request, and shrinks by one with each granted one. A
	// cross-region exact lock cancels one delay: refusing it to spare a single other request gains nothing.
	debt        int
	lastGrantAt hlc.Timestamp
}

func (b *budget) isExceeded() bool { return b.debt > delayAllowance*requestsPerDelay }

// recordGrant accounts for the first lock of owner on the row.
func (b *budget) recordGrant(owner *Owner, mode Mode) {
	if owner.isGlobalTxn && !mode.isEscrow() {
		b.debt = max(b.debt-requestsPerDelay, 0)
		return
	}
	b.debt = max(b.debt-1, 0)
	b.lastGrantAt = owner.LastRequestAt
}

func (b *budget) recordDelay(waiter *Waiter) {
	// A request that reports its stall comes again.
	if !waiter.isCharged && !waiter.ReportsStall {
		waiter.isCharged = true
		b.debt += requestsPerDelay
	}
}

// isHot reports whether the row at key has frequent holds that mode excludes.
func (t *Table) isHot(key []byte, mode Mode, now hlc.Timestamp) bool {
	excluded := mode.Shared
	if mode.IsExclusive {
		excluded = kv.AllColumns
	}
	return t.CountDeltas != nil && t.CountDeltas(key, excluded, now.Add(-activityWindow)) >= minHotRowCommits
}

// reviewBudget keeps the account of a hot row beyond its locks. That of any other ends when it is idle.
func (t *Table) reviewBudget(row *rowLock, now hlc.Timestamp) {
	if row.budget.debt > 0 && t.isHot(row.key, Mode{IsExclusive: true}, now) {
		row.queue.isContended = true
		t.hasHotRowPastBudget = t.hasHotRowPastBudget || row.budget.isExceeded()
	}
}

// isHotPastBudget reports whether rule 4 refuses mode at once on key. row is its lock, or nil.
func (t *Table) isHotPastBudget(key []byte, row *rowLock, mode Mode, now hlc.Timestamp) bool {
	isExceeded := t.hasHotRowPastBudget || (row != nil && row.budget.isExceeded())
	return isExceeded && t.isHot(key, mode, now)
}

// isRefusable reports whether rule 4 applies to a cross-region request for mode. own may be nil.
func isRefusable(owner *Owner, own *hold, mode Mode) bool {
	return owner.Priority.IsInteractive && !mode.isEscrow() && (own == nil || !own.mode.IsExclusive)
}

// defers reports whether rule 4 grants asked only while the row, which may be nil, is idle.
func (r *rowLock) defers(asked *request) bool {
	isExceeded := r != nil && r.budget.isExceeded()
	return isExceeded && asked.isCrossRegion && isRefusable(asked.owner, r.findHold(asked.owner), asked.mode)
}

// mustRefuse reports whether rule 4 ends the wait of waiter for its row.
func (t *Table) mustRefuse(waiter *Waiter, now hlc.Timestamp) bool {
	row := waiter.queue.row
	if !waiter.isCrossRegion || !isRefusable(waiter.owner, row.findHold(waiter.owner), waiter.mode) {
		return false
	}
	staysBusy := row.budget.lastGrantAt.Sub(waiter.deferredSince) >= activityWindow
	return staysBusy || t.isHotPastBudget(row.key, row, waiter.mode, now)
}

// FindRowPastBudget returns the key of an exclusive lock of owner that rule 4 would now refuse to a
// cross-region transaction, or nil. It examines the first locks only, so that its cost is bounded.
func (t *Table) FindRowPastBudget(owner *Owner) []byte {
	if !owner.Priority.IsInteractive {
		return nil
	}
	for _, held := range owner.holds[:min(len(owner.holds), maxPrecededRows)] {
		if held.mode.IsExclusive && t.isHotPastBudget(held.row.key, held.row, held.mode, owner.LastRequestAt) {
			return held.row.key
		}
	}
	return nil
}

// ReleasePassingHolds precedes the SetGlobalTxn of an owner without a logged prepare. Its holds may have passed
// an older waiter only because they were local (rule 2). The prepare asks for them again, under rule 1.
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
