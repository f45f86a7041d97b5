package mvcc

import (
	"bytes"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// The chunks of an inline run are in memory until the flush that reaches it. If nothing else changes the run's span, that
// flush writes its rows instead of its chunks, and ingests them atomically with its other changes (S15).

// defaultMinIngestedRunBytes bounds the frequency of ingestions, each of which flushes the memtable.
const defaultMinIngestedRunBytes = 1 << 20

// selectIngestedRuns returns the oldest unflushed overlays through the timestamp through, as far as they can be ingested,
// or nil if they are too small. It never divides those of one timestamp. The caller holds the mutex.
func (t *Table) selectIngestedRuns(through hlc.Timestamp) (runs []*overlay) {
	byteCount := 0
	for _, o := range t.overlays[:t.countOverlaysThrough(through)] {
		if o.isStored {
			continue
		}
		isFull := byteCount >= maxBatchBytes && o.timestamp > runs[len(runs)-1].timestamp
		if isFull || !t.canIngest(o) {
			for len(runs) > 0 && runs[len(runs)-1].timestamp == o.timestamp {
				runs, byteCount = runs[:len(runs)-1], byteCount-runs[len(runs)-1].inlineBytes
			}
			break
		}
		runs, byteCount = append(runs, o), byteCount+o.inlineBytes
	}
	if byteCount < t.minIngestedRunBytes {
		return nil
	}
	return runs
}

func (t *Table) canIngest(o *overlay) bool {
	if o.inlineBytes == 0 || o.timestamp <= t.flushed || t.overlapsEarlierOverlay(o) {
		return false
	}
	for range t.listHistories(o.span, false) {
		return false
	}
	return true
}

// removeChunkEntries returns rows without the chunks of runs.
func removeChunkEntries(rows []bucketEntry, runs []*overlay) []bucketEntry {
	isIngested := map[protocol.TxnID]bool{}
	for _, o := range runs {
		isIngested[o.run.Txn] = true
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row bucketEntry) bool {
		key := viewAsBytes(row.key)
		return protocol.StagingSpan.Contains(key) && isIngested[protocol.ParseStagingKey(key)]
	})
}

// writeRuns adds the rows of runs to batch in key order. It passes the sorted rows between them to writeRows.
func (t *Table) writeRuns(batch *storage.Batch, runs []*overlay, rows []bucketEntry, writeRows func([]bucketEntry) error) error {
	slices.SortFunc(runs, func(a, b *overlay) int { return bytes.Compare(a.span.Start, b.span.Start) })
	var chunk []byte
	for i, o := range runs {
		count := 0
		for count < len(rows) && rows[count].key < string(o.span.Start) {
			count++
		}
		if i == 0 || count > 0 || !o.sharesTableWith(runs[i-1]) {
			batch.EndTable()
			if err := writeRows(rows[:count]); err != nil {
				return err
			}
			batch.EndTable()
		}
		rows = rows[count:]
		for index := range o.isRewritten {
			t.mutex.RLock()
			chunk = append(chunk[:0], t.findHistory(o.getChunkKey(index)).replacements.combine(0, o.timestamp).row...)
			t.mutex.RUnlock()
			if err := t.applyChunk(chunkID{o, index}, chunk, batch); err != nil {
				return err
			}
			t.store.Yield()
		}
	}
	batch.EndTable()
	return writeRows(rows)
}
