package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
)

func (c *testCluster) beginDurable(node clusterid.NodeID) *client {
	durable := c.begin(node)
	durable.RequireRegionDurability()
	return durable
}

func TestDurableCommitTakesOneRoundTrip(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.beginDurable(1).put(keyInA, 1).commit() // It opens the connections.
		duration := measureDuration(c.beginDurable(1).put(keyInA, 2).put(keyInB, 2).commit)
		if duration < wanRoundTrip || duration > wanRoundTrip+50*time.Millisecond {
			t.Errorf("the commit took %v, expected %v plus at most 50ms", duration, wanRoundTrip)
		}
	})
}

func TestDurableCommitWaitsWithoutLocks(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		committed := startOperation(c.beginDurable(1).put(keyInA, 1).tryCommit)
		c.expectWaiting(committed, 4*time.Second) // It outlasts its first subscription.
		c.expectNothingPending()
		expectEqual(c, "row", c.read(2, keyInA), 1)
		c.setExportStalled(groupB, false)
		c.expectCode(<-committed, "")

		c.setExportStalled(groupB, true)
		c.expectCode(c.beginDurable(1).put(keyInA, 2).tryCommit(), "40003")
	})
}

func TestDurableCommitIsRefusedWithoutAFrontier(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.expectCode(c.beginDurable(1).put(globalKey, 1).tryCommit(), "55000")
	})
	runExportingCluster(t, func(c *testCluster) {
		c.setExportState(groupB, topology.Unexported)
		c.commitRecords(&topology.ExportPolicy{Region: west, Version: 1})
		copier := c.beginDurable(1)
		c.expectCode(copier.put(keyInA, copier.get(keyInB)+5).tryCommit(), "55000")
		c.expectCode(c.beginDurable(1).put(keyInA, 1).put(keyInW, 1).tryCommit(), "55000")
		expectEqual(c, "row", c.read(1, keyInA), absent)
	})
}

func TestDurableCommitIsUnknownIfItsGroupStopsExporting(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupA, true)
		committed := startOperation(c.beginDurable(1).put(keyInA, 1).tryCommit)
		time.Sleep(wanRoundTrip)
		c.setExportState(groupA, topology.Unexported)
		c.expectCode(<-committed, "40003")
	})
}

// Node 2 stops receiving the global log, and so does not learn of a group whose commits its own may have read.
func TestX1GatewayThatLacksAGroupAcknowledgesNoDurableCommit(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.logs[clusterid.GlobalGroup].setStalled(true, 2)
		c.setExportState(newGroup, topology.Exported)
		c.expectCode(c.beginDurable(2).put(keyInA, 1).tryCommit(), "40003")
	})
}

func TestX5DiscardedDurableCommitIsNotAcknowledged(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupA, true)
		committed := startOperation(c.beginDurable(1).put(keyInA, 1).tryCommit)
		time.Sleep(wanRoundTrip)
		reader := c.beginDurable(2)
		expectEqual(c, "row", reader.get(keyInA), 1)
		read := startOperation(reader.tryCommit)
		c.commitRecords(&topology.GroupFence{Group: groupA, Version: 1})
		c.expectWaiting(committed, time.Second)
		c.storeRecoveryPoint(groupA)
		c.expectCode(<-committed, "40003")
		c.expectCode(<-read, "40001")
	})
}

func TestDurableQueryWaitsOnlyForUnexportedChanges(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.begin(1).put(keyInB, 1).commit()
		time.Sleep(time.Second)
		c.setExportStalled(groupA, true)
		c.begin(1).put(keyInA, 1).commit()
		beginQuery := func(key []byte) *client {
			reader := c.beginDurable(2)
			expectEqual(c, "row", reader.get(key), 1)
			return reader
		}
		expectEqual(c, "duration for an exported row", measureDuration(beginQuery(keyInB).commit), 0)
		c.expectCode(beginQuery(keyInA).tryCommit(), "58R01")
		time.Sleep(protocol.FlushDelay) // The row no longer has its timestamp.
		c.expectCommitAfterExport(beginQuery(keyInA), groupA)
	})
}
