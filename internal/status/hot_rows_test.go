package status_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

func TestHotRowsShowLockWaitsAndTheKindOfCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1),
			"CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items VALUES (1)")
		var writers sync.WaitGroup
		for range 3 {
			connection := cluster.Connect(1)
			writers.Go(func() {
				for range 1000 {
					servertest.Execute(t, connection,
						"UPDATE items SET note = note || '' WHERE id = 1; SELECT pg_sleep(0.01)")
				}
			})
		}
		writers.Wait()
		rows := fetchSnapshot(t, cluster, "root:secret@node2").HotRows
		if len(rows) != 1 || rows[0].LocalWritesPerSecond != rows[0].RequestsPerSecond ||
			rows[0].GlobalWritesPerSecond != 0 {
			t.Fatalf("the hot rows are %+v, expected one with only local writes", rows)
		}
		expectNear(t, "the number of waiters", rows[0].LockWaitMS*rows[0].RequestsPerSecond/1000, 2, 0.5)
	})
}
