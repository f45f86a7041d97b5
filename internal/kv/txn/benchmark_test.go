package txn_test

import (
	"encoding/binary"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// commitCosts counts the work of a cluster since its start.
type commitCosts struct{ socketWriteCount, entryCount, logByteCount int }

func (c *testCluster) countCosts() (costs commitCosts) {
	for _, node := range c.nodes {
		for _, peer := range node.host.Transport.GetStats() {
			costs.socketWriteCount += int(peer.WriteCount)
		}
	}
	for _, log := range []*scriptedLog{c.logs[groupA], c.logs[groupB]} {
		log.update(func() {
			for _, entry := range log.entries {
				costs.entryCount += min(len(entry.data), 1)
				costs.logByteCount += len(entry.data)
			}
		})
	}
	return costs
}

// BenchmarkLocalCommit runs transactions one at a time through a gateway that leads neither group.
// Each group has five replicas, whose allocations are included.
func BenchmarkLocalCommit(b *testing.B) {
	const lineCount, keyCount = 3, 1 << 12
	c := startCluster(b, nil)
	createKeys := func(partition kvkey.Partition, table string) (keys [][]byte) {
		for i := range uint64(keyCount) {
			keys = append(keys, binary.BigEndian.AppendUint64(newKey(partition, table), i))
		}
		return keys
	}
	stock, carts, lines := createKeys(partitionA, "")[:lineCount], createKeys(partitionB, "cart"), createKeys(partitionB, "lines of an order")
	for _, key := range stock {
		c.begin(1).put(key, 1<<40).commit()
	}
	shopper, rows, next := c.begin(3), make([]kvrow.Row, lineCount), 0
	shopper.Rollback()
	replace := func(keys [][]byte, count int, row kvrow.Row) {
		next = (next + count) % (keyCount - count)
		keys = keys[next : next+count]
		c.expectCode(shopper.Get(c.Context(), keys, kv.ReadOptions{Lock: kv.LockWait}, rows), "")
		for _, key := range keys {
			c.expectCode(shopper.Put(key, row, kvrow.AllColumns), "")
		}
	}
	measure := func(name string, runStatements func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			before := c.countCosts()
			for b.Loop() {
				shopper.beginNext()
				runStatements()
				shopper.commit()
			}
			after := c.countCosts()
			b.ReportMetric(float64(after.socketWriteCount-before.socketWriteCount)/float64(b.N), "socket-writes/op")
			b.ReportMetric(float64(after.entryCount-before.entryCount)/float64(b.N), "entries/op")
			b.ReportMetric(float64(after.logByteCount-before.logByteCount)/float64(b.N), "log-bytes/op")
		})
	}
	measure("add-to-cart", func() { replace(carts, 1, newRow(1)) })
	measure("checkout", func() {
		c.expectCode(shopper.Get(c.Context(), stock, kv.ReadOptions{Columns: otherColumn.Set()}, rows), "")
		for _, key := range stock {
			shopper.reserve(key, 1)
		}
		replace(lines, 1, newRow(1))
		replace(lines, lineCount, newRow(1))
		replace(carts, lineCount, nil)
	})
}
