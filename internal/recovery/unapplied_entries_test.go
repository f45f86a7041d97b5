package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/server/servertest"
)

// A power loss drops the commit index, so node 8 has applied none of its log.
func TestS20RecoveryKeepsACommitThatOnlyAnUnappliedLogHas(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(7)
		servertest.Execute(t, connection, "CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO notes VALUES (1)")
		cluster.Kill(7, 8, 9)
		cluster.Restart(8)
		wipeAndRestart(t, cluster, 7, 9)
		requireRefusal(t, cluster, 1, acceptLoss("eu-west"), "notes +the unapplied log on node 8")
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "notes +the voter on node 8")
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM notes")
	})
}

// The leader appends a commit alone. Its successor aborts the transaction, and is lost before a survivor hears of it.
func TestS20RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted(t *testing.T) {
	for variant := range 4 {
		replicaCount, restartsLeader := variant%2, variant >= 2
		options := []servertest.RecoverOptions{acceptPartial("eu-west"), acceptLoss("eu-west")}[replicaCount]
		t.Run(fmt.Sprintf("read_replicas=%d/restart=%t", replicaCount, restartsLeader), func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, fmt.Sprintf(
					"CREATE TABLE notes (id int PRIMARY KEY, version int) WITH (home_region = 'eu-west', read_replicas = %d)", replicaCount))
				servertest.Execute(t, connection, "INSERT INTO notes VALUES (1, 0)")
				time.Sleep(5 * time.Second)
				leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT leader_node_id FROM regionsql.ranges")
				followers := slices.DeleteFunc(cluster.ListNodes("eu-west"), func(node clusterid.NodeID) bool { return node == leader })
				writer := cluster.Connect(followers[0])
				servertest.Execute(t, writer, "BEGIN; SELECT * FROM notes WHERE id = 1 FOR UPDATE; UPDATE notes SET version = 1 WHERE id = 1")
				setBlocked(cluster, cluster.ListNodes("eu-west"), cluster.ListNodes("us-east", "us-west"), true)
				for _, follower := range followers {
					cluster.Network.SetBlocked(servertest.GetHost(leader), servertest.GetHost(follower), true)
				}
				time.AfterFunc(20*time.Millisecond, func() { cluster.Isolate(leader) })
				expectRefusal(t, writer, "COMMIT", pgerrcode.SerializationFailure)
				killBeforeHeal(cluster, followers...)
				if restartsLeader {
					cluster.Kill(leader)
					cluster.Restart(leader)
				}
				wipeAndRestart(t, cluster, followers...)
				requireOutput(t, cluster, 1, options, "Recovered")
				expectTrue(t, cluster.Connect(1), "SELECT version = 0 FROM notes")
			})
		})
	}
}

// No later entry carries the commit index of the insert to the leader's disk.
func TestS20RecoveryKeepsTheLastCommitOfARestartedLeader(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(7)
		servertest.Execute(t, connection, "CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)")
		time.Sleep(5 * time.Second)
		leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT leader_node_id FROM regionsql.ranges")
		servertest.Execute(t, connection, "INSERT INTO notes VALUES (1)")
		time.Sleep(2*shipping.TickInterval + time.Millisecond)
		cluster.Kill(7, 8, 9)
		cluster.Restart(leader)
		wipeAndRestart(t, cluster, slices.DeleteFunc(cluster.ListNodes("eu-west"), func(node clusterid.NodeID) bool { return node == leader })...)
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM notes")
	})
}

func TestS21RecoveryOmitsTheEntriesThatOnlyASurvivingLeaderAndItsFollowerHave(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1}, func(t *testing.T, cluster *servertest.Cluster) {
		leader, follower := cluster.RefuseCommitOfGlobalMinority()
		cluster.Restart(leader)
		waitUntilJoined(t, cluster, leader)
		requireOutput(t, cluster, follower, destroyOthers(cluster, leader, follower), "Recovered")
		expectTrue(t, cluster.Connect(follower), "SELECT price = 10 FROM prices")
	})
}

// The leader's messages stop after each of several steps of the commit. Only after the last has it appended the record.
func TestS21RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				servertest.Execute(t, cluster.Connect(1), createPrices)
				time.Sleep(5 * time.Second)
				leader := cluster.GetServer(1).Placement().CollectReports(t.Context()).FindLeader(clusterid.GlobalGroup)
				followers := slices.DeleteFunc(cluster.ListNodes(), func(node clusterid.NodeID) bool { return node == leader })
				writer := cluster.Connect(followers[0])
				servertest.Execute(t, writer, "BEGIN; SELECT * FROM prices WHERE id = 1 FOR UPDATE; UPDATE prices SET price = 0 WHERE id = 1")
				time.AfterFunc(delay, func() {
					for _, follower := range followers {
						cluster.Network.SetBlocked(servertest.GetHost(leader), servertest.GetHost(follower), true)
					}
				})
				time.AfterFunc(delay+100*time.Millisecond, func() { cluster.Isolate(leader) })
				expectRefusal(t, writer, "COMMIT", pgerrcode.SerializationFailure)
				killBeforeHeal(cluster, followers...)
				requireOutput(t, cluster, leader, destroyOthers(cluster, leader), "Recovered")
				expectTrue(t, cluster.Connect(leader), "SELECT price = 10 FROM prices")
			})
		})
	}
}
