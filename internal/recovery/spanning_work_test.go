package recovery_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// The clients of all regions draw until the loss. Those of the survivor continue through the recovery of only the global group.
func TestS21NoValueRepeatsInDrawsThatSpanAGlobalRecovery(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE orders (id bigserial PRIMARY KEY, region text) WITH ("+byRow+")")
		var clients sync.WaitGroup
		var drawnValues sync.Map
		var isStopped atomic.Bool
		var drawCount atomic.Int64
		for client := range 6 {
			connection, statement := cluster.Connect(clusterid.NodeID(client%3+1)), "SELECT nextval('orders_id_seq') FROM generate_series(1, 50)"
			if client >= 3 {
				statement = "INSERT INTO orders (region) SELECT '" + cluster.Regions[client%3] + "' FROM generate_series(1, 5) RETURNING id"
			}
			clients.Go(func() {
				for ; !isStopped.Load() && !connection.IsClosed(); time.Sleep(100 * time.Millisecond) {
					var values []int64
					if connection.QueryRow(t.Context(), "WITH drawn (id) AS ("+statement+") SELECT array_agg(id) FROM drawn").Scan(&values) != nil {
						continue
					}
					for _, value := range values {
						if _, isRepeated := drawnValues.LoadOrStore(value, true); isRepeated {
							t.Errorf("client %d got the value %d again", client, value)
						}
					}
					drawCount.Add(1)
				}
			})
		}
		time.Sleep(3 * time.Second)
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		cluster.Kill(1, 2)
		cluster.Network.Heal()
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		earlierCount := drawCount.Load()
		time.Sleep(10 * time.Second)
		isStopped.Store(true)
		clients.Wait()
		if drawCount.Load() == earlierCount {
			t.Error("the survivor has drawn no value since the recovery")
		}
		// The recovery has ended the serial run, so an insert must check its key in the lost regions.
		expectRefusal(t, cluster.Connect(3), "INSERT INTO orders (region) VALUES ('eu-west')", "58R01")
	})
}

// The global voters of the other regions are lost at each step of the commit.
func TestS21GlobalRecoveryKeepsABulkCommitOfASurvivorWholeOrNotAtAll(t *testing.T) {
	options := oneNodePerRegion
	options.Configure = func(_ clusterid.NodeID, config *server.Config) { config.TransactionMemoryBytes = 16 << 10 }
	for delay := time.Duration(0); delay <= 500*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
				writer := cluster.Connect(3)
				servertest.Execute(t, writer, `CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west');
					CREATE TABLE lines (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)`)
				servertest.Execute(t, writer, "BEGIN; INSERT INTO orders SELECT generate_series(1, 2000); INSERT INTO lines SELECT generate_series(1, 2000)")
				outcome := make(chan error)
				go func() {
					_, err := writer.Exec(t.Context(), "COMMIT")
					outcome <- err
				}()
				time.Sleep(delay)
				cluster.Kill(1, 2)
				err := <-outcome
				requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
				counts := servertest.QueryValue[[]int](t, cluster.Connect(3), "SELECT ARRAY[(SELECT count(*) FROM orders), (SELECT count(*) FROM lines)]")
				isKept, isAbsent := fmt.Sprint(counts) == "[2000 2000]", fmt.Sprint(counts) == "[0 0]"
				if !(isKept && (err == nil || strings.Contains(err.Error(), "SQLSTATE 40003")) || isAbsent && err != nil) {
					t.Errorf("the tables have %v rows after a commit with the result %v", counts, err)
				}
			})
		})
	}
}
