package replica

import (
	"bytes"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// When the first row of a queue is deleted, all its waiters move on to the next. No row changes meanwhile, so only one of
// them scans for it. The others merely wait there: a response always comes from the request's own scan.

// blockedScan is the latest scan that has waited again in the current State.ResumeLockWaiters.
type blockedScan struct {
	isResuming bool
	cursor     protocol.Cursor
	// first is the first row of cursor. Its key is nil if there is no such scan.
	first kv.Pair
	// These are the scratch space of maybeWaitBehindBlockedScan.
	response protocol.Response
	pages    [1]protocol.Page
	pairs    [1]kv.Pair
}

// mayShareScan reports whether r is a resumed scan that locks nothing before its first row.
func (r *Read) mayShareScan() bool {
	request := r.Request
	return r.State.Leader.blockedScan.isResuming && r.HasWaited() && request.LockRows == kv.LockWait && len(request.Cursors) == 1 &&
		len(request.Keys) == 0 && !request.LockShared && !request.LockSpans && !request.IsSparse && !request.VerifiesLocks
}

// findFirstRow returns a copy of the first row of r.response if other waiters can use it.
func (r *Read) findFirstRow() kv.Pair {
	if !r.mayShareScan() || len(r.response.Pages[0].Pairs) == 0 {
		return kv.Pair{}
	}
	first := r.response.Pages[0].Pairs[0]
	return kv.Pair{Key: slices.Clone(first.Key), Row: slices.Clone(first.Row)}
}

// recordBlockedScan takes the result of findFirstRow.
func (r *Read) recordBlockedScan(first kv.Pair) {
	if first.Key != nil {
		cursor := r.Request.Cursors[0]
		cursor.Span = kvkey.Span{Start: slices.Clone(cursor.Span.Start), End: slices.Clone(cursor.Span.End)}
		r.State.Leader.blockedScan = blockedScan{isResuming: true, cursor: cursor, first: first}
	}
}

// maybeWaitBehindBlockedScan reports whether r now waits for the first row of an equal scan.
func (r *Read) maybeWaitBehindBlockedScan(precedence Precedence, now hlc.Timestamp) bool {
	blocked, locks, request := &r.State.Leader.blockedScan, &r.State.Leader.Locks, r.Request
	if blocked.first.Key == nil || !r.mayShareScan() {
		return false
	}
	cursor := &request.Cursors[0]
	if cursor.Reverse != blocked.cursor.Reverse || !bytes.Equal(cursor.Span.Start, blocked.cursor.Span.Start) ||
		!bytes.Equal(cursor.Span.End, blocked.cursor.Span.End) {
		return false
	}
	owner := locks.GetOrCreateOwner(request.Txn, now)
	if !locks.IsLockedAgainst(owner, kvkey.Span{Start: blocked.first.Key}, lock.Mode{IsExclusive: true}, "") || !owner.BeginRequest(request.LockOptions) {
		return false
	}
	locks.SetGlobalTxn(owner, request.IsGlobalTxn)
	blocked.pairs[0], blocked.pages[0] = blocked.first, protocol.Page{Pairs: blocked.pairs[:]}
	blocked.response, r.response = protocol.Response{Timestamp: now, Pages: blocked.pages[:]}, &blocked.response
	conflict := r.acquireLocks(owner, 0, precedence)
	if r.response = nil; conflict != nil {
		r.Wait(owner, conflict, r)
	}
	return conflict != nil
}
