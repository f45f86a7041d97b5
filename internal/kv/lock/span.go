package lock

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"regionsql/internal/kv"
)

// spanLock is a lock on a span, and a node of a spanTree.
type spanLock struct {
	owner *Owner
	span  kv.Span
	mode  Mode
	queue queue

	left, right *spanLock
	priority    uint64
	sequence    uint64
	// maxEnd is the highest span.End in this subtree.
	maxEnd []byte
}

// spanTree is an interval tree: a treap ordered by (span.Start, sequence).
type spanTree struct {
	root         *spanLock
	random       rand.PCG
	lastSequence uint64
}

func (t *Table) grantSpan(owner *Owner, span kv.Span, mode Mode) {
	isCovered := t.spans.root.find(kv.Span{Start: span.Start}, func(held *spanLock) bool {
		return held.owner == owner && held.mode.union(mode) == held.mode && bytes.Compare(held.span.End, span.End) >= 0
	}) != nil
	if isCovered || bytes.Equal(span.Start, span.End) {
		return
	}
	granted := &spanLock{owner: owner, span: span, mode: mode, priority: t.spans.random.Uint64(), maxEnd: span.End}
	t.spans.lastSequence++
	granted.sequence, granted.queue.span = t.spans.lastSequence, granted
	owner.spans = append(owner.spans, granted)
	lower, upper := t.spans.root.split(granted)
	t.spans.root = mergeTreaps(mergeTreaps(lower, granted), upper)
}

func (t *spanTree) remove(removed *spanLock) { t.root = mergeTreaps(t.root.split(removed)) }

// findConflict returns a span lock of another owner that excludes mode from span.
func (t *spanTree) findConflict(owner *Owner, span kv.Span, mode Mode) *Conflict {
	conflicts := func(held *spanLock) bool { return held.owner != owner && mode.conflictsWith(held.mode) }
	if held := t.root.find(span, conflicts); held != nil {
		return &Conflict{queue: &held.queue, mode: mode}
	}
	return nil
}

// findOvertakenWriter returns the queue of a span lock on which a transaction waits that is older
// than both owner and maxBypass, and that mode would delay further. Without this rule, deadlock
// victims whose retries lock the span again one by one keep the oldest transaction waiting forever.
func (t *Table) findOvertakenWriter(owner *Owner, span kv.Span, mode Mode) *Conflict {
	if len(t.waiters) == 0 || len(owner.spans) > 0 {
		return nil // The waiter may already be waiting for an owner of spans.
	}
	isOvertaken := func(waiter *Waiter) bool {
		txn := waiter.owner.Txn
		isOld := txn.Compare(owner.Txn) < 0 && owner.LastRequestAt.Sub(txn.Start) >= maxBypass
		return isOld && waiter.mode.conflictsWith(mode)
	}
	held := t.spans.root.find(span, func(held *spanLock) bool {
		return slices.ContainsFunc(held.queue.waiters, isOvertaken)
	})
	if held == nil {
		return nil
	}
	return &Conflict{queue: &held.queue, mode: mode}
}

// find returns a lock of the subtree that overlaps span and satisfies matches.
func (n *spanLock) find(span kv.Span, matches func(*spanLock) bool) *spanLock {
	for ; n != nil && bytes.Compare(span.Start, n.maxEnd) < 0; n = n.right {
		if found := n.left.find(span, matches); found != nil {
			return found
		}
		if bytes.Compare(span.Start, n.span.Start) < 0 && !span.Contains(n.span.Start) {
			break
		}
		if bytes.Compare(span.Start, n.span.End) < 0 && matches(n) {
			return n
		}
	}
	return nil
}

// split divides the subtree into the locks before and after pivot. It omits pivot itself.
func (n *spanLock) split(pivot *spanLock) (lower, upper *spanLock) {
	switch {
	case n == nil:
		return nil, nil
	case n == pivot:
		return n.left, n.right
	case cmp.Or(bytes.Compare(n.span.Start, pivot.span.Start), cmp.Compare(n.sequence, pivot.sequence)) < 0:
		n.right, upper = n.right.split(pivot)
		return n.updateMaxEnd(), upper
	default:
		lower, n.left = n.left.split(pivot)
		return lower, n.updateMaxEnd()
	}
}

func mergeTreaps(lower, upper *spanLock) *spanLock {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		lower.right = mergeTreaps(lower.right, upper)
		return lower.updateMaxEnd()
	default:
		upper.left = mergeTreaps(lower, upper.left)
		return upper.updateMaxEnd()
	}
}

func (n *spanLock) updateMaxEnd() *spanLock {
	n.maxEnd = n.span.End
	for _, child := range [...]*spanLock{n.left, n.right} {
		if child != nil && bytes.Compare(child.maxEnd, n.maxEnd) > 0 {
			n.maxEnd = child.maxEnd
		}
	}
	return n
}
