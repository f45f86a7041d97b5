package placement_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var lossSeedCount = flag.Uint64("loss-seeds", 2, "seeds of TestRegionIsRecoverableWhileItsCopiesAreReplaced")

func TestRegionIsRecoverableWhileItsCopiesAreReplaced(t *testing.T) {
	for seed := range *lossSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkLossDuringReplacements(t, seed) })
		})
	}
}

// checkLossDuringReplacements destroys us-west, which is node 2, and on odd seeds a second region.
func checkLossDuringReplacements(t *testing.T, seed uint64) {
	random, lossCount := rand.New(rand.NewPCG(seed, 1)), 1+int(seed%2)
	options := servertest.Options{Regions: fiveRegions, NodesPerRegion: 1, Seed: seed, Export: "all", ToleratedLosses: &lossCount}
	cluster := startCluster(t, options, placement.Policy{DeadNodeTimeout: time.Second})
	servertest.Execute(t, cluster.Connect(2), westSchema+"CREATE TABLE receipts (id int PRIMARY KEY) WITH (locality = 'global', read_lease = off)")
	stopWriters := startPairWriters(t, cluster)
	defer stopWriters()
	others := []clusterid.NodeID{1, 3, 4, 5}
	for range 2 + random.IntN(6) {
		displaceCopy(t, cluster, random)
		time.Sleep(time.Duration(random.Int64N(int64(5 * time.Second))))
	}
	lost := []clusterid.NodeID{2, others[random.IntN(len(others))]}[:lossCount]
	for _, id := range lost {
		cluster.Wipe(id)
	}
	stopWriters()
	t.Logf("%s: nodes %v are destroyed", time.Now().Format(time.StampMilli), lost)
	// The survivors lose their power too, so only their durable checkpoints count.
	cluster.Restart(cluster.ListNodes()...)
	survivor := slices.DeleteFunc(others, func(id clusterid.NodeID) bool { return slices.Contains(lost, id) })[0]
	cluster.WaitUntilReady(survivor)
	time.Sleep(5 * time.Second)
	if output, err := cluster.Recover(t.Context(), survivor, servertest.RecoverOptions{Name: "us-west", AcceptsDataLoss: true}); err != nil {
		t.Fatalf("the recovery returned %v after\n%s", err, output)
	}
	servertest.WaitUntilTrue(t, cluster.Connect(survivor), 0, `SELECT count(*) > 0 AND count(*) = count(stock.id) AND count(*) = count(orders.id)
		FROM stock FULL JOIN orders USING (id) FULL JOIN receipts USING (id)`)
}

// startPairWriters inserts equal keys into stock and orders, locally and with a receipt, until the result is called.
func startPairWriters(t *testing.T, cluster *servertest.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	const insertPair = "INSERT INTO stock VALUES (%[1]d); INSERT INTO orders VALUES (%[1]d);"
	for parity, format := range []string{insertPair, insertPair + "INSERT INTO receipts VALUES (%[1]d)"} {
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, fmt.Sprintf(format, parity))
		writers.Go(func() {
			for id := parity + 2; ctx.Err() == nil; id += 2 {
				_, _ = connection.Exec(context.Background(), fmt.Sprintf(format, id)) // The final check allows either outcome.
				time.Sleep(37 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// displaceCopy restarts any killed node, and then injects a random event at a standby or a witness of us-west.
func displaceCopy(t *testing.T, cluster *servertest.Cluster, random *rand.Rand) {
	for _, id := range cluster.ListNodes() {
		if cluster.GetServer(id) == nil {
			cluster.Restart(id)
			cluster.WaitUntilReady(id)
		}
	}
	groups := cluster.GetServer(2).Placement().Registry.Get().ListGroups()[1:]
	group := groups[random.IntN(len(groups))]
	nodes := slices.Concat(group.Standbys, group.Standbys, group.Witnesses)
	id, event := nodes[random.IntN(len(nodes))], random.IntN(7)
	t.Logf("%s: event %d at node %d of %+v", time.Now().Format(time.StampMilli), event, id, group)
	switch controller := cluster.GetServer(id).Placement(); event {
	case 0, 1:
		cluster.Kill(id)
	case 2, 3:
		testutil.RequireNoError(t, controller.Replication.SetDropsReadReplicas(!controller.Replication.DropsReadReplicas()))
	case 4, 5:
		// The logs are trimmed behind these checkpoints.
		for _, node := range append([]clusterid.NodeID{2, id}, group.Standbys[random.IntN(2):]...) {
			testutil.RequireNoError(t, cluster.GetServer(node).Placement().Host.Engine.Flush())
		}
	default:
		_, _ = cluster.Connect(2).Exec(t.Context(), "SELECT regionsql.move_range('orders', 1)") // It fails during another move.
	}
}
