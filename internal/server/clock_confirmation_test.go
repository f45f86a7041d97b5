package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// startWithClocks returns the clock of the latest process of each node. A process starts with its entry of skews.
func startWithClocks(t *testing.T, nodesPerRegion int, skews map[clusterid.NodeID]time.Duration) (*servertest.Cluster, map[clusterid.NodeID]*hlc.Clock) {
	clocks := map[clusterid.NodeID]*hlc.Clock{}
	return servertest.Start(t, servertest.Options{NodesPerRegion: nodesPerRegion, Configure: func(node clusterid.NodeID, config *server.Config) {
		clocks[node] = config.Clock
		config.Clock.SetSkew(skews[node])
	}}), clocks
}

// Most global voters are reachable, but those with correct clocks are no majority.
func TestS2NodeStartsBesideVotersWithExcludedClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skews := map[clusterid.NodeID]time.Duration{}
		cluster, clocks := startWithClocks(t, 3, skews)
		time.Sleep(30 * time.Second)
		voter := servertest.QueryValue[clusterid.NodeID](t, cluster.Connect(4),
			"SELECT max(node_id) FROM regionsql.replicas WHERE group_id = 1 AND role IN ('leader', 'voter', 'follower') AND region = 'eu-west'")
		for _, node := range cluster.ListNodes("us-east") {
			clocks[node].SetSkew(-400 * time.Millisecond)
		}
		cluster.Kill(voter)
		time.Sleep(30 * time.Second)
		skews[1] = -400 * time.Millisecond
		for _, node := range []clusterid.NodeID{4, 5, 6, 1} {
			cluster.Restart(node)
			time.Sleep(20 * time.Second)
			if isTrusted := clocks[node].IsTrusted(); isTrusted != (skews[node] == 0) {
				t.Fatalf("node %d has restarted with the skew %v, and IsTrusted() = %t", node, skews[node], isTrusted)
			}
		}
		servertest.Execute(t, cluster.Connect(5), "CREATE TABLE prices () WITH (locality = 'global')")
	})
}

// Node 3 is one of only two peers, so no majority of the peers agrees with a correct clock.
func TestS2TwoOfThreeNodesStartBesideAnExcludedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skews := map[clusterid.NodeID]time.Duration{}
		cluster, clocks := startWithClocks(t, 1, skews)
		skews[3] = 2 * time.Second
		clocks[3].SetSkew(skews[3])
		time.Sleep(10 * time.Second)
		for _, restarted := range [][]clusterid.NodeID{{1}, {1, 2}, {1, 2, 3}} {
			cluster.Kill(restarted...)
			cluster.Restart(restarted...)
			time.Sleep(20 * time.Second)
			for node, clock := range clocks {
				if isTrusted := clock.IsTrusted(); isTrusted != (skews[node] == 0) {
					t.Fatalf("after a restart of %v, node %d has the skew %v, and IsTrusted() = %t", restarted, node, skews[node], isTrusted)
				}
			}
		}
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE prices () WITH (locality = 'global')")
	})
}

// The round trip of 80 ms proves no offset of 85 ms, so node 3 would keep serving beside the others, and read stale rows.
func TestS2RestartedQuorumYieldsToTheOnlyServingClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skews := map[clusterid.NodeID]time.Duration{}
		cluster, clocks := startWithClocks(t, 1, skews)
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE prices (price int) WITH (home_region = 'us-east'); INSERT INTO prices VALUES (100)")
		cluster.Kill(1, 2)
		skews[1], skews[2] = 85*time.Millisecond, 85*time.Millisecond
		cluster.Restart(1, 2)
		time.Sleep(30 * time.Second)
		if clocks[1].IsTrusted() || clocks[2].IsTrusted() {
			reader := cluster.Connect(3)
			servertest.Execute(t, cluster.Connect(1), "UPDATE prices SET price = 200")
			t.Fatalf("the restarted clocks serve, and node 3 reads the price %d after an update to 200",
				servertest.QueryValue[int](t, reader, "SELECT price FROM prices"))
		}
		// If the serving clock is the wrong one, a restart of its node lets the quorum decide.
		cluster.Restart(3)
		cluster.WaitUntilReady(1, 2)
		if clocks[3].IsTrusted() {
			t.Error("the clock of node 3 serves 85 ms behind those of the quorum")
		}
	})
}

// Node 15 is within 50 ms of each clock, but its neighbour is 90 ms behind the writer's, which it does not measure.
func TestS2SlowNeighbourHidesNoCommitOfAnUnmeasuredFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, clocks := startWithClocks(t, 5, nil)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (home_region = 'us-east'); INSERT INTO prices VALUES (1, 0)")
		cluster.Network.SetBlocked(servertest.GetHost(5), servertest.GetHost(15), true)
		time.Sleep(20 * time.Second)
		for range 450 {
			clocks[5].AddDrift(100 * time.Microsecond)
			clocks[14].AddDrift(-100 * time.Microsecond)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(15 * time.Second)
		writer, reader := cluster.Connect(5), cluster.Connect(15)
		for price := 1; price <= 50; price++ {
			servertest.Execute(t, writer, "UPDATE prices SET price = price + 1 WHERE id = 1")
			if actual := servertest.QueryValue[int](t, reader, "SELECT price FROM prices WHERE id = 1"); actual != price {
				t.Fatalf("the price is %d, expected %d", actual, price)
			}
		}
		if _, isMeasured := clocks[15].GetOffsets()[5]; isMeasured || !clocks[5].IsTrusted() || !clocks[14].IsTrusted() {
			t.Errorf("node 15 has the offsets %v; expected none of node 5, and that nodes 5 and 14 serve", clocks[15].GetOffsets())
		}
	})
}
