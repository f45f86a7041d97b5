package mvcc

import (
	"bytes"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

const (
	// maxPageBytes bounds one page, and maxRequestBytes the pages of one request. A page may
	// exceed its share by one row.
	maxPageBytes    = 1 << 20
	maxRequestBytes = 8 << 20
	// maxChunkBytes bounds the allocations that scanned rows share.
	maxChunkBytes = 32 << 10
	smallPageRows = 32
)

type storedRow struct {
	row       kv.Row
	timestamp hlc.Timestamp
}

type storedPair struct {
	key []byte
	storedRow
}

type storedPage struct {
	pairs    []storedPair
	boundary []byte
}

// Fetched is the stored half of a read. It is loaded without the mutex, so that a disk read delays
// no other request.
type Fetched struct {
	epoch     uint64
	isPinned  bool
	pageBytes int
	// first holds the first row, which saves most reads an allocation.
	first storedRow
	rest  []storedRow
	pages []storedPage
}

// Fetch loads what storage has for a read at timestamp. The caller need not hold the mutex.
func (t *Table) Fetch(keys [][]byte, cursors []protocol.Cursor, timestamp hlc.Timestamp) (Fetched, error) {
	fetched, err := t.fetchOnce(keys, cursors, timestamp)
	if err != nil || t.IsCurrent(&fetched) {
		return fetched, err
	}
	// A flush most often overlaps the slowest reads, which would otherwise be repeated under the mutex.
	return t.fetchOnce(keys, cursors, timestamp)
}

func (t *Table) fetchOnce(keys [][]byte, cursors []protocol.Cursor, timestamp hlc.Timestamp) (Fetched, error) {
	fetched := Fetched{epoch: t.epoch.Load()}
	var reader storage.Reader = t.store
	pinned := t.pins.acquire(timestamp)
	if pinned != nil {
		defer pinned.release()
		reader, fetched.isPinned = pinned.snapshot, true
	}
	emptySpans, err := listEmptySpans(reader, keys)
	if err != nil {
		return fetched, err
	}
	fetched.rest = make([]storedRow, max(len(keys)-1, 0))
	for i, key := range keys {
		if i%storage.MaxPrefetchedKeys == 0 && i+1 < len(keys) && !fetched.isPinned && len(emptySpans) == 0 {
			t.store.Prefetch(keys[i:min(i+storage.MaxPrefetchedKeys, len(keys))])
		}
		if slices.ContainsFunc(emptySpans, func(span kv.Span) bool { return span.Contains(key) }) {
			continue
		}
		stored := fetched.getRow(i)
		stored.row, stored.timestamp, err = reader.Get(key)
		if err != nil {
			return fetched, err
		}
	}
	fetched.pages = make([]storedPage, len(cursors))
	fetched.pageBytes = min(maxPageBytes, maxRequestBytes/max(len(cursors), 1))
	for i := range cursors {
		fetched.pages[i], err = fetchPage(reader, &cursors[i], fetched.pageBytes)
		if err != nil {
			return fetched, err
		}
	}
	if pinned != nil && len(pinned.overlays) > 0 {
		err = overlayView{overlays: pinned.overlays, chunks: reader}.applyToFetched(keys, cursors, &fetched)
	}
	return fetched, err
}

// minProbedKeys is the size from which a read of keys first probes the spans that cover them.
const minProbedKeys = 256

// listEmptySpans returns the spans around keys that have no stored row. The uniqueness check of a
// load in key order then takes one seek instead of one per row.
func listEmptySpans(reader storage.Reader, keys [][]byte) (emptySpans []kv.Span, err error) {
	if len(keys) < minProbedKeys {
		return nil, nil
	}
	for _, span := range kv.CoverKeys(keys) {
		page, err := fetchPage(reader, &protocol.Cursor{Span: span, Limit: 1}, maxPageBytes)
		if err != nil {
			return nil, err
		}
		if len(page.pairs) == 0 {
			emptySpans = append(emptySpans, span)
		}
	}
	return emptySpans, nil
}

func (f *Fetched) getRow(index int) *storedRow {
	if index == 0 {
		return &f.first
	}
	return &f.rest[index-1]
}

func fetchPage(reader storage.Reader, cursor *protocol.Cursor, pageBytes int) (storedPage, error) {
	var state struct {
		page      storedPage
		chunk     []byte
		byteCount int
	}
	err := reader.Scan(cursor.Span, cursor.Reverse, func(key []byte, row kv.Row, timestamp hlc.Timestamp) bool {
		size := len(key) + len(row)
		state.byteCount += size
		if size > cap(state.chunk) {
			// A small limit is usually reached. Otherwise the page grows geometrically.
			expectedCount := cursor.Limit - len(state.page.pairs)
			if expectedCount > smallPageRows {
				expectedCount = min(expectedCount, max(4, 2*len(state.page.pairs)))
			}
			state.chunk = make([]byte, 0, max(size, min(expectedCount*size, maxChunkBytes)))
			state.page.pairs = slices.Grow(state.page.pairs, expectedCount)
		}
		data := append(append(state.chunk, key...), row...)
		state.chunk = data[size:]
		state.page.pairs = append(state.page.pairs,
			storedPair{data[:len(key):len(key)], storedRow{data[len(key):size:size], timestamp}})
		if len(state.page.pairs) >= cursor.Limit || state.byteCount >= pageBytes {
			state.page.boundary = cursor.GetBoundaryAfter(data[:len(key)])
		}
		return state.page.boundary == nil
	})
	return state.page, err
}

// IsCurrent reports whether memory still has every version that fetched lacks.
func (t *Table) IsCurrent(fetched *Fetched) bool {
	return fetched.isPinned || fetched.epoch == t.epoch.Load()
}

// Probe describes a read, and collects the reasons why its result may not be final.
type Probe struct {
	Columns   kv.ColumnSet
	Timestamp hlc.Timestamp
	// A write in (Timestamp, UncertaintyLimit] that was prepared by ObservedTimestamp is uncertain (S5).
	UncertaintyLimit, ObservedTimestamp hlc.Timestamp
	// SkipsFrom, if set, is the lowest timestamp of an intent that the read may skip (S18).
	SkipsFrom hlc.Timestamp

	// LastChange is at least the timestamp of every change that the result reflects.
	LastChange  hlc.Timestamp
	IsUncertain bool
	// IsTooOld is set if Timestamp lies below the threshold and has no pin.
	IsTooOld bool
	// Blocker is the oldest non-global intent at or below Horizon that the read may not skip.
	Blocker *Intent
	// Skipped is the oldest skipped intent at or below Timestamp.
	Skipped *Intent
	// MetGlobalIntent is set if the result stands only once the global log has passed Horizon.
	MetGlobalIntent bool
	// Err is set if a chunk of a bulk transaction could not be read.
	Err error
}

// Horizon returns the highest timestamp at which a prepared write matters to the read.
func (p *Probe) Horizon() hlc.Timestamp {
	return max(p.Timestamp, min(p.ObservedTimestamp, p.UncertaintyLimit))
}

func (p *Probe) inspect(row *history) {
	p.LastChange = max(p.LastChange, row.findLastChange(p.Columns, p.Timestamp))
	p.MetGlobalIntent = p.MetGlobalIntent || row.globalIntentColumns&p.Columns != 0
	p.inspectIntents(&row.intents)
	for _, versions := range row.listVersions(p.Columns) {
		for _, later := range versions[versions.countThrough(p.Timestamp):] {
			if later.timestamp > p.UncertaintyLimit || p.IsUncertain {
				break
			}
			p.inspectVersion(later)
		}
	}
}

func (p *Probe) inspectIntents(intents *intentList) {
	if intents.columns&p.Columns == 0 {
		return
	}
	for _, write := range intents.writes {
		timestamp := write.intent.Timestamp
		if timestamp > p.Horizon() || (p.Blocker != nil && timestamp >= p.Blocker.Timestamp) {
			return
		}
		p.inspectPending(write)
	}
}

func (p *Probe) inspectPending(write pendingWrite) {
	switch intent := write.intent; {
	case write.changed&p.Columns == 0:
	case intent.IsGlobal:
		p.MetGlobalIntent = true
	case intent.Timestamp > p.Horizon():
	case !p.maySkip(intent):
		p.Blocker = getOlderIntent(p.Blocker, intent)
	case intent.Timestamp <= p.Timestamp:
		p.Skipped = getOlderIntent(p.Skipped, intent)
	}
}

func (p *Probe) maySkip(intent *Intent) bool {
	return p.SkipsFrom != 0 && intent.Timestamp >= p.SkipsFrom && p.Timestamp <= intent.SkippableThrough
}

// getOlderIntent returns candidate if known is nil.
func getOlderIntent(known, candidate *Intent) *Intent {
	if known == nil || candidate.Timestamp < known.Timestamp {
		return candidate
	}
	return known
}

func (p *Probe) inspectVersion(inspected version) {
	switch {
	case inspected.changed&p.Columns == 0:
	case inspected.timestamp <= p.Timestamp:
		p.LastChange = max(p.LastChange, inspected.timestamp)
	case inspected.timestamp <= p.UncertaintyLimit && inspected.preparedAt <= p.ObservedTimestamp:
		p.IsUncertain = true
	}
}

// inspectPin accounts for a read from a pin, which can rule out neither uncertain versions nor recent ones.
func (p *Probe) inspectPin() {
	p.IsUncertain = p.UncertaintyLimit > p.Timestamp
	p.LastChange = p.Timestamp
}

// inspectIndex updates probe with what concerns span besides its histories.
func (t *Table) inspectIndex(span kv.Span, probe *Probe) {
	threshold := t.GetThreshold(span.Start)
	probe.LastChange = max(probe.LastChange, threshold)
	probe.IsTooOld = probe.IsTooOld || probe.Timestamp < threshold
	for _, o := range t.overlays {
		if o.span.Overlaps(span) {
			probe.inspectVersion(o.version)
		}
	}
	for _, run := range t.pendingRuns {
		if run.span.Overlaps(span) {
			probe.inspectPending(run.pendingWrite)
		}
	}
}

// Inspect updates probe as a read of span would.
func (t *Table) Inspect(span kv.Span, probe *Probe) {
	t.inspectIndex(span, probe)
	for row := range t.listHistories(span, false) {
		probe.inspect(row)
	}
}

// Get returns the row of key, which was at index in the keys of a current Fetch.
func (t *Table) Get(key []byte, fetched *Fetched, index int, probe *Probe) kv.Row {
	stored := fetched.getRow(index)
	if fetched.isPinned {
		probe.inspectPin()
		return stored.row
	}
	t.inspectIndex(kv.Span{Start: key}, probe)
	row := t.findHistory(key)
	if row != nil {
		probe.inspect(row)
	}
	return t.getOverlayView().getRow(key, row, *stored, probe)
}

// Scan returns the page of cursor, which was at index in the cursors of a current Fetch.
func (t *Table) Scan(cursor *protocol.Cursor, fetched *Fetched, index int, probe *Probe) protocol.Page {
	base := fetched.pages[index]
	if !fetched.isPinned {
		base = t.getOverlayView().applyAllToPage(base, cursor, probe)
	}
	stored := base.pairs
	page := protocol.Page{Pairs: make([]kv.Pair, 0, len(stored)), Boundary: base.boundary}
	byteCount := 0
	addPair := func(key []byte, row kv.Row) (isFull bool) {
		if row == nil {
			return false
		}
		page.Pairs = append(page.Pairs, kv.Pair{Key: key, Row: row})
		byteCount += len(key) + len(row)
		isFull = len(page.Pairs) >= cursor.Limit || byteCount >= fetched.pageBytes
		if isFull {
			page.Boundary = cursor.GetBoundaryAfter(key)
		}
		return isFull
	}
	if fetched.isPinned {
		probe.inspectPin()
	} else {
		t.inspectIndex(cursor.Span, probe)
		covered, _ := cursor.Split(page.Boundary)
		for row := range t.listHistories(covered, cursor.Reverse) {
			key := viewAsBytes(row.key)
			for ; len(stored) > 0 && cursor.Precedes(stored[0].key, key); stored = stored[1:] {
				if addPair(stored[0].key, stored[0].row) {
					return page
				}
			}
			var flushed storedRow
			if len(stored) > 0 && bytes.Equal(stored[0].key, key) {
				flushed, stored = stored[0].storedRow, stored[1:]
			}
			probe.inspect(row)
			if addPair(key, row.getRow(probe.Timestamp, flushed)) {
				return page
			}
		}
	}
	for _, pair := range stored {
		if addPair(pair.key, pair.row) {
			break
		}
	}
	return page
}
