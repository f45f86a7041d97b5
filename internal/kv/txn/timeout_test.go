package txn_test

import (
	"context"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestLockingReadTimesOutWhileTheGlobalLogStalls(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		defer cancel()
		keys := [][]byte{newKey(kvkey.UnleasedGlobal, "price"), newKey(partitionA, "row")}
		retrier := c.begin(2)
		retrier.get(keys[1])
		c.begin(1).put(keys[1], 1).commit()
		c.expectCode(retrier.tryPut(keys[1], 2), "40001")
		retrier.Rollback()
		c.logs[clusterid.GlobalGroup].setHoldsCommits(true)
		time.Sleep(time.Second)

		// The retry locks the regional key of its batch, but not the global one.
		retried := startOperation(func() error { return retrier.beginNext().Get(ctx, keys, kv.ReadOptions{}, make([]kvrow.Row, 2)) })
		c.expectCode(c.begin(1).Get(ctx, keys[:1], kv.ReadOptions{Lock: kv.LockWait}, make([]kvrow.Row, 1)), "58R01")
		c.expectCode(<-retried, "58R01")
	})
}

func TestLockWaitDoesNotConsumeTheUnavailableTimeout(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(partitionA, "row")
		c.begin(1).put(key, 1)
		c.logs[groupA].hasLease.Store(false)
		locked := startOperation(func() error { return c.begin(3).tryPut(key, 2) })
		time.Sleep(10 * time.Millisecond)
		c.logs[groupA].hasLease.Store(true)
		time.Sleep(10 * time.Second)
		c.logs[groupA].changeLeader(2)
		c.expectCode(<-locked, "")
	})
}

func TestGlobalCommitReportsLockTimeout(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(kvkey.UnleasedGlobal, "price")
		holder, writer := c.begin(1).put(key, 1), c.begin(2)
		writer.BeginStatement(kv.StatementOptions{LockTimeout: time.Second})
		c.expectCode(writer.Put(key, newRow(2), kvrow.AllColumns), "")
		c.expectCode(writer.tryCommit(), "55P03")
		holder.commit()
		time.Sleep(time.Second)
		expectEqual(c, "price", c.read(2, key), 1)
	})
}

func TestFailureDetectionCountsAgainstTheUnavailableTimeout(t *testing.T) {
	const timeout = 5 * time.Second
	key := newKey(partitionA, "row")
	statements := map[string]func(*client) error{
		"exclusive": func(writer *client) error { return writer.tryPut(key, 1) },
		"escrow": func(writer *client) error {
			_, err := writer.Add(writer.cluster.Context(), &kv.Escrow{Key: key, Delta: newRow(1)})
			return err
		},
	}
	for name, runStatement := range statements {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nil, func(c *testCluster) {
				writer := c.begin(3).put(newKey(partitionA, "other"), 1)
				c.isolate(1)
				if elapsed := measureDuration(func() { c.expectCode(runStatement(writer), "58R01") }); elapsed > timeout {
					c.Errorf("58R01 after %v, expected at most %v", elapsed, timeout)
				}
			})
		})
	}
}

func TestWaitForACutOffRegionReleasesTheLocksInOthers(t *testing.T) {
	const maxOutage = 3 * time.Second
	localKey, remoteKey := newKey(partitionA, "row"), newKey(partitionW, "row")
	for name, waitForRegion := range map[string]func(*client) error{
		"statement": func(holder *client) error { return holder.tryPut(remoteKey, 1) },
		"commit":    (*client).tryCommit,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nil, func(c *testCluster) {
				holder := c.begin(3).put(localKey, 1).put(newKey(partitionW, "other"), 1)
				c.isolate(4)
				c.isolate(5)
				refused := startOperation(func() error { return waitForRegion(holder) })
				if elapsed := measureDuration(func() { c.begin(3).put(localKey, 2).Rollback() }); elapsed > maxOutage {
					c.Errorf("waited %v for the local row, expected at most %v", elapsed, maxOutage)
				}
				c.expectCode(<-refused, "58R01")
			})
		})
	}
}

// The first leader fails after longer than the timeout, while the write waits for a read lease or for a lock.
func TestOnlyTheLeaseWaitOfAFailedGlobalCommitConsumesTheUnavailableTimeout(t *testing.T) {
	for name, expectedCode := range map[string]string{"lease": "58R01", "lock": ""} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nil, func(c *testCluster) {
				price, log := newKey(kvkey.LeasedGlobal, "price"), c.logs[clusterid.GlobalGroup]
				c.begin(1).put(price, 1).commit()
				time.Sleep(time.Second)
				leader := clusterid.NodeID(log.leader.Load())
				if name == "lease" {
					log.setStalled(true, 5)
				} else {
					c.begin(1).put(price, 3)
				}
				writer := c.begin(4)
				writer.BeginStatement(kv.StatementOptions{UnavailableTimeout: 1500 * time.Millisecond})
				c.expectCode(writer.Put(price, newRow(2), kvrow.AllColumns), "")
				committed := startOperation(writer.tryCommit)
				time.Sleep(1900 * time.Millisecond)
				c.isolate(leader)
				log.changeLeader(1)
				c.expectCode(<-committed, expectedCode)
				expectEqual(c, "whether the price has changed", c.read(1, price) == 2, expectedCode == "")
			})
		})
	}
}
