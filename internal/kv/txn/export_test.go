package txn_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

var (
	keyInA, keyInB, keyInW = newKey(partitionA, "row"), newKey(partitionB, "row"), newKey(partitionW, "row")
	globalKey              = newKey(kvkey.LeasedGlobal, "row")
)

// expectCommitAfterExport checks that writer commits only once the export of stalled has resumed.
func (c *testCluster) expectCommitAfterExport(writer *client, stalled clusterid.GroupID) {
	c.Helper()
	committed := startOperation(writer.tryCommit)
	c.expectWaiting(committed, time.Second)
	c.setExportStalled(stalled, false)
	c.expectCode(<-committed, "")
}

// The global transaction reads, in A, one half of a local commit whose other half has not left the region.
func TestX1GlobalCommitWaitsForEveryGroupOfTheRegion(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		c.begin(1).put(keyInA, 1).put(keyInB, 1).commit()
		committedAt := c.nodes[1].clock.Now()
		copier := c.begin(4)
		c.expectCommitAfterExport(copier.put(keyInW, copier.get(keyInA)), groupB)
		logged := c.nodes[4].host.GetExports().Regions[east]
		expectEqual(c, "Required covers the local commit", logged.Required > committedAt, true)
		expectEqual(c, "the frontier covers Required", logged.Frontier >= logged.Required, true)
	})
}

func TestX1NewGroupCountsAboveItsAssignment(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportState(newGroup, topology.AwaitingExport)
		c.begin(4).put(keyInA, 1).commit()
		before := c.nodes[3].clock.Now()
		c.setExportState(newGroup, topology.Exported)
		after := c.nodes[3].clock.Now()
		c.setExportState(newGroup, topology.Exported)
		time.Sleep(2 * protocol.FlushDelay)
		c.logs[clusterid.GlobalGroup].restore(5)
		logged := c.nodes[5].host.GetExports()
		assignedAt := logged.EmptyThrough[newGroup]
		expectEqual(c, "the assignment has the timestamp of its commit", before < assignedAt && assignedAt < after, true)
		expectEqual(c, "frontier", logged.Regions[east].Frontier, assignedAt)
	})
}

// The commit needs no prepare in A: its two holds were logged there, the first before the export stalled.
func TestX2CommitWaitsForItsLastHold(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		other := newKey(partitionA, "other")
		c.begin(1).put(keyInA, 5).put(other, 5).commit()
		buyer := c.begin(4)
		buyer.reserve(keyInA, 1)
		time.Sleep(wanRoundTrip)
		c.setExportStalled(groupA, true)
		buyer.reserve(other, 1)
		c.expectCommitAfterExport(buyer, groupA)
	})
}

func (c *testCluster) beginBulkWrite(partition kvkey.Partition) *client {
	writer := c.begin(1)
	for i := range 200 {
		writer.put(newKey(partition, strconv.Itoa(i)), 1)
	}
	expectEqual(c, "protocol of a bulk write", writer.PredictCommit(), kv.GlobalCommit)
	return writer
}

func TestX2BulkCommitWaitsForItsChunks(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		writer := c.beginBulkWrite(partitionA)
		c.setExportStalled(groupA, true)
		c.expectCommitAfterExport(writer, groupA)
	})
}

func (l *scriptedLog) countBytes() (byteCount int) {
	l.update(func() {
		for _, entry := range l.entries {
			byteCount += len(entry.data)
		}
	})
	return byteCount
}

func TestBulkWritePausesWhileTheExportLags(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		writer := c.beginBulkWrite(partitionA)
		c.setExportStalled(groupA, true)
		time.Sleep(300 * time.Millisecond)
		committed := startOperation(writer.tryCommit)
		c.expectWaiting(committed, time.Second)
		expectEqual(c, "bytes in the log", c.logs[groupA].countBytes(), 0)
		c.setExportStalled(groupA, false)
		c.expectCode(<-committed, "")
	})
}

func TestX2WaitingCommitHasNoGlobalLockOrAnnouncement(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupW, true)
		waiting := c.begin(4).put(keyInW, 1)
		c.expectCode(waiting.Put(globalKey, newRow(1), kvrow.AllColumns), "")
		committed := startOperation(waiting.tryCommit)
		time.Sleep(wanRoundTrip)
		duration := measureDuration(func() { c.begin(1).put(globalKey, 2).put(keyInA, 2).commit() })
		expectEqual(c, "the other commit did not wait", duration < 500*time.Millisecond, true)
		c.setExportStalled(groupW, false)
		c.expectCode(<-committed, "")
		expectEqual(c, "global row", c.read(1, globalKey), 1)
	})
}

// The watermark of B would let A drop the outcome, which a replay of B's exported log still needs.
func TestX2WatermarkWaitsButPinsDoNot(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		stalledAt := c.nodes[2].clock.Now()
		c.begin(1).put(keyInA, 1).put(keyInB, 1).commit()
		reader := c.begin(2)
		defer reader.Rollback()
		c.expectCode(reader.runStatement(func() error { return reader.RequireSnapshot(c.Context(), kv.PinnedSnapshot) }), "")
		time.Sleep(3 * time.Second)
		expectEqual(c, "the watermark passed the export", c.nodes[1].host.GetWatermarks()[groupB] > stalledAt, false)
		c.setExportStalled(groupB, false)
		time.Sleep(3 * time.Second)
		watermark := c.nodes[1].host.GetWatermarks()[groupB]
		expectEqual(c, "the watermark followed the export", watermark > stalledAt, true)
		expectEqual(c, "Required covers it", c.nodes[1].host.GetExports().Regions[east].Required >= watermark, true)
	})
}

// The transaction stands for the directory update after a move, or for the publication of an index.
func TestX2PublicationWaitsForEarlierWork(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupW, true)
		c.begin(4).put(keyInW, 1).commit()
		publisher := c.begin(1).put(globalKey, 1)
		publisher.RequireExport(west, 0)
		c.expectCommitAfterExport(publisher, groupW)
	})
}

func TestX2StalledFrontierAbortsOnlyTheCommitsOfItsRegion(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.begin(4).put(keyInW, 5).commit()
		c.setExportStalled(groupW, true)
		writer := c.begin(1).put(keyInA, 1).put(keyInW, 1)
		var err error
		duration := measureDuration(func() { err = writer.tryCommit() })
		c.expectCode(err, "58R01")
		expectEqual(c, "the error names the region", err != nil && strings.HasPrefix(err.Error(), `region "west"`), true)
		expectEqual(c, "the commit ended within its timeout", duration <= 5*time.Second, true)

		buyer := c.begin(1)
		reserved := startOperation(func() error {
			buyer.BeginStatement(kv.StatementOptions{})
			_, err := buyer.Add(c.Context(), &kv.Escrow{Key: keyInW, Delta: newRow(-1)})
			return err
		})
		c.begin(1).put(keyInB, 1).put(globalKey, 1).commit()
		c.begin(4).put(keyInW, c.read(4, keyInW)+1).commit()
		c.expectCode(<-reserved, "58R01")
		c.expectNothingPending()
		expectEqual(c, "row in A", c.read(1, keyInA), absent)
		expectEqual(c, "row in W", c.read(4, keyInW), 6)
	})
}

func TestX2CommitOutlastsAStallAndAChangeOfTheGlobalLeader(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupW, true)
		committed := startOperation(c.begin(1).put(keyInW, 1).tryCommit)
		time.Sleep(500 * time.Millisecond)
		c.logs[clusterid.GlobalGroup].changeLeader(4)
		c.expectWaiting(committed, 2500*time.Millisecond)
		c.setExportStalled(groupW, false)
		c.expectCode(<-committed, "")
	})
}

func TestX2CommitWaitsForAGroupThatItsGatewayTookForExcluded(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.excludeGroup(groupA)
		writer := c.begin(4).put(keyInA, 1)
		c.logs[clusterid.GlobalGroup].setStalled(true, 4)
		c.commitRecords(&topology.ExportPolicy{Region: east, Version: 1, ExportsAll: true, EnforcedLosses: 1})
		c.setExportState(groupA, topology.Exported)
		c.setExportStalled(groupA, true)
		committed := startOperation(writer.tryCommit)
		time.Sleep(time.Second)
		c.logs[clusterid.GlobalGroup].setStalled(false, 4)
		c.expectWaiting(committed, time.Second)
		c.setExportStalled(groupA, false)
		c.expectCode(<-committed, "")
	})
}

func TestX4CommitIsAcknowledgedOnlyOnceTheGatewayHasItsRecord(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(4).put(newKey(kvkey.UnleasedGlobal, "sequence"), 1)
		c.logs[clusterid.GlobalGroup].setStalled(true, 4)
		committed := startOperation(writer.tryCommit)
		c.expectWaiting(committed, time.Second)
		c.logs[clusterid.GlobalGroup].setStalled(false, 4)
		c.expectCode(<-committed, "")
	})
}

func TestX4ForwardedStatementWaitsForTheReservationsOfItsGateway(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.nodes[4].gateway.SetForwardHandler(func(_ context.Context, _ kv.ForwardOrigin, request []byte) kv.ForwardResult {
			return kv.ForwardResult{Response: request}
		})
		c.logs[clusterid.GlobalGroup].setStalled(true, 4)
		c.begin(1).put(newKey(kvkey.UnleasedGlobal, "sequence"), 1).commit()
		forwarded := startOperation(func() error {
			_, err := c.nodes[1].gateway.Forward(c.Context(), &kv.ForwardError{Key: keyInW}, kv.StatementOptions{},
				func() []byte { return []byte("a reserved value") })
			return err
		})
		c.expectWaiting(forwarded, time.Second)
		c.logs[clusterid.GlobalGroup].setStalled(false, 4)
		c.expectCode(<-forwarded, "")
	})
}

func TestX5FenceFreezesTheFrontierUntilItsRecoveryPointIsStored(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		stalledAt := c.nodes[2].clock.Now()
		c.begin(1).put(keyInA, 1).put(keyInB, 1).commit()
		time.Sleep(2 * time.Second) // The watermarks of both groups are queued.
		c.commitRecords(&topology.GroupFence{Group: groupB, Version: 1})
		time.Sleep(time.Second)
		logged := c.nodes[5].host.GetExports().Regions[east]
		expectEqual(c, "the frontier or Required passed the export", max(logged.Frontier, logged.Required) > stalledAt, false)
		c.storeRecoveryPoint(groupB)
		c.begin(4).put(keyInA, 2).commit()
		time.Sleep(3 * time.Second)
		expectEqual(c, "the fenced group has a later watermark", c.nodes[5].host.GetWatermarks()[groupB] > stalledAt, false)
	})
}

// Both commits wait at the global leader while B is recovered. Neither has B as a participant.
func TestX5QueuedCommitFailsIfItsTimestampIsDiscarded(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		workStartedAt := c.nodes[1].clock.Now()
		committed := startOperation(c.begin(4).put(keyInA, 1).tryCommit)
		publisher := c.begin(1).put(globalKey, 1)
		publisher.RequireExport(east, 0)
		published := startOperation(publisher.tryCommit)
		c.commitRecords(&topology.GroupFence{Group: groupB, Version: 1})
		c.storeRecoveryPoint(groupB)
		c.expectCode(<-committed, "40001")
		c.expectCode(<-published, "58R01")

		publisher = c.begin(1).put(globalKey, 1)
		publisher.RequireExport(east, workStartedAt)
		c.expectCode(publisher.tryCommit(), "58R01")
	})
}

func TestX6CommitWaitsForNoExcludedGroupAndNoRegionWithoutToleratedLosses(t *testing.T) {
	runExportingCluster(t, func(c *testCluster) {
		c.setExportStalled(groupB, true)
		c.setExportStalled(groupW, true)
		c.excludeGroup(groupA)
		c.commitRecords(&topology.ExportPolicy{Region: west, Version: 1})
		time.Sleep(2 * time.Second)
		c.begin(4).put(keyInA, 1).put(keyInW, 1).commit()
		logged := c.nodes[4].host.GetExports().Regions[west]
		expectEqual(c, "a recovery can tell that the commit was not exported", logged.Required > logged.Frontier, true)
	})
}
