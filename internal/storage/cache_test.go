package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

// loadPages caches the rows around key.
func loadPages(store *GroupStore, key []byte) {
	store.getOrCreateIndex(key).load(keylist.Position{Key: key[kvkey.IndexPrefixLength:]})
}

func countCachedPages(engine *Engine) int { return len(engine.pool.pages) - engine.pool.countFree() }

func TestPageFillsOneMemoryPage(t *testing.T) {
	if size := unsafe.Sizeof(page{}); size != pageBytes {
		t.Fatalf("a page has %d bytes, expected %d", size, pageBytes)
	}
}

type modelRow struct {
	key       []byte
	row       kvrow.Row
	timestamp hlc.Timestamp
}

// newModel returns absent rows in two indexes, in key order. Many keys are prefixes of others or
// share their abbreviation, and some cannot be cached.
func newModel(random *rand.Rand, rowCount int) (model []modelRow) {
	for range rowCount {
		key := []byte([]string{testIndexPrefix, "zestindex/sharedprefix"}[random.IntN(2)])
		for range random.IntN(14) {
			key = append(key, "\x00\x01a\xfe\xff"[random.IntN(5)])
		}
		if random.IntN(100) == 0 {
			key = append(key, make([]byte, maxCachedKeyBytes-30+random.IntN(30))...)
		}
		model = append(model, modelRow{key: key})
	}
	slices.SortFunc(model, func(a, b modelRow) int { return bytes.Compare(a.key, b.key) })
	return slices.CompactFunc(model, func(a, b modelRow) bool { return bytes.Equal(a.key, b.key) })
}

func applyRandomChange(random *rand.Rand, batch *Batch, model []modelRow, maxPaddingLength int) {
	first, timestamp := random.IntN(len(model)), hlc.Timestamp(random.Int64N(1000))
	entry, end := &model[first], min(first+100, len(model)-1)
	switch choice := random.IntN(10000); {
	case choice < 20 && first < end:
		if choice == 0 {
			batch.DeleteSpan(kvkey.Span{Start: entry.key, End: model[end].key})
		}
		for i := first; i < end; i++ {
			if model[i] = (modelRow{key: model[i].key}); choice > 0 {
				batch.Delete(model[i].key)
			}
		}
	case choice < 1500:
		batch.Delete(entry.key)
		entry.row, entry.timestamp = nil, 0
	case choice < 6000 && entry.row != nil:
		delta := makeDelta(random.Int64N(400) - 200)
		batch.Add(entry.key, timestamp, delta)
		entry.row, entry.timestamp = kvrow.ApplyDelta(nil, entry.row, delta), max(timestamp, entry.timestamp)
	default:
		entry.row, entry.timestamp = makeRow(random.Int64N(100), random.IntN(1+random.IntN(maxPaddingLength))), timestamp
		batch.Put(entry.key, timestamp, entry.row)
	}
}

func checkMultiGet(t *testing.T, store *GroupStore, expected []modelRow) {
	expected = append(expected, expected[len(expected)/2])
	var keys [][]byte
	for _, entry := range expected {
		keys = append(keys, entry.key)
	}
	err := store.MultiGet(keys, nil, func(row kvrow.Row, timestamp hlc.Timestamp) bool {
		if !bytes.Equal(row, expected[0].row) || timestamp != expected[0].timestamp {
			t.Fatalf("MultiGet returned %.20q at %d for %q, expected %.20q", row, timestamp, expected[0].key, expected[0].row)
		}
		expected = expected[1:]
		return true
	})
	if err != nil || len(expected) > 0 {
		t.Fatalf("MultiGet omitted %d keys, with error %v", len(expected), err)
	}
}

func checkRandomReads(t *testing.T, random *rand.Rand, store *GroupStore, model []modelRow) {
	first := random.IntN(len(model))
	entry, end, reverse := model[first], min(first+random.IntN(1+random.IntN(80)), len(model)-1), random.IntN(2) == 0
	checkMultiGet(t, store, append([]modelRow{model[random.IntN(len(model))]}, model[first:min(end, first+8)]...))
	row, timestamp, err := store.Get(entry.key)
	if err != nil || !bytes.Equal(row, entry.row) || timestamp != entry.timestamp {
		t.Fatalf("Get(%q) = %.20q at %d with error %v, expected %.20q at %d", entry.key, row, timestamp, err, entry.row, entry.timestamp)
	}
	expected := slices.DeleteFunc(slices.Clone(model[first:end]), func(entry modelRow) bool { return entry.row == nil })
	if reverse {
		slices.Reverse(expected)
	}
	span := kvkey.Span{Start: entry.key, End: model[end].key}
	err = store.Scan(span, reverse, func(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool {
		if len(expected) == 0 || !bytes.Equal(key, expected[0].key) || !bytes.Equal(row, expected[0].row) || timestamp != expected[0].timestamp {
			t.Fatalf("Scan(%q, %t) visited the unexpected row %.20q at key %q", span, reverse, row, key)
		}
		expected = expected[1:]
		return true
	})
	if err != nil || len(expected) > 0 {
		t.Fatalf("Scan(%q, %t) omitted %d rows, with error %v", span, reverse, len(expected), err)
	}
}

// Small rows all fit in the cache. Large ones exceed it and the memtable, and some exceed maxCachedValueBytes.
func TestRandomOperationsMatchModel(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	for _, maxPaddingLength := range []int{1, 300, 2500} {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(maxPaddingLength)))
			engine := openEngine(t, Options{})
			for engine.pool.countFree() > 200 {
				engine.pool.allocate()
			}
			store, model := engine.Group(2), newModel(random, 5000)
			writeRows(t, engine.Group(1), 100, 1)
			writeRows(t, engine.Group(3), 100, 1)
			for range 400 {
				batch := store.NewBatch()
				for range random.IntN(1 + random.IntN(400)) {
					applyRandomChange(random, batch, model, maxPaddingLength)
				}
				testutil.RequireNoError(t, batch.Commit())
				for range 50 {
					checkRandomReads(t, random, store, model)
					time.Sleep(time.Millisecond) // Loads finish.
				}
			}
			if stats := engine.Stats(); stats.PageCacheHits < 5000 || stats.PageCacheMisses < 100 {
				t.Fatalf("the page cache had %d hits and %d misses, expected many of both", stats.PageCacheHits, stats.PageCacheMisses)
			}
		})
	}
}

// Each batch adds 1 to rows that loads are reading at that moment.
func TestLoadsRacingWithDeltasStayCoherent(t *testing.T) {
	const keyCount, batchCount = 200, 800
	store := openEngine(t, Options{}).Group(1)
	var committedCount atomic.Int64
	checkRow := func(number int) bool {
		lowest := committedCount.Load()
		row, timestamp, err := store.Get(makeKey(number % keyCount))
		if value, _ := row.GetInt(1); err != nil || value != int64(timestamp) || value < lowest || value > committedCount.Load()+1 {
			t.Errorf("a row has value %d at timestamp %d after %d batches, error %v", value, timestamp, lowest, err)
		}
		return lowest < batchCount && !t.Failed()
	}
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		for number := 0; checkRow(number); number += 7 {
		}
	})
	for step := 1; checkRow(step); step++ {
		batch := store.NewBatch()
		for number := range keyCount {
			batch.Add(makeKey(number), hlc.Timestamp(step), makeDelta(1))
		}
		if step%3 == 0 {
			store.clearCache(allIndexes)
		}
		for number := range step % 100 {
			checkRow(number)
		}
		testutil.RequireNoError(t, batch.Commit())
		committedCount.Add(1)
	}
}

func TestPagesReadBeforeAWriteAreRefused(t *testing.T) {
	store := openEngine(t, Options{}).Group(1)
	index, writeSequence := store.getOrCreateIndex(makeKey(0)), store.writeSequence.Load()
	if !index.addPages(nil, writeSequence) {
		t.Fatal("addPages refused the current write sequence")
	}
	if writeRows(t, store, 1, 1); index.addPages(nil, writeSequence) {
		t.Fatal("addPages accepted the write sequence from before a commit")
	}
}

func TestConsumedQueueLeavesOnePage(t *testing.T) {
	const rowCount = 5000
	engine := openEngine(t, Options{})
	store := engine.Group(1)
	loadPages(store, makeKey(0))
	if writeRows(t, store, rowCount, 1); countCachedPages(engine) < 100 || countCachedPages(engine) > 180 {
		t.Fatalf("%d ascending rows of about 125 bytes take %d pages", rowCount, countCachedPages(engine))
	}
	batch := store.NewBatch()
	for number := range rowCount {
		batch.Delete(makeKey(2 * number))
	}
	if testutil.RequireNoError(t, batch.Commit()); countCachedPages(engine) != 1 {
		t.Fatalf("an empty index takes %d pages, expected 1", countCachedPages(engine))
	}
}

func TestLoadsDoNotOverlap(t *testing.T) {
	engine := openEngine(t, Options{})
	index := engine.Group(1).getOrCreateIndex(makeKey(0))
	gap, _ := index.claimGap(keylist.Position{Key: []byte("a")})
	if loadPages(index.store, makeKey(0)); countCachedPages(engine) != 0 {
		t.Fatal("a load added a page to the gap of another")
	}
	index.releaseGap(gap)
	if loadPages(index.store, makeKey(0)); countCachedPages(engine) != 1 {
		t.Fatal("a load added no page to a released gap")
	}
}

func TestOnlySmallIndexesAreReadAhead(t *testing.T) {
	// A single flush stays in level 0, which is not compressed.
	for rowCount, expectedPageCount := range map[int]int{2000: readAheadPages, 70000: 1} {
		engine := openEngine(t, Options{})
		writeRows(t, engine.Group(1), rowCount, 1)
		testutil.RequireNoError(t, engine.Flush())
		if loadPages(engine.Group(1), makeKey(0)); countCachedPages(engine) != expectedPageCount {
			t.Errorf("a load among %d rows added %d pages, expected %d", rowCount, countCachedPages(engine), expectedPageCount)
		}
	}
}

func TestImportClearsPagesAboveAllKeys(t *testing.T) {
	source, target := openEngine(t, Options{}).Group(2), openEngine(t, Options{}).Group(2)
	key := append(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 0xFF}, 0, 0), 1)
	batch := source.NewBatch()
	batch.Put(key, 1, makeDelta(1))
	loadPages(target, key)
	testutil.RequireNoError(t, errors.Join(batch.Commit(), copyGroup(t, source, target).Commit()))
	if row, _, err := target.Get(key); row == nil {
		t.Fatalf("a page from before the import hides a row, error %v", err)
	}
}

func TestReadOfCachedRowFailsAfterClose(t *testing.T) {
	engine, err := Open(Options{})
	testutil.RequireNoError(t, err)
	store := engine.Group(1)
	writeRows(t, store, 1, 1)
	loadPages(store, makeKey(0))
	testutil.RequireNoError(t, engine.Close())
	if _, _, err := store.Get(makeKey(0)); !errors.Is(err, ErrClosed) {
		t.Fatalf("Get returned %v, expected ErrClosed", err)
	}
}

// Each batch resizes every row with an even number, and inserts or deletes the others, in a cache that is
// too small for them. So pages split, merge, load and are evicted under the scans.
func TestScansRacingWithWritesMissNoRow(t *testing.T) {
	const keyCount, batchCount, cachedPageCount = 600, 100, 24
	engine := openEngine(t, Options{})
	for engine.pool.countFree() > cachedPageCount {
		engine.pool.allocate()
	}
	store := engine.Group(1)
	var committedStep atomic.Int64
	checkScan := func(random *rand.Rand) {
		first, count := 2*random.IntN(keyCount/4), 1+random.IntN(keyCount/4)
		loadPages(store, makeKey(first))
		lowest, visitedCount := hlc.Timestamp(committedStep.Load()), 0
		err := store.Scan(kvkey.Span{Start: makeKey(first), End: makeKey(first + 2*count)}, random.IntN(2) == 0, func(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool {
			number, _ := row.GetInt(1)
			if visitedCount += int(1 - number%2); timestamp < lowest || !bytes.Equal(key, makeKey(int(number))) {
				t.Errorf("key %q has row %d of batch %d after batch %d", key, number, timestamp, lowest)
			}
			return true
		})
		if err != nil || lowest > 0 && visitedCount != count {
			t.Errorf("a scan visited %d permanent rows with error %v, expected %d", visitedCount, err, count)
		}
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	for seed := range uint64(2) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(2, seed)); committedStep.Load() < batchCount && !t.Failed(); runtime.Gosched() {
				checkScan(random)
			}
		})
	}
	for random := rand.New(rand.NewPCG(1, 1)); committedStep.Load() < batchCount; checkScan(random) {
		batch, step := store.NewBatch(), committedStep.Load()+1
		for number := range keyCount {
			if number%2 == 0 || random.IntN(2) == 0 {
				batch.Put(makeKey(number), hlc.Timestamp(step), makeRow(int64(number), random.IntN(1+random.IntN(2000))))
			} else {
				batch.Delete(makeKey(number))
			}
		}
		commit := batch.Commit
		if step%10 == 0 {
			commit = func() error { return batch.Ingest(0) }
		}
		testutil.RequireNoError(t, commit())
		committedStep.Store(step)
	}
}
