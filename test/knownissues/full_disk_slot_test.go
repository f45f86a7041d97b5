//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// fullDisk reports that it has no space once isFull is closed.
type fullDisk struct {
	vfs.FS
	isFull chan struct{}
}

func (d fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 30
	select {
	case <-d.isFull:
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes}, nil
	default:
		return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
	}
}

// A node can release a slot's changes only by invalidating it, although the other voters have them.
func TestOneFullDiskStillGivesALostSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFull := make(chan struct{})
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, Configure: func(node clusterid.NodeID, config *server.Config) {
			if node == 3 {
				config.FS = fullDisk{config.FS, isFull}
			}
		}}).Connect(1)
		servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
		servertest.Execute(t, connection, "CREATE TABLE t AS SELECT repeat('x', 10000) AS body FROM generate_series(1, 200)")
		getStatus := func() string {
			time.Sleep(30 * time.Second)
			return servertest.QueryValue[string](t, connection, "SELECT wal_status FROM pg_replication_slots")
		}
		if status := getStatus(); status != "reserved" {
			t.Fatalf("wal_status is %q with free disks, expected reserved", status)
		}
		close(isFull)
		if status := getStatus(); status != "lost" {
			t.Errorf("wal_status is %q, expected the needless lost; %s", status, removalHint)
		}
	})
}
