package integration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// insertTwoMegabytes stores rows that do not compress.
const insertTwoMegabytes = `INSERT INTO carts SELECT n, 0, string_agg(md5((n * 100 + part)::text), '')
	FROM generate_series(1, 2000) n, generate_series(1, 31) part GROUP BY n`

// runWithSizedDisk runs test with a connection to node 1, and with the disk of node 3, whose reserve is 256 MiB.
func runWithSizedDisk(t *testing.T, test func(*testing.T, *servertest.Cluster, *pgx.Conn, *sizedFS)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(500 << 20)
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion,
			Configure: func(id clusterid.NodeID, config *server.Config) {
				if id == 3 {
					disk.FS, config.FS = config.FS, disk
				}
				config.TransactionMemoryBytes = 64 << 10
			}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE carts (id int PRIMARY KEY, version int, body text)")
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (0, 0)")
		test(t, cluster, connection, disk)
	})
}

func TestFullDiskRefusesAnEscrowUpdateWithAnAssignment(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		disk.freeBytes.Store(200 << 20)
		time.Sleep(time.Second)
		expectDiskFull(t, connection, 3, "UPDATE carts SET version = version + 1, body = 'text' WHERE id = 0")
		servertest.Execute(t, connection, "UPDATE carts SET version = version + 1 WHERE id = 0")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT version = 1 AND body IS NULL FROM carts")
	})
}

func TestBulkTransactionReservesDiskSpaceForItsRewrite(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		disk.freeBytes.Store(257 << 20)
		expectDiskFull(t, connection, 3, insertTwoMegabytes)
		disk.freeBytes.Store(260 << 20)
		servertest.Execute(t, connection, insertTwoMegabytes)
		disk.freeBytes.Store(257 << 20)
		time.Sleep(300 * time.Millisecond)
		expectDiskFull(t, connection, 3, "INSERT INTO carts VALUES (-1)")

		disk.freeBytes.Store(100 << 20)
		time.Sleep(20 * time.Second)
		if len(cluster.GetServer(3).Placement().Host.CountUnrewrittenChunks()) == 0 {
			t.Error("node 3 has rewritten the rows with less than half of its reserve")
		}
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 2001 FROM carts")
		disk.freeBytes.Store(257 << 20)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (-1)")
		if counts := cluster.GetServer(3).Placement().Host.CountUnrewrittenChunks(); len(counts) > 0 {
			t.Errorf("node 3 has not rewritten the chunks %v", counts)
		}
		servertest.WaitUntilTrue(t, cluster.Connect(3), 0, "SELECT sum(length(body)) = 2000 * 31 * 32 FROM carts")
	})
}

func TestCompressibleRowsReserveTheirCompressedSize(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		servertest.Execute(t, connection, "INSERT INTO carts SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 2000) n")
		disk.freeBytes.Store(257 << 20)
		time.Sleep(300 * time.Millisecond)
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (-1)")
	})
}

func TestImportInTheReserveRefusesNoWrite(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		time.Sleep(10 * time.Second) // The rows reach the store.
		store := cluster.GetServer(3).Placement().Host.Engine.Group(clusterid.GlobalGroup)
		export, err := store.Export()
		testutil.RequireNoError(t, err)
		defer export.Close()
		chunk, err := export.Next()
		testutil.RequireNoError(t, err)
		destination, err := store.NewImport()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, destination.Write(chunk))
		disk.freeBytes.Store(256<<20 - 1)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (1)")
		destination.Abort()
		time.Sleep(2 * time.Second)
		expectDiskFull(t, connection, 3, "INSERT INTO carts VALUES (2)")
	})
}

func TestUnflushedWritesCountAgainstTheDisk(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		for id := 1; id <= 50; id++ {
			servertest.Execute(t, connection, "INSERT INTO carts VALUES ($1, 0, repeat('x', 40000))", id)
		}
		disk.totalBytes.Store(4 << 20) // The reserve is half of it.
		disk.freeBytes.Store(2<<20 + 1)
		time.Sleep(300 * time.Millisecond)
		expectDiskFull(t, connection, 3, "INSERT INTO carts VALUES (-1)")
		time.Sleep(10 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (-1)")
	})
}

func TestRestartedNodeReservesDiskSpaceForAnUnfinishedRewrite(t *testing.T) {
	runWithSizedDisk(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn, disk *sizedFS) {
		servertest.Execute(t, connection, insertTwoMegabytes)
		disk.freeBytes.Store(100 << 20) // The rewrite pauses.
		time.Sleep(20 * time.Second)
		testutil.RequireNoError(t, cluster.GetServer(3).Placement().Host.Engine.Flush())
		cluster.Kill(3)
		time.Sleep(5 * time.Second) // Its notices expire.
		disk.freeBytes.Store(257 << 20)
		cluster.Restart(3)
		servertest.WaitUntil(t, 10*time.Second, func() error {
			_, err := connection.Exec(t.Context(), "UPDATE carts SET body = random()::text WHERE id = 0")
			if servertest.GetSQLState(err) != pgerrcode.DiskFull {
				return fmt.Errorf("the update returned %v, expected 53100", err)
			}
			return nil
		})
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (-1)")
	})
}
