package txn_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
)

const (
	east clusterid.RegionID = 1
	west clusterid.RegionID = 2
	// newGroup has no replica and no log, so its witnesses never report.
	newGroup clusterid.GroupID = 5
)

// runExportingCluster is runCluster with k = 1. Each read replica is also a witness, which reports what it has
// applied. A third region has only a voter of the global group, which does not run.
func runExportingCluster(t *testing.T, test func(*testCluster)) {
	runCluster(t, nil, func(c *testCluster) {
		records := []topology.Record{
			&topology.Region{ID: 3, Name: "south"}, &topology.Node{ID: nodeCount + 1, Region: 3},
			&topology.Group{ID: clusterid.GlobalGroup, Version: 1, Voters: []clusterid.NodeID{3, 4, nodeCount + 1}},
			&topology.ExportPolicy{Region: east, ToleratedLosses: 1, EnforcedLosses: 1},
			&topology.ExportPolicy{Region: west, ToleratedLosses: 1, EnforcedLosses: 1},
		}
		for _, entry := range c.topology.Directory {
			group := c.topology.Groups[entry.Group].Edit()
			group.Witnesses = group.ReadReplicas
			records = append(records, group, &topology.Partition{ID: group.Partition, Entries: []topology.DirectoryEntry{entry}})
		}
		for _, node := range c.nodes {
			node.view.Store(c.topology.Merge(records...))
		}
		ctx, cancel := context.WithCancel(context.Background())
		var reporter sync.WaitGroup
		defer reporter.Wait()
		defer cancel()
		reporter.Go(func() {
			for ctx.Err() == nil {
				c.reportWitnesses()
				time.Sleep(closeInterval)
			}
		})
		time.Sleep(time.Second)
		test(c)
	})
}

func (n *testNode) mergeTopology(records ...topology.Record) {
	if view := n.view.Load(); view != nil {
		n.view.Store(view.Merge(records...))
	}
}

func (c *testCluster) reportWitnesses() {
	for group, log := range c.logs {
		for _, node := range c.topology.Groups[group].ReadReplicas {
			var closed hlc.Timestamp
			log.update(func() { closed = log.entries[max(log.applied[node]-1, 0)].closed })
			c.nodes[node].host.ReportWitnessSync([]witness.Progress{{Group: group, Closed: closed}})
		}
	}
}

// setExportStalled stops or resumes the log of group at all its witnesses.
func (c *testCluster) setExportStalled(group clusterid.GroupID, isStalled bool) {
	c.logs[group].setStalled(isStalled, c.topology.Groups[group].ReadReplicas...)
}

// getView returns the topology of the global leader.
func (c *testCluster) getView() *topology.Topology { return c.nodes[3].view.Load() }

func (c *testCluster) beginTopologyChange(records ...topology.Record) *client {
	c.Helper()
	writer := c.begin(3)
	for _, record := range records {
		_, err := writer.tryGet(record.GetKey(), kv.ReadOptions{})
		c.expectCode(err, "")
		c.expectCode(writer.Put(record.GetKey(), topology.EncodeRow(record), kvrow.AllColumns), "")
	}
	return writer
}

func (c *testCluster) commitRecords(records ...topology.Record) {
	c.Helper()
	c.beginTopologyChange(records...).commit()
}

func (c *testCluster) setExportState(id clusterid.GroupID, state topology.ExportState) {
	c.Helper()
	group := &topology.Group{ID: id, Version: 1, Partition: partitionA, Voters: []clusterid.NodeID{1}, Witnesses: []clusterid.NodeID{4}}
	if known := c.getView().Groups[id]; known != nil {
		group = known.Edit()
	}
	group.ExportState = state
	c.commitRecords(group)
}

// excludeGroup makes a group one of rows with read_replicas = 0. Its keys stay as they are.
func (c *testCluster) excludeGroup(id clusterid.GroupID) {
	c.Helper()
	group := c.getView().Groups[id].Edit()
	group.Partition.Class, group.ExportState = 0, topology.Unexported
	c.commitRecords(group)
}

// storeRecoveryPoint recovers a fenced group to the logged frontier of its region.
func (c *testCluster) storeRecoveryPoint(group clusterid.GroupID) {
	c.Helper()
	leader := c.nodes[3]
	kept := leader.host.GetLoggedFrontier(c.getView().Groups[group].Partition.Home)
	c.commitRecords(&topology.RecoveryPoint{Group: group, Timestamp: kept, DiscardedThrough: leader.clock.Now()})
}

// expectWaiting checks that an operation of startOperation lasts for at least duration from now.
func (c *testCluster) expectWaiting(result chan error, duration time.Duration) {
	c.Helper()
	time.Sleep(duration)
	if len(result) > 0 {
		c.Errorf("the operation ended within %v, expected it to wait", duration)
	}
}
