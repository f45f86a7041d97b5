package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/topology"
	"regionsql/internal/transport/transporttest"
)

// runFourWitnesses has voters 1 to 3, and witnesses 4 to 7 in the order of their distance. Nodes 4 and 5 share a region.
func runFourWitnesses(t *testing.T, test func(*testing.T, *cluster)) {
	runCluster(t, 1, []int{3, 2, 1, 1}, func(t *testing.T, c *cluster) {
		for _, voter := range threeVoters {
			c.network.SetRoundTrip(transporttest.GetHostName(voter), transporttest.GetHostName(6), wanRoundTrip+20*time.Millisecond)
			c.network.SetRoundTrip(transporttest.GetHostName(voter), transporttest.GetHostName(7), wanRoundTrip+40*time.Millisecond)
		}
		c.createGroup(regionalGroup, threeVoters)
		c.placeWitnesses(7, 4, 5, 6, 7)
		c.write(regionalGroup, 3, 100)
		c.waitForReports(4, 5, 6, 7)
		test(t, c)
	})
}

// expectWitnessIntervals writes to the group, and then measures the time between the syncs of each witness.
func (c *cluster) expectWitnessIntervals(expected map[clusterid.NodeID]time.Duration) {
	c.t.Helper()
	c.write(regionalGroup, 1, 100)
	time.Sleep(time.Second)
	initialCounts := map[clusterid.NodeID]uint64{}
	for node := range expected {
		initialCounts[node] = c.nodes[node].manager.GetWitnessStatistics().SyncCount
	}
	time.Sleep(time.Second)
	for node, interval := range expected {
		count := int(c.nodes[node].manager.GetWitnessStatistics().SyncCount - initialCounts[node])
		if expectedCount := int(time.Second / interval); count < expectedCount-1 || count > expectedCount+1 {
			c.t.Errorf("witness %d synced %d times in a second, expected %d", node, count, expectedCount)
		}
	}
}

const (
	primaryInterval = shipping.WitnessInterval
	// Without a global log, a backup witness syncs at every second call of ScheduleDeferredReports.
	backupInterval = 2 * idleCloseInterval
)

func TestBackupWitnessReplacesAnUnreachablePrimary(t *testing.T) {
	runFourWitnesses(t, func(t *testing.T, c *cluster) {
		c.expectWitnessIntervals(map[clusterid.NodeID]time.Duration{
			4: primaryInterval, 5: primaryInterval, 6: backupInterval, 7: backupInterval,
		})
		c.isolate(4, 5)
		c.write(regionalGroup, 1, 100)
		c.requireThroughout("a backup witness reports", 2*time.Second, func() bool {
			return time.Since(time.Unix(0, c.nodes[6].witnessedClosed.Load())) <= wanRoundTrip+idleCloseInterval+backupInterval
		})
		c.expectWitnessIntervals(map[clusterid.NodeID]time.Duration{6: primaryInterval, 7: primaryInterval})
		c.requireRecoverable()
	})
}

func TestPrimaryWitnessesCoverTheEnforcedRegionsWithOneSpare(t *testing.T) {
	runFourWitnesses(t, func(t *testing.T, c *cluster) {
		c.topology = c.topology.Merge(&topology.ExportPolicy{Region: 1, Version: 1, ToleratedLosses: 2, EnforcedLosses: 2})
		c.placeWitnesses(7, 4, 5, 6, 7)
		c.expectWitnessIntervals(map[clusterid.NodeID]time.Duration{4: primaryInterval, 6: primaryInterval, 7: primaryInterval})
	})
}

func TestWitnessInTheRegionOfTheGlobalLeaderIsPrimary(t *testing.T) {
	runFourWitnesses(t, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, []clusterid.NodeID{7})
		c.waitUntil("witness 6 is the only backup", 2*time.Second, func() (isChosen bool) {
			c.inspectGroup(1, regionalGroup, func(g *Group) {
				backups := g.chooseBackupWitnesses()
				isChosen = len(backups) == 1 && backups[0] == 6
			})
			return isChosen
		})
	})
}

func TestNoEntryBatchIsDeferredBeforeVersion6(t *testing.T) {
	runFourWitnesses(t, func(t *testing.T, c *cluster) {
		c.activateVersion(clusterversion.First)
		c.placeWitnesses(7, 4, 5, 6, 7)
		c.expectWitnessIntervals(map[clusterid.NodeID]time.Duration{4: primaryInterval, 6: idleCloseInterval})
	})
}

func TestLargeEntriesDoNotWaitForTheIntervalOfABackupWitness(t *testing.T) {
	runFourWitnesses(t, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		for range 10 {
			c.write(regionalGroup, 1, 40<<10)
			expected := c.getStatus(1, regionalGroup).CommittedIndex
			c.waitUntil("the entry arrives", wanRoundTrip/2+10*time.Millisecond+primaryInterval+5*time.Millisecond, func() bool {
				return c.nodes[6].manager.witnessStore.GetAcceptedRange(regionalGroup).LastIndex >= expected
			})
		}
	})
}
