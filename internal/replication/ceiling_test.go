package replication

import (
	"testing"
	"time"
)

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
