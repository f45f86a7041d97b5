package mvcc

import (
	"bytes"
	"errors"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

const (
	// maxPageBytes bounds one page, and maxRequestBytes the pages of one request. A page may
	// exceed its share by one row.
	maxPageBytes    = 1 << 20
	maxRequestBytes = 8 << 20
	// maxReusedRows bounds the slices that a Fetched keeps for its next use.
	maxReusedRows = 256
	// minProbedKeys is the size from which a read of keys first probes the spans that cover them.
	minProbedKeys = 256
)

// ErrTooLarge reports that the stored rows of several keys or cursors exceed Fetched.MaxRowBytes.
var ErrTooLarge = errors.New("mvcc: the fetched rows are too large")

type storedRow struct {
	row       kvrow.Row
	timestamp hlc.Timestamp
}

type storedPair struct {
	key []byte
	storedRow
}

// storedPage is one segment of a page. A page has several if it skips an emptySpan after its start.
type storedPage struct {
	pairs    []storedPair
	boundary []byte
	// cursor has the span of the segment, and the limit of its stored rows.
	cursor protocol.Cursor
	// precedesSpan is set if a skipped span and a further segment follow.
	precedesSpan bool
}

// Fetched is the stored half of a read. It is loaded without the mutex, so that a disk read delays
// no other request. It must not be copied.
type Fetched struct {
	// Memory holds the fetched rows, and the results of Get and Scan.
	Memory protocol.ReadMemory
	// MaxRowBytes, unless zero, bounds the sum of the fetched rows, apart from the last page. It exceeds any single row.
	MaxRowBytes int
	// SpareRowCount is the number of stored rows that a page fetches beyond its limit.
	SpareRowCount int
	// IsRowSkipped, unless nil, selects the rows that Scan treats as absent.
	IsRowSkipped func(key []byte) bool

	// skipLimit is the argument of the last SetSkipLimit. It outlasts Reset, so it bounds emptySince after every Fetch.
	skipLimit hlc.Timestamp
	// emptySince is the highest since of the skipped spans, or zero. emptySpanEpoch precedes their lookup.
	emptySince     hlc.Timestamp
	emptySpanEpoch uint64
	// epoch is zero unless the last Fetch succeeded.
	epoch      uint64
	isPinned   bool
	pageBytes  int
	rowBytes   int
	chunkBytes int
	rows       []storedRow
	pages      []storedPage
	// firstSegments has the index in pages for each cursor.
	firstSegments []int
	// pairs holds those of all pages.
	pairs   []storedPair
	chunks  map[chunkID]kvrow.Row
	builder pageBuilder
	// chunkReader keeps its buffer.
	chunkReader protocol.ChunkReader
	// visit is the method addPair, which is bound only once.
	visit func([]byte, kvrow.Row, hlc.Timestamp) bool
}

// pageBuilder is the state of the page that is being fetched.
type pageBuilder struct {
	remainingRows, remainingBytes int
	// heapBytes is never reset.
	heapBytes arena.Arena[byte]
}

func (b *pageBuilder) isFull() bool { return b.remainingRows <= 0 || b.remainingBytes <= 0 }

// Reset discards the fetched rows, and keeps Memory.
func (f *Fetched) Reset() {
	f.epoch, f.isPinned, f.chunks, f.rowBytes, f.chunkBytes, f.emptySince = 0, false, nil, 0, 0, 0
	f.rows = recycleSlice(f.rows, maxReusedRows)
	f.pages, f.firstSegments = recycleSlice(f.pages, maxReusedRows), recycleSlice(f.firstSegments, maxReusedRows)
	maxPairCount := maxReusedRows
	if f.IsRowSkipped != nil {
		maxPairCount = 4 * maxExpectedSkipCount // Each dequeue of a busy queue needs them.
	}
	f.pairs = recycleSlice(f.pairs, maxPairCount)
}

func recycleSlice[T any](elements []T, maxCapacity int) []T {
	if cap(elements) > maxCapacity {
		return nil
	}
	clear(elements)
	return elements[:0]
}

// MoveToHeap ends the use of Memory.
func (f *Fetched) MoveToHeap() {
	if f.Memory.Bytes != nil {
		for i := range f.rows {
			f.rows[i].row = bytes.Clone(f.rows[i].row)
		}
		for id, chunk := range f.chunks {
			f.chunks[id] = bytes.Clone(chunk)
		}
		for i, page := range f.pages {
			f.pages[i].boundary = bytes.Clone(page.boundary)
			for j, pair := range page.pairs {
				page.pairs[j].key, page.pairs[j].row = bytes.Clone(pair.key), bytes.Clone(pair.row)
			}
		}
	}
	f.Memory = protocol.ReadMemory{}
}

// Fetch loads what storage has for a read at timestamp. The caller need not hold the mutex.
func (t *Table) Fetch(fetched *Fetched, keys [][]byte, cursors []protocol.Cursor, timestamp hlc.Timestamp) error {
	err := t.fetchOnce(fetched, keys, cursors, timestamp)
	if err != nil || t.IsCurrent(fetched) {
		return err
	}
	// A flush most often overlaps the slowest reads, which would otherwise be repeated under the mutex.
	return t.fetchOnce(fetched, keys, cursors, timestamp)
}

// IsCurrent reports whether fetched is loaded, and memory still has every version that it lacks.
func (t *Table) IsCurrent(fetched *Fetched) bool {
	hasCurrentSkips := fetched.emptySince == 0 || fetched.emptySpanEpoch == t.emptySpans.epoch.Load()
	return fetched.isPinned || fetched.epoch == t.epoch.Load() && hasCurrentSkips
}

func (t *Table) fetchOnce(fetched *Fetched, keys [][]byte, cursors []protocol.Cursor, timestamp hlc.Timestamp) error {
	fetched.Reset()
	epoch := t.epoch.Load()
	var reader storage.Reader = t.store
	overlays, pinned := t.publishedOverlays.Load(), t.pins.acquire(timestamp)
	if pinned != nil {
		defer pinned.release()
		reader, overlays = pinned.snapshot, pinned.overlays
	}
	if err := fetched.fetchRows(reader, keys); err != nil {
		return err
	}
	fetched.pageBytes = min(maxPageBytes, maxRequestBytes/max(len(cursors), 1))
	fetched.emptySpanEpoch = t.emptySpans.epoch.Load()
	var emptySpans emptySpanList
	if pinned == nil {
		emptySpans = t.emptySpans.listSpans()
	}
	for _, cursor := range cursors {
		if fetched.isTooLarge() {
			return ErrTooLarge // Each page has at least one row, however wide that is.
		}
		if cursor.Limit += fetched.SpareRowCount; fetched.IsRowSkipped != nil {
			cursor.Limit += int(t.expectedSkipCount.Load())
		}
		if err := fetched.fetchSegments(reader, cursor, overlays, emptySpans, timestamp); err != nil {
			return err
		}
	}
	var err error
	switch {
	case overlays == nil:
	case pinned == nil:
		err = t.fetchChunks(fetched, overlays, keys)
	default:
		err = overlayView{overlays: overlays, chunks: reader, fetched: fetched}.applyToFetched(keys, cursors)
	}
	if err != nil {
		return err
	}
	fetched.epoch, fetched.isPinned = epoch, pinned != nil
	return nil
}

func (f *Fetched) fetchRows(reader storage.Reader, keys [][]byte) error {
	emptySpans, err := listEmptySpans(reader, keys)
	if err != nil {
		return err
	}
	store, isCached := reader.(*storage.GroupStore)
	f.rows = slices.Grow(f.rows, len(keys))
	if isCached && len(keys) > 1 && len(emptySpans) == 0 {
		return f.fetchCachedRows(store, keys)
	}
	for _, key := range keys {
		var stored storedRow
		switch {
		case slices.ContainsFunc(emptySpans, func(span kvkey.Span) bool { return span.Contains(key) }):
		case isCached:
			stored.row, stored.timestamp, err = store.GetInArena(key, f.Memory.Bytes)
		default:
			stored.row, stored.timestamp, err = reader.Get(key)
		}
		if err != nil {
			return err
		}
		if !f.addRow(stored.row, stored.timestamp) {
			return ErrTooLarge
		}
	}
	return nil
}

// addRow reports whether the rows still fit into MaxRowBytes.
func (f *Fetched) addRow(row kvrow.Row, timestamp hlc.Timestamp) bool {
	f.rows, f.rowBytes = append(f.rows, storedRow{row, timestamp}), f.rowBytes+len(row)
	return !f.isTooLarge()
}

func (f *Fetched) isTooLarge() bool { return f.MaxRowBytes > 0 && f.rowBytes > f.MaxRowBytes }

func (f *Fetched) fetchCachedRows(store *storage.GroupStore, keys [][]byte) error {
	for batch := range slices.Chunk(keys, storage.MaxMultiGetKeys) {
		if err := store.MultiGet(batch, f.Memory.Bytes, f.addRow); err != nil {
			return err
		}
		if f.isTooLarge() {
			return ErrTooLarge
		}
	}
	return nil
}

// listEmptySpans returns the spans around keys that have no stored row. The uniqueness check of a
// load in key order then takes one seek instead of one per row.
func listEmptySpans(reader storage.Reader, keys [][]byte) (emptySpans []kvkey.Span, err error) {
	if len(keys) < minProbedKeys {
		return nil, nil
	}
	for _, span := range kvkey.CoverKeys(keys) {
		isEmpty := true
		err := reader.Scan(span, false, func([]byte, kvrow.Row, hlc.Timestamp) bool {
			isEmpty = false
			return false
		})
		if err != nil {
			return nil, err
		}
		if isEmpty {
			emptySpans = append(emptySpans, span)
		}
	}
	return emptySpans, nil
}

func (f *Fetched) startPage(cursor *protocol.Cursor) {
	if f.visit == nil {
		f.visit = f.addPair
	}
	f.builder = pageBuilder{remainingRows: max(cursor.Limit, 1), remainingBytes: max(f.pageBytes, 1)}
	f.firstSegments = append(f.firstSegments, len(f.pages))
}

// fetchSegment adds the stored rows of cursor.Span to the page that is being fetched, as far as that has room.
func (f *Fetched) fetchSegment(reader storage.Reader, cursor *protocol.Cursor, overlays *overlaySet) error {
	cursor.Limit = f.builder.remainingRows
	start, page := len(f.pairs), storedPage{cursor: *cursor}
	if cursor.Span.IsEmpty() {
		f.pages = append(f.pages, page)
		return nil
	}
	if overlays != nil {
		page.boundary = overlays.findPageBoundary(*cursor)
	}
	span, _ := cursor.Split(page.boundary)
	if err := reader.Scan(span, cursor.Reverse, f.visit); err != nil {
		return err
	}
	page.pairs = slices.Clip(f.pairs[start:])
	if f.builder.isFull() {
		page.boundary = cursor.GetBoundaryAfter(page.pairs[len(page.pairs)-1].key)
	}
	f.pages = append(f.pages, page)
	return nil
}

// addPair extends the page that is being fetched, and reports whether it has room for more.
func (f *Fetched) addPair(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool {
	data := append(append(f.allocateBytes(len(key)+len(row)), key...), row...)
	f.pairs = append(f.pairs, storedPair{slices.Clip(data[:len(key)]), storedRow{data[len(key):], timestamp}})
	f.builder.remainingRows--
	f.builder.remainingBytes -= len(data)
	f.rowBytes += len(data)
	return !f.builder.isFull()
}

// allocateBytes lets the rows of a scan share chunks also on the heap.
func (f *Fetched) allocateBytes(capacity int) []byte {
	if f.Memory.Bytes == nil {
		return f.builder.heapBytes.Make(capacity)
	}
	return f.Memory.Bytes.Make(capacity)
}
