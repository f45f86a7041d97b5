package recovery_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// smallDisk is full while it has more than maxCopyCount temporary stores.
type smallDisk struct {
	vfs.FS
	maxCopyCount *atomic.Int64
}

func (d smallDisk) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 5 << 30}
	if d.countCopies(directory) > d.maxCopyCount.Load() {
		usage.AvailBytes = 1 << 20
	}
	return usage, nil
}

func (d smallDisk) countCopies(path string) (count int64) {
	if strings.HasSuffix(path, ".store") {
		return 1
	}
	names, _ := d.List(path) // A file has none.
	for _, name := range names {
		count += d.countCopies(d.PathJoin(path, name))
	}
	return count
}

func TestRecoveryCopiesOnlyWhatFitsOnTheDisk(t *testing.T) {
	var maxCopyCount atomic.Int64
	options := servertest.Options{NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
		config.FS = smallDisk{config.FS, &maxCopyCount}
	}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		client := cluster.Connect(3)
		// Three groups, of which one survivor has at least two.
		const tableCount = 3
		for i := range tableCount {
			servertest.Execute(t, client, fmt.Sprintf("CREATE TABLE files%d (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west')", i))
			if i > 0 {
				servertest.Execute(t, client, fmt.Sprintf("SELECT regionsql.move_range('files%d', 1)", i))
				time.Sleep(30 * time.Second)
			}
			servertest.Execute(t, client, fmt.Sprintf("INSERT INTO files%d SELECT id, repeat('x', 1000) FROM generate_series(1, 1000) id", i))
		}
		time.Sleep(70 * time.Second)
		wipeAndRestart(t, cluster, 3)
		recovery := acceptLoss("eu-west")
		recovery.Timeout = 2 * time.Minute
		if output, err := cluster.Recover(t.Context(), 1, recovery); err == nil || !strings.Contains(err.Error(), "no space") {
			t.Fatalf("the recovery returned %v, expected a lack of space. Its output is:\n%s", err, output)
		}
		maxCopyCount.Store(1)
		time.Sleep(5 * time.Second)
		requireOutput(t, cluster, 1, recovery, "Recovered")
		for i := range tableCount {
			expectTrue(t, cluster.Connect(1), fmt.Sprintf("SELECT count(*) = 1000 FROM files%d", i))
		}
	})
}
