package integration

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/testutil/disktest"
)

// readDataFiles returns the contents of the log's and the store's files by path. Pebble's OPTIONS files hold no data.
func readDataFiles(t *testing.T, disk vfs.FS) map[string]string {
	contents := disktest.ReadFiles(t, disk, servertest.DataDirectory)
	maps.DeleteFunc(contents, func(name, _ string) bool {
		return !strings.HasPrefix(name, "data/wal/") && path.Dir(name) != "data/store" || strings.Contains(name, "OPTIONS")
	})
	return contents
}

func TestOnlyVoterWithDamagedSyncedDataExitsAndChangesNothing(t *testing.T) {
	const logFiles, manifests = "data/wal/*.wal", "data/store/MANIFEST-*"
	const lastBody = "the last acknowledged row"
	trimZeros := func(data string) string { return strings.TrimRight(data, "\x00") }
	appendGarbage := func(data string) string { return data + strings.Repeat("\xa5", 100) }
	for name, test := range map[string]struct {
		// damage changes the newest file that matches pattern. An empty result deletes it.
		pattern              string
		damage               func(data string) string
		reboots, isTornWrite bool
		// commitsLast adds a row that only the log has.
		commitsLast bool
		// extendsEndRecord also appends garbage to the end record.
		extendsEndRecord bool
	}{
		"overwritten log tail": {pattern: logFiles, damage: func(data string) string {
			return appendGarbage(data[:len(trimZeros(data))-100])
		}},
		"overwritten log tail after a reboot": {pattern: logFiles, reboots: true, commitsLast: true, damage: func(data string) string {
			return appendGarbage(data[:strings.LastIndex(data, lastBody)])
		}},
		"overwritten log tail and extended end record": {
			pattern: logFiles, reboots: true, commitsLast: true, extendsEndRecord: true,
			damage: func(data string) string { return appendGarbage(data[:strings.LastIndex(data, lastBody)]) },
		},
		"torn log tail after a reboot": {pattern: logFiles, reboots: true, damage: appendGarbage, isTornWrite: true},
		"torn end record": {pattern: "data/wal/end", reboots: true, isTornWrite: true, damage: func(data string) string {
			return "\xa5\xa5\xa5\xa5" + data[4:]
		}},
		"deleted segment":         {pattern: logFiles, damage: func(string) string { return "" }},
		"log behind the store":    {pattern: logFiles, reboots: true, damage: func(data string) string { return data[:100] }},
		"torn log tail":           {pattern: logFiles, damage: appendGarbage, isTornWrite: true},
		"damaged manifest":        {pattern: manifests, damage: func(data string) string { return appendGarbage(data[:len(data)-20]) }},
		"deleted manifest marker": {pattern: "data/store/marker.manifest.*", damage: func(string) string { return "" }},
		"torn manifest":           {pattern: manifests, damage: appendGarbage, isTornWrite: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{
					Regions: oneRegion, NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
						if test.reboots {
							config.LogMarker = nil
						}
					},
				})
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, "CREATE TABLE notes (id int PRIMARY KEY, body text)")
				if test.pattern == logFiles {
					cluster.Restart(1) // It starts a segment.
					connection = cluster.Connect(1)
					servertest.Execute(t, connection, "INSERT INTO notes VALUES (1, '')")
				} else {
					servertest.Execute(t, connection, "INSERT INTO notes VALUES (1, repeat('x', 100000))")
				}
				time.Sleep(10 * time.Second)
				testutil.RequireNoError(t, cluster.GetServer(1).Placement().Host.Engine.Flush())
				if test.pattern != logFiles {
					time.Sleep(30 * time.Second) // The log is truncated.
				}
				if test.commitsLast {
					servertest.Execute(t, connection, "INSERT INTO notes VALUES (2, '"+lastBody+"')")
				}
				cluster.Kill(1)

				disk, newest := cluster.CopyDisk(1), ""
				files := readDataFiles(t, disk)
				for _, name := range slices.Sorted(maps.Keys(files)) {
					if isMatch, _ := path.Match(test.pattern, name); isMatch {
						newest = name
					}
				}
				testutil.RequireNoError(t, disk.Remove(newest))
				if damaged := test.damage(files[newest]); damaged != "" {
					servertest.WriteFile(t, disk, newest, []byte(damaged))
				}
				if test.extendsEndRecord {
					const endRecordPath = "data/wal/end"
					testutil.RequireNoError(t, disk.Remove(endRecordPath))
					servertest.WriteFile(t, disk, endRecordPath, []byte(appendGarbage(files[endRecordPath])))
				}
				files = readDataFiles(t, disk)
				cluster.ReplaceDisk(1, disk)
				cluster.Restart(1)
				time.Sleep(5 * time.Second)
				if test.isTornWrite {
					servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT count(*) = 1 FROM notes")
					return
				}
				if err := cluster.KillAndGetError(1); err == nil || !strings.Contains(err.Error(), "only voter") {
					t.Errorf("the node stopped with %v, expected that it names its only voter", err)
				}
				if !maps.Equal(readDataFiles(t, disk), files) {
					t.Error("the node changed its files")
				}
			})
		})
	}
}

func TestOnlyVoterRefillsALostStoreFromReadReplicas(t *testing.T) {
	for _, regions := range [][]string{nil, oneRegion} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{Regions: regions, NodesPerRegion: 1})
			voter := clusterid.NodeID(len(cluster.Regions))
			connection := cluster.Connect(voter)
			servertest.Execute(t, connection,
				"CREATE TABLE notes (id int PRIMARY KEY, body text) WITH (home_region = '"+cluster.Regions[voter-1]+"')")
			servertest.Execute(t, connection, "INSERT INTO notes VALUES (1, repeat('x', 100000))")
			time.Sleep(10 * time.Second)
			testutil.RequireNoError(t, cluster.GetServer(voter).Placement().Host.Engine.Flush())
			time.Sleep(30 * time.Second) // The log is truncated.
			servertest.Execute(t, connection, "INSERT INTO notes VALUES (2, '')")
			cluster.Kill(voter)
			disk := cluster.CopyDisk(voter)
			testutil.RequireNoError(t, disk.RemoveAll("data/store"))
			cluster.ReplaceDisk(voter, disk)

			cluster.Isolate(voter) // The first start creates a store, and cannot refill it.
			cluster.Restart(voter)
			time.Sleep(20 * time.Second)
			hasReadReplicas := voter > 1
			if err := cluster.KillAndGetError(voter); (err == nil) != hasReadReplicas {
				t.Fatalf("the node stopped with %v in a cluster of %d regions", err, len(cluster.Regions))
			}
			if hasReadReplicas {
				cluster.Network.Heal()
				cluster.Restart(voter)
				cluster.WaitUntilReady(voter)
				servertest.WaitUntilTrue(t, cluster.Connect(voter), time.Minute, "SELECT count(*) = 2 FROM notes")
			}
		})
	}
}
