package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

var (
	cartSpan                    = kv.PrefixSpan(newKey(partitionB, "cart"))
	firstCartKey, secondCartKey = newKey(partitionB, "cart1"), newKey(partitionB, "cart2")
)

// scanKeys is a statement that reads the schema version, as one of SQL does, and returns the keys of a short span.
func (c *client) scanKeys(span kv.Span, options kv.ReadOptions) (keys [][]byte) {
	c.cluster.Helper()
	scans := make([]kv.Scan, 1)
	c.cluster.expectCode(c.runStatement(func() error {
		if _, err := c.GetSchemaVersion(c.cluster.Context()); err != nil {
			return err
		}
		scans[0] = kv.Scan{Span: span}
		return c.Scan(c.cluster.Context(), scans, options)
	}), "")
	for _, pair := range scans[0].Pairs {
		keys = append(keys, pair.Key)
	}
	return keys
}

// beginWithEarlyLock starts a block whose first statement has scanned cartSpan, and has learned to lock it.
func (c *testCluster) beginWithEarlyLock() *client {
	shopper := c.beginWithProfile(3, new(kv.StatementProfile))
	trainPredictor(&shopper.options.Profile.RelockedScan)
	trainPredictor(&shopper.options.Profile.RepeatedScan)
	shopper.options.Profile.RepeatedColumns.Store(uint64(kv.AllColumns))
	shopper.options.Locks = kv.LocksAfterHolds
	expectEqual(c, "row count", len(shopper.scanKeys(cartSpan, kv.ReadOptions{})), 1)
	shopper.requireLocks()
	return shopper
}

func runWithCart(t *testing.T, test func(*testCluster)) {
	runCluster(t, nil, func(c *testCluster) {
		c.begin(2).put(firstCartKey, 1).commit()
		time.Sleep(closeInterval)
		test(c)
	})
}

func TestEarlyLockNeverWaitsAndALaterScanStillLocks(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		holder := c.begin(1).put(firstCartKey, 2)
		shopper := c.beginWithEarlyLock()
		holder.Rollback()
		shopper.scanKeys(cartSpan, kv.ReadOptions{Lock: kv.LockWait})
		_, err := holder.beginNext().tryGet(firstCartKey, kv.ReadOptions{Lock: kv.LockNoWait})
		c.expectCode(err, "55P03")
		shopper.commit()
	})
}

func TestUnusedEarlyLockIsUnlearned(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		shopper := c.beginWithEarlyLock()
		expectEqual(c, "lock count", c.countLocks(2), 1)
		shopper.Rollback()
		time.Sleep(closeInterval)
		shopper.beginNext().scanKeys(cartSpan, kv.ReadOptions{})
		expectEqual(c, "lock count of the next block", c.countLocks(2), 0)
	})
}

func TestReusedPageShowsOwnWrites(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		shopper := c.beginWithEarlyLock().put(firstCartKey, absent).put(secondCartKey, 1)
		keys := shopper.scanKeys(cartSpan, kv.ReadOptions{Lock: kv.LockWait})
		if len(keys) != 1 || string(keys[0]) != string(secondCartKey) {
			c.Errorf("keys %q, expected only %q", keys, secondCartKey)
		}
	})
}

func TestS7ReusedPageIsValidated(t *testing.T) {
	for name, interfere := range map[string]func(*testCluster){
		"inserted row": func(c *testCluster) { c.begin(1).put(secondCartKey, 1).commit() },
		"lost lock":    func(c *testCluster) { c.logs[groupB].changeLeader(1) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCart(t, func(c *testCluster) {
				shopper := c.beginWithEarlyLock()
				c.expectCode(shopper.Delete(shopper.scanKeys(cartSpan, kv.ReadOptions{Lock: kv.LockWait})[0]), "")
				interfere(c)
				c.expectCode(shopper.tryCommit(), "40001")
			})
		})
	}
}
