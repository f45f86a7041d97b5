package integration

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

// runOnEachNode runs statements repeatCount times through each node at once. None may fail.
func runOnEachNode(t *testing.T, cluster *servertest.Cluster, repeatCount int, statements ...string) {
	var clients sync.WaitGroup
	for _, node := range cluster.ListNodes() {
		connection := cluster.Connect(node)
		clients.Go(func() {
			for _, statement := range slices.Repeat(statements, repeatCount) {
				if _, err := connection.Exec(t.Context(), statement); err != nil {
					t.Errorf("node %d: %s: %v", node, statement, err)
				}
			}
		})
	}
	clients.Wait()
}

func TestConcurrentMergesOfAbsentKeysAllCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(1)
		for _, key := range []string{"PRIMARY KEY", ""} {
			servertest.Execute(t, connection, "DROP TABLE IF EXISTS counter; CREATE TABLE counter (id int "+key+", n int)")
			runOnEachNode(t, cluster, 6, `MERGE INTO counter USING generate_series(1, 3) k ON id = k
				WHEN MATCHED AND n = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (k, 1)`)
			if actual := servertest.QueryValue[string](t, connection, "SELECT array_agg(n)::text FROM counter"); actual != "{2,2,2}" {
				t.Errorf("with the key %q the counters are %s after 18 statements, expected {2,2,2}", key, actual)
			}
		}
	})
}
