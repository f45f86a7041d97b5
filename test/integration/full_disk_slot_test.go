package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestSlotOutlastsAFullDiskWhileAMajorityHasItsChanges(t *testing.T) {
	for name, test := range map[string]struct {
		// Each step fills the disks of its nodes, and frees the others.
		steps          [][]clusterid.NodeID
		expectedStatus string
	}{
		"one":          {[][]clusterid.NodeID{{3}}, "reserved"},
		"two together": {[][]clusterid.NodeID{{2, 3}}, "lost"},
		"two in turn":  {[][]clusterid.NodeID{{3}, {}, {2}}, "lost"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const diskBytes = 1 << 30
				var disks [4]sizedFS
				cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, Configure: func(node clusterid.NodeID, config *server.Config) {
					disk := &disks[node]
					disk.freeBytes.Store(diskBytes)
					disk.totalBytes.Store(diskBytes)
					disk.FS, config.FS = config.FS, disk
				}})
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, "CREATE TABLE t (body text)")
				servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')")
				servertest.Execute(t, connection, "INSERT INTO t SELECT repeat('x', 10000) FROM generate_series(1, 200)")
				time.Sleep(10 * time.Second)
				for _, fullNodes := range test.steps {
					for node := range disks {
						disks[node].freeBytes.Store(diskBytes)
					}
					for _, node := range fullNodes {
						disks[node].freeBytes.Store(0)
					}
					time.Sleep(15 * time.Second)
				}
				if status := servertest.QueryValue[string](t, connection, "SELECT wal_status FROM pg_replication_slots"); status != test.expectedStatus {
					t.Fatalf("wal_status is %q, expected %q", status, test.expectedStatus)
				}
				if retainedBytes, _ := cluster.GetServer(3).Feeds().Host.CountRetainedBytes(0, 0); retainedBytes > diskBytes/1000 {
					t.Errorf("node 3 retains %d bytes, expected at most %d", retainedBytes, diskBytes/1000)
				}
				if test.expectedStatus == "lost" {
					return
				}
				disks[3].freeBytes.Store(diskBytes) // The query needs a temporary file.
				time.Sleep(5 * time.Second)
				for _, node := range cluster.ListNodes() {
					const query = "SELECT count(*) FROM pg_logical_slot_peek_changes('consumer', NULL, NULL) WHERE data LIKE '%INSERT%'"
					if changeCount := servertest.QueryValue[int](t, cluster.Connect(node), query); changeCount != 200 {
						t.Errorf("node %d returns %d changes, expected 200", node, changeCount)
					}
				}
			})
		})
	}
}
