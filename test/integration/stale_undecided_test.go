package integration

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestStaleReadOfAPartitionedRegionStepsBelowAnUndecidedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 6
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 3})
		reader := cluster.Connect(1)
		for readReplicaCount, table := range []string{"orders", "stock"} {
			servertest.Execute(t, reader, fmt.Sprintf(
				"CREATE TABLE %s (k int PRIMARY KEY, v int) WITH (home_region = 'eu-west', read_replicas = %d)",
				table, readReplicaCount))
		}
		servertest.Execute(t, reader, "CREATE TABLE prices (k int PRIMARY KEY, v int) WITH (locality = 'global')")
		for _, table := range []string{"orders", "stock", "prices"} {
			servertest.Execute(t, reader, fmt.Sprintf("INSERT INTO %s SELECT k, 0 FROM generate_series(0, %d) k", table, rowCount))
		}
		// Slow links inside the region keep the prepares undecided while timestamps close.
		cluster.Network.SetRoundTrip(servertest.GetHost(7), servertest.GetHost(8), 60*time.Millisecond)
		cluster.Network.SetRoundTrip(servertest.GetHost(7), servertest.GetHost(9), 60*time.Millisecond)
		cluster.Network.SetRoundTrip(servertest.GetHost(8), servertest.GetHost(9), 60*time.Millisecond)
		var writers sync.WaitGroup
		endTime := time.Now().Add(4 * time.Second)
		for key := range rowCount {
			writer := cluster.Connect(7)
			update := fmt.Sprintf("UPDATE stock SET v = v + 1 WHERE k = %d; UPDATE orders SET v = v + 1 WHERE k = %[1]d", key)
			writers.Go(func() {
				for err := error(nil); err == nil && time.Now().Before(endTime); {
					_, err = writer.Exec(t.Context(), update)
				}
			})
			time.Sleep(17 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		cluster.Isolate(7, 8, 9)
		servertest.Execute(t, reader, "UPDATE prices SET v = 1")
		time.Sleep(10 * time.Second)
		writers.Wait()
		for key := range rowCount {
			query := fmt.Sprint("SELECT /*+ max_staleness(1h) */ prices.v + 0 * stock.v FROM stock JOIN prices USING (k) WHERE k = ", key)
			if price := servertest.QueryValue[int](t, reader, query); price != 0 {
				t.Errorf("key %d: price %d, expected 0 from before the partition", key, price)
			}
		}
	})
}
