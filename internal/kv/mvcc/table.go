// Package mvcc holds the versions of one group's rows.
//
// Storage has one version of each row: its state at the flush timestamp, a few seconds ago. Newer
// versions and undecided writes are in memory, and the log recovers them.
//
//	storage: row at 100 | memory: -1 at 103, -2 at 107, intent at 109
//	a read at 105 returns the stored row - 1; a read at 110 waits for the intent
//
// Flushing moves versions to storage with blind writes, which is all the garbage collection there
// is. A reader older than the flush timestamp needs a pin: a storage snapshot at exactly its timestamp.
// journal/single-version-storage.md has the alternatives.
package mvcc

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// Table is guarded by its owner's mutex. Callers hold it, exclusively to change anything, unless a
// method says otherwise.
type Table struct {
	mutex *latch.Latch
	store *storage.GroupStore

	indexes map[indexPrefix]*index
	// overlays is sorted by timestamp.
	overlays    []*overlay
	pendingRuns []pendingRun
	// buckets lists the histories that have a version in each bucketWidth interval.
	buckets map[int64]*bucket
	clears  []indexClear
	// byteCount estimates the memory of the versions.
	byteCount int

	// flushed is the timestamp through which storage is complete; newest bounds every version.
	flushed, newest hlc.Timestamp
	// restoredAt stands in for the thresholds of the flushes before the last Reset.
	restoredAt hlc.Timestamp
	// epoch increases before versions leave memory.
	epoch atomic.Uint64

	pins pinSet
}

// NewTable returns an empty table over store. Call Reset before any other method.
func NewTable(store *storage.GroupStore, mutex *latch.Latch) *Table {
	return &Table{mutex: mutex, store: store}
}

// Reset discards everything in memory. Storage is complete through flushed.
func (t *Table) Reset(flushed hlc.Timestamp) {
	t.epoch.Add(1)
	t.indexes, t.overlays, t.pendingRuns = map[indexPrefix]*index{}, nil, nil
	t.buckets, t.clears, t.byteCount = map[int64]*bucket{}, nil, 0
	t.flushed, t.newest, t.restoredAt = flushed, flushed, flushed
	t.pins.retain(nil)
}

// Newest returns a timestamp at or above every version.
func (t *Table) Newest() hlc.Timestamp { return t.newest }

// ByteCount estimates the memory that unflushed versions use.
func (t *Table) ByteCount() int { return t.byteCount }

// GetThreshold returns the lowest timestamp above which all changes of key's index are in memory.
func (t *Table) GetThreshold(key []byte) hlc.Timestamp {
	if found := t.indexes[indexPrefix(key)]; found != nil {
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
	timestamp := order.Timestamp
	for i := range writes {
		t.prefetchHistories(writes, i)
		write := &writes[i]
		added := version{timestamp: timestamp, preparedAt: preparedAt, changed: write.Changed}
		t.newest = max(t.newest, timestamp)
		switch {
		case write.Kind == protocol.Bulk && timestamp >= t.flushed:
			// Storage of format version 1 may lack the descriptor of a run at the flush timestamp itself.
			t.addOverlay(newOverlay(write, timestamp))
		case timestamp > t.flushed:
			t.installVersion(write, added, order.Txn)
		}
	}
}

// installChunkSize is the number of writes that InstallInChunks installs per hold of the mutex.
const installChunkSize = 256

// InstallInChunks is Install for a global commit. It releases the mutex after each chunk, so that a large
// commit does not delay readers. None of them may read these keys at or above timestamp meanwhile.
func (t *Table) InstallInChunks(writes []protocol.Write, timestamp hlc.Timestamp) {
	for chunk := range slices.Chunk(writes, installChunkSize) {
		t.Install(chunk, timestamp, timestamp)
		t.mutex.Unlock()
		runtime.Gosched()
		t.mutex.Lock()
	}
}

func (t *Table) installVersion(write *protocol.Write, added version, txn protocol.TxnID) {
	bucketIndex, target := t.getOrCreateBucket(added.timestamp)
	row := t.getOrCreateHistory(write.Key)
	if write.Kind == protocol.Add {
		if row.deltas == nil {
			row.deltas = newDeltaList()
		}
		row.deltas.insert(added, txn, write.Value)
	} else {
		added.row, added.isPatch = write.Value, write.Kind == protocol.Patch
		index := row.replacements.countThrough(added.timestamp)
		// Only deltas are concurrent, so only they may share a timestamp.
		if index > 0 && row.replacements[index-1].timestamp >= added.timestamp {
			invariant.Failf("a row has two replacements at timestamp %d", added.timestamp)
		}
		row.replacements = slices.Insert(row.replacements, index, added)
	}
	if row.lastBucket != bucketIndex {
		row.lastBucket = bucketIndex
		target.histories = append(target.histories, newBucketEntry(row))
	}
	size := len(write.Key) + len(write.Value) + versionOverheadBytes
	target.byteCount += size
	t.byteCount += size
}

// Intent is a set of prepared writes whose outcome is not known here.
type Intent struct {
	Writes []protocol.Write
	// Timestamp is the lowest possible commit timestamp.
	Timestamp hlc.Timestamp
	// IsGlobal is set if the commit would be installed before this node's replica of the global
	// log passes its timestamp. It must not change between AddIntent and RemoveIntent.
	IsGlobal bool
	// SkippableThrough is the highest timestamp of a read that may skip the intent (S18).
	SkippableThrough hlc.Timestamp

	// waitersMutex lets readers, which share the table's mutex, add waiters.
	waitersMutex sync.Mutex
	waiters      []func()
}

// AddWaiter adds resume to what RemoveIntent returns. It returns false if there are limit waiters.
func (i *Intent) AddWaiter(resume func(), limit int) bool {
	i.waitersMutex.Lock()
	defer i.waitersMutex.Unlock()
	if len(i.waiters) >= limit {
		return false
	}
	i.waiters = append(i.waiters, resume)
	return true
}

// AddIntent makes readers of the intent's keys aware of it.
func (t *Table) AddIntent(intent *Intent) {
	for i := range intent.Writes {
		t.prefetchHistories(intent.Writes, i)
		write := &intent.Writes[i]
		if write.Kind == protocol.Bulk {
			t.pendingRuns = append(t.pendingRuns, pendingRun{pendingWrite{intent, write.Changed}, write.GetSpan()})
			continue
		}
		row := t.getOrCreateHistory(write.Key)
		if intent.IsGlobal {
			row.globalIntentCount++
			row.globalIntentColumns |= write.Changed
		} else {
			row.intents.add(pendingWrite{intent, write.Changed})
		}
	}
}

// RemoveIntent undoes AddIntent, and returns the reads to resume.
func (t *Table) RemoveIntent(intent *Intent) (waiters []func()) {
	for i := range intent.Writes {
		if intent.Writes[i].Kind == protocol.Bulk {
			t.pendingRuns = slices.DeleteFunc(t.pendingRuns, func(run pendingRun) bool { return run.intent == intent })
			continue
		}
		row := t.findHistory(intent.Writes[i].Key)
		invariant.Assert(row != nil, "a row with an intent stays in memory")
		if intent.IsGlobal {
			row.removeGlobalIntent()
		} else {
			row.intents.remove(intent)
		}
		row.maybeRemove()
	}
	waiters, intent.waiters = intent.waiters, nil
	return waiters
}

// FindNextChange returns the lowest timestamp above after at which columns of span change, or at
// which a non-global intent may change them; hlc.MaxTimestamp if there is none. It sees only
// changes above GetThreshold.
func (t *Table) FindNextChange(span kv.Span, columns kv.ColumnSet, after hlc.Timestamp) hlc.Timestamp {
	next := hlc.MaxTimestamp
	for row := range t.listHistories(span, false) {
		next = min(next, row.findNextChange(columns, after))
		if oldest := row.intents.findOldest(columns); oldest != nil {
			next = min(next, oldest.intent.Timestamp)
		}
	}
	for _, o := range t.overlays {
		if o.timestamp > after && o.changed&columns != 0 && o.span.Overlaps(span) {
			next = min(next, o.timestamp)
		}
	}
	for _, run := range t.pendingRuns {
		if !run.intent.IsGlobal && run.changed&columns != 0 && run.span.Overlaps(span) {
			next = min(next, run.intent.Timestamp)
		}
	}
	return next
}
