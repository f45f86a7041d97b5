package admin_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func TestDropOfARegionKeepsTheNumberOfGlobalVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west", "ap-south", "eu-west"}})
		result, minVoterCount := startDrop(t, cluster), 7
		for len(result) == 0 {
			report := cluster.GetServer(1).Placement().BuildReport()
			minVoterCount = min(minVoterCount, len(report.FindReplica(clusterid.GlobalGroup).Voters))
			time.Sleep(20 * time.Millisecond)
		}
		if err := <-result; err != nil || minVoterCount < 7 {
			t.Errorf("the drop returned %v, and left as few as %d voters, expected 7", err, minVoterCount)
		}
	})
}

func TestDrainedNodeReplacesTheGlobalVoterOfADroppedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west", "ap-south", "eu-west"}})
		listVoters := func() []clusterid.NodeID {
			return cluster.GetServer(1).Placement().BuildReport().FindReplica(clusterid.GlobalGroup).Voters
		}
		if voters := listVoters(); len(voters) != 7 || slices.Contains(voters, 3) {
			t.Fatalf("the voters are %v, expected seven without node 3", voters)
		}
		servertest.Execute(t, cluster.Connect(1), "SELECT regionsql.drain_node(3)")
		select {
		case err := <-startDrop(t, cluster):
			if voters := listVoters(); err != nil || len(voters) < 7 {
				t.Errorf("the drop returned %v and left the voters %v, expected seven", err, voters)
			}
		case <-time.After(time.Minute):
			t.Error("the drop did not end")
		}
	})
}
