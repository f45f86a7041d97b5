package lock

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A table breaks a cycle of its own waits as it forms. Package deadlock finds the others from AppendEdges.

const (
	// maxSearchedEdges bounds the search for a cycle through a new waiter.
	maxSearchedEdges = 256
	// maxEdgesPerQueue bounds the holder edges reported for the waiters behind a queue's first.
	maxEdgesPerQueue = 4096
)

// Edge says that Waiter cannot proceed before Blocker does.
type Edge struct {
	Waiter, Blocker protocol.TxnID
	// WaiterStart is the start of the first attempt of Waiter, or hlc.MaxTimestamp for Waiter.IsPreferredVictim.
	WaiterStart hlc.Timestamp
	// RequestNumber tells a new wait from an earlier one that the detector has already ended.
	RequestNumber protocol.RequestNumber
	// IsQueueOrder is set if Blocker holds nothing that Waiter needs, and is only ahead of it in a queue.
	IsQueueOrder bool
}

// Code implements codec.Message.
func (e *Edge) Code(c *codec.Codec) {
	e.Waiter.Code(c)
	e.Blocker.Code(c)
	codec.Int(c, &e.WaiterStart)
	codec.Uint(c, &e.RequestNumber)
	codec.Bool(c, &e.IsQueueOrder)
}

// PickEdgeToBreak returns the edge of cycle for whose waiter BreakWait does the least harm: one that can
// pass its queue, or else the youngest. So the oldest transaction is never a victim.
func PickEdgeToBreak(cycle []Edge) Edge {
	for _, edge := range cycle {
		if edge.IsQueueOrder {
			return edge
		}
	}
	return slices.MaxFunc(cycle, func(a, b Edge) int {
		return cmp.Or(cmp.Compare(a.WaiterStart, b.WaiterStart), a.Waiter.Compare(b.Waiter))
	})
}

// BreakWait ends the part of owner in a cycle. If it only waits for its turn, it passes the queue.
// Otherwise its requests fail with protocol.Deadlock.
func (t *Table) BreakWait(owner *Owner) {
	for _, waiter := range owner.waiters {
		if !owner.passesWaiters && !waiter.awaitsEscrow && !t.isHeldAgainst(waiter) {
			owner.passesWaiters = true
			t.markDirty(waiter.queue)
			return
		}
	}
	if owner.IsWaiting() {
		t.victims = append(t.victims, owner.Txn)
		t.CancelWaiters(owner, protocol.Deadlock)
	}
}

// TakeVictims returns the transactions that must lose their locks: deadlock victims, and stalled ones (delay.go).
func (t *Table) TakeVictims() protocol.TxnList {
	victims := t.victims
	t.victims = nil
	return victims
}

func (t *Table) breakCyclesThrough(waiter *Waiter) {
	owner := waiter.owner
	for waiter.queue != nil && len(owner.holds)+len(owner.spans) > 0 {
		search := cycleSearch{table: t, start: owner.Txn, remainingCount: maxSearchedEdges}
		if !search.extendPath(owner) {
			return
		}
		t.BreakWait(t.owners[PickEdgeToBreak(search.path).Waiter])
	}
}

// cycleSearch is a depth-first search for a path from start to itself.
type cycleSearch struct {
	table          *Table
	start          protocol.TxnID
	path           []Edge
	visited        []*Owner
	remainingCount int
}

// extendPath reports whether a path leads from owner to s.start, and then leaves it in s.path.
func (s *cycleSearch) extendPath(owner *Owner) bool {
	if !owner.IsWaiting() || slices.Contains(s.visited, owner) {
		return false
	}
	s.visited = append(s.visited, owner)
	for _, waiter := range owner.waiters {
		// The outcome of any one hold may end a wait for escrow holds, so such a cycle gets time to resolve itself.
		if waiter.awaitsEscrow {
			continue
		}
		for edge := range s.table.listEdges(waiter) {
			s.remainingCount--
			if s.remainingCount < 0 {
				return false
			}
			s.path = append(s.path, edge)
			if edge.Blocker == s.start || s.extendPath(s.table.owners[edge.Blocker]) {
				return true
			}
			s.path = s.path[:len(s.path)-1]
		}
	}
	return false
}

// AppendEdges appends the edges of the cross-region requests, and of the local ones that have waited for minLocalWait.
func (t *Table) AppendEdges(edges []Edge, minLocalWait time.Duration, now hlc.Timestamp) []Edge {
	for _, q := range t.contended {
		limit := len(edges) + maxEdgesPerQueue
		for _, waiter := range q.waiters {
			first := q.waiters[0]
			switch {
			case !waiter.isCrossRegion && now.Sub(waiter.since) < minLocalWait:
			case len(edges) > limit && waiter.hasSameBlockersAs(first):
				edges = append(edges, waiter.newEdge(first.owner))
			default:
				edges = slices.AppendSeq(edges, t.listEdges(waiter))
			}
		}
	}
	return edges
}

func (w *Waiter) hasSameBlockersAs(other *Waiter) bool {
	return w.queue.row != nil && w.mode == other.mode && w.awaitsEscrow == other.awaitsEscrow &&
		w.ignoredColumns == other.ignoredColumns
}

func (w *Waiter) newEdge(blocker *Owner) Edge {
	edge := Edge{Waiter: w.owner.Txn, Blocker: blocker.Txn, WaiterStart: w.owner.getFirstStart(), RequestNumber: w.requestNumber}
	if w.IsPreferredVictim {
		edge.WaiterStart = hlc.MaxTimestamp
	}
	return edge
}

// FindBlocker returns one of the transactions that owner would wait for after conflict, or nil.
func (t *Table) FindBlocker(owner *Owner, conflict *Conflict) *protocol.TxnID {
	if conflict.queue == nil {
		return nil
	}
	for edge := range t.listEdges(&Waiter{request: t.newBlockedRequest(owner, conflict), queue: conflict.queue}) {
		return new(edge.Blocker)
	}
	return nil
}

// listEdges iterates over the edges to the holders that waiter waits for, or else to a waiter ahead of it.
func (t *Table) listEdges(waiter *Waiter) func(yield func(Edge) bool) {
	return func(yield func(Edge) bool) {
		if waiter.awaitsEscrow || t.isHeldAgainst(waiter) {
			for blocker := range t.listBlockers(waiter) {
				if !yield(waiter.newEdge(blocker)) {
					return
				}
			}
		} else if ahead := t.findPredecessor(waiter.queue, &waiter.request); ahead != nil {
			edge := waiter.newEdge(ahead.owner)
			edge.IsQueueOrder = true
			yield(edge)
		}
	}
}

// listBlockers iterates over the owners and grants of the locks whose release or outcome waiter awaits.
func (t *Table) listBlockers(waiter *Waiter) iter.Seq2[*Owner, grantNumber] {
	return func(yield func(*Owner, grantNumber) bool) {
		row := waiter.queue.row
		if row == nil {
			t.spans.root.find(waiter.span, func(held *spanLock) bool {
				return t.conflictsWithSpan(&waiter.request, held) && !yield(held.owner, held.grantNumber)
			})
			return
		}
		mode := waiter.mode.extendedBy(row.findHold(waiter.owner))
		for _, held := range row.holds {
			isAwaited := mode.conflictsWith(held.mode) || waiter.awaitsOutcomeOf(held)
			if isAwaited && held.owner != waiter.owner && !yield(held.owner, held.grantNumber) {
				return
			}
		}
	}
}
