package storage

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

func BenchmarkRead(b *testing.B) {
	const rowCount = 400_000
	engine := openEngine(b, Options{CacheBytes: 1 << 30})
	store := engine.Group(1)
	writeRows(b, store, rowCount, 1)
	testutil.RequireNoError(b, engine.db.Compact(b.Context(), nil, AllKeys.End, false))
	keys := make([][]byte, 2*rowCount+6)
	for number := range keys {
		keys[number] = makeKey(number)
		loadPages(store, keys[number])
	}
	runReads := func(name string, read func(number int) error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			random := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				if err := read(2 * random.IntN(rowCount)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runReads("cached", func(number int) error { _, _, err := store.Get(keys[number]); return err })
	runReads("uncached", func(number int) error { _, _, err := store.view.Get(keys[number]); return err })
	runReads("absent", func(number int) error { _, _, err := store.Get(keys[number+1]); return err })
	runReads("uncached-absent", func(number int) error { _, _, err := store.view.Get(keys[number+1]); return err })
	for name, reader := range map[string]Reader{"scan3": store, "uncached-scan3": store.BypassCache()} {
		runReads(name, func(number int) error {
			span := kvkey.Span{Start: keys[number], End: keys[number+6]}
			return reader.Scan(span, false, func([]byte, kvrow.Row, hlc.Timestamp) bool { return true })
		})
	}
	for name, isPrefetched := range map[string]bool{"cached20": false, "prefetched20": true} {
		var batch [20][]byte
		runReads(name, func(number int) (err error) {
			for i := range batch {
				batch[i] = append(batch[i][:0], keys[(number+i*2000)%(2*rowCount)]...)
			}
			if isPrefetched {
				return store.MultiGet(batch[:], nil, func(kvrow.Row, hlc.Timestamp) bool { return true })
			}
			for i := 0; i < len(batch) && err == nil; i++ {
				_, _, err = store.Get(batch[i])
			}
			return err
		})
	}
}

// Level 0 holds several flushes of scattered changes, as on a node under load.
func BenchmarkUncachedMultiGet(b *testing.B) {
	const rowCount, flushCount, changeStride = 400_000, 5, 997
	engine := openEngine(b, Options{CacheBytes: 64 << 20})
	store := engine.Group(1)
	writeRows(b, store, rowCount, 1)
	testutil.RequireNoError(b, engine.db.Compact(b.Context(), nil, AllKeys.End, false))
	for flush := range flushCount {
		batch := store.NewBatch()
		for number := flush; number < rowCount; number += changeStride {
			batch.Delete(makeKey(2 * number))
		}
		testutil.RequireNoError(b, errors.Join(batch.Commit(), engine.Flush()))
	}
	testutil.RequireNoError(b, engine.loadSlots.Acquire(b.Context(), maxConcurrentLoads)) // No page is loaded.
	defer engine.loadSlots.Release(maxConcurrentLoads)
	for _, keyCount := range []int{1, 3, 20} {
		b.Run(strconv.Itoa(keyCount), func(b *testing.B) {
			random, keys := rand.New(rand.NewPCG(1, 2)), make([][]byte, keyCount)
			for b.Loop() {
				first := random.IntN(rowCount)
				for i := range keys {
					keys[i] = makeKey(2 * ((first + i*1000) % rowCount))
				}
				testutil.RequireNoError(b, store.MultiGet(keys, nil, func(kvrow.Row, hlc.Timestamp) bool { return true }))
			}
		})
	}
}
