package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/storage/wal"
)

// clearCeiling leaves a stopped node without a ceiling, as a log of format version 3 is.
func (c *cluster) clearCeiling(id clusterid.NodeID) {
	log, err := wal.Open(wal.Options{FS: c.nodes[id].disk, Directory: "/wal", SegmentSize: 32 << 10},
		func(wal.Position, []byte) error { return nil })
	c.requireNoError(err)
	var writer logWriter
	writer.addRecord(new(ceilingRecord))
	c.requireNoError(log.Append(writer.pending))
	c.requireNoError(log.Close())
}

// An idle group closes timestamps without log entries. The history compares each new leader with those.
func TestS24RestartedVotersWriteAboveClosedTimestamp(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(3) // Its ceiling stays low.
		time.Sleep(20 * time.Second)
		c.crash(1, 2)
		for _, node := range c.nodes {
			node.skew = -6 * time.Second
		}
		c.start()
		c.write(regionalGroup, 1, 10)
	})
}

func TestS24LeaderStopsAtTheCeilingOfAMajority(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for _, node := range c.nodes {
			node.syncDelay.Store(int64(10 * time.Second))
		}
		leader := c.getMachine(1, regionalGroup)
		c.waitUntil("the leader stops serving", 2*time.Second, func() bool { return !leader.read() })
		for _, node := range c.nodes {
			node.syncDelay.Store(0)
		}
		time.Sleep(10 * time.Second)
		c.write(regionalGroup, 1, 10)
	})
}
