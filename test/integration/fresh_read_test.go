package integration

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

var freshReadSeedCount = flag.Uint64("fresh-read-seeds", 2, "number of seeds of TestFreshReadsUnderFaults")

const counterCount = 4

// counterWorkload increments pairs of counters that lie in different groups, and reads them through every node.
type counterWorkload struct {
	t       *testing.T
	cluster *servertest.Cluster

	mutex sync.Mutex
	// known has the highest value of each counter, in each table, that a client has committed or read.
	known [counterCount][2]int64
	// localReadCounts counts the reads that took no round trip, by node.
	localReadCounts [7]atomic.Int64
}

func (w *counterWorkload) raiseKnown(id int, values [2]int64) (known [2]int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i, value := range values {
		w.known[id][i] = max(w.known[id][i], value)
	}
	return w.known[id]
}

// runClient repeats operation, with random pauses of up to maxPause, and reconnects after a failure of the connection.
func (w *counterWorkload) runClient(ctx context.Context, node clusterid.NodeID, maxPause time.Duration,
	operation func(context.Context, *pgx.Conn, clusterid.NodeID, *rand.Rand)) {
	random := rand.New(rand.NewPCG(w.cluster.Seed, uint64(node)+uint64(maxPause)))
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		connection, err := w.cluster.TryConnect(ctx, node)
		if err != nil {
			continue
		}
		for ; ctx.Err() == nil && !connection.IsClosed(); time.Sleep(time.Duration(random.Int64N(int64(maxPause)))) {
			operation(ctx, connection, node, random)
		}
		connection.Close(w.t.Context())
	}
}

func (w *counterWorkload) incrementPair(ctx context.Context, connection *pgx.Conn, _ clusterid.NodeID, random *rand.Rand) {
	id, value := random.IntN(counterCount), int64(0)
	err := connection.QueryRow(ctx, `WITH other AS (UPDATE second_counters SET value = value + 1 WHERE id = $1)
		UPDATE first_counters SET value = value + 1 WHERE id = $1 RETURNING value`, id).Scan(&value)
	if err == nil {
		w.raiseKnown(id, [2]int64{value, value})
	}
}

func (w *counterWorkload) readCounters(ctx context.Context, connection *pgx.Conn, node clusterid.NodeID, random *rand.Rand) {
	query := []string{
		"SELECT value, -1 FROM first_counters WHERE id = $1",
		"SELECT -1, value FROM second_counters WHERE id = $1",
		"SELECT f.value, s.value FROM first_counters f JOIN second_counters s USING (id) WHERE id = $1",
	}[random.IntN(3)]
	id, startedAt := random.IntN(counterCount), time.Now()
	var values [2]int64
	required := w.raiseKnown(id, values)
	if connection.QueryRow(ctx, query, id).Scan(&values[0], &values[1]) != nil {
		return
	}
	for i, value := range values {
		if value >= 0 && value < required[i] {
			w.t.Errorf("node %d has read %v for counter %d, after %v was known", node, values, id, required)
		}
	}
	if min(values[0], values[1]) >= 0 && values[0] != values[1] {
		w.t.Errorf("node %d has read half of a commit: %v", node, values)
	}
	w.raiseKnown(id, values)
	if values[1] < 0 && time.Since(startedAt) == 0 {
		w.localReadCounts[node].Add(1)
	}
}

// injectFault affects a random node for up to a second.
func (w *counterWorkload) injectFault(random *rand.Rand) {
	c, nodes := w.cluster, w.cluster.ListNodes()
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	first, second := servertest.GetHost(nodes[0]), servertest.GetHost(nodes[1])
	switch random.IntN(5) {
	case 0:
		c.Restart(nodes[0])
	case 1:
		c.Isolate(nodes[0])
	case 2:
		c.Network.SetBlocked(first, second, true)
	default:
		c.Network.SetRoundTrip(first, second, time.Duration(2+random.IntN(40))*time.Millisecond)
	}
	time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
	c.Network.Heal()
	c.Network.SetRoundTrip(first, second, time.Duration(1+random.IntN(5))*time.Millisecond)
	c.WaitUntilReady(nodes[0])
}

// Queries must see every acknowledged commit, never go back in time on a row, and see only whole commits (S25 to S27).
func TestFreshReadsUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *freshReadSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkFreshReadsUnderFaults(t, seed) })
		})
	}
}

func checkFreshReadsUnderFaults(t *testing.T, seed uint64) {
	c := servertest.Start(t, servertest.Options{
		Regions: []string{"us-east"}, NodesPerRegion: 3 + int(seed%4), Seed: seed, ClockSkew: time.Duration(seed%3) * 12 * time.Millisecond,
	})
	for i, table := range []string{"first_counters", "second_counters"} {
		_, err := c.Connect(1).Exec(t.Context(), fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, value bigint) WITH (read_replicas = %d);
			INSERT INTO %[1]s SELECT generate_series(0, %[3]d), 0`, table, i, counterCount))
		if err != nil {
			t.Fatal(err)
		}
	}
	w := &counterWorkload{t: t, cluster: c}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for _, node := range c.ListNodes() {
		clients.Go(func() { w.runClient(ctx, node, 100*time.Millisecond, w.incrementPair) })
		clients.Go(func() { w.runClient(ctx, node, 4*time.Millisecond, w.readCounters) })
	}
	random := rand.New(rand.NewPCG(seed, 1))
	for range 4 {
		time.Sleep(1500 * time.Millisecond)
		w.injectFault(random)
	}
	servingCount := 0
	for _, node := range c.ListNodes() {
		servingCount += int(min(w.localReadCounts[node].Load()/100, 1))
	}
	if servingCount < 3 {
		t.Errorf("%d nodes have served reads themselves, expected all three voters", servingCount)
	}
}
