package recovery_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/topology"
)

// startDurableInserts inserts into payments through node until that fails. wait returns the acknowledged identifiers.
func startDurableInserts(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) (wait func() []int) {
	const writerCount = 8
	var writers sync.WaitGroup
	acknowledged := make([][]int, writerCount)
	for writer := range writerCount {
		connection := cluster.Connect(node)
		writers.Go(func() {
			for id := writer; ; id += writerCount {
				time.Sleep(time.Duration(id*7%23) * time.Millisecond)
				if _, err := connection.Exec(t.Context(), fmt.Sprintf("INSERT INTO payments VALUES (%d)", id)); err != nil {
					return
				}
				acknowledged[writer] = append(acknowledged[writer], id)
			}
		})
	}
	return func() []int {
		writers.Wait()
		return slices.Concat(acknowledged...)
	}
}

// The rebooted global voters wait for the lost ones, so the global group needs a recovery although it has lost no entry.
func TestS21RebootsElsewhereLoseNoDurableCommitOfADestroyedRegion(t *testing.T) {
	fiveRegions := []string{"us-east", "us-west", "eu-west", "sa-east", "ap-northeast"}
	for name, test := range map[string]struct {
		options   servertest.Options
		destroyed []string
	}{
		"one of three": {servertest.Options{}, []string{"us-east"}},
		"two of five":  {servertest.Options{Regions: fiveRegions, NodesPerRegion: 1}, []string{"us-west", "us-east"}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, test.options, func(t *testing.T, cluster *servertest.Cluster) {
				home, lost := test.destroyed[0], cluster.ListNodes(test.destroyed...)
				servertest.Execute(t, cluster.Connect(1), createCounters)
				for _, region := range test.destroyed {
					setExportPolicy(t, cluster, region, topology.ExportAll, len(test.destroyed))
				}
				servertest.Execute(t, cluster.Connect(1),
					"CREATE TABLE payments (id int PRIMARY KEY) WITH (durability = 'region', home_region = '"+home+"')")
				waitForWriters := startDurableInserts(t, cluster, cluster.ListNodes(home)[0])
				time.Sleep(2 * time.Second)
				cluster.Kill(lost...)
				acknowledged := waitForWriters()
				survivors := slices.DeleteFunc(cluster.ListNodes(), func(id clusterid.NodeID) bool { return slices.Contains(lost, id) })
				cluster.Reboot(survivors...)
				waitUntilJoined(t, cluster, survivors...)
				requireOutput(t, cluster, survivors[0], destroyOthers(cluster, survivors...), "Recovered the global group")
				wipeAndRestart(t, cluster, lost...)
				for _, region := range test.destroyed {
					requireOutput(t, cluster, survivors[0], acceptLoss(region), "Recovered")
				}
				keptCount := servertest.QueryValue[int](t, cluster.Connect(survivors[0]),
					"SELECT count(*) FROM payments WHERE id = ANY($1)", acknowledged)
				if keptCount != len(acknowledged) || keptCount == 0 {
					t.Errorf("the recovery has kept %d of %d acknowledged commits", keptCount, len(acknowledged))
				}
			})
		})
	}
}
