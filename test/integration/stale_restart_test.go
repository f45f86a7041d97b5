package integration

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// The second lookup finds an uncertain write, and each restart finds its snapshot older than the bound.
func TestRestartDoesNotRenewTheStalenessBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, `CREATE TABLE stock (region text, sku int, sold int, PRIMARY KEY (region, sku))
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, reader, "INSERT INTO stock VALUES ('us-east', 1, 0), ('eu-west', 1, 0)")
		time.Sleep(5 * time.Second)
		var updates sync.WaitGroup
		var isFinished atomic.Bool
		defer updates.Wait()
		defer isFinished.Store(true)
		for region, writer := range map[string]*pgx.Conn{"us-east": cluster.Connect(1), "eu-west": cluster.Connect(3)} {
			updates.Go(func() {
				for !isFinished.Load() {
					servertest.Execute(t, writer, "UPDATE stock SET sold = sold + 1 WHERE region = $1 AND sku = 1", region)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		servertest.Execute(t, reader, "SET statement_timeout = '5s'")
		servertest.Execute(t, reader, `SELECT /*+ max_staleness(1ms) */ (SELECT sold FROM stock WHERE region = 'us-east' AND sku = 1),
			(SELECT pg_sleep(0.3)), (SELECT sold FROM stock WHERE region = 'eu-west' AND sku = 1)`)
	})
}

func TestStaleReadOfAPartitionedRegionOutlastsARestart(t *testing.T) {
	for name, isClean := range map[string]bool{"stop": true, "kill": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 3})
				writer := cluster.Connect(1)
				servertest.Execute(t, writer, `CREATE TABLE prices (k int PRIMARY KEY, v int) WITH (locality = 'global');
					CREATE TABLE stock (k int PRIMARY KEY, v int) WITH (home_region = 'eu-west', read_replicas = 1)`)
				servertest.Execute(t, writer, "INSERT INTO prices VALUES (1, 7); INSERT INTO stock VALUES (1, 10)")
				time.Sleep(10 * time.Second)
				cluster.Isolate(7, 8, 9)
				time.Sleep(5 * time.Second)
				servertest.Execute(t, writer, "UPDATE prices SET v = 8")
				time.Sleep(10 * time.Second)
				for _, node := range []clusterid.NodeID{4, 5, 6} {
					if isClean {
						cluster.GetServer(node).Drain(t.Context())
						cluster.GetServer(node).RecordStop()
					}
					cluster.Restart(node)
					time.Sleep(10 * time.Second)
				}
				const query = "SELECT /*+ max_staleness(1h) */ stock.v * prices.v FROM stock JOIN prices USING (k)"
				if total := servertest.QueryValue[int](t, cluster.Connect(4), query); total != 70 {
					t.Errorf("total %d, expected 70 from before the partition", total)
				}
				block := cluster.Connect(4)
				servertest.Execute(t, block, "BEGIN; SET LOCAL max_staleness = '1h'")
				servertest.Execute(t, block, "SELECT 1")
				if quantity := servertest.QueryValue[int](t, block, "SELECT v FROM stock WHERE k = 1"); quantity != 10 {
					t.Errorf("quantity %d in the second query of a block, expected 10", quantity)
				}
			})
		})
	}
}

// Node 4 has the global rows of the block's snapshot, but not those of the cut-off region's timestamp.
func TestFailedMoveOfAStaleBlockKeepsGlobalReadsLocal(t *testing.T) {
	for name, isLeaderReachable := range map[string]bool{"refused": true, "unavailable": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 3})
				writer := cluster.Connect(1)
				servertest.Execute(t, writer, `CREATE TABLE prices (k int PRIMARY KEY, v int) WITH (locality = 'global');
					CREATE TABLE stock (k int PRIMARY KEY, v int) WITH (home_region = 'eu-west', read_replicas = 1)`)
				servertest.Execute(t, writer, "INSERT INTO prices VALUES (1, 7); INSERT INTO stock VALUES (1, 10)")
				time.Sleep(10 * time.Second)
				cluster.Isolate(7, 8, 9)
				time.Sleep(5 * time.Second)
				servertest.Execute(t, writer, "UPDATE prices SET v = 8")
				time.Sleep(10 * time.Second)
				for _, node := range []clusterid.NodeID{4, 5, 6} {
					cluster.GetServer(node).Drain(t.Context())
					cluster.GetServer(node).RecordStop()
					cluster.Restart(node)
					time.Sleep(10 * time.Second)
				}
				if !isLeaderReachable {
					cluster.Isolate(4, 5, 6)
					time.Sleep(2 * time.Second)
				}
				const globalQuery = "SELECT v FROM prices WHERE k = 1"
				block := cluster.Connect(4)
				servertest.Execute(t, block, "SET unavailable_timeout = '2s'")
				servertest.Execute(t, block, "BEGIN READ ONLY; SET LOCAL max_staleness = '1h'; SAVEPOINT s")
				servertest.Execute(t, block, globalQuery)
				if _, err := block.Exec(t.Context(), "SELECT v FROM stock WHERE k = 1"); servertest.GetSQLState(err) != "58R01" {
					t.Fatalf("read of the cut-off region: %v, expected 58R01", err)
				}
				servertest.Execute(t, block, "ROLLBACK TO s")
				cluster.Isolate(4, 5, 6)
				if price := servertest.QueryValue[int](t, block, globalQuery); price != 8 {
					t.Errorf("price %d, expected 8", price)
				}
			})
		})
	}
}
