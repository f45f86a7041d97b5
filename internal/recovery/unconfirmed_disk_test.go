package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// Only the lost voter and the rebooted one have the last commits.
func TestRecoveryKeepsEveryCommitOfARebootedVoterThatWaitsForALostOne(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		ledger := cluster.StartLedger()
		time.Sleep(2 * time.Second)
		cluster.Kill(9)
		time.Sleep(2 * time.Second)
		setBlocked(cluster, cluster.ListNodes("eu-west"), cluster.ListNodes("us-east", "us-west"), true)
		time.Sleep(200 * time.Millisecond)
		killBeforeHeal(cluster, 7, 8)
		cluster.Reboot(8, 9)
		time.Sleep(5 * time.Second)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		time.Sleep(2 * time.Second)
		ledger.StopAndCheck(1, 8)
	})
}

func TestRecoveryKeepsEveryCommitOfThreeNodesAfterAPowerLossThatDestroysOne(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		ledger := cluster.StartLedger()
		time.Sleep(2 * time.Second)
		cluster.Kill(3)
		time.Sleep(2 * time.Second)
		cluster.Kill(1)
		cluster.Reboot(2, 3)
		time.Sleep(5 * time.Second)
		requireOutput(t, cluster, 3, acceptPartial("global"), "Recovered")
		requireOutput(t, cluster, 3, acceptPartial("us-east"), "Recovered")
		time.Sleep(2 * time.Second)
		ledger.StopAndCheck(2, 3)
	})
}

// Node 8 returns from a snapshot that includes its memory. It and node 9 lack a commit that the witnesses have.
func TestS12RecoveryTakesTheLogOfAWitnessThatIsAheadOfTheVoters(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(7)
		servertest.Execute(t, connection, "CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west')")
		servertest.Execute(t, connection, "INSERT INTO debits VALUES (0)")
		time.Sleep(5 * time.Second)
		cluster.Kill(9)
		time.Sleep(5 * time.Second)
		restoreMachine := cluster.SnapshotMachine(8)
		servertest.Execute(t, connection, "INSERT INTO debits VALUES (1)")
		cluster.Kill(8)
		time.Sleep(200 * time.Millisecond)
		cluster.Kill(7)
		restoreMachine()
		cluster.Restart(8, 9)
		time.Sleep(20 * time.Second)
		remote := cluster.Connect(1)
		expectRefusal(t, remote, "INSERT INTO debits VALUES (2)", "58R01")
		health := cluster.GetServer(8).Placement().Replication.GetHealth().Groups
		if len(health) != 1 || health[0].WithholdsVote || health[0].IsRejoining {
			t.Errorf("node 8 reports %+v, expected one group in which only the witnesses expose its disk", health)
		}
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		servertest.Execute(t, remote, "INSERT INTO debits VALUES (2)")
		expectTrue(t, remote, "SELECT count(*) = 3 FROM debits")
	})
}
