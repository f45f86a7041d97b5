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
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// overlay is a committed run. Reads apply its chunks on the fly until its
// rows are rewritten (rewrite.go).
// One without chunks is a clear: it deletes the rows of its span, and ends with the flush that reaches it.
type overlay struct {
	version
	span kvkey.Span
	run  *protocol.Run
	// isRewritten marks the chunks that are known to be applied to storage. All below nextChunk are.
	isRewritten               []atomic.Bool
	rewrittenCount, nextChunk int
	// inlineBytes is the size of the chunks that the run has carried, or zero if they were staged or loaded from storage.
	inlineBytes int
	// isStored is set once storage has the overlay's descriptor.
	isStored bool
}

func newOverlay(write *protocol.Write, timestamp hlc.Timestamp) *overlay {
	return &overlay{
		version: version{timestamp: timestamp, preparedAt: timestamp, changed: write.Changed, isMoved: write.IsMoved},
		span:    write.GetSpan(), run: write.Run, isRewritten: make([]atomic.Bool, len(write.Run.ChunkStarts)),
		inlineBytes: len(write.Value),
	}
}

func (o *overlay) isClear() bool { return len(o.isRewritten) == 0 }

// isInline reports whether the run has carried its chunks, instead of naming staged ones.
func (o *overlay) isInline() bool { return o.run.StagedAt == 0 }

// installRun adds a committed write of kind protocol.Bulk.
func (t *Table) installRun(write *protocol.Write, timestamp, preparedAt hlc.Timestamp) {
	for chunk := range write.ListInlineChunks {
		t.installWrite(nil, &chunk, CommitOrder{Timestamp: timestamp}, timestamp)
	}
	// Storage of format version 1 may lack the descriptor of a run at the flush timestamp itself.
	if added := newOverlay(write, timestamp); timestamp > t.flushed || timestamp == t.flushed && !added.isClear() {
		added.preparedAt = preparedAt
		t.addOverlay(added)
	}
}

// addOverlay ignores an overlay that was loaded from storage before the log repeated it.
func (t *Table) addOverlay(added *overlay) {
	if added.isClear() || !slices.ContainsFunc(t.listOverlays(added.span), func(o *overlay) bool {
		return o.run.Txn == added.run.Txn && o.run.FirstChunkNumber == added.run.FirstChunkNumber
	}) {
		t.emptySpans.removeKeys(added.span)
		t.overlays = slices.Insert(t.overlays, t.countOverlaysThrough(added.timestamp), added)
		t.publishedOverlays.Store(t.publishedOverlays.Load().add(added))
	}
}

func (t *Table) removeOverlays(isRemoved func(*overlay) bool) {
	t.overlays = slices.DeleteFunc(t.overlays, isRemoved)
	t.publishedOverlays.Store(t.publishedOverlays.Load().remove(isRemoved))
}

// listOverlays is overlaySet.listOverlapping. It needs no mutex.
func (t *Table) listOverlays(span kvkey.Span) []*overlay {
	return t.publishedOverlays.Load().listOverlapping(span)
}

func (t *Table) countOverlaysThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(t.overlays), func(i int) bool { return t.overlays[i].timestamp > timestamp })
}

// overlayView applies overlays to the stored rows of the table or of a pin.
type overlayView struct {
	overlays *overlaySet
	chunks   storage.Reader
	// table is nil for a pin, which has no clears.
	table *Table
	// fetched may already have the stored chunks that a read needs.
	fetched *Fetched
}

func (t *Table) getOverlayView(fetched *Fetched) overlayView {
	return overlayView{t.publishedOverlays.Load(), t.store, t, fetched}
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

// A page spans at most maxChunksPerPage chunks of each overlay, and fewer if that is enough for its limit at
// expectedRowsPerChunk.
const (
	maxChunksPerPage     = 128
	expectedRowsPerChunk = 24
)

// findPageBoundary returns the boundary beyond which the page of cursor needs no stored row, or nil. Without it,
// each page of a span that overlays fill with new rows would search the whole rest of the span for stored ones.
func (s *overlaySet) findPageBoundary(cursor protocol.Cursor) (boundary []byte) {
	leadingKey := cursor.Span.Start
	if cursor.Reverse {
		leadingKey = cursor.Span.End
	}
	depth := max(len(s.listOverlapping(kvkey.Span{Start: leadingKey})), 1)
	chunkCount := min(2+cursor.Limit/expectedRowsPerChunk/depth, maxChunksPerPage)
	for _, o := range s.listOverlapping(cursor.Span) {
		if o.isClear() {
			continue
		}
		first, last := o.findChunks(cursor.Span)
		candidate := o.getChunkSpan(min(first+chunkCount-1, last)).End
		if cursor.Reverse {
			candidate = o.getChunkSpan(max(last-chunkCount+1, first)).Start
		}
		if bytes.Compare(cursor.Span.Start, candidate) < 0 && bytes.Compare(candidate, cursor.Span.End) < 0 {
			boundary = candidate
			cursor.Span, _ = cursor.Split(boundary)
		}
	}
	return boundary
}

// fetchChunks loads the stored chunks that overlap the fetched rows and pages.
func (t *Table) fetchChunks(fetched *Fetched, overlays *overlaySet, keys [][]byte) (err error) {
	for i := 0; i < len(keys) && err == nil; i++ {
		err = t.fetchChunksOfSpan(fetched, overlays, kvkey.Span{Start: keys[i]})
	}
	for i := 0; i < len(fetched.pages) && err == nil; i++ {
		page := &fetched.pages[i]
		if covered, _ := page.cursor.Split(page.boundary); !covered.IsEmpty() {
			err = t.fetchChunksOfSpan(fetched, overlays, covered)
		}
	}
	return err
}

func (t *Table) fetchChunksOfSpan(fetched *Fetched, overlays *overlaySet, span kvkey.Span) error {
	for _, o := range overlays.listOverlapping(span) {
		for index, last := o.findChunks(span); index <= last; index++ {
			if _, isFetched := fetched.chunks[chunkID{o, index}]; isFetched || o.isRewritten[index].Load() {
				continue
			}
			chunk, _, err := t.store.GetInArena(o.getChunkKey(index), fetched.Memory.Bytes)
			if err != nil {
				return err
			}
			if fetched.chunks == nil {
				fetched.chunks = map[chunkID]kvrow.Row{}
			}
			fetched.chunks[chunkID{o, index}] = chunk
			fetched.chunkBytes += len(chunk)
		}
	}
	return nil
}

// findChunks returns the indexes of the first and the last chunk that may overlap span. For a clear, last is -1.
func (o *overlay) findChunks(span kvkey.Span) (first, last int) {
	first = max(o.findChunk(span.Start), 0)
	return first, min(max(first, o.findChunk(span.End)), len(o.isRewritten)-1)
}

// visitChunk calls visit for each change in a chunk until it returns false. A missing chunk has been
// rewritten. The change may lie in the slab.
func (v overlayView) visitChunk(o *overlay, index int, visit func(*protocol.ChunkReader) bool) error {
	if v.table != nil && o.isRewritten[index].Load() {
		return nil
	}
	chunk, err := v.readChunk(o, index)
	reader := &v.fetched.chunkReader
	reader.Rest, reader.Key = chunk, reader.Key[:0]
	for err == nil && len(reader.Rest) > 0 {
		if !reader.Next() {
			return codec.ErrMalformed
		}
		if !visit(reader) {
			break
		}
	}
	return err
}

func (v overlayView) readChunk(o *overlay, index int) (chunk []byte, err error) {
	key := o.getChunkKey(index)
	if staged := v.findHistory(key); staged != nil {
		if newest := staged.replacements.combine(0, o.timestamp); newest.timestamp != 0 {
			return newest.row, nil
		}
	}
	chunk, isFetched := v.fetched.chunks[chunkID{o, index}]
	if !isFetched {
		chunk, _, err = v.chunks.Get(key)
	}
	return chunk, err
}

// getRow returns the row of key at probe.Timestamp. row may be nil.
func (v overlayView) getRow(
	key []byte, row *history, stored storedRow, probe *Probe, memory *arena.Arena[byte],
) kvrow.Row {
	for _, o := range v.overlays.listOverlapping(kvkey.Span{Start: key}) {
		switch {
		case o.timestamp > probe.Timestamp:
		case o.isClear():
			stored = storedRow{timestamp: o.timestamp}
		default:
			probe.Err = cmp.Or(probe.Err, v.visitChunk(o, o.findChunk(key), func(change *protocol.ChunkReader) bool {
				order := bytes.Compare(change.Key, key)
				if order == 0 {
					stored = v.applyChange(o, change, row, stored)
				}
				return order < 0
			}))
		}
	}
	return row.getRow(probe.Timestamp, stored, memory)
}

func (v overlayView) applyChange(o *overlay, change *protocol.ChunkReader, row *history, stored storedRow) storedRow {
	changed := change.Apply(nil, row.getRow(o.timestamp, stored, nil))
	if changed != nil && change.ReplacesRow() {
		changed = append(v.fetched.allocateBytes(len(changed)), changed...)
	}
	return storedRow{changed, o.timestamp}
}

// applyAllToPage returns page as if the overlays had been rewritten. A deleted row stays, as nil. If they add many
// rows, the result covers less than page.
func (v overlayView) applyAllToPage(page storedPage, cursor *protocol.Cursor, probe *Probe) storedPage {
	covered, _ := cursor.Split(page.boundary)
	for _, o := range v.overlays.listOverlapping(covered) {
		covered, _ = cursor.Split(page.boundary)
		switch _, changed, _ := covered.Cut(o.span); {
		case o.timestamp > probe.Timestamp || changed.IsEmpty():
			continue
		case o.isClear():
			page.pairs = v.applyClear(o, page.pairs, changed, cursor)
		default:
			page.pairs = v.applyRun(o, page.pairs, changed, cursor, probe)
		}
		if len(page.pairs) > cursor.Limit {
			page.pairs = page.pairs[:cursor.Limit]
			page.boundary = cursor.GetBoundaryAfter(page.pairs[cursor.Limit-1].key)
		}
	}
	return page
}

// applyClear returns pairs after o has deleted the rows of span. A row that has only versions gets a pair too, whose
// timestamp hides those that o follows.
func (v overlayView) applyClear(o *overlay, pairs []storedPair, span kvkey.Span, cursor *protocol.Cursor) []storedPair {
	deleted := storedRow{timestamp: o.timestamp}
	var added []storedPair
	for row := range v.table.listHistories(span, cursor.Reverse) {
		if added = append(added, storedPair{[]byte(row.key), deleted}); len(added) > cursor.Limit {
			break
		}
	}
	pairs = mergePairs(pairs, added, cursor)
	for i := range pairs {
		if span.Contains(pairs[i].key) {
			pairs[i].storedRow = deleted
		}
	}
	return pairs
}

// applyRun returns pairs after the changes of o in span, or after more of them than the limit of cursor.
func (v overlayView) applyRun(
	o *overlay, pairs []storedPair, span kvkey.Span, cursor *protocol.Cursor, probe *Probe,
) []storedPair {
	index, last := o.findChunks(span)
	step := 1
	if cursor.Reverse {
		index, last, step = last, index, -1
	}
	var changed []storedPair
	for ; index != last+step && len(changed) <= cursor.Limit; index += step {
		earlierCount := len(changed)
		probe.Err = cmp.Or(probe.Err, v.visitChunk(o, index, func(change *protocol.ChunkReader) bool {
			if !span.Contains(change.Key) {
				return bytes.Compare(change.Key, span.End) < 0
			}
			key := append(v.fetched.allocateBytes(len(change.Key)), change.Key...)
			var stored storedRow
			position := sort.Search(len(pairs), func(i int) bool { return !cursor.Precedes(pairs[i].key, key) })
			if position < len(pairs) && bytes.Equal(pairs[position].key, key) {
				stored = pairs[position].storedRow
			}
			changed = append(changed, storedPair{slices.Clip(key), v.applyChange(o, change, v.findHistory(key), stored)})
			return cursor.Reverse || len(changed) <= cursor.Limit
		}))
		if cursor.Reverse {
			slices.Reverse(changed[earlierCount:])
		}
	}
	return mergePairs(pairs, changed, cursor)
}

// mergePairs merges two lists in the order of cursor without changing older. Of equal keys it takes the pair in newer.
func mergePairs(older, newer []storedPair, cursor *protocol.Cursor) []storedPair {
	if len(older) == 0 {
		return newer
	}
	merged := make([]storedPair, 0, len(older)+len(newer))
	for _, pair := range newer {
		for ; len(older) > 0 && !cursor.Precedes(pair.key, older[0].key); older = older[1:] {
			if !bytes.Equal(older[0].key, pair.key) {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, pair)
	}
	return append(merged, older...)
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
func (t *Table) CountOverlays() (count int) {
	for _, o := range t.overlays {
		if !o.isClear() {
			count++
		}
	}
	return count
}

// CountOverlaysAt returns the number of overlays that a read of key applies.
func (t *Table) CountOverlaysAt(key []byte) int { return len(t.listOverlays(kvkey.Span{Start: key})) }

// UsesChunksOf reports whether a committed run of txn needs its chunks.
func (t *Table) UsesChunksOf(txn protocol.TxnID) bool {
	return slices.ContainsFunc(t.overlays, func(o *overlay) bool { return o.run.Txn == txn })
}
