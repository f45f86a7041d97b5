package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/replica/protocol"
)

// overlay is a committed run of a bulk transaction. Reads apply its chunks on the fly until the
// fold has rewritten its rows. For conflicts it counts as a change of every key in its span.
type overlay struct {
	version
	span kv.Span
	run  *protocol.Run
	// rewrittenCount is the number of chunks that the fold has applied to storage.
	rewrittenCount int
}

// pendingRun is a run of an Intent.
type pendingRun struct {
	pendingWrite
	span kv.Span
}

// findChunk returns the index of the chunk whose keys surround key, or -1 if key precedes them all.
func (o *overlay) findChunk(key []byte) int {
	return sort.Search(len(o.run.ChunkStarts), func(i int) bool { return bytes.Compare(o.run.ChunkStarts[i], key) > 0 }) - 1
}

func (o *overlay) getChunkKey(index int) []byte {
	return protocol.GetStagingKey(o.run.Txn, o.run.FirstChunkNumber+index)
}

// visitChunk calls visit for each change in a chunk until it returns false. A missing chunk has been
// rewritten and deleted before a restart.
func (t *Table) visitChunk(o *overlay, index int, visit func(*protocol.ChunkReader) bool) error {
	key := o.getChunkKey(index)
	chunk, _, err := t.store.Get(key)
	reader := protocol.ChunkReader{Rest: t.findHistory(key).getRow(o.timestamp, storedRow{row: chunk})}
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
func (t *Table) getRow(key []byte, row *history, stored storedRow, probe *Probe) kv.Row {
	for _, o := range t.overlays {
		if o.timestamp <= probe.Timestamp && o.span.Contains(key) {
			probe.Err = cmp.Or(probe.Err, t.visitChunk(o, o.findChunk(key), func(change *protocol.ChunkReader) bool {
				order := bytes.Compare(change.Key, key)
				if order == 0 {
					stored = o.apply(change, row, stored)
				}
				return order < 0
			}))
		}
	}
	return row.getRow(probe.Timestamp, stored)
}

func (o *overlay) apply(change *protocol.ChunkReader, row *history, stored storedRow) storedRow {
	return storedRow{change.Apply(row.getRow(o.timestamp, stored)), o.timestamp}
}

// applyToPage returns page as if o had been rewritten. A deleted row stays, as nil. If o adds many
// rows, the result covers less than page.
func (t *Table) applyToPage(o *overlay, page storedPage, cursor *protocol.Cursor, probe *Probe) storedPage {
	covered, _ := cursor.Split(page.boundary)
	if o.timestamp > probe.Timestamp || !o.span.Overlaps(covered) {
		return page
	}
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
		probe.Err = cmp.Or(probe.Err, t.visitChunk(o, index, func(change *protocol.ChunkReader) bool {
			if !covered.Contains(change.Key) {
				return bytes.Compare(change.Key, covered.End) < 0
			}
			row := t.findHistory(change.Key)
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

// rewriteChunk applies the next chunk of o to storage, whose fold timestamp is o.timestamp. A crash
// may leave any prefix of the chunks applied; the replayed log then applies them all again.
func (t *Table) rewriteChunk(o *overlay) error {
	chunk, _, err := t.store.Get(o.getChunkKey(o.rewrittenCount))
	if err != nil {
		return err
	}
	span := kv.Span{Start: o.run.ChunkStarts[o.rewrittenCount], End: o.span.End}
	if o.rewrittenCount++; o.rewrittenCount < len(o.run.ChunkStarts) {
		// Otherwise each chunk's scan would skip the tombstones of the whole remaining run.
		span.End = o.run.ChunkStarts[o.rewrittenCount]
	}
	batch, reader := t.store.NewBatch(), protocol.ChunkReader{Rest: chunk}
	hasChange := reader.Next()
	write := func(stored kv.Row) {
		if row := reader.Apply(stored); row != nil {
			batch.Put(reader.Key, o.timestamp, row)
		} else {
			batch.Delete(reader.Key)
		}
		hasChange = reader.Next()
	}
	err = t.store.BypassCache().Scan(span, false, func(key []byte, stored kv.Row, _ hlc.Timestamp) bool {
		for hasChange && bytes.Compare(reader.Key, key) < 0 {
			write(nil)
		}
		if hasChange && bytes.Equal(reader.Key, key) {
			write(stored)
		}
		return hasChange
	})
	for hasChange {
		write(nil)
	}
	if err != nil || len(reader.Rest) > 0 {
		return cmp.Or(err, codec.ErrMalformed)
	}
	return batch.Commit()
}

// removeFirstOverlay drops an overlay that is wholly rewritten, and then its chunks.
func (t *Table) removeFirstOverlay() error {
	t.mutex.Lock()
	removed := t.overlays[0]
	t.epoch.Add(1)
	t.overlays = slices.Delete(t.overlays, 0, 1)
	t.mutex.Unlock()
	batch := t.store.NewBatch()
	for index := range removed.run.ChunkStarts {
		batch.Delete(removed.getChunkKey(index))
	}
	return batch.Commit()
}

// UsesChunksOf reports whether a committed run of txn needs its chunks.
func (t *Table) UsesChunksOf(txn protocol.TxnID) bool {
	return slices.ContainsFunc(t.overlays, func(o *overlay) bool { return o.run.Txn == txn })
}
