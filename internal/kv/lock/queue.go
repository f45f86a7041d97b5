package lock

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

const (
	// maxBypass is how long compatible requests may overtake a waiter.
	maxBypass = 700 * time.Millisecond
	// maxQueueLength bounds the waiters of one lock.
	maxQueueLength = 16384
	// maxEdgesPerQueue bounds the holder edges reported for the waiters behind a queue's first.
	maxEdgesPerQueue = 4096
)

// queue lists, in arrival order, the waiters of either a row lock or a span lock.
type queue struct {
	row     *rowLock
	span    *spanLock
	waiters []*Waiter
	isDirty bool
}

func (q *queue) getSpan() kv.Span {
	if q.span != nil {
		return q.span.span
	}
	return kv.Span{Start: []byte(q.row.key)}
}

// findStarvingWaiter returns a waiter ahead of self that mode may no longer overtake.
func (q *queue) findStarvingWaiter(mode Mode, self *Waiter, now hlc.Timestamp) *Waiter {
	for _, waiter := range q.waiters {
		if waiter == self || now.Sub(waiter.since) < maxBypass {
			break
		}
		if waiter.mode.conflictsWith(mode) && waiter.isStarving(now) {
			return waiter
		}
	}
	return nil
}

// Conflict names the lock that a request must wait for.
type Conflict struct {
	queue *queue
	mode  Mode
	// awaitsEscrow is set if the answer depends on the outcomes of other escrow holds.
	awaitsEscrow bool
}

// Continuation is the rest of a request that waits. After each Wait it is either cancelled or
// returned by TakeResumable.
type Continuation interface {
	// Cancel fails the request.
	Cancel(status protocol.Status)
}

// Waiter is a request's position in a queue. The request reuses it for each of its waits.
type Waiter struct {
	Conflict
	// MayYield is set if the transaction would release its other locks rather than keep them for a long wait.
	MayYield     bool
	owner        *Owner
	continuation Continuation
	since        hlc.Timestamp
}

// Wait parks waiter on conflict. It cancels continuation instead if the queue is full.
func (t *Table) Wait(waiter *Waiter, owner *Owner, conflict *Conflict, continuation Continuation) {
	if len(conflict.queue.waiters) >= maxQueueLength {
		continuation.Cancel(protocol.Overloaded)
		return
	}
	if waiter.queue != conflict.queue {
		waiter.since = owner.LastRequestAt
	}
	waiter.Conflict, waiter.owner, waiter.continuation = *conflict, owner, continuation
	waiter.queue.waiters = append(waiter.queue.waiters, waiter)
	owner.waiters = append(owner.waiters, waiter)
	if t.waiters == nil {
		t.waiters = map[*Waiter]struct{}{}
	}
	t.waiters[waiter] = struct{}{}
	t.maybeBlockGlobalEscrow(waiter, owner.LastRequestAt)
}

func removeWaiter(waiters []*Waiter, waiter *Waiter) []*Waiter {
	return slices.DeleteFunc(waiters, func(candidate *Waiter) bool { return candidate == waiter })
}

func (t *Table) unregister(waiter *Waiter) {
	delete(t.waiters, waiter)
	waiter.owner.waiters = removeWaiter(waiter.owner.waiters, waiter)
}

// CancelWaiters fails owner's parked requests with status.
func (t *Table) CancelWaiters(owner *Owner, status protocol.Status) {
	for owner.IsWaiting() {
		waiter := owner.waiters[0]
		t.unregister(waiter)
		waiter.queue.waiters = removeWaiter(waiter.queue.waiters, waiter)
		t.markDirty(waiter.queue)
		waiter.continuation.Cancel(status)
	}
}

// markDirty schedules q's waiters, or removes its row lock if nothing refers to that any more.
func (t *Table) markDirty(q *queue) {
	switch {
	case q.isDirty:
	case len(q.waiters) > 0:
		q.isDirty, t.dirty = true, append(t.dirty, q)
	case q.row != nil && len(q.row.holds) == 0:
		t.rows.Delete(q.row.key)
	}
}

// HasResumable reports whether TakeResumable has work to do.
func (t *Table) HasResumable() bool { return len(t.dirty) > 0 }

// TakeResumable removes the waiters of locks that were released, and yields their continuations. The
// loop tries each request again before it takes the next, and must not break. The table's user runs it
// before unlocking its mutex, so that no new request takes such a lock first.
func (t *Table) TakeResumable(now hlc.Timestamp) iter.Seq[Continuation] {
	return func(yield func(Continuation) bool) {
		for len(t.dirty) > 0 {
			q := t.dirty[len(t.dirty)-1]
			t.dirty = t.dirty[:len(t.dirty)-1]
			t.resumeQueue(q, now, yield)
		}
	}
}

func (t *Table) resumeQueue(q *queue, now hlc.Timestamp, yield func(Continuation) bool) {
	waiters := q.waiters
	q.waiters = make([]*Waiter, 0, len(waiters))
	if q.row != nil && q.row.escrow != nil {
		q.row.orderForResumption(waiters, now)
	}
	for _, waiter := range waiters {
		if !slices.Contains(waiter.owner.waiters, waiter) {
			continue
		}
		if q.row != nil && q.row.isHeldAgainst(q.row.findHold(waiter.owner), waiter.mode) {
			q.waiters = append(q.waiters, waiter)
			t.maybeBlockGlobalEscrow(waiter, now)
			continue
		}
		t.unregister(waiter)
		continues := yield(waiter.continuation)
		invariant.Assert(continues, "a loop over TakeResumable runs to its end")
	}
	slices.SortStableFunc(q.waiters, func(a, b *Waiter) int { return cmp.Compare(a.since, b.since) })
	q.isDirty = false
	if len(q.waiters) == 0 {
		t.markDirty(q)
	}
}

// The waiters of a row with escrow holds resume in this order.
const (
	// rankDelayedLocalHold has waited for a global transaction's lock, or for maxHoldDelay.
	rankDelayedLocalHold = iota
	rankStarving
	// rankPreceding and rankLocalHold keep the row for milliseconds.
	rankPreceding
	rankLocalHold
	rankOther
	// rankGlobalTxn is last, so that global holds are blocked once for all waiting exclusive requests.
	rankGlobalTxn
)

func (r *rowLock) orderForResumption(waiters []*Waiter, now hlc.Timestamp) {
	resumesHoldsFirst := r.escrow.resumesHoldsFirst
	r.escrow.resumesHoldsFirst = false
	slices.SortStableFunc(waiters, func(a, b *Waiter) int {
		return a.getRank(now, resumesHoldsFirst) - b.getRank(now, resumesHoldsFirst)
	})
}

func (w *Waiter) getRank(now hlc.Timestamp, resumesHoldsFirst bool) int {
	switch {
	case w.mode.isEscrow() && !w.mode.IsGlobalTxn && resumesHoldsFirst:
		return rankDelayedLocalHold
	case w.isStarving(now):
		return rankStarving
	case w.mode.IsPreceding:
		return rankPreceding
	case w.mode.IsGlobalTxn:
		return rankGlobalTxn
	case w.mode.isEscrow():
		return rankLocalHold
	}
	return rankOther
}

// IsWaiting reports whether one of the owner's requests is parked.
func (o *Owner) IsWaiting() bool { return len(o.waiters) > 0 }

// BlocksOthersByEscrow reports whether a request waits on a row where the owner has an escrow hold.
func (o *Owner) BlocksOthersByEscrow() bool {
	return slices.ContainsFunc(o.holds, func(held *hold) bool {
		return held.escrow != nil && len(held.row.queue.waiters) > 0
	})
}

// Edge says that Waiter cannot proceed before Blocker does.
type Edge struct{ Waiter, Blocker protocol.TxnID }

// Code implements codec.Message.
func (e *Edge) Code(c *codec.Codec) {
	e.Waiter.Code(c)
	e.Blocker.Code(c)
}

// AppendEdges appends the edges of the requests that have waited for at least minimumWait.
func (t *Table) AppendEdges(edges []Edge, minimumWait time.Duration, now hlc.Timestamp) []Edge {
	for first := range t.waiters {
		if first != first.queue.waiters[0] {
			continue
		}
		limit := len(edges) + maxEdgesPerQueue
		for _, waiter := range first.queue.waiters {
			if now.Sub(waiter.since) < minimumWait {
				break
			}
			if len(edges) > limit && waiter.Conflict == first.Conflict {
				// The first waiter has the same blockers and stands in for them.
				edges = append(edges, Edge{waiter.owner.Txn, first.owner.Txn})
			} else {
				edges = waiter.appendEdges(edges, now)
			}
		}
	}
	return edges
}

func (w *Waiter) appendEdges(edges []Edge, now hlc.Timestamp) []Edge {
	if w.queue.span != nil {
		return append(edges, Edge{w.owner.Txn, w.queue.span.owner.Txn})
	}
	for _, held := range w.queue.row.holds {
		if held.owner != w.owner && (w.mode.conflictsWith(held.mode) || w.awaitsEscrow && held.escrow != nil) {
			edges = append(edges, Edge{w.owner.Txn, held.owner.Txn})
		}
	}
	ahead := w.queue.findStarvingWaiter(w.mode, w, now)
	if ahead != nil && ahead.owner != w.owner && w.queue.row.findHold(w.owner) == nil {
		edges = append(edges, Edge{w.owner.Txn, ahead.owner.Txn})
	}
	return edges
}
