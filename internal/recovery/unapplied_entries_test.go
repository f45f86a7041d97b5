package recovery_test

import (
	"testing"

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
