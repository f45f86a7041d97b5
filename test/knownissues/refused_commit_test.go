//go:build knownissues

package knownissues

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The leader appends a commit alone, and restarts. Its successor aborts the transaction, and is lost before a survivor
// hears of it.
func TestRecoveryFromARestartedLeaderStillGivesARefusedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE notes (id int PRIMARY KEY, version int) WITH (home_region = 'eu-west', read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO notes VALUES (1, 0)")
		time.Sleep(5 * time.Second)
		leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT leader_node_id FROM regionsql.ranges")
		followers := slices.DeleteFunc(cluster.ListNodes("eu-west"), func(node clusterid.NodeID) bool { return node == leader })
		writer := cluster.Connect(followers[0])
		servertest.Execute(t, writer, "BEGIN; SELECT * FROM notes WHERE id = 1 FOR UPDATE; UPDATE notes SET version = 1 WHERE id = 1")
		for _, follower := range followers {
			cluster.Network.SetBlocked(servertest.GetHost(leader), servertest.GetHost(follower), true)
		}
		time.AfterFunc(20*time.Millisecond, func() { cluster.Isolate(leader) })
		_, err := writer.Exec(t.Context(), "COMMIT")
		testutil.ExpectError(t, err, pgerrcode.SerializationFailure)
		cluster.Kill(leader)
		for _, follower := range followers {
			cluster.Wipe(follower)
		}
		cluster.Network.ResetConnections(servertest.GetHost(leader))
		cluster.Network.Heal()
		cluster.Restart(cluster.ListNodes("eu-west")...)
		time.Sleep(10 * time.Second)
		_, err = cluster.Recover(t.Context(), 1, servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true, AcceptsPartialTransactions: true})
		testutil.RequireNoError(t, err)
		if version := servertest.QueryValue[int](t, cluster.Connect(1), "SELECT version FROM notes"); version != 1 {
			t.Errorf("version %d, expected the refused 1; if that is fixed, remove this test here and from docs/known-issues.md", version)
		}
	})
}
