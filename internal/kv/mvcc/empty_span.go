package mvcc

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// A deleted row stays in storage and in memory until its flush. So each scan for the first row of a queue would visit all
// rows that were dequeued in the last few seconds. Instead a scan that passes consecutive deleted rows records their
// span, and later ones skip it. journal/design/skip-locked.md has the measurements.

const (
	// maxEmptySpans bounds the spans of a table.
	maxEmptySpans = 128
	// minEmptySpanRows is the number of deleted rows that are worth a span, unless they fill a whole page.
	minEmptySpanRows = 16
	// emptySpanLag keeps the latest deletions out of a span, so that scans with slightly older snapshots can use it too.
	emptySpanLag = 20 * time.Millisecond
	// minRowsAfterEmptySpan is the lowest limit on the stored rows that follow a span. It covers those deletions.
	minRowsAfterEmptySpan = 64
)

// emptySpan lies in one index, and has no intent, no version above since, and no row at since.
type emptySpan struct {
	kvkey.Span
	// firstSince is the lowest since of the spans that were merged into this one.
	firstSince, since hlc.Timestamp
}

// shouldMerge reports whether s and next, which starts no earlier, become one span at now. Adjacent spans stay apart
// while they differ in since by more than their age. So a snapshot of any age can skip all but the deletions of twice
// that age, and the number of a queue's spans is logarithmic.
func (s *emptySpan) shouldMerge(next *emptySpan, now hlc.Timestamp) bool {
	order, since := bytes.Compare(next.Start, s.End), max(s.since, next.since)
	return order < 0 || order == 0 && now.Sub(since) >= min(since.Sub(min(s.firstSince, next.firstSince)), protocol.FlushDelay)
}

// emptySpanList is immutable. Its spans are disjoint and sorted.
type emptySpanList []emptySpan

// selectOverlapping returns the spans that share a key with span, which may be a point.
func (l emptySpanList) selectOverlapping(span kvkey.Span) (first, end int) {
	first = sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].End, span.Start) > 0 })
	for end = first; end < len(l) && l[end].Overlaps(span); {
		end++
	}
	return first, end
}

// hasSpanAt reports whether a span starts at key.
func (l emptySpanList) hasSpanAt(key []byte) bool {
	_, isFound := slices.BinarySearchFunc(l, key, func(known emptySpan, key []byte) int { return bytes.Compare(known.Start, key) })
	return isFound
}

// emptySpanSet needs no mutex for listSpans, the shared one for addSpan, and the exclusive one for any removal.
type emptySpanSet struct {
	published atomic.Pointer[emptySpanList]
	// epoch increases after a key has left published.
	epoch atomic.Uint64
	// additionMutex serializes addSpan.
	additionMutex sync.Mutex
}

func (s *emptySpanSet) listSpans() emptySpanList {
	if spans := s.published.Load(); spans != nil {
		return *spans
	}
	return nil
}

// addSpan retains the keys of added, and merges spans.
func (s *emptySpanSet) addSpan(added emptySpan, now hlc.Timestamp) {
	s.additionMutex.Lock()
	defer s.additionMutex.Unlock()
	known := s.listSpans()
	index := sort.Search(len(known), func(i int) bool { return bytes.Compare(known[i].Start, added.Start) > 0 })
	sorted := slices.Concat(known[:index], emptySpanList{added}, known[index:])
	spans := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &spans[len(spans)-1]; last.shouldMerge(&next, now) {
			last.End = slices.MaxFunc([][]byte{last.End, next.End}, bytes.Compare)
			last.firstSince, last.since = min(last.firstSince, next.firstSince), max(last.since, next.since)
		} else {
			spans = append(spans, next)
		}
	}
	if len(spans) > maxEmptySpans {
		s.replaceSpans(spans)
	} else {
		s.published.Store(&spans)
	}
}

// removeKeys precedes each write in changed, which may be a point.
func (s *emptySpanSet) removeKeys(changed kvkey.Span) {
	known := s.listSpans()
	first, end := known.selectOverlapping(changed)
	if first == end {
		return
	}
	before, after := known[first], known[end-1]
	before.End, after.Start = bytes.Clone(changed.Start), bytes.Clone(changed.End)
	if changed.IsPoint() {
		after.Start = slices.Concat(changed.Start, []byte{0})
	}
	parts := slices.DeleteFunc(emptySpanList{before, after}, emptySpan.IsEmpty)
	s.replaceSpans(slices.Concat(known[:first], parts, known[end:]))
}

// replaceSpans publishes the newest maxEmptySpans of spans, and outdates each Fetched that has used an earlier one.
func (s *emptySpanSet) replaceSpans(spans emptySpanList) {
	for len(spans) > maxEmptySpans {
		oldest := slices.MinFunc(spans, func(a, b emptySpan) int { return cmp.Compare(a.since, b.since) })
		index, _ := spans.selectOverlapping(kvkey.Span{Start: oldest.Start})
		spans = slices.Delete(spans, index, index+1)
	}
	s.published.Store(&spans)
	s.epoch.Add(1)
}

// fetchSegments fetches the page of cursor at timestamp, as one storedPage for each gap between the spans that it skips.
func (f *Fetched) fetchSegments(
	reader storage.Reader, cursor protocol.Cursor, overlays *overlaySet, spans emptySpanList, timestamp hlc.Timestamp,
) error {
	f.startPage(&cursor)
	first, end := spans.selectOverlapping(cursor.Span)
	for position := first; position < end && !cursor.Span.IsEmpty(); position++ {
		span, segment := &spans[position], cursor
		if cursor.Reverse {
			span = &spans[first+end-1-position]
		}
		leading, _, trailing := cursor.Span.Cut(span.Span)
		if cursor.Reverse {
			leading, trailing = trailing, leading
		}
		if span.since <= min(timestamp, f.skipLimit) {
			if segment.Span = leading; !leading.IsEmpty() {
				if err := f.fetchSegment(reader, &segment, overlays); err != nil || f.pages[len(f.pages)-1].boundary != nil {
					return err
				}
				f.pages[len(f.pages)-1].precedesSpan = true
			}
			cursor.Span, f.emptySince = trailing, max(f.emptySince, span.since)
		} else if !leading.IsEmpty() {
			continue
		}
		f.builder.remainingRows = max(f.builder.remainingRows, minRowsAfterEmptySpan)
	}
	return f.fetchSegment(reader, &cursor, overlays)
}

// listHistoriesOutsideEmptySpans iterates over the histories in span, except some that have no intent and no version above
// after. Unless lastChange is nil, it raises that to the timestamp of their newest version at least.
func (t *Table) listHistoriesOutsideEmptySpans(span kvkey.Span, after hlc.Timestamp, lastChange *hlc.Timestamp) iter.Seq[*history] {
	return func(yield func(*history) bool) { t.scanOutsideEmptySpans(span, after, lastChange, yield) }
}

func (t *Table) scanOutsideEmptySpans(span kvkey.Span, after hlc.Timestamp, lastChange *hlc.Timestamp, yield func(*history) bool) {
	if spans := t.emptySpans.listSpans(); len(spans) > 0 && !span.IsPoint() {
		first, end := spans.selectOverlapping(span)
		for _, known := range spans[first:end] {
			if known.since > after {
				continue
			} else if lastChange != nil {
				*lastChange = max(*lastChange, known.since)
			}
			var leading kvkey.Span
			if leading, _, span = span.Cut(known.Span); !leading.IsEmpty() {
				for row := range t.listHistories(leading, false) {
					if !yield(row) {
						return
					}
				}
			}
			if span.IsEmpty() {
				return
			}
		}
	}
	t.listHistories(span, false)(yield)
}

// SetSkipLimit lets f skip only the rows that were deleted by timestamp, which is at most that of the next Scan. It makes f
// outdated if f has skipped others. Without a call, f skips nothing.
func (f *Fetched) SetSkipLimit(timestamp hlc.Timestamp) {
	f.skipLimit = timestamp
	if f.emptySince > timestamp {
		f.epoch = 0
	}
}

// deletedRun collects consecutive histories of one segment of a scan, for as long as they can be part of an emptySpan.
type deletedRun struct {
	table     *Table
	segment   *storedPage
	timestamp hlc.Timestamp
	// startsSegment is set until the segment has a key that cannot be part of an emptySpan.
	startsSegment bool
	first, last   *history
	rowCount      int
	lastChange    hlc.Timestamp
}

// addHistory takes the next history of the segment, which has no row at r.timestamp.
func (r *deletedRun) addHistory(row *history) {
	lastChange := row.findLastChange(kvrow.AllColumns, hlc.MaxTimestamp)
	if lastChange > r.timestamp.Add(-emptySpanLag) || len(row.intents.writes) > 0 || row.globalIntentCount > 0 {
		r.endAtKey()
		return
	}
	r.first, r.last, r.lastChange = cmp.Or(r.first, row), row, max(r.lastChange, lastChange)
	r.rowCount++
}

// endAtKey takes a key that cannot be part of an emptySpan, and starts the next run.
func (r *deletedRun) endAtKey() {
	if r.rowCount > 0 {
		r.endRun(false, false)
	}
	r.startsSegment = false
}

// endRun records the span of the run if that is worthwhile. If reachesSpan, only an emptySpan follows it.
func (r *deletedRun) endRun(reachesSpan, isPageWasted bool) {
	run := *r
	r.first, r.last, r.rowCount, r.lastChange = nil, nil, 0, 0
	t, cursor := run.table, &run.segment.cursor
	// The keys above a stack stay outside, or each push would divide a span.
	includesStart := run.startsSegment && (!cursor.Reverse || t.emptySpans.listSpans().hasSpanAt(cursor.Span.End))
	isWorthwhile := run.rowCount >= minEmptySpanRows || run.rowCount > 0 && isPageWasted || includesStart && reachesSpan
	if !isWorthwhile || !bytes.HasPrefix(cursor.Span.End, cursor.Span.Start[:kvkey.IndexPrefixLength]) {
		return
	}
	lowest, highest, includesLow, includesHigh := run.first, run.last, includesStart, reachesSpan
	if cursor.Reverse {
		lowest, highest, includesLow, includesHigh = highest, lowest, includesHigh, includesLow
	}
	span := kvkey.Span{Start: bytes.Clone(cursor.Span.Start), End: bytes.Clone(cursor.Span.End)}
	if !includesLow {
		span.Start = []byte(lowest.key)
	}
	if !includesHigh {
		span.End = append([]byte(highest.key), 0)
	}
	since := max(run.lastChange, t.GetThreshold(span.Start), 1)
	for _, o := range t.listOverlays(span) {
		since = max(since, o.timestamp)
	}
	if parent := t.indexes.Find(span.Start); parent != nil && since <= run.timestamp {
		parent.hasEmptySpans.Store(true)
		t.emptySpans.addSpan(emptySpan{span, since, since}, run.timestamp)
	}
}
