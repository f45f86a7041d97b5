package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestS20GroupThatWasCreatedAfterTheLossDoesNotPreventACommonTimestamp(t *testing.T) {
	for name, readReplicas := range map[string]string{"exported": "2", "excluded": "0"} {
		t.Run(name, func(t *testing.T) { recoverAfterCreatingGroup(t, readReplicas) })
	}
}

// With k = 0, the global log accepts the watermarks of the new group above the frontier.
func TestS20GroupThatWasCreatedAfterAnUntoleratedLossCausesNoRefusal(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		remote := cluster.Connect(1)
		servertest.Execute(t, remote, createTransfers)
		servertest.Execute(t, remote, "SELECT regionsql.set_region('eu-west', NULL, 0)")
		servertest.Execute(t, cluster.Connect(3), updateCounter+"; INSERT INTO transfers VALUES (1)")
		time.Sleep(5 * time.Second)
		wipeAndRestart(t, cluster, 3)
		servertest.Execute(t, remote, "CREATE TABLE later (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)")
		servertest.Execute(t, remote, "INSERT INTO later VALUES (1)")
		time.Sleep(10 * time.Second)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "keeps its local commits through", "Recovered")
		expectTrue(t, remote, "SELECT count(*) = 1 FROM transfers", "SELECT sum(value) = 1 FROM counters", "SELECT count(*) = 1 FROM later")
	})
}

func recoverAfterCreatingGroup(t *testing.T, readReplicas string) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		remote, local := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, remote, createTransfers)
		servertest.Execute(t, local, updateCounter+"; INSERT INTO transfers VALUES (1)")
		time.Sleep(time.Second)
		stopExport(cluster, findGroup(t, remote, "counters"))
		servertest.Execute(t, local, updateCounter+"; INSERT INTO transfers VALUES (2)")
		time.Sleep(time.Second)
		wipeAndRestart(t, cluster, 3)
		servertest.Execute(t, remote, "CREATE TABLE later (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = "+readReplicas+")")
		servertest.Execute(t, remote, "INSERT INTO later VALUES (1)")
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "keeps its local commits through", "Recovered")
		expectTrue(t, remote, "SELECT array_agg(id) = '{1}' FROM transfers", "SELECT sum(value) = 1 FROM counters",
			"SELECT count(*) = 1 FROM later")
		servertest.Execute(t, remote, "INSERT INTO later VALUES (2); UPDATE counters SET value = 0")
	})
}

func TestS20LostGroupThatLacksACommitOfAnExcludedSurvivorIsRefused(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 6, Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(7)
		servertest.Execute(t, connection, `CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west');
			CREATE TABLE credits (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)`)
		servertest.Execute(t, connection, "SELECT regionsql.move_range('credits', 0)") // It gets other voters.
		time.Sleep(20 * time.Second)
		lost := listLedgerNodes(t, connection, "debits", "voters")
		setBlocked(cluster, lost, cluster.ListNodes("us-east"), true)
		servertest.Execute(t, connection, insertEntry, 1)
		time.Sleep(50 * time.Millisecond)
		killBeforeHeal(cluster, lost...)
		requireRefusal(t, cluster, 1, acceptLoss("eu-west"), `Group \d+ lacks its part of the commit at`)
	})
}
