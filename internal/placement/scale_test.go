package placement_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/placement"
	"regionsql/internal/server/servertest"
)

var (
	regionCount    = flag.Int("regions", 3, "regions of TestManyNodes, from 3 to 5")
	nodesPerRegion = flag.Int("nodes-per-region", 6, "nodes in each region of TestManyNodes")
)

const counterCount = 8000

// counterLoad increments local rows and reads remote ones, from every node but the first.
type counterLoad struct {
	cluster                   *servertest.Cluster
	connections               []*pgx.Conn
	commitCount, failureCount atomic.Int64
}

// runFor returns the number of increments that failed.
func (l *counterLoad) runFor(duration time.Duration) int64 {
	var clients sync.WaitGroup
	earlierFailureCount, regions := l.failureCount.Load(), l.cluster.Regions
	for i, connection := range l.connections {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(i), uint64(duration)))
			for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) {
				count := &l.commitCount
				if _, err := connection.Exec(context.Background(),
					"UPDATE counters SET total = total + 1 WHERE region = gateway_region() AND id = $1", random.IntN(counterCount)); err != nil {
					count = &l.failureCount
				}
				count.Add(1)
				// The read only adds traffic, and fails while its region is cut off.
				_, _ = connection.Exec(context.Background(), "SELECT total FROM counters WHERE region = $1 AND id = $2",
					regions[random.IntN(len(regions))], random.IntN(counterCount))
			}
		})
	}
	clients.Wait()
	return l.failureCount.Load() - earlierFailureCount
}

func countWrites(cluster *servertest.Cluster) (counts []uint64) {
	for i, id := range cluster.ListNodes() {
		counts = append(counts, 0)
		for _, peer := range cluster.GetServer(id).Placement().Host.Transport.GetStats() {
			counts[i] += peer.WriteCount
		}
	}
	return counts
}

func TestManyNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regions := []string{"us-east", "us-west", "eu-west", "sa-east", "ap-northeast"}[:*regionCount]
		policy := placement.Policy{MinSpreadBytes: 1} // The rows use all voter sets, as a large table's do.
		cluster := startCluster(t, servertest.Options{Regions: regions, NodesPerRegion: *nodesPerRegion}, policy)
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, `CREATE TABLE counters (region text, id int, total int, filler text, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 2)`)
		servertest.Execute(t, connection,
			"INSERT INTO counters SELECT r, i, 0, md5(i::text) FROM unnest($1::text[]) r, generate_series(0, $2::int - 1) i", regions, counterCount)
		flushStores(t, cluster)
		servertest.WaitUntilTrue(t, connection, 3*time.Minute,
			"SELECT count(DISTINCT leader_node_id) = $1 AND count(moving_to_group_id) = 0 FROM regionsql.ranges", *nodesPerRegion/3*len(regions))

		load := &counterLoad{cluster: cluster}
		for _, id := range cluster.ListNodes()[1:] {
			load.connections = append(load.connections, cluster.Connect(id))
		}
		failureCount, before := load.runFor(3*time.Second), countWrites(cluster)
		if failureCount += load.runFor(2 * time.Second); failureCount > 0 {
			t.Errorf("%d increments failed without a fault", failureCount)
		}
		rates := countWrites(cluster)
		for i := range rates {
			rates[i] = (rates[i] - before[i]) / 2
		}
		t.Logf("writes a second: global leader %d, median node %d, busiest node %d",
			rates[0], slices.Sorted(slices.Values(rates))[len(rates)/2], slices.Max(rates))

		cluster.Kill(1)
		load.runFor(4 * time.Second)
		cluster.Isolate(cluster.ListNodes("eu-west")...)
		load.runFor(time.Second)
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		if failureCount := load.runFor(500 * time.Millisecond); failureCount > 0 {
			t.Errorf("%d increments failed after the faults", failureCount)
		}
		servertest.WaitUntilTrue(t, connection, 0, "SELECT sum(total) BETWEEN $1 AND $2 FROM counters",
			load.commitCount.Load(), load.commitCount.Load()+load.failureCount.Load())
	})
}
