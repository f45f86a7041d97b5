package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage/wal"
	"regionsql/internal/testutil"
)

func TestS24MinorityThatStartsWithFastClocksKeepsItsCeilings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{})
		cluster.Kill(cluster.ListNodes()...)
		cluster.skew = time.Hour
		cluster.Restart(7, 8)
		time.Sleep(10 * time.Second)
		cluster.Kill(7, 8)
		cluster.skew = 0
		cluster.Restart(cluster.ListNodes()...)
		time.Sleep(10 * time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(7), 0, "UPDATE stock SET units = units - 1 RETURNING units = 4")
	})
}

func TestS24RegionThatRestartsInAPartitionServesStaleReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{})
		cluster.Isolate(7, 8, 9)
		cluster.Kill(7, 8, 9)
		time.Sleep(5 * time.Second)
		cluster.Restart(7, 8, 9)
		time.Sleep(15 * time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(7), 0, "/*+ max_staleness(60s) */ SELECT units = 5 FROM stock",
			pgx.QueryExecModeSimpleProtocol)
	})
}

// clearCeiling leaves a stopped node without a ceiling, as a log of format version 3 is.
func (c *skewedCluster) clearCeiling(t *testing.T, id clusterid.NodeID) {
	const ceilingRecordKind = 5
	disk := c.CopyDisk(id)
	log, err := wal.Open(wal.Options{FS: disk, Directory: "data/wal", SegmentSize: 32 << 10},
		func(wal.Position, []byte) error { return nil })
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Append([]byte{ceilingRecordKind, 0}))
	testutil.RequireNoError(t, log.Close())
	c.ReplaceDisk(id, disk)
}

func TestS24UpgradeWithEarlierClocksHidesNoCommit(t *testing.T) {
	for name, gateway := range map[string]clusterid.NodeID{"global voter": 1, "global read replica": 9} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startSkewedCluster(t, servertest.Options{})
				servertest.Execute(t, cluster.Connect(1), "UPDATE stock SET units = 0")
				cluster.Kill(cluster.ListNodes()...)
				for _, id := range cluster.ListNodes() {
					cluster.clearCeiling(t, id)
				}
				cluster.skew = -9 * time.Second
				cluster.Restart(cluster.ListNodes()...)
				cluster.WaitUntilReady(gateway)
				servertest.WaitUntilTrue(t, cluster.Connect(gateway), 0, "SELECT units = 0 FROM stock")
			})
		})
	}
}

// Node 1 stops long before the others, so its clock passes its ceiling at once, and its replicas seem recent.
func TestS24StaleReadKeepsItsBoundAfterRestartWithEarlierClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{NodesPerRegion: 1})
		writer := cluster.Connect(3)
		servertest.Execute(t, writer, "CREATE TABLE products (id int PRIMARY KEY) WITH (locality = 'global')")
		time.Sleep(time.Second)
		cluster.Kill(1)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, writer, "INSERT INTO products VALUES (1)")
		time.Sleep(25 * time.Second)
		cluster.skew = -30 * time.Second
		cluster.Restart(1, 2, 3)
		time.Sleep(5 * time.Second)
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, "SET unavailable_timeout = '1min'")
		servertest.WaitUntilTrue(t, reader, 0, "/*+ max_staleness(20s) */ SELECT count(*) = 1 FROM products",
			pgx.QueryExecModeSimpleProtocol)
	})
}

func TestS24StaleSchemaKeepsItsBoundAfterRestartWithEarlierClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{NodesPerRegion: 1})
		cluster.Kill(1)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, cluster.Connect(3), "CREATE TABLE added (id int) WITH (locality = 'global')")
		time.Sleep(25 * time.Second)
		cluster.skew = -30 * time.Second
		cluster.Restart(1, 2, 3)
		time.Sleep(5 * time.Second)
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, "SET unavailable_timeout = '1min'")
		servertest.WaitUntilTrue(t, reader, 0,
			"/*+ max_staleness(20s) */ SELECT count(*) = 1 FROM pg_tables WHERE tablename = 'added'",
			pgx.QueryExecModeSimpleProtocol)
	})
}
