package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// addBulkLocks makes a bulk transaction lock exactly the regional keys of c, although it records only spans (S31).
func addBulkLocks(c *readCall, options kv.ReadOptions) {
	read := &c.read
	if c.Home == clusterid.GlobalHome {
		return
	}
	isOtherSpan := func(cursor protocol.Cursor) bool {
		return !isSameSpan(cursor.Span, kvkey.PrefixSpan(cursor.Span.Start))
	}
	if options.AreRowsUnused && !read.TakesLocks() && len(read.Cursors) > 1 && !slices.ContainsFunc(read.Cursors, isOtherSpan) {
		read.LockShared, read.LockSpans, read.IsSparse = true, true, true
	}
	read.IsSparse = read.IsSparse || read.LockSpans && len(read.Keys) > 0
}

// mergeLockedReads replaces the locked reads of regional keys with one sparse read for each index and range.
func (t *transaction) mergeLockedReads() {
	var locked []protocol.Read
	t.reads.spans = slices.DeleteFunc(t.reads.spans, func(read protocol.Read) bool {
		if !read.Locked || isGlobalRead(read) || !read.IsSparse && !read.Span.IsPoint() {
			return false
		}
		if read.IsSparse, read.Predicate = true, ""; read.Span.IsPoint() {
			read.Span.End = append(slices.Clip(read.Span.Start), 0)
		}
		locked = append(locked, read)
		return true
	})
	slices.SortFunc(locked, func(a, b protocol.Read) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	for i, read := range locked {
		if i == 0 || !t.tryExtendRead(&t.reads.spans[len(t.reads.spans)-1], read) {
			t.reads.spans = append(t.reads.spans, read)
		}
	}
	// The reads of the current statement can no longer be told apart.
	t.statement.firstRead = len(t.reads.spans)
	t.forgetStatementExtents()
}

func (t *transaction) tryExtendRead(merged *protocol.Read, next protocol.Read) bool {
	span := kvkey.Span{Start: merged.Span.Start, End: slices.MaxFunc([][]byte{merged.Span.End, next.Span.End}, bytes.Compare)}
	if !bytes.HasPrefix(next.Span.Start, span.Start[:kvkey.IndexPrefixLength]) {
		return false
	}
	if _, boundary := t.gateway.router.RouteSpan(span, false); boundary != nil {
		return false
	}
	merged.Span, merged.Columns, merged.Timestamp = span, merged.Columns|next.Columns, min(merged.Timestamp, next.Timestamp)
	return true
}
