package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// After the short lag, only the region's frontier shows that node 1 has later entries.
func TestS20OutdatedSourceIsNotUsedWhileACurrentCopyIsUnreachable(t *testing.T) {
	t.Run("long lag", func(t *testing.T) { checkOutdatedSourceIsNotUsed(t, 10*time.Second, 3*time.Second) })
	t.Run("short lag", func(t *testing.T) { checkOutdatedSourceIsNotUsed(t, time.Second, time.Second) })
}

func checkOutdatedSourceIsNotUsed(t *testing.T, lagBeforeInsert, lagAfterInsert time.Duration) {
	runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(4)
		servertest.Execute(t, connection, `CREATE TABLE transfers (id int) WITH (home_region = 'eu-west', read_replicas = 3);
			INSERT INTO transfers VALUES (1)`)
		time.Sleep(time.Second)
		// Only node 1 receives further entries.
		for _, node := range cluster.ListNodes("us-east")[1:] {
			cluster.GetServer(node).Placement().Registry.Merge(
				&topology.GroupFence{Group: findGroup(t, connection, "transfers"), Version: 1})
		}
		time.Sleep(lagBeforeInsert)
		servertest.Execute(t, connection, "INSERT INTO transfers VALUES (2)")
		time.Sleep(lagAfterInsert)
		wipeAndRestart(t, cluster, 4, 5, 6)
		time.Sleep(10 * time.Second)
		cluster.Kill(1)
		time.Sleep(3 * time.Second)
		_, err := cluster.Recover(t.Context(), 2, acceptPartial("eu-west"))
		testutil.ExpectError(t, err, "node 1 is unreachable, and may have the only current copy")
	})
}
