package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

const (
	// flushChunkSize is the number of rows that a flush handles per hold of the mutex. Requests
	// spin for that long.
	flushChunkSize       = 16
	prefetchedValueBytes = 128
)

// Clear deletes the rows of span, which lies in one index, at timestamp. Versions above timestamp are kept.
func (t *Table) Clear(span kvkey.Span, timestamp hlc.Timestamp) {
	t.Install([]protocol.Write{protocol.NewClear(span)}, timestamp, timestamp)
}

// IsClearing reports whether a Clear of span has yet to reach storage.
func (t *Table) IsClearing(span kvkey.Span) bool {
	return slices.ContainsFunc(t.listOverlays(span), (*overlay).isClear)
}

// Flush moves the versions at or below through to storage. The caller guarantees that no more can
// arrive there, does not hold the mutex, and runs one Flush or Reset at a time. pins is the sorted
// list of timestamps that must stay readable.
func (t *Table) Flush(through hlc.Timestamp, pins []hlc.Timestamp) error {
	t.pins.retain(pins)
	for versions := (timeline{through: through}); t.flushed <= through; {
		step := through
		if pending := selectTimestamps(pins, t.flushed, through); len(pending) > 0 {
			unchangedEnd := t.findUnchangedEnd(&versions)
			t.addPins(pending, unchangedEnd)
			if later := selectTimestamps(pending, unchangedEnd+1, through); len(later) > 0 {
				step = later[0]
			}
		}
		if t.flushed == through {
			break
		}
		if err := t.flushStep(step, &versions); err != nil {
			return err
		}
	}
	return nil
}

// flushStep writes one atomic batch, which ends at through, at the first overlay before it, or at the last ingested run.
// The timestamp of a clear is a step of its own.
func (t *Table) flushStep(through hlc.Timestamp, versions *timeline) error {
	earlierOverlays, after := t.listFlushedOverlays(), t.flushed
	buckets, lastBucket, clears, overlays, ingested := t.takeFlushWork(through)
	through = t.flushed
	rows := t.flushedRows
	for _, entries := range buckets {
		rows = append(rows, entries...)
	}
	if len(lastBucket) > 0 {
		t.loadTimeline(versions, getBucketIndex(through), lastBucket)
		rows = versions.appendRows(rows, after, through)
	}
	if len(buckets)+len(rows)+len(clears)+len(overlays)+len(ingested) == 0 {
		return nil
	}
	slices.SortFunc(rows, compareBucketEntries)
	rows = slices.Compact(rows)
	if len(earlierOverlays) > 0 {
		if err := t.rewriteBeforeFlush(earlierOverlays, rows, clears); err != nil {
			return err
		}
	}

	batch, reader := t.store.NewBatch(), t.store.NewAscendingReader()
	batch.SetFlushedThrough(through)
	thresholds, commit := map[indexPrefix]hlc.Timestamp{}, batch.Commit
	spillBytes := t.spillBytes
	if len(clears) > 0 {
		spillBytes = math.MaxInt // An ingestion deletes no span. The step has only the versions of one timestamp.
	}
	writeRows := func(rows []bucketEntry) error {
		return t.writeNetChanges(batch, spillBytes, reader, rows, through, thresholds)
	}
	var err error
	if len(ingested) == 0 {
		err = writeRows(rows)
	} else {
		err = t.writeRuns(batch, ingested, removeChunkEntries(rows, ingested), writeRows)
		commit = func() error { return batch.Ingest(through) }
	}
	if err := errors.Join(err, reader.Close()); err != nil {
		return err
	}
	for _, o := range ingested {
		thresholds[indexPrefix(o.span.Start)] = max(thresholds[indexPrefix(o.span.Start)], o.timestamp)
	}
	for _, span := range clears {
		batch.DeleteSpan(span)
		thresholds[indexPrefix(span.Start)] = through
	}
	// The descriptors follow all rows in key order, as a spilled batch requires.
	slices.SortFunc(overlays, func(a, b *overlay) int { return bytes.Compare(a.run.GetDescriptorKey(), b.run.GetDescriptorKey()) })
	for _, o := range overlays {
		o.writeDescriptor(batch)
		thresholds[indexPrefix(o.span.Start)] = through
	}

	// Thresholds rise before storage changes, and versions leave memory after it.
	t.mutex.Lock()
	for prefix, threshold := range thresholds {
		t.getOrCreateIndex(prefix).threshold = threshold
	}
	t.mutex.Unlock()
	if err := commit(); err != nil {
		return err
	}
	t.epoch.Add(1)
	if len(ingested) > 0 {
		t.mutex.Lock()
		t.removeOverlays(func(o *overlay) bool { return !o.isStored && o.timestamp <= through })
		t.mutex.Unlock()
	}
	t.trimHistories(rows, through)
	t.flushedRows = recycleSlice(rows, maxReusedEntries)
	for _, span := range clears {
		if err := t.store.MaybeReclaimSpan(span); err != nil {
			return err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeBuckets(through)
	if len(clears) > 0 {
		t.removeOverlays(func(o *overlay) bool { return o.isClear() && o.timestamp <= through })
	}
	return nil
}

// rewriteBeforeFlush applies the chunks of overlays that must precede a flush of the sorted rows and of clears.
func (t *Table) rewriteBeforeFlush(overlays []*overlay, rows []bucketEntry, clears []kvkey.Span) error {
	for _, cleared := range clears {
		if err := t.rewriteSpans(overlays, []kvkey.Span{cleared}); err != nil {
			return err
		}
	}
	keys := make([]kvkey.Span, 0, len(rows))
	for _, row := range rows {
		if !t.isFlushedChunk(row) {
			keys = append(keys, kvkey.Span{Start: viewAsBytes(row.key)})
		}
	}
	return t.rewriteSpans(overlays, keys)
}

// isFlushedChunk reports whether row is a staged chunk without a version in memory. A bucket still lists it if the
// previous step ended inside that bucket, and a change of a chunk would rewrite its whole overlay at once.
func (t *Table) isFlushedChunk(row bucketEntry) bool {
	if !protocol.StagingSpan.Contains(viewAsBytes(row.key)) {
		return false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return row.replacements == nil && row.deltas == nil
}

// writeNetChanges adds one change for each of the sorted rows to batch, and raises thresholds to the newest timestamp in each index.
func (t *Table) writeNetChanges(
	batch *storage.Batch, spillBytes int, reader *storage.AscendingReader, rows []bucketEntry, through hlc.Timestamp,
	thresholds map[indexPrefix]hlc.Timestamp,
) error {
	var scratch arena.Arena[byte]
	changes := make([]flushedChange, 0, flushChunkSize)
	for chunk := range listChunks(rows) {
		t.store.Yield()
		t.mutex.RLock()
		for _, row := range chunk {
			row.prefetchVersions()
		}
		for _, row := range chunk {
			if last := row.findLastVersion(through); last != 0 && !kvkey.IsOperationRecord(viewAsBytes(row.key)) {
				changes = append(changes, row.getNetChange(last, &scratch))
			}
		}
		t.mutex.RUnlock()
		for _, change := range changes {
			if err := change.writeTo(batch, reader); err != nil {
				return err
			}
			batch.MaybeSpill(spillBytes)
			thresholds[indexPrefix(change.key)] = max(thresholds[indexPrefix(change.key)], change.timestamp)
		}
		changes = changes[:0]
		scratch.Reset()
	}
	return nil
}

// trimHistories drops the versions at or below through from memory. rows has no duplicates, as it frees some.
func (t *Table) trimHistories(rows []bucketEntry, through hlc.Timestamp) {
	for chunk := range listChunks(rows) {
		t.store.Yield()
		// The cache misses are taken in shared mode, which also gives waiting requests a turn.
		t.mutex.RLock()
		for _, row := range chunk {
			row.prefetchForRemoval()
		}
		t.mutex.RUnlock()
		t.mutex.Lock()
		for _, row := range chunk {
			row.trim(&t.slab, through)
			if getBucketEnd(row.newestBucket) <= through {
				row.newestBucket = 0
			}
			t.maybeRemoveHistory(row.history)
		}
		t.mutex.Unlock()
	}
}

// takeFlushWork advances the flush timestamp, and returns what may have changed below it. buckets end at or below it, and
// lastBucket surrounds it. A bucket is only appended to, and only the flush frees its histories, so their entries and
// keys can be read without the mutex.
func (t *Table) takeFlushWork(through hlc.Timestamp) (
	buckets [][]bucketEntry, lastBucket []bucketEntry, clears []kvkey.Span, overlays, ingested []*overlay,
) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, o := range t.overlays {
		if o.isClear() && o.timestamp <= through && o.timestamp-1 > t.flushed {
			through = o.timestamp - 1
		}
	}
	if ingested = t.selectIngestedRuns(through); len(ingested) > 0 {
		through = ingested[len(ingested)-1].timestamp
	}
	for _, o := range t.overlays {
		switch {
		case o.isStored || o.timestamp > through || len(ingested) > 0:
		case o.isClear():
			through, clears = o.timestamp, append(clears, o.span)
		default:
			through, overlays = o.timestamp, append(overlays, o)
		}
	}
	invariant.Assert(through >= t.flushed, "the flush timestamp never decreases")
	t.flushed = through
	t.slab.Shrink()
	for index, candidate := range t.buckets {
		if getBucketEnd(index) <= through {
			buckets = append(buckets, candidate.histories)
		} else if index == getBucketIndex(through) {
			lastBucket = candidate.histories
		}
	}
	return buckets, lastBucket, clears, overlays, ingested
}

// findLastVersion returns the timestamp of the newest version at or below through, or zero.
func (h *history) findLastVersion(through hlc.Timestamp) (last hlc.Timestamp) {
	for _, versions := range h.listVersions(kvrow.AllColumns) {
		if count := versions.countThrough(through); count > 0 {
			last = max(last, versions[count-1].timestamp)
		}
	}
	return last
}

// flushedChange is the net effect of a row's versions. Only patches and assignments need a read of storage.
type flushedChange struct {
	key []byte
	version
	isDelta bool
}

func (h *history) getNetChange(through hlc.Timestamp, scratch *arena.Arena[byte]) flushedChange {
	change := flushedChange{key: viewAsBytes(h.key), version: h.replacements.combine(0, through)}
	change.isDelta = change.timestamp == 0
	if change.isDelta {
		change.row = h.deltas.sum(scratch.Make(smallDeltaBytes), 0, through)
	} else if h.deltas != nil {
		change.row = h.getRow(through, storedRow{}, scratch)
	}
	change.timestamp = through
	prefetch.Slice(change.row[:min(len(change.row), prefetchedValueBytes)])
	return change
}

func (c *flushedChange) writeTo(batch *storage.Batch, reader *storage.AscendingReader) (err error) {
	var stored kvrow.Row
	assigns := c.isDelta && c.row.HasAssignments()
	if c.isPatch || assigns {
		stored, err = reader.Get(c.key)
	}
	switch row := c.applyTo(stored); {
	case assigns && stored == nil:
		// The row's index has been cleared.
	case assigns:
		batch.Put(c.key, c.timestamp, kvrow.ApplyDelta(nil, stored, row))
	case c.isDelta:
		batch.Add(c.key, c.timestamp, row)
	case row != nil:
		batch.Put(c.key, c.timestamp, row)
	default:
		batch.Delete(c.key)
	}
	return err
}
