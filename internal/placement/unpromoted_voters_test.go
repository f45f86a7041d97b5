package placement_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/server/servertest"
)

func TestDeadVoterOfAnAddedRegionDoesNotBlockADecommission(t *testing.T) {
	for name, isSurplus := range map[string]bool{"surplus voter": true, "listed voter": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, servertest.Options{Regions: twoRegions, NodesPerRegion: 2},
					placement.Policy{DeadNodeTimeout: 3 * time.Second})
				connection := cluster.Connect(3)
				leaving := cluster.AddNode("us-east")
				cluster.AddNode("us-east")
				const hasFiveVoters = `SELECT count(*) = 1 FROM regionsql.replicas
					WHERE group_id = 1 AND role = 'leader' AND cardinality(voters) = 5 AND NOT $1::int = ANY (voters)`
				servertest.WaitUntilTrue(t, connection, time.Minute, hasFiveVoters, 0)
				listVoters := func() []clusterid.NodeID {
					return cluster.GetServer(1).Placement().Registry.Get().Groups[clusterid.GlobalGroup].Voters
				}
				servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
				added := cluster.StartNode("ap-south")
				for deadline := time.Now().Add(time.Minute); !slices.Contains(listVoters(), added); time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("node %d is not among the listed voters %v", added, listVoters())
					}
				}
				cluster.Kill(added)
				time.Sleep(10 * time.Second)
				servertest.WaitUntilTrue(t, connection, 0, hasFiveVoters, int(added))
				if !isSurplus {
					leaving = 2
				}
				if voters := listVoters(); !slices.Contains(voters, added) || slices.Contains(voters, leaving) == isSurplus {
					t.Fatalf("unexpected listed voters %v before the decommission of node %d", voters, leaving)
				}

				servertest.Execute(t, connection, "SELECT regionsql.decommission_node($1)", int(leaving))
				servertest.WaitUntilTrue(t, connection, time.Minute,
					"SELECT state = 'decommissioned' FROM regionsql.nodes WHERE node_id = $1", int(leaving))
				time.Sleep(10 * time.Second)
				servertest.WaitUntilTrue(t, connection, 0, hasFiveVoters, int(leaving))

				cluster.Restart(added)
				servertest.WaitUntilTrue(t, connection, time.Minute, hasFiveVoters+" AND $2::int = ANY (voters)", int(leaving), int(added))
			})
		})
	}
}
