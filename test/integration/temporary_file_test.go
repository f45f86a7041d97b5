package integration

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// sizedFS reports freeBytes of 1 GiB as free.
type sizedFS struct {
	vfs.FS
	freeBytes atomic.Uint64
	// totalBytes is 1 GiB if zero.
	totalBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes.Load(), TotalBytes: cmp.Or(f.totalBytes.Load(), 1<<30)}, nil
}

func TestSortSpillsUntilTheDiskReserve(t *testing.T) {
	const query = "SELECT n FROM generate_series(1, 50000) n ORDER BY -n OFFSET 49999"
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(500 << 20)
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) { disk.FS, config.FS = config.FS, disk }})
		servertest.Execute(t, cluster.Connect(1), "ALTER ROLE root SET statement_memory_limit = '1MB'")
		connection := cluster.Connect(1)
		if last := servertest.QueryValue[int](t, connection, query); last != 1 {
			t.Errorf("the last row is %d, expected 1", last)
		}
		disk.freeBytes.Store(100 << 20)
		if _, err := connection.Exec(t.Context(), query); servertest.GetSQLState(err) != pgerrcode.DiskFull {
			t.Errorf("error is %v, expected 53100", err)
		}
		names, err := disk.List(disk.PathJoin(servertest.DataDirectory, "store", "import"))
		if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".tmp") }) {
			t.Errorf("the files are %v and the error is %v, expected no temporary file", names, err)
		}
	})
}
