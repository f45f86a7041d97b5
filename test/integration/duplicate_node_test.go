package integration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// startDuplicate starts a node on a further host of a cluster of one region.
func startDuplicate(t *testing.T, cluster *servertest.Cluster, disk vfs.FS, advertiseAddress string) *server.Server {
	network := cluster.Network.Host("duplicate")
	duplicate, err := server.Start(server.Config{
		DataDirectory: servertest.DataDirectory, Region: cluster.Regions[0], FS: disk, LogSegmentBytes: 64 << 10,
		ListenAddress: "duplicate:1", SQLAddress: "duplicate:2", HTTPAddress: "duplicate:3",
		AdvertiseAddress: advertiseAddress, JoinAddresses: []string{"node1:1"}, Network: network, ClientNetwork: network,
	})
	testutil.RequireNoError(t, err)
	time.Sleep(10 * time.Second)
	if duplicate.Placement() != nil {
		t.Errorf("the duplicate runs as node %d", duplicate.Placement().Host.Node)
	}
	return duplicate
}

func TestDuplicateOfARunningNodeIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		copiesDisk       bool
		advertiseAddress string
	}{
		"address": {false, "node2:1"}, "disk": {true, "duplicate:1"}, "disk and address": {true, "node2:1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, disk := servertest.Start(t, servertest.Options{Regions: oneRegion}), vfs.NewCrashableMem()
				if test.copiesDisk {
					disk = cluster.CopyDisk(2)
				}
				cluster.Kill(3)
				err := startDuplicate(t, cluster, disk, test.advertiseAddress).Close()
				if err == nil || !strings.Contains(err.Error(), "is running at node2:1") {
					t.Errorf("the duplicate stopped with %v, expected an error that names node2:1", err)
				}
				servertest.Execute(t, cluster.Connect(2), "CREATE TABLE items (id int PRIMARY KEY)")
			})
		})
	}
}

func TestNewNodeGetsNoIdentifierForAnAddressThatDoesNotReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		cluster.Kill(2)
		testutil.RequireNoError(t, startDuplicate(t, cluster, vfs.NewCrashableMem(), "node2:1").Close())
	})
}
