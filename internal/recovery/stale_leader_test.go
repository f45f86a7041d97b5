package recovery_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/server/servertest"
)

// makeCachedLeadersStale isolates the leader of group until the other voters have cached its successor, and waits until
// it leads again. It returns the other voters.
func makeCachedLeadersStale(t *testing.T, cluster *servertest.Cluster, group clusterid.GroupID) []clusterid.NodeID {
	t.Helper()
	voters := cluster.GetServer(1).Placement().Host.GetTopology().Groups[group].Voters
	leader, followers := voters[0], voters[1:]
	cluster.Isolate(leader)
	var calls sync.WaitGroup
	for _, node := range followers {
		host := cluster.GetServer(node).Placement().Host
		query := &protocol.QueryRequest{Group: group, Txn: protocol.TxnID{Gateway: node, Start: host.Clock.Now()}}
		calls.Go(func() {
			if _, err := host.Router.CallLeader(t.Context(), query); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	cluster.Network.Heal()
	servertest.WaitUntil(t, 5*time.Minute, func() error {
		if hint := cluster.GetServer(leader).Placement().Host.Router.GetLeaderHint(group); hint != leader {
			return fmt.Errorf("node %d leads group %d, expected node %d", hint, group, leader)
		}
		return nil
	})
	return followers
}

func TestS20RecoveryReachesASurvivingGroupAfterALeaderChange(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		lostGroup := commitInOneGroup(t, cluster)
		survivingGroup := servertest.QueryValue[clusterid.GroupID](t, cluster.Connect(3),
			"SELECT group_id FROM regionsql.ranges WHERE table_name = 'transfers'")
		time.Sleep(time.Second)
		fenceGroup(t, cluster, lostGroup)
		// The followers answer the survey after the leader, so one of them appears to have the most advanced copy.
		for _, follower := range makeCachedLeadersStale(t, cluster, survivingGroup) {
			cluster.Network.SetRoundTrip(servertest.GetHost(2), servertest.GetHost(follower), 600*time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		requireOutput(t, cluster, 2, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(3), "SELECT count(*) = 0 FROM counters WHERE region = 'eu-west'",
			"SELECT count(*) = 0 FROM transfers")
	})
}
