package recovery_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// losePartOfCommit loses eu-west, lag after a commit that the copies of transfers have, but those of counters lack.
func losePartOfCommit(t *testing.T, cluster *servertest.Cluster, lag time.Duration) {
	t.Helper()
	connection := cluster.Connect(7)
	servertest.Execute(t, connection, createTransfers)
	counterCopies := servertest.QueryValue[[]kv.NodeID](t, connection,
		"SELECT read_replicas FROM regionsql.ranges WHERE table_name = 'counters' AND home_region = 'eu-west'")
	time.Sleep(4 * time.Second)
	cluster.Isolate(counterCopies...)
	servertest.Execute(t, connection, updateCounter+"; INSERT INTO transfers VALUES (1)")
	time.Sleep(lag)
	cluster.Kill(7, 8, 9)
	for _, node := range counterCopies {
		cluster.Network.ResetConnections(servertest.GetHost(node))
	}
	cluster.Network.Heal()
	wipeAndRestart(t, cluster, 7, 8, 9)
	time.Sleep(15 * time.Second)
}

func TestS20PlanShowsTheRollbackOfACommitBelowTheWatermarks(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		losePartOfCommit(t, cluster, 1200*time.Millisecond)
		var timestamps [2][]string
		for i := range timestamps {
			options := servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: i == 1}
			output, err := cluster.Recover(t.Context(), 1, options)
			testutil.RequireNoError(t, err)
			timestamps[i] = regexp.MustCompile(`\S+Z`).FindAllString(output, -1)
		}
		if !slices.Equal(timestamps[0], timestamps[1]) {
			t.Errorf("the plan printed %v, but the recovery %v", timestamps[0], timestamps[1])
		}
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 0 FROM transfers", "SELECT sum(value) = 0 FROM counters")
	})
}

func TestS20CountOfForgottenPartialCommitsIsUnknown(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		losePartOfCommit(t, cluster, 15*time.Second)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "only in part: unknown")
	})
}

func TestS20RecoveryRollsBackACommitThatALaggingCopyLacks(t *testing.T) {
	for name, restartsCopy := range map[string]bool{"running copy": false, "restarted copy": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
				losePartOfCommit(t, cluster, 15*time.Second)
				if restartsCopy {
					for _, node := range cluster.ListNodes("us-east", "us-west") {
						cluster.Kill(node)
						cluster.Restart(node)
						waitUntilJoined(t, cluster, node)
						time.Sleep(2 * time.Second)
					}
				}
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				expectTrue(t, cluster.Connect(1),
					"SELECT count(*) = 0 FROM transfers", "SELECT sum(value) = 0 FROM counters")
			})
		})
	}
}
