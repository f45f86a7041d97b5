package replication

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// countClosedTimestamps returns how many closed timestamps reach the replica on node within a second.
func (c *cluster) countClosedTimestamps(node clusterid.NodeID) int {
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
		expectInterval := func(node clusterid.NodeID, interval time.Duration) {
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

		c.getMachine(4, regionalGroup).group.NoteRead()
		c.nodes[1].isBusy.Store(true)
		time.Sleep(wanRoundTrip)
		expectInterval(4, busyReadCloseInterval)
	})
}

func TestManyReplicasWithReadersGetShipmentsAtTheBusyInterval(t *testing.T) {
	runCluster(t, 1, []int{3, 2, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4, 5, 6)
		time.Sleep(time.Second)
		for _, node := range []clusterid.NodeID{4, 5, 6} {
			c.getMachine(node, regionalGroup).group.NoteRead()
		}
		time.Sleep(500 * time.Millisecond)
		if count, expected := c.countClosedTimestamps(4), int(time.Second/busyReadCloseInterval); count < expected-1 || count > expected+1 {
			t.Errorf("node 4 got %d closed timestamps in a second, expected %d", count, expected)
		}
	})
}

func TestShipmentCarriesTheClosedTimestampOfItsOwnBatch(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		const syncDelay, pollInterval = time.Millisecond, 100 * time.Microsecond
		c.createGroup(regionalGroup, threeVoters, 4)
		c.write(regionalGroup, 1, 10)
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(syncDelay))
			n.isBusy.Store(true)
		}
		replica, leader := c.getMachine(4, regionalGroup), c.getMachine(1, regionalGroup)
		replica.group.NoteRead()
		var writers sync.WaitGroup
		for range 1000 {
			writers.Go(func() { leader.write(10, time.Second) })
			time.Sleep(time.Millisecond)
		}
		lowestLag := time.Hour
		for range 2 * busyReadCloseInterval / pollInterval {
			lowestLag = min(lowestLag, replica.getClosedLag())
			time.Sleep(pollInterval)
		}
		writers.Wait()
		if expected := wanRoundTrip/2 + 3*syncDelay; lowestLag > expected {
			t.Errorf("the lowest lag is %v, expected at most %v", lowestLag, expected)
		}
	})
}
