package mvcc

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/latch"
	"regionsql/internal/kvkey"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
)

func TestLargeClearFreesDiskSpaceWithoutFurtherWrites(t *testing.T) {
	const rowCount, rowBytes = 4000, 1000
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open(storage.Options{})
		testutil.RequireNoError(t, err)
		defer engine.Close()
		table, row := NewTable(engine.Group(2), new(latch.Latch)), make([]byte, rowBytes)
		table.Reset(0)
		batch := table.store.NewBatch()
		for number := range uint64(rowCount) {
			rand.Read(row)
			batch.Put(newBenchmarkKey(1, number), 1, row)
		}
		testutil.RequireNoError(t, batch.Ingest(0)) // Only a compaction would free a table of level 0.

		span := kvkey.PrefixSpan(newBenchmarkKey(1, 0)[:kvkey.IndexPrefixLength])
		table.Clear(span, bucketWidth)
		testutil.RequireNoError(t, table.Flush(bucketWidth, nil))
		time.Sleep(10 * time.Second)
		if byteCount, err := table.store.EstimateBytes(span); err != nil || byteCount > rowCount*rowBytes/10 {
			t.Errorf("the cleared span takes %d bytes with error %v, expected at most %d", byteCount, err, rowCount*rowBytes/10)
		}
	})
}
