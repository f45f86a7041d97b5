package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/keylist"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// The flush that reaches an overlay only stores its descriptor, and later flushes pass it. Its chunks are
// applied to storage in the background, or just before a flush changes a key among theirs. A chunk is
// deleted once it is applied. So every state of storage, after a crash too, satisfies:
//
//	no row in the span of a stored chunk reflects a change that is later than the chunk's overlay.
//
// Applying a stored chunk again is therefore harmless (S15). The one exception is a later overlay whose
// ingested rows outlived the deletion of both chunks. Then both are applied again, in order.

const (
	// A storage batch holds the rows of at most maxBatchChunks, and ends after the chunk with which it has maxBatchBytes.
	maxBatchChunks = 4096
	maxBatchBytes  = 8 << 20
	// minIngestedBytes is the size from which a background batch is ingested as a table.
	minIngestedBytes = 256 << 10
)

// LoadOverlays restores, after Reset, the overlays that storage holds.
func (t *Table) LoadOverlays() error {
	var decodeErr error
	loadOverlay := func(_ []byte, descriptor kvrow.Row, timestamp hlc.Timestamp) bool {
		var write protocol.Write
		decodeErr = codec.Decode(bytes.Clone(descriptor), &write)
		if decodeErr != nil {
			return false
		}
		loaded := newOverlay(&write, timestamp)
		loaded.isStored = true
		t.addOverlay(loaded)
		return true
	}
	err := t.store.BypassCache().Scan(protocol.RunDescriptorSpan, false, loadOverlay)
	return cmp.Or(err, decodeErr)
}

func (o *overlay) writeDescriptor(batch *storage.Batch) {
	write := protocol.Write{Key: o.span.Start, Kind: protocol.Bulk, Changed: o.changed, Run: o.run}
	batch.Put(o.run.GetDescriptorKey(), o.timestamp, codec.Append(nil, &write))
	o.isStored = true
}

// listFlushedOverlays returns the overlays at or below the flush timestamp, whose chunks are all stored.
func (t *Table) listFlushedOverlays() []*overlay {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.overlays[:t.countOverlaysThrough(t.flushed)])
}

// AddUnrewrittenChunks adds the number of each overlay's remaining chunks to counts. The caller holds the mutex.
func (t *Table) AddUnrewrittenChunks(counts map[protocol.TxnID]int) {
	for _, o := range t.overlays {
		counts[o.run.Txn] += len(o.isRewritten) - o.rewrittenCount
	}
}

// ListUnrewrittenChunkSpans returns spans with the stored chunks of the overlays that isSelected accepts, from the
// first remaining one on. The many inline runs of one gateway share a span. The caller holds the mutex.
func (t *Table) ListUnrewrittenChunkSpans(isSelected func(protocol.TxnID) bool) (spans []kvkey.Span) {
	inlineChunks := map[clusterid.NodeID]*kvkey.Cover{}
	for _, o := range t.overlays {
		if !isSelected(o.run.Txn) {
			continue
		}
		first := 0
		for first < len(o.isRewritten) && o.isRewritten[first].Load() {
			first++
		}
		span, gateway := kvkey.Span{Start: o.getChunkKey(first), End: o.getChunkKey(len(o.isRewritten))}, o.run.Txn.Gateway
		if !o.isInline() {
			spans = append(spans, span)
			continue
		}
		inlineChunks[gateway] = cmp.Or(inlineChunks[gateway], new(kvkey.Cover))
		inlineChunks[gateway].Add(span.Start)
		inlineChunks[gateway].Add(span.End)
	}
	for _, chunks := range inlineChunks {
		spans = append(spans, chunks.ListSpans()...)
	}
	return spans
}

// RewriteNextChunks rewrites one batch of the oldest overlays, and reports whether there
// was one. It is called like Flush.
func (t *Table) RewriteNextChunks() (hadWork bool, err error) {
	var chunks []chunkID
	var newest hlc.Timestamp
	for _, o := range t.listFlushedOverlays() {
		if len(chunks) >= maxBatchChunks {
			break
		}
		if len(chunks) > 0 && t.overlapsEarlierOverlay(o) {
			continue
		}
		for o.isRewritten[o.nextChunk].Load() {
			o.nextChunk++
		}
		for index := o.nextChunk; index < len(o.isRewritten) && len(chunks) < maxBatchChunks; index++ {
			if !o.isRewritten[index].Load() {
				chunks = append(chunks, chunkID{o, index})
			}
		}
		newest = o.timestamp
	}
	if len(chunks) == 0 {
		return false, nil
	}
	slices.SortFunc(chunks, func(a, b chunkID) int {
		return cmp.Or(bytes.Compare(a.overlay.span.Start, b.overlay.span.Start), a.index-b.index)
	})
	_, err = t.rewriteChunks(chunks, func(rows *storage.Batch) error {
		if rows.CountBytes() >= minIngestedBytes {
			return rows.Ingest(newest)
		}
		return rows.Commit()
	})
	return true, err
}

// overlapsEarlierOverlay also counts one with the same timestamp as o.
func (t *Table) overlapsEarlierOverlay(o *overlay) bool {
	return slices.ContainsFunc(t.listOverlays(o.span), func(other *overlay) bool {
		return other != o && other.timestamp <= o.timestamp
	})
}

// rewriteSpans applies every chunk of overlays that must precede a later change of spans, which are sorted
// and disjoint.
func (t *Table) rewriteSpans(overlays []*overlay, spans []kvkey.Span) error {
	for position, o := range overlays {
		indexes := o.listAffectedChunks(spans)
		if len(indexes) == 0 {
			continue
		}
		chunks, chunkSpans := make([]chunkID, len(indexes)), make([]kvkey.Span, len(indexes))
		for i, index := range indexes {
			chunks[i], chunkSpans[i] = chunkID{o, index}, o.getChunkSpan(index)
		}
		err := t.rewriteSpans(overlays[:position], chunkSpans)
		for len(chunks) > 0 && err == nil {
			chunks, err = t.rewriteChunks(chunks, (*storage.Batch).Commit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listAffectedChunks returns the sorted indexes of the remaining chunks that overlap spans.
func (o *overlay) listAffectedChunks(spans []kvkey.Span) (indexes []int) {
	affected := selectOverlapping(spans, o.span)
	// A late copy of a StageRequest, or the clearing of one, must not bring back or remove a chunk in use.
	stagingChanges := selectOverlapping(spans, protocol.GetStagingSpan(o.run.Txn))
	if len(stagingChanges) > 0 {
		affected = []kvkey.Span{o.span}
	}
	for _, span := range affected {
		for index, last := o.findChunks(span); index <= last; index++ {
			if !o.isRewritten[index].Load() {
				indexes = append(indexes, index)
			}
		}
	}
	return slices.Compact(indexes)
}

// selectOverlapping returns those of the sorted, disjoint spans that overlap target.
func selectOverlapping(spans []kvkey.Span, target kvkey.Span) []kvkey.Span {
	first := sort.Search(len(spans), func(i int) bool { return bytes.Compare(spans[i].Start, target.Start) >= 0 })
	end := first
	if first > 0 && spans[first-1].Contains(target.Start) {
		first--
	}
	for end < len(spans) && target.Contains(spans[end].Start) {
		end++
	}
	return spans[first:end]
}

func (o *overlay) getChunkSpan(index int) kvkey.Span {
	if starts := o.run.ChunkStarts; index+1 < len(starts) {
		return kvkey.Span{Start: starts[index], End: starts[index+1]}
	}
	return kvkey.Span{Start: o.run.ChunkStarts[index], End: o.span.End}
}

// rewriteChunks applies and deletes one batch of chunks that overlap none of an earlier overlay, and
// returns the rest. An overlay is removed with its last chunk.
func (t *Table) rewriteChunks(chunks []chunkID, commit func(*storage.Batch) error) (rest []chunkID, err error) {
	rows, deletions, reader, count := t.store.NewBatch(), t.store.NewBatch(), t.store.NewAscendingReader(), 0
	for ; err == nil && count < min(len(chunks), maxBatchChunks) && rows.CountBytes() < maxBatchBytes; count++ {
		if count > 0 && !chunks[count].overlay.sharesTableWith(chunks[count-1].overlay) {
			rows.EndTable()
		}
		key := chunks[count].overlay.getChunkKey(chunks[count].index)
		var chunk []byte
		if chunk, err = reader.Get(key); err == nil {
			err = t.applyChunk(chunks[count], chunk, rows)
		}
		deletions.Delete(key)
		t.store.Yield()
	}
	if err := errors.Join(err, reader.Close()); err != nil {
		return nil, err
	}
	if err := commit(rows); err != nil {
		return nil, err
	}
	// A read that fetched the old rows must not find their chunk gone.
	t.mutex.Lock()
	t.epoch.Add(1)
	for _, chunk := range chunks[:count] {
		o := chunk.overlay
		o.isRewritten[chunk.index].Store(true)
		if o.rewrittenCount++; o.isWhollyRewritten() {
			deletions.Delete(o.run.GetDescriptorKey())
		}
	}
	t.removeOverlays((*overlay).isWhollyRewritten)
	t.mutex.Unlock()
	return chunks[count:], deletions.Commit()
}

// sharesTableWith is true for adjacent inline runs, which are small. A table that spans other rows, or a gap that later
// runs fill, is compacted with those.
func (o *overlay) sharesTableWith(previous *overlay) bool {
	return o == previous || o.isInline() && previous.isInline() && areAdjacent(previous.span, o.span)
}

// areAdjacent reports whether the gap between the disjoint spans is small beside their widths, with keys read as numbers.
func areAdjacent(first, second kvkey.Span) bool {
	const minWidthPerGap = 16
	shared := 0
	for shared < min(len(first.Start), len(second.End)) && first.Start[shared] == second.End[shared] {
		shared++
	}
	measureWidth := func(start, end []byte) uint64 {
		return keylist.Abbreviate(end[shared:]) - keylist.Abbreviate(start[shared:])
	}
	return shared >= kvkey.IndexPrefixLength && measureWidth(first.End, second.Start) <= measureWidth(first.Start, second.End)/minWidthPerGap
}

func (o *overlay) isWhollyRewritten() bool {
	return !o.isClear() && o.rewrittenCount == len(o.isRewritten)
}

func (t *Table) applyChunk(id chunkID, chunk []byte, batch *storage.Batch) (err error) {
	o, index := id.overlay, id.index
	if kvkey.IsOperationRecord(o.span.Start) {
		return nil
	}
	reader, buffer := protocol.ChunkReader{Rest: chunk, Key: make([]byte, 0, 64)}, make([]byte, 0, 1<<10)
	hasChange := reader.Next()
	write := func(stored kvrow.Row) {
		if row := reader.Apply(buffer, stored); row != nil {
			batch.Put(reader.Key, o.timestamp, row)
		} else {
			batch.Delete(reader.Key)
		}
		batch.MaybeSpill(t.spillBytes)
		hasChange = reader.Next()
	}
	for hasChange && reader.ReplacesRow() {
		write(nil)
	}
	if hasChange {
		// A wider span would make each chunk's scan skip the tombstones of the whole remaining run.
		span := o.getChunkSpan(index)
		err = t.store.BypassCache().Scan(span, false, func(key []byte, stored kvrow.Row, _ hlc.Timestamp) bool {
			for hasChange && bytes.Compare(reader.Key, key) < 0 {
				write(nil)
			}
			if hasChange && bytes.Equal(reader.Key, key) {
				write(stored)
			}
			return hasChange
		})
	}
	for hasChange {
		write(nil)
	}
	if err == nil && len(reader.Rest) > 0 {
		return codec.ErrMalformed
	}
	return err
}
