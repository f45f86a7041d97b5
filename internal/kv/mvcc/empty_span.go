package mvcc

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A deleted row stays in storage and in memory until its flush. So each scan for the first row of a queue would visit all
// rows that were dequeued in the last few seconds. Instead a forward scan that begins with deleted rows records their
// span, and later ones start at its end. journal/design/skip-locked.md has the measurements.

const (
	// maxEmptySpans bounds the spans of a table, which each write in their indexes visits.
	maxEmptySpans = 16
	// minEmptySpanRows is the number of deleted rows that are worth a span, unless they fill a whole page.
	minEmptySpanRows = 16
	// emptySpanLag keeps the latest deletions out of a span, so that scans with slightly older snapshots can use it too.
	emptySpanLag = 20 * time.Millisecond
	// minRowsAfterEmptySpan is the lowest limit on the stored rows of a page that follows a span. It covers those deletions.
	minRowsAfterEmptySpan = 64
)

// emptySpan lies in one index, and has no intent, no version above since, and no row at since.
type emptySpan struct {
	kvkey.Span
	since hlc.Timestamp
}

// emptySpanSet needs no mutex for findSpan, the shared one for addSpan, and the exclusive one for any removal.
type emptySpanSet struct {
	// published is immutable. Its spans are disjoint, and the one that was added last is last.
	published atomic.Pointer[[]emptySpan]
	// epoch increases after a key has left published.
	epoch atomic.Uint64
	// additionMutex serializes addSpan.
	additionMutex sync.Mutex
}

func (s *emptySpanSet) listSpans() []emptySpan {
	if spans := s.published.Load(); spans != nil {
		return *spans
	}
	return nil
}

// findSpan returns the span that contains key, or the zero value.
func (s *emptySpanSet) findSpan(key []byte) emptySpan {
	for _, span := range s.listSpans() {
		if span.Contains(key) {
			return span
		}
	}
	return emptySpan{}
}

// addSpan retains the keys of added, and merges it with the spans that it touches.
func (s *emptySpanSet) addSpan(added emptySpan) {
	s.additionMutex.Lock()
	defer s.additionMutex.Unlock()
	var spans []emptySpan
	for _, known := range s.listSpans() {
		if bytes.Compare(known.Start, added.End) > 0 || bytes.Compare(added.Start, known.End) > 0 {
			spans = append(spans, known)
			continue
		}
		added.Start = slices.MinFunc([][]byte{added.Start, known.Start}, bytes.Compare)
		added.End = slices.MaxFunc([][]byte{added.End, known.End}, bytes.Compare)
		added.since = max(added.since, known.since)
	}
	if spans = append(spans, added); len(spans) > maxEmptySpans {
		s.replaceSpans(spans)
	} else {
		s.published.Store(&spans)
	}
}

// removeKeys precedes each write in changed, which may be a point.
func (s *emptySpanSet) removeKeys(changed kvkey.Span) {
	if !slices.ContainsFunc(s.listSpans(), func(known emptySpan) bool { return known.Overlaps(changed) }) {
		return
	}
	start, end := bytes.Clone(changed.Start), bytes.Clone(changed.End)
	if changed.IsPoint() {
		end = slices.Concat(start, []byte{0})
	}
	var spans []emptySpan
	for _, known := range s.listSpans() {
		if !known.Overlaps(changed) {
			spans = append(spans, known)
			continue
		}
		for _, part := range []kvkey.Span{{Start: known.Start, End: start}, {Start: end, End: known.End}} {
			if !part.IsEmpty() {
				spans = append(spans, emptySpan{part, known.since})
			}
		}
	}
	s.replaceSpans(spans)
}

// replaceSpans publishes the last maxEmptySpans of spans, and outdates each Fetched that has used an earlier one.
func (s *emptySpanSet) replaceSpans(spans []emptySpan) {
	spans = spans[max(len(spans)-maxEmptySpans, 0):]
	s.published.Store(&spans)
	s.epoch.Add(1)
}

// skipEmptySpan returns the cursor for the stored rows of a page of cursor at timestamp. Its span may be empty.
func (f *Fetched) skipEmptySpan(spans *emptySpanSet, cursor protocol.Cursor, timestamp hlc.Timestamp) protocol.Cursor {
	found := spans.findSpan(cursor.Span.Start)
	if found.End == nil || cursor.Reverse {
		return cursor
	}
	cursor.Limit = max(cursor.Limit, minRowsAfterEmptySpan)
	if found.since <= min(timestamp, f.skipLimit) {
		cursor.Span.Start, f.emptySince = found.End, max(f.emptySince, found.since)
	}
	return cursor
}

// SetSkipLimit lets f skip only the rows that were deleted by timestamp, which is at most that of the next Scan. It makes f
// outdated if f has skipped others. Without a call, f skips nothing.
func (f *Fetched) SetSkipLimit(timestamp hlc.Timestamp) {
	f.skipLimit = timestamp
	if f.emptySince > timestamp {
		f.epoch = 0
	}
}

// deletedPrefix collects the histories with which a forward scan begins, for as long as they can be part of an emptySpan.
type deletedPrefix struct {
	last       *history
	rowCount   int
	lastChange hlc.Timestamp
	hasEnded   bool
}

// addHistory takes the next history of a scan at timestamp. hasRow is set if that or any earlier key has a row.
func (p *deletedPrefix) addHistory(row *history, hasRow bool, timestamp hlc.Timestamp) {
	if p.hasEnded = p.hasEnded || hasRow || len(row.intents.writes) > 0 || row.globalIntentCount > 0; p.hasEnded {
		return
	}
	lastChange := row.findLastChange(kvrow.AllColumns, hlc.MaxTimestamp)
	if p.hasEnded = lastChange > timestamp.Add(-emptySpanLag); !p.hasEnded {
		p.last, p.lastChange = row, max(p.lastChange, lastChange)
		p.rowCount++
	}
}

// maybeAddEmptySpan records the keys of the scan that has read page at timestamp, from start through prefix.
func (t *Table) maybeAddEmptySpan(start []byte, prefix *deletedPrefix, page protocol.Page, timestamp hlc.Timestamp) {
	isPageWasted := len(page.Pairs) == 0 && page.Boundary != nil
	if prefix.last == nil || prefix.rowCount < minEmptySpanRows && !isPageWasted || prefix.last.index != t.indexes.Find(start) {
		return
	}
	span := kvkey.Span{Start: bytes.Clone(start), End: append([]byte(prefix.last.key), 0)}
	since := max(prefix.lastChange, t.GetThreshold(start))
	for _, o := range t.listOverlays(span) {
		since = max(since, o.timestamp)
	}
	if since <= timestamp {
		prefix.last.index.hasEmptySpans.Store(true)
		t.emptySpans.addSpan(emptySpan{span, since})
	}
}
