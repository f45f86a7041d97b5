package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// loseRemotePartOfCommit kills us-west and eu-west after a direct commit that only the copies of eu-west have.
// remoteStatement is its part in us-west.
func loseRemotePartOfCommit(t *testing.T, cluster *servertest.Cluster, remoteStatement string) {
	t.Helper()
	connection := cluster.Connect(3)
	servertest.Execute(t, connection, `CREATE TABLE payer (id int PRIMARY KEY) WITH (home_region = 'eu-west');
		CREATE TABLE payee (id int PRIMARY KEY) WITH (home_region = 'us-west')`)
	servertest.Execute(t, connection, "SET direct_commit = on")
	servertest.Execute(t, connection, "INSERT INTO payer VALUES (1); INSERT INTO payee VALUES (1)")
	time.Sleep(5 * time.Second)
	servertest.Execute(t, connection, "BEGIN; INSERT INTO payer VALUES (2); "+remoteStatement)
	survivors := cluster.ListNodes("us-east", "ap-south", "sa-east")
	setBlocked(cluster, cluster.ListNodes("us-west"), survivors, true)
	servertest.Execute(t, connection, "COMMIT")
	time.Sleep(300 * time.Millisecond)
	cluster.Kill(2, 3)
	for _, node := range survivors {
		cluster.Network.ResetConnections(servertest.GetHost(node)) // This drops the blocked shipments.
	}
	cluster.Network.Heal()
	time.Sleep(15 * time.Second)
}

func TestS20RecoveryKeepsADirectCommitThatOnlyReadAnotherLostRegion(t *testing.T) {
	runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
		loseRemotePartOfCommit(t, cluster, "SELECT id FROM payee WHERE id = 1")
		wipeAndRestart(t, cluster, 2, 3)
		for _, region := range []string{"eu-west", "us-west"} {
			requireOutput(t, cluster, 1, acceptLoss(region), "Recovered")
		}
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 2 FROM payer", "SELECT array_agg(id) = '{1}' FROM payee")
	})
}

func TestS20RecoveryKeepsADirectCommitOfARegionThatMayReturn(t *testing.T) {
	runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
		loseRemotePartOfCommit(t, cluster, "INSERT INTO payee VALUES (2)")
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "only in part: 1")
		cluster.Restart(2)
		cluster.WaitUntilReady(2)
		expectTrue(t, cluster.Connect(2), "SELECT count(*) = 2 FROM payer", "SELECT count(*) = 2 FROM payee")
	})
}
