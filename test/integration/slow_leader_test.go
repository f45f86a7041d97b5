package integration

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/transport/link"
)

const stockLeaderQuery = "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock' AND home_region = 'us-west'"

func addSendDelay(cluster *servertest.Cluster, node clusterid.NodeID, delay time.Duration) {
	for _, to := range cluster.ListNodes() {
		cluster.Network.UpdateConditions(servertest.GetHost(node), servertest.GetHost(to),
			func(conditions *link.Conditions) { conditions.Delay += delay })
	}
}

// delayStockLeader returns the leader of us-west, and probes that use the other nodes of that region.
func delayStockLeader(t *testing.T, cluster *servertest.Cluster, delay time.Duration) (clusterid.NodeID, *probes) {
	leader := servertest.QueryValue[clusterid.NodeID](t, cluster.Connect(1), stockLeaderQuery)
	others := slices.DeleteFunc(cluster.ListNodes("us-west"), func(id clusterid.NodeID) bool { return id == leader })
	local := startProbes(t, cluster, others, reserveLocally)
	warmUpProbes(local)
	addSendDelay(cluster, leader, delay)
	return leader, local
}

// From about 500 ms the node's own probes time out, so it does not find itself slow before it answers heartbeats again.
func TestDelayedLeaderHandsOverAndStaysAFollower(t *testing.T) {
	for _, delay := range []time.Duration{400, 600, 2000} {
		t.Run((delay * time.Millisecond).String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{})
				createStock(t, cluster, 0)
				_, local := delayStockLeader(t, cluster, delay*time.Millisecond)
				time.Sleep(5 * time.Second)
				local.takeMaxLatency()
				time.Sleep(15 * time.Second)
				local.expectMaxLatency("later local reservations", 25*time.Millisecond)
			})
		})
	}
}

// Every node reports that it has no spare processor, so load balancing gives the leader no reason to hand over.
func TestBusySlowLeaderHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		cluster := servertest.Start(t, servertest.Options{Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.Placement.MeasureBusyTime = func() time.Duration { return time.Since(startTime) }
		}})
		createStock(t, cluster, 0)
		_, local := delayStockLeader(t, cluster, 100*time.Millisecond)
		time.Sleep(5 * time.Second)
		local.takeMaxLatency()
		time.Sleep(10 * time.Second)
		local.expectMaxLatency("later local reservations", 25*time.Millisecond)
	})
}

func TestSlowLeaderHandsOverToAVoterThatIsHeldDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 60 * time.Millisecond
		cluster := servertest.Start(t, servertest.Options{})
		createStock(t, cluster, 0)
		leader, local := delayStockLeader(t, cluster, 0)
		// The relapses raise the hold-down of both followers to 40 s.
		for _, pause := range []time.Duration{12 * time.Second, 22 * time.Second, 0} {
			for _, follower := range cluster.ListNodes("us-west") {
				if follower != leader {
					addSendDelay(cluster, follower, delay)
					time.Sleep(3 * time.Second)
					addSendDelay(cluster, follower, -delay)
					time.Sleep(time.Second)
				}
			}
			time.Sleep(pause)
		}
		addSendDelay(cluster, leader, delay)
		time.Sleep(5 * time.Second)
		local.takeMaxLatency()
		time.Sleep(10 * time.Second)
		local.expectMaxLatency("later local reservations", delay/2)
	})
}
