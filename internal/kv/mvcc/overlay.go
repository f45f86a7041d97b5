package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// overlay is a committed run of a bulk transaction. Reads apply its chunks on the fly until its
// rows are rewritten (rewrite.go). For conflicts it counts as a change of every key in its span.
type overlay struct {
	version
	span kv.Span
	run  *protocol.Run
	// isRewritten marks the chunks that are known to be applied to storage. All below nextChunk are.
	isRewritten               []atomic.Bool
	rewrittenCount, nextChunk int
	// isStored is set once storage has the overlay's descriptor.
	isStored bool
}

func newOverlay(write *protocol.Write, timestamp hlc.Timestamp) *overlay {
	return &overlay{
		version: version{timestamp: timestamp, preparedAt: timestamp, changed: write.Changed},
		span:    write.GetSpan(), run: write.Run, isRewritten: make([]atomic.Bool, len(write.Run.ChunkStarts)),
	}
}

// addOverlay ignores an overlay that was loaded from storage before the log repeated it.
func (t *Table) addOverlay(added *overlay) {
	if !slices.ContainsFunc(t.overlays, func(o *overlay) bool {
		return o.run.Txn == added.run.Txn && o.run.FirstChunkNumber == added.run.FirstChunkNumber
	}) {
		t.overlays = slices.Insert(t.overlays, t.countOverlaysThrough(added.timestamp), added)
		t.publishOverlays()
	}
}

func (t *Table) publishOverlays() { t.publishedOverlays.Store(new(slices.Clone(t.overlays))) }

func (t *Table) countOverlaysThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(t.overlays), func(i int) bool { return t.overlays[i].timestamp > timestamp })
}

// overlayView applies overlays to the stored rows of the table or of a pin.
type overlayView struct {
	overlays []*overlay
	chunks   storage.Reader
	// table is nil for a pin.
	table *Table
	// fetched may already have the stored chunks that a read needs.
	fetched *Fetched
}

func (t *Table) getOverlayView(fetched *Fetched) overlayView {
	return overlayView{t.overlays, t.store, t, fetched}
}

func (v overlayView) findHistory(key []byte) *history {
	if v.table == nil {
		return nil
	}
	return v.table.findHistory(key)
}

// findChunk returns the index of the chunk whose keys surround key, or -1 if key precedes them all.
func (o *overlay) findChunk(key []byte) int {
	starts := o.run.ChunkStarts
	return sort.Search(len(starts), func(i int) bool { return bytes.Compare(starts[i], key) > 0 }) - 1
}

func (o *overlay) getChunkKey(index int) []byte {
	return protocol.GetStagingKey(o.run.Txn, o.run.FirstChunkNumber+index)
}

type chunkID struct {
	overlay *overlay
	index   int
}

// maxFetchedChunksPerPage bounds the chunks that are fetched for one page. A page that overlaps more, as in
// a span that a run fills with new rows, reads under the mutex the few that it needs.
const maxFetchedChunksPerPage = 64

// fetchChunks loads the stored chunks that overlap the fetched rows and pages.
func (t *Table) fetchChunks(fetched *Fetched, keys [][]byte, cursors []protocol.Cursor) error {
	published := t.publishedOverlays.Load()
	if published == nil {
		return nil
	}
	for _, o := range *published {
		for _, index := range o.listChunksToFetch(fetched, keys, cursors) {
			if fetched.chunks == nil {
				fetched.chunks = map[chunkID]kv.Row{}
			}
			chunk, _, err := t.store.GetInArena(o.getChunkKey(index), fetched.Memory.Bytes)
			if err != nil {
				return err
			}
			fetched.chunks[chunkID{o, index}] = chunk
		}
	}
	return nil
}

func (o *overlay) listChunksToFetch(fetched *Fetched, keys [][]byte, cursors []protocol.Cursor) (indexes []int) {
	for _, key := range keys {
		if o.span.Contains(key) {
			indexes = append(indexes, o.findChunk(key))
		}
	}
	for i, cursor := range cursors {
		covered, _ := cursor.Split(fetched.pages[i].boundary)
		if !o.span.Overlaps(covered) {
			continue
		}
		first, last := max(o.findChunk(covered.Start), 0), max(o.findChunk(covered.End), 0)
		for index := first; index <= last && last-first < maxFetchedChunksPerPage; index++ {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.DeleteFunc(slices.Compact(indexes), func(index int) bool { return o.isRewritten[index].Load() })
}

// visitChunk calls visit for each change in a chunk until it returns false. A missing chunk has been
// rewritten.
func (v overlayView) visitChunk(o *overlay, index int, visit func(*protocol.ChunkReader) bool) error {
	if v.table != nil && o.isRewritten[index].Load() {
		return nil
	}
	key := o.getChunkKey(index)
	chunk, isFetched := v.fetched.chunks[chunkID{o, index}]
	var err error
	if !isFetched {
		chunk, _, err = v.chunks.Get(key)
	}
	chunk = v.findHistory(key).getRow(o.timestamp, storedRow{row: chunk}, v.fetched.Memory.Bytes)
	reader := protocol.ChunkReader{Rest: chunk}
	for err == nil && len(reader.Rest) > 0 {
		if !reader.Next() {
			return codec.ErrMalformed
		}
		if !visit(&reader) {
			break
		}
	}
	return err
}

// getRow returns the row of key at probe.Timestamp. row may be nil.
func (v overlayView) getRow(
	key []byte, row *history, stored storedRow, probe *Probe, memory *arena.Arena[byte],
) kv.Row {
	for _, o := range v.overlays {
		if o.timestamp <= probe.Timestamp && o.span.Contains(key) {
			probe.Err = cmp.Or(probe.Err, v.visitChunk(o, o.findChunk(key), func(change *protocol.ChunkReader) bool {
				order := bytes.Compare(change.Key, key)
				if order == 0 {
					stored = o.apply(change, row, stored)
				}
				return order < 0
			}))
		}
	}
	return row.getRow(probe.Timestamp, stored, memory)
}

func (o *overlay) apply(change *protocol.ChunkReader, row *history, stored storedRow) storedRow {
	return storedRow{change.Apply(nil, row.getRow(o.timestamp, stored, nil)), o.timestamp}
}

func (v overlayView) applyAllToPage(page storedPage, cursor *protocol.Cursor, probe *Probe) storedPage {
	for _, o := range v.overlays {
		page = v.applyToPage(o, page, cursor, probe)
	}
	return page
}

// applyToPage returns page as if o had been rewritten. A deleted row stays, as nil. If o adds many
// rows, the result covers less than page.
func (v overlayView) applyToPage(o *overlay, page storedPage, cursor *protocol.Cursor, probe *Probe) storedPage {
	covered, _ := cursor.Split(page.boundary)
	if o.timestamp > probe.Timestamp || !o.span.Overlaps(covered) {
		return page
	}
	page.pairs = slices.Clone(page.pairs)
	compareKeys := func(a, b storedPair) int {
		if cursor.Reverse {
			a, b = b, a
		}
		return bytes.Compare(a.key, b.key)
	}
	index, last, step := max(o.findChunk(covered.Start), 0), max(o.findChunk(covered.End), 0), 1
	if cursor.Reverse {
		index, last, step = last, index, -1
	}
	var added []storedPair
	for ; index != last+step && len(added) <= cursor.Limit; index += step {
		probe.Err = cmp.Or(probe.Err, v.visitChunk(o, index, func(change *protocol.ChunkReader) bool {
			if !covered.Contains(change.Key) {
				return bytes.Compare(change.Key, covered.End) < 0
			}
			row := v.findHistory(change.Key)
			if position, found := slices.BinarySearchFunc(page.pairs, storedPair{key: change.Key}, compareKeys); found {
				page.pairs[position].storedRow = o.apply(change, row, page.pairs[position].storedRow)
			} else {
				added = append(added, storedPair{bytes.Clone(change.Key), o.apply(change, row, storedRow{})})
			}
			return true
		}))
	}
	page.pairs = append(page.pairs, added...)
	slices.SortFunc(page.pairs, compareKeys)
	if len(page.pairs) > cursor.Limit {
		page.pairs = page.pairs[:cursor.Limit]
		page.boundary = cursor.GetBoundaryAfter(page.pairs[cursor.Limit-1].key)
	}
	return page
}

// applyToFetched makes the rows and pages of a pinned read reflect the overlays.
func (v overlayView) applyToFetched(keys [][]byte, cursors []protocol.Cursor) error {
	fetched, probe := v.fetched, Probe{Timestamp: hlc.MaxTimestamp}
	for i, key := range keys {
		stored := &fetched.rows[i]
		stored.row = v.getRow(key, nil, *stored, &probe, nil)
	}
	for i := range cursors {
		fetched.pages[i] = v.applyAllToPage(fetched.pages[i], &cursors[i], &probe)
	}
	return probe.Err
}

// CountOverlays returns the number of committed runs that are not wholly rewritten.
func (t *Table) CountOverlays() int { return len(t.overlays) }

// UsesChunksOf reports whether a committed run of txn needs its chunks.
func (t *Table) UsesChunksOf(txn protocol.TxnID) bool {
	return slices.ContainsFunc(t.overlays, func(o *overlay) bool { return o.run.Txn == txn })
}
