package txn_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func newNumberedKey(partition kvkey.Partition, number int) []byte {
	return newKey(partition, fmt.Sprintf("%06d", number))
}

func (c *testCluster) expectNoChunks() {
	c.Helper()
	for id, node := range c.nodes {
		for group := range c.logs {
			c.expectCode(node.engine.Group(group).Scan(protocol.StagingSpan, false, func([]byte, kvrow.Row, hlc.Timestamp) bool {
				c.Errorf("group %d on node %d still stores chunks", group, id)
				return false
			}), "")
		}
	}
}

// changeRandomly inserts, updates and deletes count rows, in the transaction and in model.
func (c *client) changeRandomly(partition kvkey.Partition, model map[int]int64, random *rand.Rand, count int) {
	for range count {
		number, value := random.IntN(600), random.Int64N(1000)
		key := newNumberedKey(partition, number)
		current, err := c.tryGet(key, kv.ReadOptions{Lock: kv.LockWait})
		if expected, exists := model[number]; err != nil || exists != (current != absent) || exists && current != expected {
			c.cluster.Fatalf("row %d: got %d and error %v, expected %d (exists: %t)", number, current, err, expected, exists)
		}
		model[number] = value
		switch {
		case current == absent:
			err = c.Put(key, newRow(value).AppendBytes(otherColumn, []byte("unchanged")), kvrow.AllColumns)
		case random.IntN(3) == 0:
			delete(model, number)
			err = c.Delete(key)
		default:
			err = c.Put(key, newRow(value).AppendBytes(otherColumn, []byte("unchanged")), valueColumn.Set())
		}
		c.cluster.expectCode(err, "")
	}
}

func (c *client) expectRows(partition kvkey.Partition, model map[int]int64, random *rand.Rand) {
	c.cluster.Helper()
	scan := kv.Scan{Span: kvkey.PrefixSpan(newKey(partition, "")), Reverse: random.IntN(2) == 0, Limit: 20 * random.IntN(5)}
	var expected []int64
	var keys [][]byte
	for _, number := range slices.Sorted(maps.Keys(model)) {
		expected, keys = append(expected, model[number]), append(keys, newNumberedKey(partition, number))
	}
	rows := make([]kvrow.Row, len(keys))
	c.cluster.expectCode(c.runStatement(func() error {
		return c.Get(c.cluster.Context(), keys, kv.ReadOptions{Columns: kvrow.AllColumns}, rows)
	}), "")
	for i, row := range rows {
		if !slices.Equal(row, newRow(expected[i]).AppendBytes(otherColumn, []byte("unchanged"))) {
			c.cluster.Fatalf("key %q: got row %v, expected value %d", keys[i], row, expected[i])
		}
	}
	if scan.Reverse {
		slices.Reverse(expected)
	}
	if values := c.scan(scan); !slices.Equal(values, expected) {
		c.cluster.Fatalf("scan %+v: got %v, expected %v", scan, values, expected)
	}
}

// TestBulkTransactionsMatchModel mixes bulk and small transactions with flushes and restarts.
func TestBulkTransactionsMatchModel(t *testing.T) {
	for _, partition := range []kvkey.Partition{partitionA, kvkey.LeasedGlobal} {
		runCluster(t, slowClocks, func(c *testCluster) {
			random := rand.New(rand.NewPCG(3, 0))
			committed := map[int]int64{}
			for range 20 {
				earlierReader, earlier := c.begin(4), committed
				earlierReader.expectRows(partition, earlier, random)

				writer, model := c.begin(2), maps.Clone(committed)
				writer.changeRandomly(partition, model, random, 3)
				savepoint := writer.Savepoint()
				writer.changeRandomly(partition, maps.Clone(model), random, 100*random.IntN(2))
				writer.RollbackTo(savepoint)
				writer.changeRandomly(partition, model, random, 300*random.IntN(2))
				if random.IntN(2) == 0 {
					writer.expectRows(partition, model, random)
				}
				if random.IntN(5) == 0 {
					writer.Rollback()
				} else {
					writer.commit()
					committed = model
				}
				time.Sleep(time.Duration(random.IntN(4)*random.IntN(3)) * time.Second)
				c.logs[clusterid.GroupID(1+random.IntN(2))].restore(5)
				earlierReader.expectRows(partition, earlier, random)
				earlierReader.Rollback()
				reader := c.begin(5)
				reader.expectRows(partition, committed, random)
				reader.Rollback()
			}
			time.Sleep(5 * time.Second)
			c.expectNothingPending()
			c.expectNoChunks()
		})
	}
}

func TestBulkTransactionBlocksWritersButNotReaders(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		var keys [][]byte
		loader := c.begin(1)
		for number := range 300 {
			keys = append(keys, newNumberedKey(partitionA, number))
			loader.put(keys[number], 1)
		}
		loader.commit()
		time.Sleep(time.Second)

		bulk, dependent := c.begin(2), c.begin(3)
		for _, key := range keys {
			bulk.put(key, 2)
		}
		last := keys[len(keys)-1]
		expectEqual(c, "read during the transaction", dependent.put(newKey(partitionB, "copy"), 1).get(last), 1)
		locked := startOperation(func() int64 {
			value, _ := c.begin(1).tryGet(last, kv.ReadOptions{Lock: kv.LockWait})
			return value
		})
		time.Sleep(time.Minute)
		bulk.commit()
		expectEqual(c, "value for the waiting writer", <-locked, 2)
		c.expectCode(dependent.tryCommit(), "40001")
	})
}

func TestS15CommitNeedsAllItsChunks(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(3)
		writer.options.UnavailableTimeout = time.Minute
		writer.put(newKey(partitionB, "marker"), 1)
		for number := range 300 {
			c.expectCode(writer.Put(newNumberedKey(partitionA, number), newRow(1), kvrow.AllColumns), "")
		}
		// A stores its chunks at once, and its next leader clears them while B delays the commit.
		c.logs[groupB].setHoldsCommits(true)
		committed := startOperation(writer.tryCommit)
		time.Sleep(time.Second)
		c.logs[groupA].changeLeader(2)
		time.Sleep(10 * time.Second)
		c.logs[groupB].setHoldsCommits(false)
		c.expectCode(<-committed, "40001")
		time.Sleep(10 * time.Second)
		c.expectNoChunks()
	})
}

func TestS15CommitStopsStagingAfterALeaderChange(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		// Each row fills a request, so the staging takes several round trips.
		const rowCount, rowBytes = 300, 120 << 10
		row := newRow(1).AppendBytes(otherColumn, make([]byte, rowBytes))
		startCommit := func() chan error {
			writer := c.begin(4)
			writer.put(newKey(partitionA, "marker"), 1)
			for number := range rowCount {
				c.expectCode(writer.Put(newNumberedKey(partitionA, number), row, kvrow.AllColumns), "")
			}
			return startOperation(writer.tryCommit)
		}
		committed := startCommit()
		commitDuration := measureDuration(func() { c.expectCode(<-committed, "") })

		committed = startCommit()
		time.Sleep(commitDuration / 10)
		c.logs[groupA].changeLeader(2)
		err := <-committed
		c.expectCode(err, "40001")
		if !strings.Contains(fmt.Sprint(err), "a change of leader") {
			c.Errorf("the commit failed with %q, expected the error of its staging", err)
		}
		time.Sleep(10 * time.Second)
		c.expectNoChunks()
	})
}

func TestBulkTransactionThatLostItsLocksKeepsOneSnapshot(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionA, "second")
		bulk := c.begin(2).put(first, 1)
		defer bulk.Rollback()
		for number := range 300 {
			bulk.put(newNumberedKey(partitionB, number), 1)
		}
		c.logs[groupA].changeLeader(3)
		c.begin(1).put(first, 2).put(second, 2).commit()
		c.expectCode(bulk.tryPut(second, 1), "40001")
	})
}

func TestConcurrentGlobalBatchesHoldFewLocksAndLetSmallOnesPass(t *testing.T) {
	const batchCount, rowCount = 200, 128
	runCluster(t, nil, func(c *testCluster) {
		loader := c.begin(1)
		for number := range batchCount*rowCount + 1 {
			c.expectCode(loader.Put(newNumberedKey(kvkey.LeasedGlobal, number), newRow(1), kvrow.AllColumns), "")
		}
		loader.commit()
		var lockedCount atomic.Int64
		lockRows := func(first, end int) *client {
			locker := c.begin(1)
			c.expectCode(locker.runStatement(func() error {
				span := kvkey.Span{Start: newNumberedKey(kvkey.LeasedGlobal, first), End: newNumberedKey(kvkey.LeasedGlobal, end)}
				return locker.Scan(c.Context(), []kv.Scan{{Span: span}}, kv.ReadOptions{Lock: kv.LockWait})
			}), "")
			lockedCount.Add(1)
			return locker
		}
		var batches sync.WaitGroup
		for index := range batchCount {
			batches.Go(func() {
				defer lockRows(index*rowCount, (index+1)*rowCount).Rollback()
				time.Sleep(20 * time.Second)
			})
		}
		time.Sleep(2 * time.Second)
		expectEqual(c, "running batches", lockedCount.Load(), 128)
		lockRows(batchCount*rowCount, batchCount*rowCount+1).Rollback()
		expectEqual(c, "transactions after a small one", lockedCount.Load(), 129)
		time.Sleep(10 * time.Second)
		expectEqual(c, "transactions while the first are held open", lockedCount.Load(), batchCount+1)
		batches.Wait()
	})
}

func TestS7BatchCommitWaitsForSharedLocksInsideItsSpan(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const rowCount = 70
		loader := c.begin(1)
		for number := range 200 {
			c.expectCode(loader.Put(newNumberedKey(kvkey.LeasedGlobal, number), newRow(1), kvrow.AllColumns), "")
		}
		loader.commit()
		batch, reader := c.begin(1), c.begin(2)
		c.expectCode(batch.runStatement(func() error {
			return batch.Scan(c.Context(), []kv.Scan{{Span: kvkey.PrefixSpan(newKey(kvkey.LeasedGlobal, ""))}}, kv.ReadOptions{Lock: kv.LockWait})
		}), "")
		_, err := reader.tryGet(newNumberedKey(kvkey.LeasedGlobal, 7), kv.ReadOptions{LockShared: true, Columns: kvrow.AllColumns})
		c.expectCode(err, "")
		for number := range rowCount {
			c.expectCode(batch.Put(newNumberedKey(kvkey.LeasedGlobal, number), newRow(2), valueColumn.Set()), "")
		}
		committed := startOperation(batch.tryCommit)
		select {
		case err := <-committed:
			c.Fatalf("the commit ended with error %v while a row was share-locked", err)
		case <-time.After(2 * time.Second):
		}
		reader.Rollback()
		c.expectCode(<-committed, "")
	})
}

func TestS15ScanThatLocksAheadSeesTheLatestRowsAndExcludesWriters(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const rowCount = 2000
		loader, last := c.begin(1), newNumberedKey(kvkey.LeasedGlobal, rowCount-1)
		for number := range rowCount {
			c.expectCode(loader.Put(newNumberedKey(kvkey.LeasedGlobal, number), newRow(1), kvrow.AllColumns), "")
		}
		loader.commit()
		time.Sleep(10 * time.Second)

		bulk, scans := c.begin(4), []kv.Scan{{Span: kvkey.PrefixSpan(newKey(kvkey.LeasedGlobal, ""))}}
		bulk.BeginStatement(kv.StatementOptions{})
		incrementPage := func() {
			c.expectCode(bulk.Scan(c.Context(), scans, kv.ReadOptions{Lock: kv.LockWait}), "")
			for _, pair := range scans[0].Pairs {
				value, _ := pair.Row.GetInt(valueColumn)
				c.expectCode(bulk.Put(pair.Key, newRow(value+1), valueColumn.Set()), "")
			}
		}
		incrementPage()
		c.begin(1).put(last, 10).commit()
		incrementPage()
		writer := c.begin(1)
		_, err := writer.tryGet(last, kv.ReadOptions{Lock: kv.LockNoWait})
		c.expectCode(err, "55P03")
		writer.Rollback()
		for !scans[0].Done {
			incrementPage()
		}
		bulk.commit()
		expectEqual(c, "last row", c.begin(5).get(last), 11)
	})
}

// lockInsertedKeys checks every step-th key from first on as an insert does, and returns the number of existing rows.
func (c *client) lockInsertedKeys(first, step int) (rowCount int) {
	keys := make([][]byte, 4096)
	for i := range keys {
		keys[i] = newNumberedKey(partitionA, first+i*step)
	}
	rows := make([]kvrow.Row, len(keys))
	c.cluster.expectCode(c.runStatement(func() error {
		return c.Get(c.cluster.Context(), keys, kv.ReadOptions{Lock: kv.LockWait, IsForInsert: true, SeeStatementWrites: true}, rows)
	}), "")
	return len(slices.DeleteFunc(rows, func(row kvrow.Row) bool { return row == nil }))
}

func TestOrderedInsertFindsCommittedAndOwnRowsAndLocksItsKeys(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first := c.begin(2)
		c.expectCode(first.Put(newNumberedKey(partitionA, 100), newRow(1), kvrow.AllColumns), "")
		if rowCount := first.lockInsertedKeys(0, 1); rowCount != 1 {
			c.Fatalf("got %d rows, expected the transaction's own", rowCount)
		}
		rowCounts := make(chan int, 1)
		go func() {
			second := c.begin(2)
			defer second.Rollback()
			rowCounts <- second.lockInsertedKeys(0, 2)
		}()
		if time.Sleep(time.Second); len(rowCounts) > 0 {
			c.Fatal("the second insert did not wait for the locks of the first")
		}
		first.commit()
		waiting := <-rowCounts
		// While the second insert has its locks, the third would read each key instead of the span.
		time.Sleep(time.Second)
		third := c.begin(2)
		defer third.Rollback()
		if later := third.lockInsertedKeys(0, 1); waiting != 1 || later != 1 {
			c.Fatalf("got %d and %d rows, expected the committed one", waiting, later)
		}
	})
}
