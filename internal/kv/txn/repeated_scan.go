package txn

import (
	"bytes"
	"context"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Many blocks scan the same few rows twice. The first statement learns that (kv.StatementProfile), and keeps its page,
// which answers the second without a call. A scan that locks always asks the leader.

const (
	maxRecordedScans = 4
	maxKeptPageBytes = 16 << 10
)

// recordedScan is the first scan of a statement in the gateway's region. It has returned its whole span in one page.
type recordedScan struct {
	profile *kv.StatementProfile
	cursor  protocol.Cursor
	// keptAt is the snapshot at which pairs has the columns of the stored rows, or zero if the page is not kept.
	keptAt, readAt hlc.Timestamp
	pairs          []kv.Pair
	columns        kvrow.ColumnSet
	isRepeated     bool
}

// scanHistory belongs to a session, and describes its current transaction.
type scanHistory struct {
	scans      []recordedScan
	pairMemory arena.Arena[kv.Pair]
}

func (h *scanHistory) findScan(span kvkey.Span, isReverse bool) *recordedScan {
	for i := range h.scans {
		cursor := &h.scans[i].cursor
		if cursor.Reverse == isReverse && isSameSpan(cursor.Span, span) {
			return &h.scans[i]
		}
	}
	return nil
}

// endTransaction trains the profiles. Unless isComplete is set, the transaction may have ended before its second scans.
func (h *scanHistory) endTransaction(isComplete bool) {
	for i := range h.scans {
		scan := &h.scans[i]
		if scan.isRepeated {
			scan.profile.RepeatedScan.RecordHit()
		} else if isComplete {
			scan.profile.RepeatedScan.RecordMiss()
		}
	}
	h.scans = recycleSlice(h.scans)
	h.pairMemory.Reset()
}

// isRepeatable reports whether scans can enter the scanHistory, or be answered from it.
func (t *transaction) isRepeatable(scans []kv.Scan, options kv.ReadOptions) bool {
	switch {
	case t.locks.requirement == kv.OptimisticLocks || t.options.ReadOnly || t.retry.isRetry() || t.retry.locksReads:
	case len(scans) != 1 || scans[0].Done || scans[0].Span.IsEmpty() || options.Predicate != "":
	case options.Lock != kv.NoLock || options.LockShared:
	case t.snapshot.state != snapshotFresh || t.snapshot.wasRefreshed || t.activeView != nil || t.isBulk():
	default:
		start := scans[0].Span.Start
		return kvkey.GetPartition(start).Home == t.gateway.host.Region && t.findLearnedLock(start) == kv.NoReadLock
	}
	return false
}

// runRepeatableScan is Scan for one scan for which isRepeatable is true.
func (t *transaction) runRepeatableScan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	history, profile := &t.session.scans, t.statement.Profile
	if first := history.findScan(scans[0].Span, scans[0].Reverse); first != nil {
		first.isRepeated = true
		if t.tryReusePage(first, &scans[0], options) {
			return nil
		}
		return t.scanAtReplicas(ctx, scans, options, nil)
	}
	isPlainRead := !options.IsUntracked && !options.SkipsOptionalLocks
	if !isPlainRead || t.statement.hasRecordedScan || len(history.scans) == maxRecordedScans || !t.hasOnlyRead() {
		return t.scanAtReplicas(ctx, scans, options, nil)
	}
	t.statement.hasRecordedScan = true
	recorded := recordedScan{profile: profile}
	if err := t.scanAtReplicas(ctx, scans, options, &recorded); err != nil {
		return err
	}
	if !scans[0].Done {
		return nil
	}
	if profile.RepeatedScan.IsConfident() {
		t.keepPage(&recorded, scans[0].Pairs)
	}
	history.scans = append(history.scans, recorded)
	return nil
}

// keepPage keeps pairs, which no write of the transaction has changed.
func (t *transaction) keepPage(recorded *recordedScan, pairs []kv.Pair) {
	kept, byteCount := t.session.scans.pairMemory.Make(len(pairs)), 0
	for _, pair := range pairs {
		if byteCount += len(pair.Key) + len(pair.Row); byteCount > maxKeptPageBytes {
			return
		}
		kept = append(kept, kv.Pair{Key: t.session.copyBytes(pair.Key), Row: t.session.copyBytes(pair.Row)})
	}
	recorded.pairs, recorded.keptAt = kept, t.snapshot.timestamp
}

// tryReusePage reports whether it has answered scan from the page of first.
func (t *transaction) tryReusePage(first *recordedScan, scan *kv.Scan, options kv.ReadOptions) bool {
	columns := options.Columns | kvrow.Existence
	if first.profile.RepeatedColumns.Load() != uint64(columns) {
		first.profile.RepeatedColumns.Store(uint64(columns))
	}
	// A page from below the snapshot may have changed if the validity interval has ended since.
	if first.keptAt != t.snapshot.timestamp || first.readAt < t.getValidTimestamp() || columns&^first.columns != 0 {
		return false
	}
	cursor := first.cursor
	cursor.Limit = t.getPageLimit(scan)
	page := t.writes.overlay(protocol.Page{Pairs: first.pairs}, &cursor, t.getVisiblePosition(options))
	if page.Boundary != nil || t.isBulk() && t.writes.spilled.err != nil {
		return false
	}
	clear(scan.Pairs)
	scan.Pairs, scan.Done = append(scan.Pairs[:0], page.Pairs...), true
	if !options.IsUntracked {
		t.addRepeatedRead(protocol.Read{Span: cursor.Span, Columns: columns, Timestamp: first.readAt})
	}
	return true
}

// addRepeatedRead merges repeated into the read of the first scan, so that the prepare validates and logs the span once.
func (t *transaction) addRepeatedRead(repeated protocol.Read) {
	for i, read := range t.reads.spans {
		if read.Timestamp == repeated.Timestamp && isSameSpan(read.Span, repeated.Span) {
			repeated.Columns |= read.Columns
			t.reads.spans[i] = repeated
			return
		}
	}
	t.addRead(repeated)
}

func isSameSpan(first, second kvkey.Span) bool {
	return bytes.Equal(first.Start, second.Start) && bytes.Equal(first.End, second.End)
}
