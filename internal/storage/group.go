package storage

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/background"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// GroupStore is the latest state of one group. Reads may run concurrently with everything. Writers
// (Batch.Commit, Import.Commit and Destroy) must not overlap one another. While a writer runs, a
// read sees each row either before or after it; once it has returned, every read sees the latter.
type GroupStore struct {
	view
	// writeSequence increases before and after each write, so it is odd while one is in progress.
	writeSequence atomic.Uint64
	// indexes has each index from its first read on.
	indexes kvkey.IndexMap[cachedIndex]
	// snapshotCount counts the open snapshots. It grows only under snapshotToken, which an import holds while it commits.
	snapshotCount atomic.Int32
	snapshotToken chan struct{}
	// slicer and sliceSchedule belong to the writer (pacing.go).
	slicer        background.Slicer
	sliceSchedule background.Schedule
}

func (g *GroupStore) findIndex(key []byte) *cachedIndex {
	if len(key) < kvkey.IndexPrefixLength {
		return nil
	}
	return g.indexes.Find(key)
}

// getOrCreateIndex returns nil if key is too short to lie in an index.
func (g *GroupStore) getOrCreateIndex(key []byte) *cachedIndex {
	if index := g.findIndex(key); index != nil || len(key) < kvkey.IndexPrefixLength {
		return index
	}
	created := &cachedIndex{store: g, prefix: indexPrefix(key), directory: newPageDirectory(g.engine.pool)}
	return g.indexes.Add(key, created)
}

func (g *GroupStore) listIndexes(yield func(*cachedIndex) bool) {
	g.indexes.All(func(_ [kvkey.IndexPrefixLength]byte, index *cachedIndex) bool { return yield(index) })
}

// Get implements Reader, through the page cache.
func (g *GroupStore) Get(key []byte) (kvrow.Row, hlc.Timestamp, error) { return g.GetInArena(key, nil) }

// GetInArena is Get for a row that may be allocated in memory.
func (g *GroupStore) GetInArena(key []byte, memory *arena.Arena[byte]) (kvrow.Row, hlc.Timestamp, error) {
	if value, isCached := g.getCached(key, memory); isCached {
		return decodeRow(value, nil)
	}
	return g.view.Get(key)
}

// getCached is cachedIndex.get for a full key.
func (g *GroupStore) getCached(key []byte, memory *arena.Arena[byte]) (value []byte, isCached bool) {
	if index := g.getOrCreateIndex(key); index != nil {
		return index.get(key[kvkey.IndexPrefixLength:], memory)
	}
	return nil, false
}

var pageScanPool = sync.Pool{New: func() any { return new(pageScan) }}

// Scan implements Reader. It reads cached pages, and Pebble from the first one that is missing.
func (g *GroupStore) Scan(span kvkey.Span, reverse bool, visit func([]byte, kvrow.Row, hlc.Timestamp) bool) error {
	index := g.getOrCreateIndex(span.Start)
	if index == nil || !bytes.HasPrefix(span.End, index.prefix[:]) || span.IsEmpty() {
		return g.view.Scan(span, reverse, visit)
	}
	scan := pageScanPool.Get().(*pageScan)
	defer pageScanPool.Put(scan)
	scan.rest, scan.reverse, scan.isFinished = span, reverse, false
	for index.scanPage(scan, visit) {
	}
	if scan.isFinished {
		return nil
	}
	return g.view.Scan(scan.rest, reverse, visit)
}

// BypassCache returns a Reader of the latest state for rows that will not be read again.
func (g *GroupStore) BypassCache() Reader { return &g.view }

// allIndexes, unlike AllKeys, also overlaps the indexes that belong to no region, such as staged chunks.
var allIndexes = kvkey.Span{Start: []byte{}, End: bytes.Repeat([]byte{0xFF}, kvkey.IndexPrefixLength+1)}

// clearCache frees the pages that overlap span.
func (g *GroupStore) clearCache(span kvkey.Span) {
	for index := range g.listIndexes {
		switch before, inside, after := kvkey.PrefixSpan(index.prefix[:]).Cut(span); {
		case before.IsEmpty() && after.IsEmpty():
			index.clear()
		case !inside.IsEmpty():
			index.clearSpan(kvkey.Span{Start: inside.Start[kvkey.IndexPrefixLength:], End: inside.End[kvkey.IndexPrefixLength:]})
		}
	}
}

// runWrite runs write, which changes Pebble and then the cached pages, while no page can be added.
func (g *GroupStore) runWrite(write func() error) error {
	g.writeSequence.Add(1)
	defer g.writeSequence.Add(1)
	return write()
}

// GetWriteSequence returns a number that each write changes.
func (g *GroupStore) GetWriteSequence() uint64 { return g.writeSequence.Load() }

// NewSnapshot returns a Reader of the current state.
func (g *GroupStore) NewSnapshot() *Snapshot {
	g.snapshotToken <- struct{}{}
	defer func() { <-g.snapshotToken }()
	g.snapshotCount.Add(1)
	return &Snapshot{view{engine: g.engine, group: g.group, source: g.engine.db.NewSnapshot()}, g}
}

// DurableIndex returns the checkpoint index that would survive a crash. The log may be truncated
// up to it.
func (g *GroupStore) DurableIndex() uint64 {
	index, err := g.readDurableHeader(kindCheckpoint)
	if err != nil {
		g.engine.fail(err)
	}
	return uint64(index)
}

// readDurableHeader returns the header of the state value of kind that would survive a crash, or zero.
func (g *GroupStore) readDurableHeader(kind byte) (hlc.Timestamp, error) {
	_, header, err := decodeRow(g.readValue(kind, nil, true))
	return header, err
}

// EstimateBytes returns the approximate size on disk of the flushed rows of span, which is not a point.
func (g *GroupStore) EstimateBytes(span kvkey.Span) (uint64, error) {
	return g.engine.db.EstimateDiskUsage(
		appendKey(nil, g.group, kindRow, span.Start), appendKey(nil, g.group, kindRow, span.End))
}

// Destroy durably removes the group's rows and state, also from its open snapshots, and frees their files.
// The store can be used again afterwards.
func (g *GroupStore) Destroy() error {
	empty, err := g.NewImport()
	if err != nil {
		return err
	}
	if err := empty.Commit(); err != nil {
		return err
	}
	// An idle store would not compact the deletion.
	return g.engine.db.Excise(context.Background(), g.getKeyRange())
}

func (g *GroupStore) getKeyRange() pebble.KeyRange {
	return pebble.KeyRange{Start: appendGroupPrefix(nil, g.group), End: appendGroupPrefix(nil, g.group+1)}
}
