package integration

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func expectDiskFull(t *testing.T, connection *pgx.Conn, node clusterid.NodeID, statement string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statement)
	if servertest.GetSQLState(err) != pgerrcode.DiskFull || !strings.Contains(err.Error(), fmt.Sprint("node ", node)) {
		t.Errorf("%s returned %v, expected 53100 for node %d", statement, err, node)
	}
}

func TestFullDiskOfAVoterRefusesOnlyGrowthOfItsGroups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(500 << 20)
		cluster := servertest.Start(t, servertest.Options{Configure: func(id clusterid.NodeID, config *server.Config) {
			if id == 3 {
				disk.FS, config.FS = config.FS, disk
			}
			config.TransactionMemoryBytes = 8 << 10
		}})
		remote := cluster.Connect(4)
		servertest.Execute(t, remote, `CREATE TABLE east (id int PRIMARY KEY);
			CREATE TABLE everywhere (id int PRIMARY KEY) WITH (locality = 'global');
			CREATE TABLE west (id int PRIMARY KEY) WITH (locality = 'regional', home_region = 'us-west')`)
		servertest.Execute(t, remote, "INSERT INTO east SELECT generate_series(1, 1000)")
		servertest.Execute(t, remote, "BEGIN; INSERT INTO east SELECT generate_series(1001, 2000)")
		disk.freeBytes.Store(200 << 20)
		time.Sleep(time.Second)
		// The reservation would refuse the commit too, but only after its chunks were staged.
		_, err := remote.Exec(t.Context(), "COMMIT")
		if servertest.GetSQLState(err) != pgerrcode.DiskFull || !strings.Contains(err.Error(), "node 3 is full") {
			t.Errorf("COMMIT returned %v, expected 53100 for the full disk of node 3", err)
		}
		cluster.Restart(3)
		cluster.WaitUntilReady(3)
		time.Sleep(2 * time.Second)
		local := cluster.Connect(3)
		expectDiskFull(t, remote, 3, "INSERT INTO east VALUES (0)")
		expectDiskFull(t, local, 3, "INSERT INTO east VALUES (0)")
		expectDiskFull(t, remote, 3, "INSERT INTO everywhere VALUES (0)")
		servertest.Execute(t, local, "INSERT INTO west VALUES (0)")
		servertest.Execute(t, local, "CREATE PUBLICATION changes FOR TABLE east")
		expectDiskFull(t, local, 3, "UPDATE east SET id = id") // Its operation records hold the rows.
		servertest.Execute(t, local, "DELETE FROM east WHERE id > 1")
		servertest.WaitUntilTrue(t, local, 0, "SELECT count(*) = 1 FROM east")
		cluster.Kill(3)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, remote, "INSERT INTO east VALUES (0)")
	})
}

func TestNearlyFullDiskDropsItsReadReplicasAndRebuildsThem(t *testing.T) {
	const hasReadReplica = `EXISTS (SELECT FROM regionsql.replicas WHERE node_id = 1 AND home_region = 'us-west')`
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(500 << 20)
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1,
			Configure: func(id clusterid.NodeID, config *server.Config) {
				if id == 1 {
					disk.FS, config.FS = config.FS, disk
				}
			}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE east (id int PRIMARY KEY);
			CREATE TABLE west (id int PRIMARY KEY) WITH (home_region = 'us-west', read_replicas = 1)`)
		servertest.WaitUntilTrue(t, connection, 5*time.Second, "SELECT "+hasReadReplica)
		disk.freeBytes.Store(300 << 20)
		servertest.WaitUntilTrue(t, connection, 5*time.Second, "SELECT NOT "+hasReadReplica)
		servertest.Execute(t, connection, "INSERT INTO east VALUES (1); INSERT INTO west VALUES (1)")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 1 FROM west")

		disk.freeBytes.Store(500 << 20)
		time.Sleep(5*time.Minute + 5*time.Second)
		cluster.Isolate(2)
		servertest.WaitUntilTrue(t, connection, 0, "/*+ max_staleness(5s) */ SELECT count(*) = 1 FROM west")
	})
}

// smallFS reports what the data directory leaves of smallFSBytes as free. Half of that size is the reserve.
type smallFS struct {
	vfs.FS
	t *testing.T
}

const smallFSBytes = 96 << 20

func (f smallFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usedBytes := f.sumFileSizes(path)
	if usedBytes > smallFSBytes {
		f.t.Errorf("the node has written %d bytes to a disk of %d", usedBytes, smallFSBytes)
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, smallFSBytes-usedBytes)), TotalBytes: smallFSBytes}, nil
}

// sumFileSizes ignores errors, which mean that a file has just been deleted.
func (f smallFS) sumFileSizes(path string) (byteCount int64) {
	if info, err := f.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := f.List(path)
	for _, name := range names {
		byteCount += f.sumFileSizes(f.PathJoin(path, name))
	}
	return byteCount
}

func TestFilledDiskRestartsAndRecoversAfterDropTable(t *testing.T) {
	const insertRows = `INSERT INTO filler SELECT (SELECT string_agg(md5(n || '.' || part), '')
		FROM generate_series(1, 128) part) FROM generate_series(1, %d) n`
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) { config.FS = smallFS{config.FS, t} }})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE filler (body text); CREATE TABLE kept (id int)")
		expectDiskFull(t, connection, 1, fmt.Sprintf(insertRows, 1_000_000))
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO kept VALUES (1), (2)")

		for err := error(nil); err == nil && !t.Failed(); time.Sleep(100 * time.Millisecond) {
			_, err = connection.Exec(t.Context(), fmt.Sprintf(insertRows, 250))
		}
		expectDiskFull(t, connection, 1, "INSERT INTO kept VALUES (3)")
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		connection = cluster.Connect(1)
		servertest.Execute(t, connection, "DELETE FROM kept WHERE id = 1")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT sum(id) = 2 FROM kept")
		servertest.Execute(t, connection, "DROP TABLE filler")
		droppedAt := time.Now()
		servertest.WaitUntil(t, 20*time.Minute, func() error {
			if freeBytes, _ := cluster.GetServer(1).Placement().MeasureDisk(); freeBytes < smallFSBytes*2/3 {
				return fmt.Errorf("%d bytes are free, expected two thirds of the disk", freeBytes)
			}
			return nil
		})
		t.Logf("the space was free after %v", time.Since(droppedAt))
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO kept VALUES (3)")
	})
}
