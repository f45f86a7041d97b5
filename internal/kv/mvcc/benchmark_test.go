package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func newBenchmarkKey(index uint32, columns ...uint64) []byte {
	key := kvkey.AppendIndexPrefix(make([]byte, 0, 32), kvkey.Partition{Home: 1}, kvkey.FirstUserKeyspace, index)
	for _, column := range columns {
		key = binary.BigEndian.AppendUint64(key, column)
	}
	return key
}

// generateCheckout returns three deltas of skewed rows, and nine inserts under one random prefix.
func generateCheckout(random *rand.Rand, products *rand.Zipf) (writes []protocol.Write, prefix []byte) {
	shopper, row := random.Uint64(), kvrow.NewRow(nil).AppendBytes(1, make([]byte, 40))
	for line := range uint64(3) {
		writes = append(writes, protocol.Write{
			Key: newBenchmarkKey(1, products.Uint64()), Kind: protocol.Add,
			Changed: kvrow.ColumnID(1).Set(), Value: kvrow.NewRow(nil).AppendInt(1, -1),
		})
		for index := range uint32(3) {
			key := newBenchmarkKey(2+index, shopper, line)
			writes = append(writes, protocol.Write{Key: key, Changed: kvrow.AllColumns, Value: row})
		}
	}
	return writes, newBenchmarkKey(2, shopper)
}

// BenchmarkLeader runs what a leader does for 4,000 checkouts in each second of timestamps. It reports the time
// under the mutex apart from that of flushing, and the duration of a garbage collection at the end.
func BenchmarkLeader(b *testing.B) {
	table := newEmptyTable(b)
	random := rand.New(rand.NewPCG(1, 0))
	products := rand.NewZipf(random, 1.01, 1, 400_000)
	now := hlc.Timestamp(protocol.FlushDelay)
	var stepTime, flushTime time.Duration
	for b.Loop() {
		now = now.Add(time.Second / 4000)
		writes, prefix := generateCheckout(random, products)
		intent, span := &Intent{Writes: writes, Timestamp: now}, kvkey.PrefixSpan(prefix)
		probe := Probe{Columns: kvrow.AllColumns, Timestamp: now}
		startedAt := time.Now()
		table.Inspect(span, &probe)
		for i := range writes {
			table.Inspect(writes[i].GetSpan(), &probe)
		}
		table.AddIntent(intent)
		table.CommitIntent(intent, CommitOrder{Timestamp: now}, now)
		table.RemoveIntent(intent)
		stepTime += time.Since(startedAt)

		if now%(2*bucketWidth) == 0 {
			startedAt = time.Now()
			if err := table.Flush(now.Add(-protocol.FlushDelay), nil); err != nil {
				b.Fatal(err)
			}
			flushTime += time.Since(startedAt)
		}
	}
	runtime.GC()
	startedAt := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, "gc-ms")
	b.ReportMetric(float64(stepTime)/float64(b.N), "step-ns/op")
	b.ReportMetric(float64(flushTime)/float64(b.N), "flush-ns/op")
	runtime.KeepAlive(table)
}
