package lock

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// spanLock is a lock on a span, and a node of a spanTree.
type spanLock struct {
	owner *Owner
	span  kvkey.Span
	mode  Mode
	// requestedMode differs from mode if the lock precedes global holds.
	requestedMode Mode
	scope         scope
	grantNumber   grantNumber
	// requestNumber and byteCount are as of the first grant.
	requestNumber protocol.RequestNumber
	byteCount     int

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

// grantSpan extends an overlapping lock of the same owner and mode, if there is one. A bulk transaction with
// scattered keys asks for thousands of spans that each cover most of an index.
func (t *Table) grantSpan(owner *Owner, span kvkey.Span, mode Mode, within *scope) {
	if span.IsEmpty() {
		return
	}
	granted := t.spans.findOwnLock(owner, span, mode, within)
	if granted == nil {
		t.lastGrant++
		granted = &spanLock{owner: owner, span: span, mode: mode.getHeld(), requestedMode: mode, scope: *within, grantNumber: t.lastGrant}
		owner.spans = append(owner.spans, granted)
		granted.requestNumber, granted.byteCount = owner.LockOptions.RequestNumber, spanLockBytes+len(span.Start)+len(span.End)
		t.addBytes(owner, granted.byteCount)
	} else {
		t.spans.remove(granted)
		granted.extend(span)
	}
	t.spans.insert(granted)
}

func (n *spanLock) extend(span kvkey.Span) {
	if bytes.Compare(span.Start, n.span.Start) < 0 {
		n.span.Start = span.Start
	}
	if bytes.Compare(span.End, n.span.End) > 0 {
		n.span.End = span.End
	}
}

// findOwnLock returns a lock that overlaps span and that owner has requested with mode and within, or nil.
func (t *spanTree) findOwnLock(owner *Owner, span kvkey.Span, mode Mode, within *scope) *spanLock {
	if len(owner.spans) == 0 {
		return nil
	}
	return t.root.find(span, func(held *spanLock) bool {
		return held.owner == owner && held.requestedMode == mode && held.scope.hasSameRows(within)
	})
}

// getUncheckedParts returns the parts of span, in order, whose row locks may conflict with mode. Either may be empty.
// A span lock has excluded every conflicting row lock since its grant, except holds that its owner precedes (S16).
func (t *spanTree) getUncheckedParts(owner *Owner, span kvkey.Span, mode Mode, within *scope) [2]kvkey.Span {
	held := t.findOwnLock(owner, span, mode, within)
	if held == nil || mode.IsPreceding || owner.HasPreceded() {
		return [2]kvkey.Span{span}
	}
	before, _, after := span.Cut(held.span)
	return [2]kvkey.Span{before, after}
}

func (t *spanTree) insert(added *spanLock) {
	t.lastSequence++
	added.priority, added.sequence = t.random.Uint64(), t.lastSequence
	added.left, added.right, added.maxEnd = nil, nil, added.span.End
	lower, upper := t.root.split(added)
	t.root = mergeTreaps(mergeTreaps(lower, added), upper)
}

func (t *spanTree) remove(removed *spanLock) { t.root = mergeTreaps(t.root.split(removed)) }

func (t *Table) conflictsWithSpan(r *request, held *spanLock) bool {
	return held.owner != r.owner && r.mode.conflictsWith(held.mode) && t.sharesRow(r, held.span, &held.scope)
}

// isSpanHeldAgainst reports whether a span lock of another owner excludes mode from span.
func (t *Table) isSpanHeldAgainst(owner *Owner, span kvkey.Span, mode Mode, within *scope) bool {
	if t.spans.root == nil {
		return false
	}
	asked := request{owner: owner, span: span, mode: mode, scope: *within}
	return t.spans.root.find(span, func(held *spanLock) bool { return t.conflictsWithSpan(&asked, held) }) != nil
}

func (t *Table) newSpanRequest(owner *Owner, span kvkey.Span, mode Mode, within *scope) request {
	isUpgrade := span.IsPoint() && t.findRow(span.Start).findHold(owner) != nil
	if !isUpgrade && len(owner.spans) > 0 {
		isUpgrade = t.spans.root.find(span, func(held *spanLock) bool { return held.owner == owner }) != nil
	}
	asked := newRequest(owner, span, mode, isUpgrade)
	asked.scope = *within
	return asked
}

// findSpanConflict returns what, among span locks and their waiters, keeps owner from adding mode to span.
func (t *Table) findSpanConflict(owner *Owner, span kvkey.Span, mode Mode, within *scope) *Conflict {
	if t.spans.root == nil && len(t.spanQueue.waiters) == 0 {
		return nil
	}
	asked := t.newSpanRequest(owner, span, mode, within)
	if t.isSpanHeldAgainst(owner, span, mode, within) || t.findPredecessor(&t.spanQueue, &asked) != nil {
		return &Conflict{queue: &t.spanQueue, span: span, mode: mode, scope: *within}
	}
	return nil
}

// find returns a lock of the subtree that overlaps span and satisfies matches.
func (n *spanLock) find(span kvkey.Span, matches func(*spanLock) bool) *spanLock {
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
