package integration

import (
	"bytes"
	"errors"
	"io"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var oneRegion = []string{"us-east"}

func waitUntilVoterAgain(t *testing.T, cluster *servertest.Cluster, id clusterid.NodeID) {
	t.Helper()
	cluster.WaitUntilReady(id)
	time.Sleep(3 * time.Second)
	servertest.WaitUntilTrue(t, cluster.Connect(id%3+1), time.Minute,
		"SELECT count(*) = 6 FROM regionsql.replicas WHERE role IN ('leader', 'follower') AND voters = '{1,2,3}'")
}

// flipByte changes the first nonzero byte in the second half of the written part of each file that matches pattern.
// A zero byte can be the padding of a log frame, which holds no data.
func flipByte(t *testing.T, disk vfs.FS, pattern string) {
	directory := path.Join(servertest.DataDirectory, path.Dir(pattern))
	names, err := disk.List(directory)
	testutil.RequireNoError(t, err)
	changedCount := 0
	for _, name := range names {
		if matches, _ := path.Match(path.Base(pattern), name); matches {
			file, err := disk.OpenReadWrite(path.Join(directory, name), vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			data, err := io.ReadAll(file)
			if offset := len(strings.TrimRight(string(data), "\x00")) / 2; err == nil && offset > 0 {
				offset = len(data) - len(bytes.TrimLeft(data[offset:], "\x00"))
				_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
				changedCount++
			}
			testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
	if changedCount == 0 {
		t.Fatalf("no file of %v matches %s", names, pattern)
	}
}

func flushStore(t *testing.T, cluster *servertest.Cluster, id clusterid.NodeID) {
	time.Sleep(5 * time.Second) // Rows reach the store when they are folded.
	testutil.RequireNoError(t, cluster.GetServer(id).Placement().Host.Engine.Flush())
}

// Node 2 leads the regional group. Afterwards it must form a quorum with node 3.
func TestS12NodeRejoinsWithDamagedDisk(t *testing.T) {
	for _, damage := range []string{"empty", "old", "membership", "wal/*", "store/*.sst", "store/MANIFEST-*"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
				ledger, disk := cluster.StartLedger(), cluster.CopyDisk(2)
				flushStore(t, cluster, 2)
				switch cluster.Kill(2); damage {
				case "old":
				case "empty":
					disk = vfs.NewCrashableMem()
				default:
					disk = cluster.CopyDisk(2)
					flipByte(t, disk, damage)
				}
				cluster.ReplaceDisk(2, disk)
				cluster.Restart(2)
				waitUntilVoterAgain(t, cluster, 2)
				if _, err := disk.Stat("data/store.corrupt"); (err == nil) != strings.HasPrefix(damage, "store/") {
					t.Errorf("the lookup of store.corrupt returned %v", err)
				}
				cluster.Kill(1)
				time.Sleep(3 * time.Second)
				ledger.StopAndCheck(2, 3)
			})
		})
	}
}

func TestOnlyCopyIsNeverDiscarded(t *testing.T) {
	for pattern, expected := range map[string]string{
		"store/*.sst": "only voter", "store/MANIFEST-*": "only voter", "wal/*.wal": "only voter", "membership*": "no intact",
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
			flushStore(t, cluster, 1)
			cluster.Kill(1)
			disk := cluster.CopyDisk(1)
			flipByte(t, disk, pattern)
			cluster.ReplaceDisk(1, disk)
			cluster.Restart(1)
			time.Sleep(5 * time.Second)
			if err := cluster.KillAndGetError(1); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("with damaged %s the node stopped with %v, expected %q", pattern, err, expected)
			}
			_, err := disk.Stat(path.Join(servertest.DataDirectory, "store"))
			testutil.RequireNoError(t, err)
		})
	}
}

func TestRollingRestartFailsNoTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west"}})
		ledger := cluster.StartLedger()
		for _, id := range cluster.ListNodes() {
			cluster.GetServer(id).Drain(t.Context())
			cluster.Restart(id)
			cluster.WaitUntilReady(id)
			time.Sleep(2 * time.Second)
		}
		if stats := ledger.StopAndCheck(1, 4); stats.FailureCount > 0 {
			t.Errorf("transactions were refused or had an unknown outcome: %+v", stats)
		}
	})
}

func TestDrainLastsUntilRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const query = "SELECT state = $1 AND leader_count = $2 FROM regionsql.nodes WHERE node_id = 1"
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "SELECT regionsql.drain_node(1)")
		time.Sleep(5 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, query, "draining", 0)
		if _, err := cluster.TryConnect(t.Context(), 1); err == nil {
			t.Fatal("a drained node accepted a client")
		}
		cluster.Restart(1)
		servertest.WaitUntilTrue(t, connection, time.Minute, query, "active", 1)
		servertest.Execute(t, cluster.Connect(1), "SELECT 1")
	})
}
