package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

const queueKeyCount = 200

// queueModel applies the same writes to a table and to a model.
type queueModel struct {
	table  *Table
	random *rand.Rand
	// writesByKey has the model of each of queueKeyCount keys.
	writesByKey  [queueKeyCount]model
	now, flushed hlc.Timestamp
	intents      []*Intent
	// skipCount counts the pages that have skipped a span.
	skipCount int
}

func getKeyIndex(key []byte) int { return int(key[kvkey.IndexPrefixLength]) }

func (q *queueModel) getRow(index int, timestamp hlc.Timestamp) kvrow.Row {
	return q.writesByKey[index].getRow(newKey(index), timestamp)
}

func (q *queueModel) findIntent(index int) *Intent {
	for _, intent := range q.intents {
		if getKeyIndex(intent.Writes[0].Key) == index {
			return intent
		}
	}
	return nil
}

func (q *queueModel) newWrite(index int, isDeletion bool) protocol.Write {
	write := protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns}
	if !isDeletion {
		write.Value = kvrow.NewRow(nil).AppendInt(1, int64(q.now))
	}
	return write
}

func (q *queueModel) recordWrite(write protocol.Write) {
	index := getKeyIndex(write.Key)
	q.writesByKey[index] = append(q.writesByKey[index], timedWrite{write, q.now})
}

// applyRandomChange mostly deletes the first rows from a random key on.
func (q *queueModel) applyRandomChange(t *testing.T) {
	q.now += bucketWidth / hlc.Timestamp(1+q.random.IntN(8))
	index := q.random.IntN(queueKeyCount)
	var writes []protocol.Write
	switch choice := q.random.IntN(20); {
	case choice < 8:
		for index = index / 50 * 50; index < queueKeyCount && len(writes) < 8; index++ {
			if q.getRow(index, q.now) != nil && q.findIntent(index) == nil {
				writes = append(writes, q.newWrite(index, true))
			}
		}
	case choice < 11 && len(q.intents) > 0:
		intent := q.intents[0]
		if q.intents = q.intents[1:]; choice != 8 {
			q.table.CommitIntent(intent, CommitOrder{Timestamp: q.now}, q.now)
			q.recordWrite(intent.Writes[0])
		}
		q.table.RemoveIntent(intent)
	case q.findIntent(index) != nil:
	case choice < 13:
		writes = append(writes, q.newWrite(index, false))
	case choice < 16:
		intent := &Intent{Writes: []protocol.Write{q.newWrite(index, false)}, Timestamp: q.now, IsGlobal: choice == 15}
		q.intents = append(q.intents, intent)
		q.table.AddIntent(intent)
	case choice < 19:
		var run []protocol.Write
		for ; index < queueKeyCount && len(run) < 30 && q.findIntent(index) == nil; index++ {
			run = append(run, q.newWrite(index, choice == 18))
			q.recordWrite(run[len(run)-1])
		}
		q.table.Install(buildInlineRuns(run, len(run), q.now), q.now, q.now)
	default:
		q.flushed = max(q.flushed, (q.now/bucketWidth-hlc.Timestamp(1+q.random.IntN(20)))*bucketWidth)
		flushAndRewrite(t, q.table, q.flushed)
	}
	for _, write := range writes {
		q.recordWrite(write)
	}
	q.table.Install(writes, q.now, q.now)
}

// checkRandomPage reads one page as a replica does: a change may follow the Fetch, and the timestamp may be lowered.
func (q *queueModel) checkRandomPage(t *testing.T) {
	first := q.random.IntN(queueKeyCount) / 25 * 25
	span := kvkey.Span{Start: newKey(first), End: newKey(first + 1 + q.random.IntN(queueKeyCount-first))}
	cursors := []protocol.Cursor{{Span: span, Limit: 1 + q.random.IntN(40), Reverse: q.random.IntN(3) == 0}}
	fetched := Fetched{skipLimit: hlc.MaxTimestamp}
	testutil.RequireNoError(t, q.table.Fetch(&fetched, nil, cursors, hlc.MaxTimestamp))
	if q.random.IntN(3) == 0 {
		q.applyRandomChange(t)
	}
	probe := Probe{Columns: kvrow.AllColumns, Timestamp: max(q.flushed, q.now-hlc.Timestamp(q.random.IntN(3))*4*bucketWidth)}
	if fetched.SetSkipLimit(probe.Timestamp); !q.table.IsCurrent(&fetched) {
		testutil.RequireNoError(t, q.table.Fetch(&fetched, nil, cursors, hlc.MaxTimestamp))
	}
	if fetched.emptySince != 0 {
		q.skipCount++
	}
	page := q.table.Scan(&cursors[0], &fetched, 0, &probe)
	covered, _ := cursors[0].Split(page.Boundary)
	if covered.IsEmpty() || len(page.Pairs) > cursors[0].Limit {
		t.Fatalf("cursor %v: got %d rows and the boundary %x", cursors[0], len(page.Pairs), page.Boundary)
	}
	rows := map[int]kvrow.Row{}
	for _, pair := range page.Pairs {
		rows[getKeyIndex(pair.Key)] = pair.Row
	}
	for index, writes := range q.writesByKey {
		if !covered.Contains(newKey(index)) {
			continue
		}
		if expected := q.getRow(index, probe.Timestamp); !bytes.Equal(rows[index], expected) {
			t.Fatalf("key %d at %d: got %v, expected %v", index, probe.Timestamp, rows[index], expected)
		}
		isMissed := func(write timedWrite) bool {
			return probe.LastChange < write.timestamp && write.timestamp <= probe.Timestamp
		}
		if slices.ContainsFunc(writes, isMissed) {
			t.Fatalf("key %d at %d: LastChange %d precedes one of its writes", index, probe.Timestamp, probe.LastChange)
		}
		intent := q.findIntent(index)
		if intent != nil && intent.Timestamp <= probe.Timestamp && probe.Blocker == nil && !probe.MetGlobalIntent {
			t.Fatalf("key %d at %d: the scan has missed an intent", index, probe.Timestamp)
		}
	}
}

// checkRandomValidation compares FindNextChange and Inspect of a span with those of its keys, which skip nothing.
func (q *queueModel) checkRandomValidation(t *testing.T) {
	first := q.random.IntN(queueKeyCount)
	end, after := first+1+q.random.IntN(queueKeyCount-first), q.now-hlc.Timestamp(q.random.IntN(10))*bucketWidth
	span, expectedNext := kvkey.Span{Start: newKey(first), End: newKey(end)}, hlc.MaxTimestamp
	actual := Probe{Columns: kvrow.AllColumns, Timestamp: after}
	expected := actual
	for index := first; index < end; index++ {
		expectedNext = min(expectedNext, q.table.FindNextChange(kvkey.Span{Start: newKey(index)}, kvrow.AllColumns, after))
		q.table.Inspect(kvkey.Span{Start: newKey(index)}, &expected)
	}
	if next := q.table.FindNextChange(span, kvrow.AllColumns, after); next > expectedNext {
		t.Fatalf("keys %d to %d: the next change above %d is at %d, expected %d", first, end, after, next, expectedNext)
	}
	q.table.Inspect(span, &actual)
	if actual.LastChange < expected.LastChange || actual.Blocker != expected.Blocker || actual.MetGlobalIntent != expected.MetGlobalIntent {
		t.Fatalf("keys %d to %d: got the probe %+v, expected %+v", first, end, actual, expected)
	}
}

func TestScansThatSkipEmptySpansMatchModel(t *testing.T) {
	const seedCount, stepCount = 20, 400
	skipCount := 0
	for seed := range uint64(seedCount) {
		q := queueModel{table: openTable(t), random: rand.New(rand.NewPCG(seed, 0)), now: bucketWidth}
		for index := range queueKeyCount {
			q.recordWrite(q.newWrite(index, false))
			q.table.Install([]protocol.Write{q.newWrite(index, false)}, q.now, q.now)
		}
		for range stepCount {
			q.applyRandomChange(t)
			q.checkRandomPage(t)
			q.checkRandomPage(t)
			q.checkRandomValidation(t)
		}
		skipCount += q.skipCount
	}
	if expected := seedCount * stepCount / 10; skipCount < expected {
		t.Errorf("%d pages skipped a span, expected at least %d", skipCount, expected)
	}
}

func TestDequeueReadsFewPagesHoweverManyRowsAreDeleted(t *testing.T) {
	const rowCount, maxPagesPerDequeue = 2000, 2
	table, writes := openTable(t), make([]protocol.Write, rowCount)
	for number := range writes {
		writes[number] = protocol.Write{Key: newBenchmarkKey(1, uint64(number)), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}
	}
	table.Install(writes, bucketWidth, bucketWidth)
	now := 2 * bucketWidth
	flushAndRewrite(t, table, now)
	pageCount := 0
	for _, write := range writes {
		now += bucketWidth / 50
		cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(write.Key[:kvkey.IndexPrefixLength]), Limit: 1}}
		var page protocol.Page
		for ; len(page.Pairs) == 0; pageCount++ {
			fetched := Fetched{skipLimit: hlc.MaxTimestamp}
			testutil.RequireNoError(t, table.Fetch(&fetched, nil, cursors, now))
			page = table.Scan(&cursors[0], &fetched, 0, &Probe{Columns: kvrow.AllColumns, Timestamp: now})
			_, cursors[0].Span = cursors[0].Split(page.Boundary)
		}
		if !bytes.Equal(page.Pairs[0].Key, write.Key) {
			t.Fatalf("the first row has the key %x, expected %x", page.Pairs[0].Key, write.Key)
		}
		table.Install([]protocol.Write{{Key: write.Key, Changed: kvrow.AllColumns}}, now, now)
	}
	if pageCount > maxPagesPerDequeue*rowCount {
		t.Errorf("%d dequeues read %d pages, expected at most %d each", rowCount, pageCount, maxPagesPerDequeue)
	}
}

// scanCost sums the work of scans.
type scanCost struct{ pageCount, historyCount int }

// findFirstKey scans the test's index at timestamp with a limit of one row. It skips the keys in locked.
func (c *scanCost) findFirstKey(t *testing.T, table *Table, reverse bool, timestamp hlc.Timestamp, locked map[string]bool) []byte {
	cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(newBenchmarkKey(1, 0)[:kvkey.IndexPrefixLength]), Reverse: reverse, Limit: 1}}
	for {
		fetched := Fetched{skipLimit: hlc.MaxTimestamp, IsRowSkipped: func(key []byte) bool { return locked[string(key)] }}
		testutil.RequireNoError(t, table.Fetch(&fetched, nil, cursors, timestamp))
		page := table.Scan(&cursors[0], &fetched, 0, &Probe{Columns: kvrow.AllColumns, Timestamp: timestamp})
		covered, rest := cursors[0].Split(page.Boundary)
		for _, segment := range fetched.pages {
			if _, visited, _ := covered.Cut(segment.cursor.Span); !visited.IsEmpty() {
				for range table.listHistories(visited, false) {
					c.historyCount++
				}
			}
		}
		if c.pageCount++; len(page.Pairs) > 0 {
			return page.Pairs[0].Key
		}
		cursors[0].Span = rest
	}
}

func TestScanThatSkipsManyRowsReusesItsBuffer(t *testing.T) {
	const rowCount = 1000
	table := openTable(t)
	for number := range rowCount {
		installNumberedRow(table, number, bucketWidth)
	}
	flushAndRewrite(t, table, 2*bucketWidth)
	cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(newBenchmarkKey(1, 0)[:kvkey.IndexPrefixLength]), Limit: 1}}
	fetched := Fetched{SpareRowCount: rowCount, IsRowSkipped: func([]byte) bool { return true }}
	testutil.RequireNoError(t, table.Fetch(&fetched, nil, cursors, 2*bucketWidth))
	if fetched.Reset(); cap(fetched.pairs) < rowCount {
		t.Errorf("the next scan has room for %d rows, expected %d", cap(fetched.pairs), rowCount)
	}
}

func TestDequeueVisitsFewDeletedRows(t *testing.T) {
	const rowCount, interval, maxPagesPerDequeue = 3000, time.Millisecond, 2
	for name, test := range map[string]struct {
		reverse, pushesRows bool
		// Each lockInterval-th row stays locked instead of being deleted.
		lockInterval, maxRowsPerDequeue int
		// snapshotAge, unless zero, is that of a second scan, whose cost replaces the dequeue's.
		snapshotAge time.Duration
	}{
		"reverse":       {reverse: true, maxRowsPerDequeue: 50},
		"stack":         {reverse: true, pushesRows: true, maxRowsPerDequeue: 100},
		"locked rows":   {lockInterval: 100, maxRowsPerDequeue: 100},
		"aged snapshot": {snapshotAge: 50 * time.Millisecond, maxRowsPerDequeue: 200},
	} {
		table, now := openTable(t), 2*bucketWidth
		for number := range rowCount {
			installNumberedRow(table, number, bucketWidth)
		}
		flushAndRewrite(t, table, now)
		var cost scanCost
		locked := map[string]bool{}
		for count := range rowCount {
			number := count
			if now = now.Add(interval); test.pushesRows && count%2 == 0 {
				number += rowCount
				installNumberedRow(table, number, now-1)
			} else if test.pushesRows {
				number = rowCount - 1 - count/2
			} else if test.reverse {
				number = rowCount - 1 - count
			}
			dequeueCost := &cost
			if test.snapshotAge != 0 {
				dequeueCost = new(scanCost)
				cost.findFirstKey(t, table, test.reverse, max(2*bucketWidth, now.Add(-test.snapshotAge)), nil)
			}
			key := dequeueCost.findFirstKey(t, table, test.reverse, now, locked)
			if expected := newBenchmarkKey(1, uint64(number)); !bytes.Equal(key, expected) {
				t.Fatalf("%s: the first row has the key %x, expected %x", name, key, expected)
			}
			if test.lockInterval != 0 && count%test.lockInterval == 0 {
				locked[string(key)] = true
			} else {
				table.Install([]protocol.Write{{Key: key, Changed: kvrow.AllColumns}}, now, now)
			}
		}
		validatedCount := 0
		for range table.listHistoriesOutsideEmptySpans(kvkey.PrefixSpan(newBenchmarkKey(1, 0)[:kvkey.IndexPrefixLength]), now, nil) {
			validatedCount++
		}
		if validatedCount > rowCount/10 {
			t.Errorf("%s: a validation visits %d deleted rows, expected at most %d", name, validatedCount, rowCount/10)
		}
		if cost.pageCount > maxPagesPerDequeue*rowCount || cost.historyCount > test.maxRowsPerDequeue*rowCount {
			t.Errorf("%s: a scan read %d pages and %d deleted rows on average, expected at most %d and %d",
				name, cost.pageCount/rowCount, cost.historyCount/rowCount, maxPagesPerDequeue, test.maxRowsPerDequeue)
		}
	}
}
