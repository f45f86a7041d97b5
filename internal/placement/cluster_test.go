package placement_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

var oneRegion = []string{"us-east"}

// waitForVoters waits until the global group has globalCount live voters, every other has three, and none has more.
func waitForVoters(t *testing.T, connection *pgx.Conn, globalCount int) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, time.Minute, `SELECT bool_and(is_complete) FROM (
		SELECT count(*) = expected AND bool_and(cardinality(voters) = expected) AS is_complete
		FROM (SELECT *, CASE group_id WHEN 1 THEN $1::int ELSE 3 END AS expected FROM regionsql.replicas) replicas
		WHERE role IN ('leader', 'follower') GROUP BY group_id, expected) groups`, globalCount)
}

// Node 1 is also the region's coordinator and the global leader.
func TestDeadNodeIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{DeadNodeTimeout: 3 * time.Second})
		ledger, connection := cluster.StartLedger(), cluster.Connect(4)
		added := cluster.AddNode("us-east")
		cluster.Kill(1)
		cluster.AddNode("us-east") // Its first four nodes all vote in the global group.
		waitForVoters(t, connection, 7)
		cluster.Kill(2)
		ledger.StopAndCheck(added, 4)

		cluster.Restart(1, 2)
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(*) = 2 FROM regionsql.nodes WHERE node_id <= 2 AND is_live")
		waitForVoters(t, connection, 7)
	})
}

func TestDecommissionUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{})
		ledger, connection := cluster.StartLedger(), cluster.Connect(4)
		if _, err := connection.Exec(t.Context(), "SELECT regionsql.decommission_node(1)"); err == nil {
			t.Fatal("a region was left with fewer nodes than voters")
		}
		var added clusterid.NodeID
		for _, id := range cluster.ListNodes("us-east") {
			added = cluster.AddNode("us-east")
			servertest.Execute(t, connection, "SELECT regionsql.decommission_node($1)", int(id))
			servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT state = 'decommissioned' FROM regionsql.nodes WHERE node_id = $1", int(id))
			<-cluster.GetServer(id).Done()
			cluster.Restart(id)
			if err := cluster.GetServer(id).WaitUntilReady(t.Context()); !errors.Is(err, server.ErrDecommissioned) {
				t.Fatalf("the restart of decommissioned node %d returned %v", id, err)
			}
		}
		waitForVoters(t, connection, 5)
		if stats := ledger.StopAndCheck(added, 4); stats.FailureCount > 0 {
			t.Errorf("transactions failed during the decommissions: %+v", stats)
		}
	})
}

func TestSingleNodeGrowsToThreeVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1}, placement.Policy{})
		ledger := cluster.StartLedger()
		cluster.AddNode("us-east")
		waitForVoters(t, cluster.Connect(cluster.AddNode("us-east")), 3)
		cluster.Wipe(1)
		time.Sleep(3 * time.Second)
		ledger.StopAndCheck(2)
	})
}

func flushStores(t *testing.T, cluster *servertest.Cluster) {
	time.Sleep(5 * time.Second) // Rows reach the store when they are flushed.
	for _, id := range cluster.ListNodes() {
		if err := cluster.GetServer(id).Placement().Host.Engine.Flush(); err != nil {
			t.Fatal(err)
		}
	}
}

const ordersSchema = `
CREATE TABLE orders (shopper int, number int, PRIMARY KEY (shopper, number));
CREATE TABLE notes (shopper int, line int, body uuid, PRIMARY KEY (shopper, line)) WITH (colocate_with = 'orders');`

func TestRangesAndGroupsFollowSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 4},
			placement.Policy{MaxRangeBytes: 32 << 10, MaxGroupBytes: 256 << 10, BalanceInterval: 2 * time.Second})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, ordersSchema)
		servertest.Execute(t, connection, "INSERT INTO notes SELECT i / 50, i, md5(i::text)::uuid FROM generate_series(1, 12000) i")
		servertest.Execute(t, connection, "SELECT regionsql.split_range('notes', 7, 360)")
		flushStores(t, cluster)
		servertest.WaitUntilTrue(t, connection, time.Minute,
			"SELECT count(*) > 10 AND count(DISTINCT group_id) = 2 FROM regionsql.ranges WHERE table_name = 'notes'")
		waitForMoves(t, connection)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT bool_and(start_key NOT LIKE '%,%') FROM regionsql.ranges")

		// With the default sizes and an idle region, all but the manual split is undone.
		cluster.Configure = func(_ clusterid.NodeID, config *server.Config) {
			config.Placement = placement.Policy{BalanceInterval: 2 * time.Second, IdleTimeout: time.Second}
		}
		cluster.Restart(cluster.ListNodes()...)
		cluster.WaitUntilReady(1)
		connection = cluster.Connect(1)
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(DISTINCT group_id) = 2 FROM regionsql.replicas")
		flushStores(t, cluster)
		servertest.WaitUntilTrue(t, connection, time.Minute,
			"SELECT count(*) = 2 AND max(start_key) = '7' FROM regionsql.ranges WHERE table_name = 'notes'")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 12000 AND bool_and(body = md5(line::text)::uuid) FROM notes")
	})
}

// A node's CPU time is modelled as proportional to the requests that its regional replicas receive. The reads lock,
// since followers would serve any others.
func TestLoadSpreadsOnlyFromBusyLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCost atomic.Int64
		var started atomic.Pointer[servertest.Cluster]
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, Configure: func(id clusterid.NodeID, config *server.Config) {
			config.Placement = placement.Policy{BalanceInterval: 4 * time.Second, MeasureBusyTime: func() (busyTime time.Duration) {
				for group := clusterid.GlobalGroup + 1; group < 20 && requestCost.Load() > 0; group++ {
					busyTime += time.Duration(started.Load().GetServer(id).Placement().Host.CountRequests(group))
				}
				return busyTime * time.Duration(requestCost.Load())
			}}
		}})
		started.Store(cluster)
		defer requestCost.Store(0)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id int PRIMARY KEY)")
		servertest.Execute(t, connection, "INSERT INTO items SELECT generate_series(0, 99)")
		readAndCountLeaders := func() int {
			for id := range 50 {
				servertest.WaitUntilTrue(t, connection, 0, "SELECT true FROM items WHERE id = $1 FOR UPDATE", 2*id)
			}
			return servertest.QueryValue[int](t, connection, "SELECT count(DISTINCT leader_node_id) FROM regionsql.ranges")
		}
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			if leaderCount := readAndCountLeaders(); leaderCount != 1 {
				t.Fatalf("a lightly loaded table has %d leaders", leaderCount)
			}
		}
		requestCost.Store(int64(8 * time.Millisecond))
		servertest.WaitUntil(t, 5*time.Minute, func() error {
			if leaderCount := readAndCountLeaders(); leaderCount != 3 {
				return fmt.Errorf("the table has %d leaders, expected 3", leaderCount)
			}
			return nil
		})
	})
}

func TestStarvedLeaderHandsOverWithinFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starvedNode, starvedSince atomic.Int64
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, Configure: func(id clusterid.NodeID, config *server.Config) {
			measureStarvedTime := func() time.Duration {
				if starvedNode.Load() != int64(id) {
					return 0
				}
				return time.Since(time.Unix(0, starvedSince.Load()))
			}
			config.Placement.MeasureBusyTime = measureStarvedTime
			config.Placement.MeasureContendedTime = func() time.Duration { return measureStarvedTime() / 2 }
		}})
		ledger, connection := cluster.StartLedger(), cluster.Connect(1)
		leader := servertest.QueryValue[int64](t, connection, "SELECT max(node_id) FROM regionsql.replicas WHERE role = 'leader' AND group_id > 1")
		starvedSince.Store(time.Now().UnixNano())
		starvedNode.Store(leader)
		const leadsNothing = "SELECT count(*) > 1 AND bool_and(node_id <> $1) FROM regionsql.replicas WHERE role = 'leader'"
		servertest.WaitUntilTrue(t, connection, 5*time.Second, leadsNothing, leader)
		time.Sleep(15 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, leadsNothing, leader)
		if stats := ledger.StopAndCheck(1); stats.FailureCount > 0 {
			t.Errorf("transactions failed during the transfer: %+v", stats)
		}
	})
}

func measureIdleTraffic(cluster *servertest.Cluster) uint64 {
	countSentBytes := func() (total uint64) {
		for _, id := range cluster.ListNodes() {
			for _, peer := range cluster.GetServer(id).Placement().Host.Transport.GetStats() {
				total += peer.SentBytes
			}
		}
		return total
	}
	before := countSentBytes()
	time.Sleep(10 * time.Second)
	return countSentBytes() - before
}

func TestRangeCountAddsNoIdleTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: oneRegion}, placement.Policy{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "CREATE TABLE items (id int PRIMARY KEY)")
		servertest.Execute(t, connection, "INSERT INTO items SELECT generate_series(1, 2000)")
		flushStores(t, cluster)
		before := measureIdleTraffic(cluster)
		servertest.Execute(t, connection, "SELECT regionsql.split_range('items', i) FROM generate_series(2, 2000) i")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 2000 FROM regionsql.ranges")
		flushStores(t, cluster)
		if after := measureIdleTraffic(cluster); after > before*6/5 {
			t.Fatalf("idle traffic is %d bytes with 2000 ranges and %d with one", after, before)
		}
	})
}

func TestRowsSpreadToAddedNodesUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: oneRegion}, placement.Policy{BalanceInterval: 2 * time.Second})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, ordersSchema)
		servertest.Execute(t, connection, "INSERT INTO notes SELECT i / 50, i, md5(i::text)::uuid FROM generate_series(1, 20000) i")
		flushStores(t, cluster)
		ledger := cluster.StartLedger()
		for range 3 {
			cluster.AddNode("us-east")
		}
		servertest.WaitUntilTrue(t, connection, time.Minute,
			"SELECT count(DISTINCT leader_node_id) = 2 FROM regionsql.ranges WHERE table_name = 'notes'")
		waitForMoves(t, connection)
		ledger.StopAndCheck(1, 6)
		servertest.WaitUntilTrue(t, connection, 0,
			"SELECT max(start_key)::int BETWEEN 160 AND 240 FROM regionsql.ranges WHERE table_name = 'notes'")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(DISTINCT node_id) = 6 FROM regionsql.replicas WHERE group_id > 1")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 20000 AND bool_and(body = md5(line::text)::uuid) FROM notes")
	})
}
