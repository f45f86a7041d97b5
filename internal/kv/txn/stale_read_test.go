package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// setReadReplicas replaces the topology, because the nodes are reading the old one.
func (c *testCluster) setReadReplicas(group clusterid.GroupID, nodes ...clusterid.NodeID) {
	changed := newTopology()
	changed.Groups[group].ReadReplicas = nodes
	c.topologyAfterPlanning.Store(changed)
}

func TestBoundedStaleReadAsksALaggingReplicaOnce(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const roundTrip = 2 * time.Millisecond
		key := newKey(partitionA, "row")
		c.begin(1).put(key, 1).commit()
		c.setRoundTrip(4, 5, roundTrip)
		time.Sleep(time.Second)
		c.setReadReplicas(groupA, 4)

		reader := c.begin(5)
		reader.options.MaxStaleness = 5 * time.Second
		expectEqual(c, "wait", measureDuration(func() { expectEqual(c, "value", reader.get(key), 1) }), roundTrip)
	})
}

func TestS4StaleBatchRereadsWhatItsReplicasServedAtDifferentTimestamps(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		keys := [][]byte{newKey(partitionA, "first"), newKey(partitionB, "second")}
		c.begin(1).put(keys[0], 1).put(keys[1], 1).commit()
		time.Sleep(time.Second)
		c.logs[groupA].setStalled(true, 4, 5)
		c.begin(1).put(keys[0], 2).put(keys[1], 2).commit()
		time.Sleep(time.Second)

		reader, rows := c.begin(5), make([]kvrow.Row, len(keys))
		reader.options.MaxStaleness = 5 * time.Second
		c.expectCode(reader.runStatement(func() error {
			return reader.Get(c.Context(), keys, kv.ReadOptions{Columns: valueColumn.Set()}, rows)
		}), "")
		expectEqual(c, "row of the lagging group", getValue(rows[0]), 1)
		expectEqual(c, "row of the other group", getValue(rows[1]), 1)
	})
}
