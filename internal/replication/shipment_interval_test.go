package replication

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// countClosedTimestamps returns how many closed timestamps reach the replica on node within a second.
func (c *cluster) countClosedTimestamps(node kv.NodeID) int {
	seen := map[hlc.Timestamp]bool{}
	for range 1000 {
		_, closed := c.getMachine(node, regionalGroup).getProgress()
		seen[closed] = true
		time.Sleep(time.Millisecond)
	}
	return len(seen)
}

func TestEachReadReplicaGetsShipmentsAtTheIntervalThatItNeeds(t *testing.T) {
	runCluster(t, 1, []int{3, 2}, func(t *testing.T, c *cluster) {
		expectInterval := func(node kv.NodeID, interval time.Duration) {
			t.Helper()
			count, expected := c.countClosedTimestamps(node), int(time.Second/interval)
			if count < expected-1 || count > expected+1 {
				t.Errorf("node %d got %d closed timestamps in a second, expected %d", node, count, expected)
			}
		}
		c.createGroup(regionalGroup, threeVoters, 4, 5)
		time.Sleep(2 * activityRetentionDuration)
		expectInterval(4, idleCloseInterval)

		c.getMachine(4, regionalGroup).group.NoteRead()
		time.Sleep(500 * time.Millisecond)
		expectInterval(4, readCloseInterval)
		expectInterval(5, idleCloseInterval)

		c.write(regionalGroup, 1, 10)
		time.Sleep(wanRoundTrip)
		expectInterval(5, writeCloseInterval)
	})
}
