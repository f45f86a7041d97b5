package txn

import (
	"bytes"
	"context"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// Many blocks read a few rows by a scan, and later update or delete the same ones. The first statement learns that
// (kv.StatementProfile). It then keeps its page, and takes the exclusive locks of the second early, which needs no call.
//
// An early lock is optional (optional_lock.go), and never waits: if a row is locked, the scan runs again without it.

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
	columns        kv.ColumnSet
	isLocked       bool
	// isRepeated and isRelocked say what later scans of the span have asked for.
	isRepeated, isRelocked bool
}

// scanHistory belongs to a session, and describes its current transaction.
type scanHistory struct {
	scans      []recordedScan
	pairMemory arena.Arena[kv.Pair]
}

func (h *scanHistory) findScan(span kv.Span, isReverse bool) *recordedScan {
	for i := range h.scans {
		cursor := &h.scans[i].cursor
		if cursor.Reverse == isReverse && isSameSpan(cursor.Span, span) {
			return &h.scans[i]
		}
	}
	return nil
}

// discardPages follows the release of locks.
func (h *scanHistory) discardPages() {
	for i := range h.scans {
		h.scans[i].keptAt = 0
	}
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
		switch {
		case scan.isRelocked:
			scan.profile.RelockedScan.RecordHit()
		case isComplete && scan.isLocked:
			scan.profile.RelockedScan.RecordCostlyMiss()
		case isComplete:
			scan.profile.RelockedScan.RecordMiss()
		}
	}
	h.scans = recycleSlice(h.scans)
	h.pairMemory.Reset()
}

// isRepeatable reports whether scans can enter the scanHistory, or be answered from it.
func (t *transaction) isRepeatable(scans []kv.Scan, options kv.ReadOptions) bool {
	switch {
	case t.locks.requirement == kv.OptimisticLocks || t.options.ReadOnly || t.retry.isRetry() || t.retry.locksReads:
	case len(scans) != 1 || scans[0].Done || scans[0].Span.IsEmpty() || options.LockShared || options.Predicate != "":
	case t.snapshot.state != snapshotFresh || t.snapshot.wasRefreshed || t.activeView != nil || t.isBulk():
	default:
		start := scans[0].Span.Start
		return kv.GetPartition(start).Home == t.gateway.host.Region && t.findLearnedLock(start) == kv.NoReadLock
	}
	return false
}

// runRepeatableScan is Scan for one scan for which isRepeatable is true.
func (t *transaction) runRepeatableScan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	history, profile := &t.session.scans, t.statement.Profile
	if first := history.findScan(scans[0].Span, scans[0].Reverse); first != nil {
		first.isRepeated, first.isRelocked = true, first.isRelocked || options.Lock == kv.LockWait
		if t.tryReusePage(first, &scans[0], options) {
			return nil
		}
		return t.scanAtReplicas(ctx, scans, options, nil)
	}
	isPlainRead := options.Lock == kv.NoLock && !options.IsUntracked && !options.SkipsOptionalLocks
	if !isPlainRead || t.statement.hasRecordedScan || len(history.scans) == maxRecordedScans || !t.hasOnlyRead() {
		return t.scanAtReplicas(ctx, scans, options, nil)
	}
	t.statement.hasRecordedScan = true
	recorded := recordedScan{profile: profile}
	if err := t.scanAtReplicas(ctx, scans, options, &recorded); err != nil {
		return err
	}
	if !scans[0].Done {
		profile.RelockedScan.RecordMiss()
		return nil
	}
	if recorded.isLocked || profile.RepeatedScan.IsConfident() {
		t.keepPage(&recorded, scans[0].Pairs)
	}
	history.scans = append(history.scans, recorded)
	return nil
}

// anticipateRepetition adds to c, the call of a scan that will be recorded, what a later statement will ask for.
func (t *transaction) anticipateRepetition(c *readCall) {
	switch profile := t.statement.Profile; {
	case profile.RelockedScan.IsConfident() && !t.isGlobalTxn() && t.mayLockOptionally(c.Home):
		c.read.LockRows, c.read.Columns, c.hasOptionalLocks = kv.LockNoWait, kv.AllColumns, true
	case profile.RepeatedScan.IsConfident():
		c.read.Columns |= kv.ColumnSet(profile.RepeatedColumns.Load())
	}
}

// hasEarlyLockFailed reports whether batch must run again, which it then does without the locks of anticipateRepetition.
func (t *transaction) hasEarlyLockFailed(batch *readBatch) bool {
	isBlocked := func(c *readCall) bool { return c.hasOptionalLocks && c.Response.Status == protocol.Blocked }
	if !slices.ContainsFunc(batch.calls, isBlocked) {
		return false
	}
	t.statement.Profile.RelockedScan.RecordMiss()
	return true
}

// keepPage keeps pairs, which no write of the transaction has changed.
func (t *transaction) keepPage(recorded *recordedScan, pairs []kv.Pair) {
	kept, byteCount := t.session.scans.pairMemory.Make(len(pairs)), 0
	for _, pair := range pairs {
		if byteCount += len(pair.Key) + len(pair.Row); byteCount > maxKeptPageBytes {
			return
		}
		if !recorded.isLocked { // Only then can the pair lie in kv.ReadOptions.Memory.
			pair = kv.Pair{Key: t.session.copyBytes(pair.Key), Row: t.session.copyBytes(pair.Row)}
		}
		kept = append(kept, pair)
	}
	recorded.pairs, recorded.keptAt = kept, t.snapshot.timestamp
}

// tryReusePage reports whether it has answered scan from the page of first.
func (t *transaction) tryReusePage(first *recordedScan, scan *kv.Scan, options kv.ReadOptions) bool {
	columns, needsLocks := options.Columns|kv.Existence, options.Lock != kv.NoLock
	if needsLocks {
		columns = kv.AllColumns
	}
	if !needsLocks && first.profile.RepeatedColumns.Load() != uint64(columns) {
		first.profile.RepeatedColumns.Store(uint64(columns))
	}
	if first.keptAt != t.snapshot.timestamp || columns&^first.columns != 0 || needsLocks && !first.isLocked {
		return false
	}
	cursor := first.cursor
	cursor.Limit = t.getPageLimit(scan)
	page := t.writes.overlay(protocol.Page{Pairs: first.pairs}, &cursor, t.getVisiblePosition(options))
	if page.Boundary != nil {
		return false
	}
	clear(scan.Pairs)
	scan.Pairs, scan.Done = append(scan.Pairs[:0], page.Pairs...), true
	if !options.IsUntracked {
		t.addRepeatedRead(protocol.Read{Span: cursor.Span, Columns: columns, Timestamp: first.readAt})
	}
	if needsLocks {
		t.locks.hasRequested = true
		t.statement.lastWrittenKey, t.statement.isLastWriteEscrow = cursor.Span.Start, false
		if t.locks.areRequired {
			t.locks.addRequiredLock(cursor.Span, first.readAt)
		}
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

func isSameSpan(first, second kv.Span) bool {
	return bytes.Equal(first.Start, second.Start) && bytes.Equal(first.End, second.End)
}
