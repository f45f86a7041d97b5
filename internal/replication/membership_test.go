package replication

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
	"regionsql/internal/transport/transporttest"
)

func (c *cluster) waitForDestruction(group clusterid.GroupID, ids ...clusterid.NodeID) {
	c.t.Helper()
	c.waitUntil("the replicas are destroyed", 10*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id clusterid.NodeID) bool {
			stored, err := c.nodes[id].engine.ListGroups()
			return err != nil || slices.Contains(stored, group) || c.getMachine(id, group) != nil
		})
	})
}

func TestGroupMovesToOtherNodes(t *testing.T) {
	runRegionalGroup(t, 6, func(t *testing.T, c *cluster) {
		for _, voters := range [][]clusterid.NodeID{{4, 5, 6}, {1}, {2}, {3, 1, 2, 4, 5}, {1, 2, 3}} {
			c.dropFlushedEntries(c.listNodes()...)
			c.moveGroup(regionalGroup, voters)
			for range 100 {
				c.write(regionalGroup, 1, 10)
				time.Sleep(20 * time.Millisecond)
			}
			c.waitForPlacement(regionalGroup)
			c.waitForReplicas(regionalGroup, voters...)
			c.waitForDestruction(regionalGroup, slices.DeleteFunc(c.listNodes(), func(id clusterid.NodeID) bool { return slices.Contains(voters, id) })...)
		}
		c.moveGroup(regionalGroup, nil)
		c.waitForDestruction(regionalGroup, c.listNodes()...)
	})
}

func TestDeadVoterIsReplacedAndLearnsOfItsRemoval(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		c.crash(3)
		c.moveGroup(regionalGroup, []clusterid.NodeID{1, 2, 4})
		c.waitForPlacement(regionalGroup)
		c.start(3)
		c.waitForDestruction(regionalGroup, 3)
	})
}

func TestReadReplicaBecomesGlobalVoterWithoutStalling(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, []clusterid.NodeID{1})
		time.Sleep(3 * time.Second)
		c.moveGroup(clusterid.GlobalGroup, threeVoters)
		machine := c.getMachine(3, clusterid.GlobalGroup)
		c.requireThroughout("the log keeps arriving", 5*time.Second, func() bool { return machine.getClosedLag() < 3*wanRoundTrip })
		c.waitForPlacement(clusterid.GlobalGroup)
		if count := machine.installCount.Load(); count != 0 {
			t.Errorf("installed %d snapshots", count)
		}
	})
}

func TestGroupIsCreatedWithAMinorityDown(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.start(2)
		if _, err := c.nodes[2].manager.CollectMembers(t.Context(), threeVoters); err == nil {
			t.Fatal("collected members without a majority")
		}
		c.start(3)
		time.Sleep(2 * time.Second)
		members, err := c.nodes[2].manager.CollectMembers(t.Context(), threeVoters)
		c.requireNoError(err)
		c.histories[regionalGroup] = newHistory(t)
		c.publishPlacement(&topology.Group{ID: regionalGroup, Voters: threeVoters, InitialMembers: members})
		c.write(regionalGroup, 3, 10)
		c.start(1)
		c.waitForPlacement(regionalGroup)
	})
}

func TestInterruptedDestructionResumesAfterRestart(t *testing.T) {
	runCluster(t, 1, []int{4}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4)
		c.write(regionalGroup, 3, 10)
		c.waitForReplicas(regionalGroup, 4)
		c.dropFlushedEntries(4)
		c.crash(4) // leaves rows without Raft state, as a crash during the destruction of a voter does
		c.moveGroup(regionalGroup, threeVoters)
		c.start(4)
		c.waitForDestruction(regionalGroup, 4)
	})
}

// No entry follows the removal. A voter that forgot its commit would need the vote of the destroyed replica.
func TestRemovalOfAVoterSurvivesRestart(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		c.moveGroup(regionalGroup, []clusterid.NodeID{1, 2, 4})
		c.waitForPlacement(regionalGroup)
		c.waitForDestruction(regionalGroup, 3)
		c.crash(1, 2, 4)
		c.start(2, 4)
		c.write(regionalGroup, 1, 10)
	})
}

func TestMovedSingleVoterSurvivesRestart(t *testing.T) {
	runCluster(t, 1, []int{2}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []clusterid.NodeID{1})
		c.moveGroup(regionalGroup, []clusterid.NodeID{2})
		c.waitForDestruction(regionalGroup, 1)
		c.crash(2)
		c.start(2)
		c.write(regionalGroup, 1, 10)
	})
}

// Only the leader learns that the removal of node 3 has committed, so its successor needs the vote of node 3.
// If that is node 3 itself, it commits its own removal and steps down before the others know.
func TestRemovedVoterStaysUntilAFollowerKnowsOfTheRemoval(t *testing.T) {
	for _, successor := range []clusterid.NodeID{2, 3} {
		t.Run(fmt.Sprint("successor=", successor), func(t *testing.T) {
			runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
				for _, follower := range []clusterid.NodeID{2, 3, 4} {
					c.network.SetRoundTrip("node1", transporttest.GetHostName(follower), 20*time.Millisecond)
				}
				voters := []clusterid.NodeID{1, 2, 4}
				c.moveGroup(regionalGroup, voters)
				c.waitUntil("the removal commits", 10*time.Second, func() bool { return slices.Equal(c.getStatus(1, regionalGroup).Voters, voters) })
				c.isolate(1, 3)
				time.Sleep(6 * time.Second)
				c.crash(1)
				c.network.ResetConnections("node1")
				for _, id := range []clusterid.NodeID{2, 3, 4} {
					if id != successor && c.getMachine(id, regionalGroup) != nil {
						c.inspectGroup(id, regionalGroup, func(g *Group) { g.member.postponeCampaign(5 * time.Second) })
					}
				}
				c.network.Heal()
				c.write(regionalGroup, 1, 10)
			})
		})
	}
}

// Only nodes 1 and 3 know of the removal of node 3, and their logs are the longest. After the loss of node 1,
// the others can elect a leader only once they know that they do not need the vote of node 3.
func TestRemovedVoterWithTheLongestLogDoesNotBlockElections(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		for _, follower := range []clusterid.NodeID{2, 4} {
			c.network.SetRoundTrip("node1", transporttest.GetHostName(follower), 42*time.Millisecond)
		}
		voters, leader := []clusterid.NodeID{1, 2, 4}, c.getMachine(1, regionalGroup)
		c.moveGroup(regionalGroup, voters)
		c.waitUntil("the removal commits", 10*time.Second, func() bool {
			synctest.Wait()
			isRemoved := slices.Equal(c.getStatus(1, regionalGroup).Voters, voters)
			if !isRemoved {
				leader.write(10, 0)
			}
			return isRemoved
		})
		c.isolate(1, 3)
		status := c.getStatus(1, regionalGroup)
		c.inspectGroup(3, regionalGroup, func(g *Group) {
			g.member.handleCommitNotice(&commitNotice{index: status.CommittedIndex, term: status.Term})
		})
		time.Sleep(6 * time.Second)
		c.crash(1)
		c.network.ResetConnections("node1")
		c.network.Heal()
		c.write(regionalGroup, 1, 10)
	})
}
