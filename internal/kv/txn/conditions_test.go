package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// dropLocks makes group A forget every lock that is not logged.
func (c *testCluster) dropLocks() {
	c.logs[groupA].changeLeader(2)
	time.Sleep(2 * maxOffset)
}

func (c *testCluster) commitReservation(key []byte, quantity int64) {
	c.Helper()
	buyer := c.begin(3)
	expectEqual(c, "reservation", buyer.reserve(key, quantity), kv.EscrowApplied)
	buyer.commit()
}

// spillWrites makes the transaction a bulk transaction.
func (c *client) spillWrites() {
	row := kvrow.NewRow(nil).AppendBytes(otherColumn, make([]byte, 1<<20))
	for i := range 5 {
		c.cluster.expectCode(c.Put(newKey(partitionB, fmt.Sprint("large", i)), row, kvrow.AllColumns), "")
	}
}

func TestS7GuardIsCheckedWhenTheSnapshotMoves(t *testing.T) {
	for stockCount, expectedCode := range map[int64]string{1: "40001", 2: ""} {
		runCluster(t, nil, func(c *testCluster) {
			stock := newKey(partitionA, "stock")
			c.begin(3).put(stock, stockCount).commit()
			buyer := c.begin(3)
			defer buyer.Rollback()
			buyer.reserve(stock, 1)
			c.dropLocks()
			c.commitReservation(stock, 1)
			_, err := buyer.tryGet(stock, kv.ReadOptions{Lock: kv.LockWait})
			c.expectCode(err, expectedCode)
		})
	}
}

func TestS7GuardSurvivesBlindReplacement(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		runCluster(t, nil, func(c *testCluster) {
			stock := newKey(partitionA, "stock")
			c.begin(3).put(stock, 1).commit()
			buyer := c.begin(3)
			buyer.reserve(stock, 1)
			c.dropLocks()
			c.commitReservation(stock, 1)
			if isBulk {
				buyer.spillWrites()
			}
			c.expectCode(buyer.Delete(stock), "")
			c.expectCode(buyer.tryCommit(), "40001")
		})
	}
}

// The guard needs 5 units. Another buyer's change is a conflict only if it leaves fewer.
func TestS7GuardSurvivesSavepointRollback(t *testing.T) {
	stock := newKey(partitionA, "stock")
	laterWrites := map[string]func(*client){
		"same group":  func(buyer *client) { buyer.put(newKey(partitionA, "order"), 1) },
		"other group": func(buyer *client) { buyer.put(newKey(partitionB, "order"), 1) },
		"global":      func(buyer *client) { buyer.put(newKey(partitionW, "order"), 1) },
		"same row":    func(buyer *client) { buyer.reserve(stock, 0) },
		"bulk":        (*client).spillWrites,
	}
	for name, write := range laterWrites {
		for stockCount, expectedCode := range map[int64]string{5: "40001", 6: ""} {
			t.Run(fmt.Sprint(name, stockCount), func(t *testing.T) {
				runCluster(t, nil, func(c *testCluster) {
					c.begin(3).put(stock, stockCount).commit()
					buyer := c.begin(3)
					savepoint := buyer.Savepoint()
					buyer.reserve(stock, 5)
					buyer.RollbackTo(savepoint)
					write(buyer)
					c.dropLocks()
					c.commitReservation(stock, 1)
					c.expectCode(buyer.tryCommit(), expectedCode)
					expectEqual(c, "stock", c.read(3, stock), stockCount-1)
				})
			})
		}
	}
}

func TestGrantThatNeedsARestockMovesTheSnapshot(t *testing.T) {
	for _, initial := range []int64{0, absent} {
		for _, gateway := range []clusterid.NodeID{2, 4} {
			runCluster(t, nil, func(c *testCluster) {
				stock, delivery := newKey(partitionA, "stock"), newKey(partitionB, "delivery")
				c.begin(3).put(stock, initial).commit()
				buyer := c.begin(gateway)
				buyer.get(newKey(partitionA, "other"))
				time.Sleep(2 * maxOffset)
				c.begin(3).put(stock, 5).put(delivery, 5).commit()
				expectEqual(c, "reservation", buyer.reserve(stock, 2), kv.EscrowApplied)
				expectEqual(c, "delivery", buyer.get(delivery), 5)
				expectEqual(c, "stock", buyer.get(stock), 3)
				buyer.commit()
			})
		}
	}
}

// Moving the snapshot would cost every buyer of a hot row a recheck of its reads.
func TestGrantThatIsValidAtTheSnapshotKeepsIt(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(3).put(stock, 5).commit()
		buyer := c.begin(3)
		snapshot := buyer.ReadTimestamp()
		c.commitReservation(stock, 1)
		buyer.reserve(stock, 1)
		expectEqual(c, "snapshot", buyer.ReadTimestamp(), snapshot)
		buyer.commit()
	})
}
