package lock

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"regionsql/internal/kv"
)

// spanLock is a lock on a span, and a node of a spanTree.
type spanLock struct {
	owner *Owner
	span  kv.Span
	mode  Mode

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
	granted.sequence = t.spans.lastSequence
	owner.spans = append(owner.spans, granted)
	lower, upper := t.spans.root.split(granted)
	t.spans.root = mergeTreaps(mergeTreaps(lower, granted), upper)
}

func (t *spanTree) remove(removed *spanLock) { t.root = mergeTreaps(t.root.split(removed)) }

func (r *request) conflictsWithSpan(held *spanLock) bool {
	return held.owner != r.owner && r.mode.conflictsWith(held.mode)
}

// isHeldAgainst reports whether a span lock of another owner excludes mode from span.
func (t *spanTree) isHeldAgainst(owner *Owner, span kv.Span, mode Mode) bool {
	asked := request{owner: owner, mode: mode}
	return t.root.find(span, asked.conflictsWithSpan) != nil
}

func (t *Table) newSpanRequest(owner *Owner, span kv.Span, mode Mode) request {
	isUpgrade := span.IsPoint() && t.findRow(span.Start).findHold(owner) != nil
	if !isUpgrade && len(owner.spans) > 0 {
		isUpgrade = t.spans.root.find(span, func(held *spanLock) bool { return held.owner == owner }) != nil
	}
	return newRequest(owner, span, mode, isUpgrade)
}

// findSpanConflict returns what, among span locks and their waiters, keeps owner from adding mode to span.
func (t *Table) findSpanConflict(owner *Owner, span kv.Span, mode Mode) *Conflict {
	if t.spans.root == nil && len(t.spanQueue.waiters) == 0 {
		return nil
	}
	asked := t.newSpanRequest(owner, span, mode)
	if t.spans.isHeldAgainst(owner, span, mode) || t.findPredecessor(&t.spanQueue, &asked) != nil {
		return &Conflict{queue: &t.spanQueue, span: span, mode: mode}
	}
	return nil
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
