package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// One CaptureChanges covers at most maxCapturedBuckets, or maxCapturedChunks of each run of one bulk commit.
const (
	maxCapturedBuckets = 4
	maxCapturedChunks  = 256
)

// InstallMoved is Install for the writes of a move, which are no changes for CaptureChanges.
func (t *Table) InstallMoved(writes []protocol.Write, timestamp hlc.Timestamp) {
	var moved protocol.Write
	for i := range writes {
		t.prefetchHistories(writes, i)
		moved = writes[i]
		moved.IsMoved = true
		t.installWrite(nil, &moved, CommitOrder{Timestamp: timestamp}, timestamp)
	}
}

// capturedRow is a key that may have changed in the interval of a capture.
type capturedRow struct {
	key []byte
	// history is nil for a key of a run.
	history *history
	mode    changelog.Mode
	// timestamps are those of its changes.
	timestamps  []hlc.Timestamp
	needsStored bool
	stored      storedRow
}

// capture lists the changes of the commits in (after, through].
type capture struct {
	table          *Table
	after, through hlc.Timestamp
	getMode        func(key []byte) changelog.Mode
	changes        *changelog.Buffer
	fetched        Fetched
	scratch        arena.Arena[byte]
	timestamps     []hlc.Timestamp
}

// CaptureChanges implements changelog.Source. It is called like Flush, with a position at or above the flush timestamp.
func (t *Table) CaptureChanges(
	changes *changelog.Buffer, after changelog.Position, through hlc.Timestamp, getMode func(key []byte) changelog.Mode,
) (next changelog.Position, err error) {
	c := &capture{table: t, after: after.GetResolved(), through: through, getMode: getMode, changes: changes}
	c.fetched.Memory.Bytes = new(arena.Arena[byte])
	buckets, runs := c.selectInterval()
	next.Timestamp, next.NextKey = c.through, findEndOfRunPage(runs, after.NextKey)
	isInPage := func(key []byte) bool {
		return bytes.Compare(key, after.NextKey) >= 0 && (next.NextKey == nil || bytes.Compare(key, next.NextKey) < 0)
	}
	var entries []bucketEntry
	for _, bucket := range buckets {
		entries = append(entries, bucket...)
	}
	slices.SortFunc(entries, compareBucketEntries)
	rows := make([]capturedRow, 0, len(entries))
	for _, entry := range slices.Compact(entries) {
		key := viewAsBytes(entry.key)
		if mode := getMode(key); mode != changelog.Skipped && isInPage(key) {
			rows = append(rows, capturedRow{key: key, history: entry.history, mode: mode})
		}
	}
	if len(runs) > 0 {
		if rows, err = c.addRunRows(rows, runs, kvkey.Span{Start: after.NextKey, End: next.NextKey}, isInPage); err != nil {
			return next, err
		}
	}
	reader := t.store.NewAscendingReader()
	for chunk := range slices.Chunk(rows, flushChunkSize) {
		if err = c.captureRows(chunk, reader); err != nil {
			break
		}
	}
	return next, errors.Join(err, reader.Close())
}

// selectInterval lowers c.through, and returns what may have changed up to it. The timestamp of a bulk commit is an
// interval of its own, and only that has runs.
func (c *capture) selectInterval() (buckets [][]bucketEntry, runs []*overlay) {
	t := c.table
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, o := range t.overlays[t.countOverlaysThrough(c.after):] {
		switch {
		case o.isClear() || o.isMoved || o.timestamp > c.through || c.getMode(o.span.Start) == changelog.Skipped:
		case o.timestamp == c.after+1:
			c.through, runs = o.timestamp, append(runs, o)
		default:
			c.through = o.timestamp - 1
		}
	}
	first := int64(math.MaxInt64)
	for index := range t.buckets {
		if getBucketEnd(index) > c.after {
			first = min(first, index)
		}
	}
	if first == math.MaxInt64 {
		return nil, runs
	}
	c.through = min(c.through, getBucketEnd(first+maxCapturedBuckets-1))
	for index := first; getBucketEnd(index-1) < c.through; index++ {
		if found := t.buckets[index]; found != nil {
			buckets = append(buckets, found.histories)
		}
	}
	return buckets, runs
}

// findEndOfRunPage returns the key before which one capture of runs from start ends, or nil if it covers their rest.
func findEndOfRunPage(runs []*overlay, start []byte) (end []byte) {
	for _, o := range runs {
		if index := max(o.findChunk(start), 0) + maxCapturedChunks; index < len(o.run.ChunkStarts) {
			if candidate := o.run.ChunkStarts[index]; end == nil || bytes.Compare(candidate, end) < 0 {
				end = bytes.Clone(candidate)
			}
		}
	}
	return end
}

// addRunRows merges the keys of runs in page, whose End may be nil, into rows.
func (c *capture) addRunRows(
	rows []capturedRow, runs []*overlay, page kvkey.Span, isInPage func([]byte) bool,
) (_ []capturedRow, err error) {
	t := c.table
	view := t.getOverlayView(&c.fetched)
	for _, o := range runs {
		span, mode := o.span, c.getMode(o.span.Start)
		if bytes.Compare(page.Start, span.Start) > 0 {
			span.Start = page.Start
		}
		if page.End != nil && bytes.Compare(page.End, span.End) < 0 {
			span.End = page.End
		}
		if span.IsEmpty() {
			continue
		}
		err = t.fetchChunksOfSpan(&c.fetched, view.overlays, span)
		for index, last := o.findChunks(span); index <= last && err == nil; index++ {
			t.mutex.RLock()
			err = view.visitChunk(o, index, func(change *protocol.ChunkReader) bool {
				if isInPage(change.Key) {
					rows = append(rows, capturedRow{key: c.fetched.Memory.Bytes.Clone(change.Key), mode: mode})
				}
				return true
			})
			t.mutex.RUnlock()
		}
		if err != nil {
			return nil, err
		}
	}
	// Of equal keys, that of a run comes first and stays.
	slices.Reverse(rows)
	slices.SortStableFunc(rows, func(a, b capturedRow) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(rows, func(a, b capturedRow) bool { return bytes.Equal(a.key, b.key) }), nil
}

// captureRows reads storage without the mutex, which is safe because only the caller writes it.
func (c *capture) captureRows(rows []capturedRow, reader *storage.AscendingReader) error {
	t := c.table
	t.store.Yield()
	c.scratch.Reset()
	c.timestamps = c.timestamps[:0]
	t.mutex.RLock()
	for i := range rows {
		c.inspectRow(&rows[i])
	}
	t.mutex.RUnlock()
	view := t.getOverlayView(&c.fetched)
	for i := range rows {
		row := &rows[i]
		if row.needsStored {
			stored, err := reader.Get(row.key)
			if err != nil {
				return err
			}
			if stored != nil {
				row.stored.row = c.scratch.Clone(stored)
			}
		}
		if err := t.fetchChunksOfSpan(&c.fetched, view.overlays, kvkey.Span{Start: row.key}); err != nil {
			return err
		}
	}
	var probe Probe
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for i := range rows {
		c.addChanges(&rows[i], view, &probe)
	}
	return probe.Err
}

// inspectRow sets the timestamps and needsStored of row.
func (c *capture) inspectRow(row *capturedRow) {
	start := len(c.timestamps)
	if row.history == nil {
		c.timestamps = append(c.timestamps, c.through)
		row.timestamps, row.needsStored = c.timestamps[start:], true
		return
	}
	for _, versions := range row.history.listVersions(kvrow.AllColumns) {
		for _, changed := range versions[versions.countThrough(c.after):versions.countThrough(c.through)] {
			if !changed.isMoved {
				c.timestamps = append(c.timestamps, changed.timestamp)
			}
		}
	}
	slices.Sort(c.timestamps[start:])
	if row.timestamps = slices.Compact(c.timestamps[start:]); len(row.timestamps) == 0 {
		return
	}
	firstRead := row.timestamps[0]
	if row.mode == changelog.BothRows {
		firstRead--
	}
	base := row.history.replacements.combine(0, firstRead)
	row.needsStored = base.timestamp == 0 || base.isPatch
}

func (c *capture) addChanges(row *capturedRow, view overlayView, probe *Probe) {
	versions := row.history
	if versions == nil {
		versions = c.table.findHistory(row.key)
	}
	for _, timestamp := range row.timestamps {
		change := changelog.Change{Timestamp: timestamp, Key: row.key}
		if row.mode == changelog.BothRows {
			probe.Timestamp = timestamp - 1
			change.Old = view.getRow(row.key, versions, row.stored, probe, &c.scratch)
		}
		probe.Timestamp = timestamp
		change.New = view.getRow(row.key, versions, row.stored, probe, &c.scratch)
		c.changes.Add(&change)
	}
}
