//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// Only nodes 1 and 2 have the second commit. Node 1 is lost, and node 2 returns from a snapshot that includes /dev/shm.
func TestMachineRestoredWithItsMemoryStillLosesACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		client := cluster.Connect(1)
		servertest.Execute(t, client, "CREATE TABLE orders (id int PRIMARY KEY)")
		servertest.Execute(t, client, "INSERT INTO orders VALUES (1)")
		time.Sleep(time.Second)
		cluster.Kill(3)
		restoreMachine := cluster.SnapshotMachine(2)
		servertest.Execute(t, client, "INSERT INTO orders VALUES (2)")
		cluster.Kill(1)
		restoreMachine()
		cluster.Restart(2, 3)
		cluster.WaitUntilReady(2, 3)
		if rowCount := servertest.QueryValue[int](t, cluster.Connect(3), "SELECT count(*) FROM orders"); rowCount != 1 {
			t.Errorf("%d rows, expected 1; if that is fixed, remove this test here and from docs/known-issues.md", rowCount)
		}
	})
}
