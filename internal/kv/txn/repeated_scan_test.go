package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var (
	cartSpan                    = kvkey.PrefixSpan(newKey(partitionB, "cart"))
	firstCartKey, secondCartKey = newKey(partitionB, "cart1"), newKey(partitionB, "cart2")
)

// scanKeys is a statement that reads the schema version, as one of SQL does, and returns the keys of a short span.
func (c *client) scanKeys(span kvkey.Span, options kv.ReadOptions) (keys [][]byte) {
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

// beginWithKeptPage starts a block whose first statement has scanned cartSpan, and has learned to keep its page.
func (c *testCluster) beginWithKeptPage() *client {
	shopper := c.beginWithProfile(3, new(kv.StatementProfile))
	trainPredictor(&shopper.options.Profile.RepeatedScan)
	shopper.options.Profile.RepeatedColumns.Store(uint64(kvrow.AllColumns))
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

func TestOnlyTheLockingScanOfARepeatedSpanLocks(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		shopper := c.beginWithKeptPage()
		expectEqual(c, "lock count after the first scan", c.countLocks(2), 0)
		shopper.scanKeys(cartSpan, kv.ReadOptions{Lock: kv.LockWait})
		_, err := c.begin(1).tryGet(firstCartKey, kv.ReadOptions{Lock: kv.LockNoWait})
		c.expectCode(err, "55P03")
		shopper.commit()
	})
}

func TestReusedPageShowsOwnWrites(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		c.setRoundTrip(3, 2, zoneRoundTrip)
		shopper := c.beginWithKeptPage().put(firstCartKey, absent).put(secondCartKey, 1)
		var keys [][]byte
		expectEqual(c, "duration", measureDuration(func() { keys = shopper.scanKeys(cartSpan, kv.ReadOptions{}) }), 0)
		if len(keys) != 1 || string(keys[0]) != string(secondCartKey) {
			c.Errorf("keys %q, expected only %q", keys, secondCartKey)
		}
	})
}

func TestS7ReusedPageIsValidated(t *testing.T) {
	runWithCart(t, func(c *testCluster) {
		shopper := c.beginWithKeptPage()
		shopper.put(shopper.scanKeys(cartSpan, kv.ReadOptions{})[0], absent)
		c.begin(1).put(secondCartKey, 1).commit()
		c.expectCode(shopper.tryCommit(), "40001")
	})
}
