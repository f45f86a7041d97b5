// Package mvcc holds the versions of one group's rows.
//
// Storage has one version of each row: its state at the flush timestamp, a few seconds ago. Newer
// versions and undecided writes are in memory, and the log recovers them.
//
//	storage: row at 100 | memory: -1 at 103, -2 at 107, intent at 109
//	a read at 105 returns the stored row - 1; a read at 110 waits for the intent
//
// Flushing moves versions to storage with blind writes, which is all the garbage collection there
// is. A reader older than the flush timestamp needs a pin: a storage snapshot with exactly its rows.
// journal/design/single-version-storage.md has the alternatives.
package mvcc

import (
	"sync/atomic"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// Table is guarded by its owner's mutex. Callers hold it, exclusively to change anything, unless a
// method says otherwise.
type Table struct {
	// EvaluatePredicate is needed only for reads with a predicate.
	EvaluatePredicate kv.PredicateEvaluator

	mutex *latch.Latch
	store *storage.GroupStore
	// minIngestedRunBytes is positive. Tests lower it and the next two.
	minIngestedRunBytes int
	// A small change of a wide row takes the whole row in a batch or a capture, so only these bound their memory.
	spillBytes, maxCapturedBytes int

	// slab holds the histories and all that they own. No method returns memory of it.
	slab          arena.Slab
	indexes       kvkey.IndexMap[index]
	localIntents  intentSet
	globalIntents intentSet
	// overlays is sorted by timestamp.
	overlays []*overlay
	// publishedOverlays indexes overlays, also for Fetch, which holds no mutex.
	publishedOverlays atomic.Pointer[overlaySet]
	pendingRuns       []pendingRun
	// buckets lists the histories that have a version in each bucketWidth interval.
	buckets map[int64]*bucket
	// spareBuckets and flushedRows keep memory for reuse. The latter belongs to Flush.
	spareBuckets []*bucket
	flushedRows  []bucketEntry
	// byteCount estimates the memory of the versions.
	byteCount int

	// flushed is the timestamp through which storage is complete; newest bounds every version.
	flushed, newest hlc.Timestamp
	// restoredAt stands in for the thresholds of the flushes before the last Reset.
	restoredAt hlc.Timestamp
	// epoch increases before versions leave memory.
	epoch atomic.Uint64

	pins       pinSet
	emptySpans emptySpanSet
	// expectedSkipCount is the number of stored rows that a page fetches beyond its limit for Fetched.IsRowSkipped.
	expectedSkipCount atomic.Int64
}

// NewTable returns an empty table over store. Call Reset before any other method.
func NewTable(store *storage.GroupStore, mutex *latch.Latch) *Table {
	return &Table{
		mutex: mutex, store: store, minIngestedRunBytes: defaultMinIngestedRunBytes,
		spillBytes: storage.DefaultSpillBytes, maxCapturedBytes: defaultMaxCapturedBytes,
	}
}

// Reset discards everything in memory. Storage is complete through flushed.
func (t *Table) Reset(flushed hlc.Timestamp) {
	t.epoch.Add(1)
	t.slab, t.localIntents, t.globalIntents = arena.Slab{}, intentSet{}, intentSet{}
	t.indexes, t.overlays, t.pendingRuns = kvkey.IndexMap[index]{}, nil, nil
	t.buckets, t.byteCount = map[int64]*bucket{}, 0
	t.flushed, t.newest, t.restoredAt = flushed, flushed, flushed
	t.publishedOverlays.Store(nil)
	t.pins.retain(nil)
	t.emptySpans.replaceSpans(nil)
}

// Newest returns a timestamp at or above every version.
func (t *Table) Newest() hlc.Timestamp { return t.newest }

// GetFlushed returns the timestamp through which storage is complete.
func (t *Table) GetFlushed() hlc.Timestamp { return t.flushed }

// ByteCount estimates the memory that unflushed versions use.
func (t *Table) ByteCount() int { return t.byteCount }

// GetThreshold returns the lowest timestamp above which all changes of key's index are in memory.
func (t *Table) GetThreshold(key []byte) hlc.Timestamp {
	if found := t.indexes.Find(key); found != nil {
		return max(t.restoredAt, found.threshold)
	}
	return t.restoredAt
}

// Install is InstallCommit for writes without assignments, which need no order within their timestamp.
func (t *Table) Install(writes []protocol.Write, timestamp, preparedAt hlc.Timestamp) {
	t.InstallCommit(writes, CommitOrder{Timestamp: timestamp}, preparedAt)
}

// InstallCommit adds committed writes. It ignores them if they are already in storage, which happens
// when the log is replayed from a checkpoint.
func (t *Table) InstallCommit(writes []protocol.Write, order CommitOrder, preparedAt hlc.Timestamp) {
	for i := range writes {
		t.prefetchHistories(writes, i)
		t.installWrite(nil, &writes[i], order, preparedAt)
	}
}

// installWrite adds one committed write. row is its history, or nil if that is not known.
func (t *Table) installWrite(row *history, write *protocol.Write, order CommitOrder, preparedAt hlc.Timestamp) {
	timestamp := order.Timestamp
	t.newest = max(t.newest, timestamp)
	if write.Kind == protocol.Bulk {
		t.installRun(write, timestamp, preparedAt)
		return
	}
	if timestamp <= t.flushed {
		return
	}
	if row == nil {
		row = t.getOrCreateHistory(write.Key)
	}
	added := version{timestamp: timestamp, preparedAt: preparedAt, changed: write.Changed, isMoved: write.IsMoved}
	if write.Kind == protocol.Add {
		row.addDelta(&t.slab, added, order.Txn, write.Value)
	} else {
		added.row, added.isPatch = write.Value, write.Kind == protocol.Patch
		row.addReplacement(&t.slab, added)
	}
	t.addToBucket(row, write, timestamp)
}

// FindNextChange returns the lowest timestamp above after at which columns of span change, or at
// which a non-global intent may change them; hlc.MaxTimestamp if there is none. It sees only
// changes above GetThreshold.
func (t *Table) FindNextChange(span kvkey.Span, columns kvrow.ColumnSet, after hlc.Timestamp) hlc.Timestamp {
	next := t.findNextRunChange(span, columns, after)
	for row := range t.listHistoriesOutsideEmptySpans(span, after, nil) {
		next = min(next, row.findNextChange(columns, after))
		if oldest := row.intents.findOldest(columns); oldest != nil {
			next = min(next, oldest.intent.Timestamp)
		}
	}
	return next
}

// findNextRunChange is FindNextChange for the writes that no history shows.
func (t *Table) findNextRunChange(span kvkey.Span, columns kvrow.ColumnSet, after hlc.Timestamp) hlc.Timestamp {
	next := hlc.MaxTimestamp
	for _, o := range t.listOverlays(span) {
		if o.timestamp > after && o.changed&columns != 0 && t.MayRunChange(o.run, span) {
			next = min(next, o.timestamp)
		}
	}
	for _, run := range t.pendingRuns {
		if !run.intent.IsGlobal && run.getChangedColumns(span)&columns != 0 {
			next = min(next, run.intent.Timestamp)
		}
	}
	return next
}

// CountDeltas returns the number of committed escrow changes of key above after that are in memory. It
// returns zero if none of those in memory changes one of columns.
func (t *Table) CountDeltas(key []byte, columns kvrow.ColumnSet, after hlc.Timestamp) int {
	row := t.findHistory(key)
	if row == nil || row.deltas == nil || row.deltas.columns&columns == 0 {
		return 0
	}
	return len(row.deltas.versions) - row.deltas.versions.countThrough(after)
}
