package lock

import (
	"iter"
	"slices"
	"sort"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

const (
	// maxQueueLength bounds the waiters of one queue.
	maxQueueLength = 16384
	// maxShortQueueLength bounds the waiters that one cancellation tries again. ReviewWaiters covers a longer queue,
	// whose timeouts would otherwise take quadratic time under the group's mutex.
	maxShortQueueLength = 64
)

// queue lists waiters in the order in which they are served (scheduler.go). Each row has one, and the table
// has one for all waits for span locks.
type queue struct {
	// row is nil in Table.spanQueue.
	row     *rowLock
	waiters []*Waiter
	// exactCount counts the waiters that ask for more than an escrow hold.
	exactCount int
	// starvingCount counts the waiters for which stopsHolds is true.
	starvingCount int
	// load is set while a row's queue is contended, from its first exact waiter on.
	load *queueLoad
	// resumed is the owner whose request is being tried again. waiters then has only those ahead of it.
	resumed *Owner
	// isDirty is set while the queue is in Table.dirty, and isContended while it is in Table.contended.
	isDirty, isContended bool
	// hasCancellation is set if a waiter has been cancelled since the last resumeQueue.
	hasCancellation bool
}

// findPosition returns the number of waiters whose turn does not come after that of r.
func (q *queue) findPosition(r *request) int {
	// resumeQueue inserts the waiters in order.
	if count := len(q.waiters); count == 0 || r.compareTurn(&q.waiters[count-1].request) >= 0 {
		return count
	}
	return sort.Search(len(q.waiters), func(i int) bool { return r.compareTurn(&q.waiters[i].request) < 0 })
}

func (q *queue) insert(waiter *Waiter) {
	q.waiters = slices.Insert(q.waiters, q.findPosition(&waiter.request), waiter)
	q.countWaiter(waiter, 1)
}

func (q *queue) countWaiter(waiter *Waiter, change int) {
	if !waiter.mode.isEscrow() {
		q.exactCount += change
	}
	if waiter.stopsHolds() {
		q.starvingCount += change
	}
}

func (q *queue) remove(waiter *Waiter) {
	position := slices.Index(q.waiters, waiter)
	if position < 0 {
		return // resumeQueue has yet to reach it.
	}
	q.waiters = slices.Delete(q.waiters, position, position+1)
	q.countWaiter(waiter, -1)
}

// request is what an owner asks of one queue.
type request struct {
	owner *Owner
	span  kvkey.Span
	mode  Mode
	// scope is set only in Table.spanQueue.
	scope scope
	// isCrossRegion is set if the transaction will commit through the global log.
	isCrossRegion bool
	tier          tier
	class         class
	// grantableDelta is the change of a hold that S11 admits. A starving hold stops only those.
	grantableDelta kvrow.Row
}

// newRequest returns a request of owner. isUpgrade says whether owner already has a lock in span.
func newRequest(owner *Owner, span kvkey.Span, mode Mode, isUpgrade bool) request {
	created := request{
		owner: owner, span: span, mode: mode, isCrossRegion: owner.isGlobalTxn, tier: tierDefault, class: owner.classifyRequest(mode),
	}
	if isUpgrade {
		created.tier = tierUpgrade
	} else if owner.LockOptions.RequestNumber < owner.firstUnpromotedRequest {
		created.tier = tierPromoted
	}
	return created
}

// Conflict names the lock that a request must wait for.
type Conflict struct {
	// queue is nil if the request is refused at once.
	queue *queue
	// span and scope are unset if queue belongs to a row.
	span  kvkey.Span
	scope scope
	mode  Mode
	// awaitsEscrow is set if the answer depends on the outcomes of other escrow holds.
	awaitsEscrow bool
	// ignoredColumns are those whose holds cannot affect that answer.
	ignoredColumns kvrow.ColumnSet
	// undecidedConditions are the sums that are too low for the request in some of those outcomes.
	undecidedConditions [][]kv.Term
	// grantableDelta is as in request.
	grantableDelta kvrow.Row
}

func (t *Table) newBlockedRequest(owner *Owner, conflict *Conflict) request {
	if row := conflict.queue.row; row != nil {
		blocked := row.newRequest(owner, row.findHold(owner), conflict.mode)
		blocked.grantableDelta = conflict.grantableDelta
		return blocked
	}
	return t.newSpanRequest(owner, conflict.span, conflict.mode, &conflict.scope)
}

// Continuation is the rest of a request that waits. After each Wait it is either cancelled or
// returned by TakeResumable.
type Continuation interface {
	// Cancel fails the request.
	Cancel(status protocol.Status)
}

// Waiter is a request's position in a queue. The request reuses it for each of its waits.
type Waiter struct {
	// ReportsStall asks for protocol.Stalled instead of a wait for a cross-region transaction.
	ReportsStall bool
	// IsRead lets an overloaded queue refuse the request (overload.go).
	IsRead bool
	// IsPreferredVictim makes the request count as the youngest of any cycle.
	IsPreferredVictim bool

	request
	awaitsEscrow        bool
	ignoredColumns      kvrow.ColumnSet
	undecidedConditions [][]kv.Term
	continuation        Continuation
	// queue is nil unless the waiter is parked.
	queue *queue
	// since is the start of the first wait, and localWaitSince that of the wait for local locks only.
	since, localWaitSince hlc.Timestamp
	// isCharged is set once the wait counts against a budget.
	isCharged bool
	// arrivedAfter is the table's last grant at the start of the first wait.
	arrivedAfter grantNumber
	// delay and isStarving are as of the latest reviewWaiter. Only a promoted waiter or an upgrade is marked as starving.
	delay      delay
	isStarving bool
	// isDeferred is set once the budget has denied a promotion.
	isDeferred bool
	// requestNumber is that of the owner's latest request at the start of the first wait.
	requestNumber protocol.RequestNumber
}

// DescribeAwaited returns the keys of the latest wait, with the columns that the request reads.
func (w *Waiter) DescribeAwaited() *protocol.Read {
	return &protocol.Read{Span: w.span, Columns: w.mode.Shared}
}

// Wait parks waiter on conflict, unless it cancels continuation at once: because the queue is full or overloaded, for
// the budget or a stall, or as the victim of a deadlock.
func (t *Table) Wait(waiter *Waiter, owner *Owner, conflict *Conflict, continuation Continuation) {
	q := conflict.queue
	if q == nil {
		waiter.span, waiter.mode = conflict.span, conflict.mode
		continuation.Cancel(protocol.OverBudget)
		return
	}
	waiter.request = t.newBlockedRequest(owner, conflict)
	if q.load == nil && q.row != nil && !waiter.mode.isEscrow() {
		q.load = &queueLoad{startedAt: owner.LastRequestAt, lastGrantAt: owner.LastRequestAt}
	}
	if len(q.waiters) >= maxQueueLength || waiter.since == 0 && !q.admitFirstWait(waiter) {
		continuation.Cancel(protocol.Overloaded)
		return
	}
	if waiter.since == 0 {
		waiter.since, waiter.requestNumber, waiter.arrivedAfter = owner.LastRequestAt, owner.LockOptions.RequestNumber, t.lastGrant
	}
	waiter.queue, waiter.awaitsEscrow, waiter.continuation = q, conflict.awaitsEscrow, continuation
	waiter.ignoredColumns, waiter.undecidedConditions = conflict.ignoredColumns, conflict.undecidedConditions
	q.insert(waiter)
	owner.waiters = append(owner.waiters, waiter)
	t.markContended(q)
	t.reviewWaiter(waiter, owner.LastRequestAt)
	t.breakCyclesThrough(waiter)
}

// awaitsOutcomeOf reports whether the answer to w may depend on the outcome of held.
func (w *Waiter) awaitsOutcomeOf(held *grantedLock) bool {
	return w.awaitsEscrow && held.owner != w.owner && held.escrow.getColumns()&^w.ignoredColumns != 0
}

func (t *Table) markContended(q *queue) {
	if !q.isContended {
		q.isContended = true
		t.contended = append(t.contended, q)
	}
}

func (w *Waiter) unpark() {
	w.owner.waiters = slices.DeleteFunc(w.owner.waiters, func(candidate *Waiter) bool { return candidate == w })
	w.queue = nil
}

func (t *Table) cancelWaiter(waiter *Waiter, status protocol.Status) {
	q := waiter.queue
	waiter.unpark()
	q.remove(waiter)
	q.hasCancellation = true
	if len(q.waiters) <= maxShortQueueLength {
		t.markDirty(q)
	}
	waiter.continuation.Cancel(status)
}

// CancelWaiters fails owner's parked requests with status.
func (t *Table) CancelWaiters(owner *Owner, status protocol.Status) {
	for owner.IsWaiting() {
		t.cancelWaiter(owner.waiters[0], status)
	}
}

// markDirty schedules another try for the waiters of q.
func (t *Table) markDirty(q *queue) {
	if len(q.waiters) > 0 && !q.isDirty {
		q.isDirty = true
		t.dirty = append(t.dirty, q)
	}
}

// ReviewWaiters applies the rules that depend on the time alone, and forgets idle rows. The table's user
// calls it periodically.
func (t *Table) ReviewWaiters(now hlc.Timestamp) {
	t.budget.decayCount(now)
	for _, q := range t.contended {
		if q.hasCancellation || q.exactCount > 0 || q.row.hasExclusiveHold(nil) {
			t.markDirty(q)
		} else {
			t.maybePromoteWaiters(q, now)
		}
		if q.isContended = len(q.waiters) > 0 || q.isDirty; !q.isContended {
			q.load = nil
		}
		if q.row != nil {
			t.maybeRemoveRow(q.row)
		}
	}
	t.contended = slices.DeleteFunc(t.contended, func(q *queue) bool { return !q.isContended })
}

// SampleWaiters returns the number of waiters, and the keys of the one at fraction, in [0, 1), of that number.
func (t *Table) SampleWaiters(fraction float64) (count int, awaited kvkey.Span) {
	for _, q := range t.contended {
		count += len(q.waiters)
	}
	index := int(fraction * float64(count))
	for _, q := range t.contended {
		if index < len(q.waiters) {
			return count, q.waiters[index].span
		}
		index -= len(q.waiters)
	}
	return 0, kvkey.Span{}
}

// HasResumable reports whether TakeResumable or TakeVictims has work to do.
func (t *Table) HasResumable() bool { return len(t.dirty)+len(t.victims) > 0 }

// TakeResumable removes the waiters whose turn may have come, and yields their continuations. The
// loop tries each request again before it takes the next, and must not break. The table's user runs it
// before unlocking its mutex, so that no new request takes such a lock first.
func (t *Table) TakeResumable(now hlc.Timestamp) iter.Seq[Continuation] {
	return func(yield func(Continuation) bool) {
		for len(t.dirty) > 0 {
			q := t.dirty[len(t.dirty)-1]
			t.dirty = t.dirty[:len(t.dirty)-1]
			q.isDirty = false
			t.resumeQueue(q, now, yield)
		}
	}
}

func (t *Table) resumeQueue(q *queue, now hlc.Timestamp, yield func(Continuation) bool) {
	t.resuming = append(t.resuming[:0], q.waiters...)
	clear(q.waiters)
	q.waiters, q.exactCount, q.starvingCount, q.hasCancellation = q.waiters[:0], 0, 0, false
	isLockedLocally := q.row.isLockedOnlyLocally()
	for _, waiter := range t.resuming {
		if waiter.queue == nil {
			continue
		}
		if isLockedLocally && waiter.awaitsOnlyLocalLock() {
			q.insert(waiter) // A review would change nothing, and a long queue has many such waiters.
			continue
		}
		if t.mustKeepWaiting(waiter) {
			// No outcome of a hold would end this wait, and listEdges must report what would.
			waiter.awaitsEscrow = false
			q.insert(waiter)
			t.reviewWaiter(waiter, now)
			isLockedLocally = q.row.isLockedOnlyLocally()
			continue
		}
		waiter.unpark()
		q.resumed = waiter.owner
		isExact := !waiter.mode.isEscrow()
		continues := yield(waiter.continuation)
		invariant.Assert(continues, "a loop over TakeResumable runs to its end")
		q.resumed, isLockedLocally = nil, q.row.isLockedOnlyLocally()
		if isExact && waiter.queue != q && q.load != nil {
			q.load.recordGrant(now)
		}
	}
	clear(t.resuming)
	t.resuming = t.resuming[:0]
	t.maybePromoteWaiters(q, now)
}

// isLockedOnlyLocally reports whether r, which may be nil, has an exclusive lock of a local transaction and no other lock.
func (r *rowLock) isLockedOnlyLocally() bool {
	return r != nil && len(r.holds) == 1 && r.holds[0].mode.IsExclusive && !r.holds[0].mode.isCrossRegion()
}

// awaitsOnlyLocalLock reports whether w is a local exclusive request in no special state, whose owner has no lock on the row.
func (w *Waiter) awaitsOnlyLocalLock() bool {
	return w.tier == tierDefault && w.delay == delayedLocally && w.mode.IsExclusive && !w.isCrossRegion && !w.awaitsEscrow &&
		w.queue.row.holds[0].owner != w.owner
}

// mustKeepWaiting spares resumeQueue the tries that cannot succeed.
func (t *Table) mustKeepWaiting(waiter *Waiter) bool {
	return t.isHeldAgainst(waiter) || t.findPredecessor(waiter.queue, &waiter.request) != nil
}

// isHeldAgainst reports whether a lock of another owner conflicts with waiter.
func (t *Table) isHeldAgainst(waiter *Waiter) bool {
	if row := waiter.queue.row; row != nil {
		return row.isHeldAgainst(row.findHold(waiter.owner), waiter.mode)
	}
	return t.isSpanHeldAgainst(waiter.owner, waiter.span, waiter.mode, &waiter.scope)
}

// IsWaiting reports whether one of the owner's requests is parked.
func (o *Owner) IsWaiting() bool { return len(o.waiters) > 0 }

// BlocksOthersByEscrow reports whether a request waits on a row where the owner has an escrow hold.
func (o *Owner) BlocksOthersByEscrow() bool {
	return slices.ContainsFunc(o.holds, func(held *grantedLock) bool {
		return held.mode.isEscrow() && len(held.row.queue.waiters) > 0
	})
}
