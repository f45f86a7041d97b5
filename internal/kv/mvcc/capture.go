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

// One CaptureChanges covers at most maxCapturedBuckets, or maxCapturedChunks of each run of one bulk commit. It
// covers less, down to one change, rather than exceed Table.maxCapturedBytes.
const (
	defaultMaxCapturedBytes = 8 << 20
	maxCapturedBuckets      = 4
	maxCapturedChunks       = 256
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
}

// capture lists the changes of the commits in (after, through].
type capture struct {
	table          *Table
	after, through hlc.Timestamp
	getMode        func(key []byte) changelog.Mode
	changes        *changelog.Buffer
	fetched        Fetched
	// scratch holds the stored rows of one captureRows, and changeScratch the rows of one change.
	scratch, changeScratch arena.Arena[byte]
	timestamps             []hlc.Timestamp
}

// CaptureChanges implements changelog.Source. It is called like Flush, with a position at or above the flush timestamp.
func (t *Table) CaptureChanges(
	changes *changelog.Buffer, after changelog.Position, through hlc.Timestamp, getMode func(key []byte) changelog.Mode,
) (next changelog.Position, err error) {
	c := &capture{table: t, after: after.GetResolved(), through: through, getMode: getMode, changes: changes}
	c.fetched.Memory.Bytes = new(arena.Arena[byte])
	if after.NextKey != nil {
		c.through = after.Timestamp
	}
	buckets, runs := c.selectInterval()
	page := keyPage{after.NextKey, findEndOfRunPage(runs, after.NextKey)}
	var entries []bucketEntry
	for _, bucket := range buckets {
		entries = append(entries, bucket...)
	}
	slices.SortFunc(entries, compareBucketEntries)
	rows := make([]capturedRow, 0, len(entries))
	for _, entry := range slices.Compact(entries) {
		key := viewAsBytes(entry.key)
		if mode := getMode(key); mode != changelog.Skipped && page.contains(key) {
			rows = append(rows, capturedRow{key: key, history: entry.history, mode: mode})
		}
	}
	if len(runs) > 0 {
		if rows, err = c.addRunRows(rows, runs, &page); err != nil {
			return next, err
		}
	}
	reader := t.store.NewAscendingReader()
	for len(rows) > 0 && !c.isFull() && err == nil {
		var count int
		count, err = c.captureRows(rows[:min(len(rows), flushChunkSize)], reader)
		rows = rows[count:]
	}
	if len(rows) > 0 {
		page.end = bytes.Clone(rows[0].key)
	}
	return changelog.Position{Timestamp: c.through, NextKey: page.end}, errors.Join(err, reader.Close())
}

// keyPage is the part of the keys that a capture of one timestamp covers. Its bounds may be nil.
type keyPage struct{ start, end []byte }

func (p *keyPage) contains(key []byte) bool {
	return bytes.Compare(key, p.start) >= 0 && (p.end == nil || bytes.Compare(key, p.end) < 0)
}

func (c *capture) isFull() bool { return c.changes.CountBytes() > c.table.maxCapturedBytes }

// shortenInterval lowers c.through while c is full. So a capture that stays full has one timestamp, and can end at any key.
func (c *capture) shortenInterval() {
	for c.isFull() && c.through > c.after+1 {
		c.through = max(c.changes.FindMedianTimestamp()-1, c.after+1)
		c.changes.DropAfter(c.through)
	}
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

// addRunRows merges the keys of runs in page into rows. It ends page early if their chunks are large.
func (c *capture) addRunRows(rows []capturedRow, runs []*overlay, page *keyPage) (_ []capturedRow, err error) {
	t := c.table
	view := t.getOverlayView(&c.fetched)
	slices.SortFunc(runs, func(a, b *overlay) int { return bytes.Compare(a.span.Start, b.span.Start) })
	for _, o := range runs {
		mode := c.getMode(o.span.Start)
		for index := max(o.findChunk(page.start), 0); index < len(o.isRewritten); index++ {
			span := o.getChunkSpan(index)
			if bytes.Compare(span.End, page.start) <= 0 || page.end != nil && bytes.Compare(span.Start, page.end) >= 0 {
				break
			}
			if err := t.fetchChunksOfSpan(&c.fetched, view.overlays, kvkey.Span{Start: span.Start}); err != nil {
				return nil, err
			}
			t.mutex.RLock()
			err = view.visitChunk(o, index, func(change *protocol.ChunkReader) bool {
				rows = append(rows, capturedRow{key: c.fetched.Memory.Bytes.Clone(change.Key), mode: mode})
				return true
			})
			t.mutex.RUnlock()
			if err != nil {
				return nil, err
			}
			if c.fetched.chunkBytes > t.maxCapturedBytes && page.contains(span.End) {
				page.end = bytes.Clone(span.End)
			}
		}
	}
	rows = slices.DeleteFunc(rows, func(row capturedRow) bool { return !page.contains(row.key) })
	// Of equal keys, that of a run comes first and stays.
	slices.Reverse(rows)
	slices.SortStableFunc(rows, func(a, b capturedRow) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(rows, func(a, b capturedRow) bool { return bytes.Equal(a.key, b.key) }), nil
}

// captureRows captures the first count of rows, at least one. It reads storage without the mutex, which is safe
// because only the caller writes it.
func (c *capture) captureRows(rows []capturedRow, reader *storage.AscendingReader) (count int, err error) {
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
	stored, err := c.readStoredRows(make([]storedRow, 0, flushChunkSize), rows, view, reader)
	if err != nil {
		return 0, err
	}
	var probe Probe
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for ; count < len(stored) && !c.isFull(); count++ {
		c.addChanges(&rows[count], stored[count], view, &probe)
	}
	return count, probe.Err
}

// readStoredRows appends to stored the rows of a prefix of rows, and fetches their chunks.
func (c *capture) readStoredRows(
	stored []storedRow, rows []capturedRow, view overlayView, reader *storage.AscendingReader,
) (_ []storedRow, err error) {
	t := c.table
	if c.fetched.chunkBytes > t.maxCapturedBytes {
		c.fetched.Reset()
	}
	for i, rowBytes := 0, 0; i < len(rows) && err == nil && rowBytes+c.fetched.chunkBytes <= t.maxCapturedBytes; i++ {
		var row kvrow.Row
		if rows[i].needsStored {
			if row, err = reader.Get(rows[i].key); err != nil {
				break
			}
		}
		stored, rowBytes = append(stored, storedRow{row: c.scratch.Clone(row)}), rowBytes+len(row)
		err = t.fetchChunksOfSpan(&c.fetched, view.overlays, kvkey.Span{Start: rows[i].key})
	}
	return stored, err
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
		row.needsStored = false
		return
	}
	firstRead := row.timestamps[0]
	if row.mode == changelog.BothRows {
		firstRead--
	}
	base := row.history.replacements.combine(0, firstRead)
	row.needsStored = base.timestamp == 0 || base.isPatch
}

func (c *capture) addChanges(row *capturedRow, stored storedRow, view overlayView, probe *Probe) {
	versions := row.history
	if versions == nil {
		versions = c.table.findHistory(row.key)
	}
	for _, timestamp := range row.timestamps {
		if timestamp > c.through {
			break
		}
		c.changeScratch.Reset()
		change := changelog.Change{Timestamp: timestamp, Key: row.key}
		if row.mode == changelog.BothRows {
			probe.Timestamp = timestamp - 1
			change.Old = view.getRow(row.key, versions, stored, probe, &c.changeScratch)
		}
		probe.Timestamp = timestamp
		change.New = view.getRow(row.key, versions, stored, probe, &c.changeScratch)
		c.changes.Add(&change)
		c.shortenInterval()
	}
}
