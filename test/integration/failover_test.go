package integration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
)

// The latencies in this file are in virtual time, so they measure the protocol and not the machine.

// Each probe passes its own number as $1.
const (
	changePrice = "UPDATE prices SET price = price + 1 WHERE id = $1"
	readPrice   = "SELECT price FROM prices WHERE id = 50 + $1"
	// readUnleased waits whenever the global log stalls, as does a read of a row with a pending global write.
	readUnleased = "SELECT id FROM unleased WHERE id = $1"
	readStock    = "SELECT available FROM stock WHERE region = 'us-west' AND id = $1"
	reserveStock = "UPDATE stock SET available = available - 1 WHERE region IN ('us-west', 'eu-west') AND id = $1"

	probeInterval = 20 * time.Millisecond
)

// startFiveRegions starts a cluster with the round trips of the default topology, and two global tables.
func startFiveRegions(t *testing.T, nodesPerRegion int, configure func(clusterid.NodeID, *server.Config)) *servertest.Cluster {
	topology := localcluster.NewDefaultTopology()
	cluster := servertest.Start(t, servertest.Options{
		Regions: topology.Regions, GetRoundTrip: topology.GetRoundTrip, NodesPerRegion: nodesPerRegion,
		ClockSkew: 20 * time.Millisecond, Configure: configure,
	})
	servertest.Execute(t, cluster.Connect(1), `
		CREATE TABLE unleased (id int PRIMARY KEY) WITH (locality = 'global', read_lease = off);
		CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global');
		INSERT INTO prices SELECT id, 0 FROM generate_series(0, 99) id`)
	return cluster
}

func createStock(t *testing.T, cluster *servertest.Cluster, readReplicaCount int) {
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, fmt.Sprintf(`CREATE TABLE stock (region text, id int, available int, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = %d)`, readReplicaCount))
	servertest.Execute(t, connection, "INSERT INTO stock SELECT region, id, 0 FROM unnest($1::text[]) region, generate_series(0, 9) id", cluster.Regions)
}

// probes repeats one statement on a connection to each of several nodes.
type probes struct {
	t          *testing.T
	mutex      sync.Mutex
	maxLatency time.Duration
	// startTimes holds the start of each probe's running statement.
	startTimes map[int]time.Time
}

func startProbes(t *testing.T, cluster *servertest.Cluster, nodes []clusterid.NodeID, statement string) *probes {
	p := &probes{t: t, startTimes: map[int]time.Time{}}
	var clients sync.WaitGroup
	for number, node := range nodes {
		connection := cluster.Connect(node)
		arguments := []any{number}
		if strings.HasPrefix(statement, "BEGIN;") {
			arguments = []any{pgx.QueryExecModeSimpleProtocol, number}
		}
		clients.Go(func() {
			for ctx := t.Context(); ctx.Err() == nil; time.Sleep(time.Duration(1+number) * probeInterval) {
				p.recordLatency(number, func() {
					if _, err := connection.Exec(context.WithoutCancel(ctx), statement, arguments...); err != nil && ctx.Err() == nil {
						t.Errorf("%s on node %d: %v", statement, node, err)
					}
				})
			}
		})
	}
	t.Cleanup(clients.Wait)
	return p
}

func (p *probes) recordLatency(number int, execute func()) {
	p.mutex.Lock()
	p.startTimes[number] = time.Now()
	p.mutex.Unlock()
	execute()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxLatency = max(p.maxLatency, time.Since(p.startTimes[number]))
	delete(p.startTimes, number)
}

// takeMaxLatency covers the statements that are running or have ended since the previous call.
func (p *probes) takeMaxLatency() (latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency, p.maxLatency = p.maxLatency, 0
	for _, startTime := range p.startTimes {
		latency = max(latency, time.Since(startTime))
	}
	return latency
}

func (p *probes) expectMaxLatency(description string, limit time.Duration) {
	p.t.Helper()
	latency := p.takeMaxLatency()
	if p.t.Logf("%s took up to %v", description, latency); latency > limit {
		p.t.Errorf("%s must take at most %v", description, limit)
	}
}

// warmUpProbes waits until connections are open and the lead has adapted, and discards the latencies until then.
func warmUpProbes(all ...*probes) {
	time.Sleep(4 * time.Second)
	for _, p := range all {
		p.takeMaxLatency()
	}
}

func TestGlobalLeaderFailover(t *testing.T) {
	for name, injectFault := range map[string]func(*servertest.Cluster){
		"killed":         func(cluster *servertest.Cluster) { cluster.Kill(1) },
		"silent":         func(cluster *servertest.Cluster) { cluster.Isolate(1) },
		"region cut off": func(cluster *servertest.Cluster) { cluster.Isolate(cluster.ListNodes("us-east")...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, gateways := startFiveRegions(t, 3, nil), []clusterid.NodeID{6, 9, 12, 15}
				createStock(t, cluster, 0)
				leased, unleased := startProbes(t, cluster, gateways, readPrice), startProbes(t, cluster, gateways, readUnleased)
				prices, reservations := startProbes(t, cluster, gateways, changePrice), startProbes(t, cluster, gateways, reserveStock)
				warmUpProbes(leased, unleased, prices, reservations)
				injectFault(cluster)
				time.Sleep(4 * time.Second)
				leased.expectMaxLatency("leased reads", 0)
				unleased.expectMaxLatency("unleased reads", 1200*time.Millisecond)
				reservations.expectMaxLatency("cross-region commits", 3*time.Second)
				prices.expectMaxLatency("price changes", 3*time.Second)
			})
		})
	}
}

// Node 1 leads the global group, and node 2 collects its region's acknowledgements.
func TestDrainAndRestartDelayNoGlobalReadOrWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 4, nil)
		prices, unleased := startProbes(t, cluster, []clusterid.NodeID{4, 4}, changePrice), startProbes(t, cluster, []clusterid.NodeID{8, 12, 16, 20}, readUnleased)
		warmUpProbes(prices, unleased)
		for _, step := range []struct {
			node  clusterid.NodeID
			limit time.Duration
		}{{2, 650 * time.Millisecond}, {1, 2 * time.Second}} {
			cluster.GetServer(step.node).Drain(t.Context())
			cluster.Restart(step.node)
			time.Sleep(7 * time.Second)
			prices.expectMaxLatency(fmt.Sprintf("price changes around the restart of node %d", step.node), step.limit)
			unleased.expectMaxLatency("unleased reads", 100*time.Millisecond)
		}
		if leader := cluster.GetServer(4).Placement().Host.Router.FindLeader(clusterid.GlobalGroup); leader != 1 {
			t.Errorf("node %d leads the global group, expected node 1", leader)
		}
	})
}

// A silent node is what its peers see of a paused one.
func TestReadsBypassASilentReplica(t *testing.T) {
	const (
		// A default read from ap-northeast of a row in us-west: one way, E and the objective's margin.
		localLimit = (55 + 50 + 15) * time.Millisecond
		// The same with the other way, if the home region answers.
		homeLimit   = localLimit + 55*time.Millisecond
		hedgeMargin = 25 * time.Millisecond
	)
	for name, test := range map[string]struct {
		readReplicaCount int
		// pickIsolatedNode chooses among the read replicas in ap-northeast and the voters, leader first.
		pickIsolatedNode        func(readReplicas, voters []clusterid.NodeID) clusterid.NodeID
		firstLimit, steadyLimit time.Duration
	}{
		"one of two read replicas": {2, func(replicas, _ []clusterid.NodeID) clusterid.NodeID { return slices.Max(replicas) }, localLimit + hedgeMargin, localLimit},
		"a relay":                  {4, func(replicas, _ []clusterid.NodeID) clusterid.NodeID { return slices.Max(replicas[:2]) }, localLimit + hedgeMargin, localLimit},
		"a follower":               {2, func(_, voters []clusterid.NodeID) clusterid.NodeID { return voters[1] }, localLimit, localLimit},
		"the only read replica":    {1, func(replicas, _ []clusterid.NodeID) clusterid.NodeID { return replicas[0] }, 400 * time.Millisecond, homeLimit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 4, nil)
				createStock(t, cluster, test.readReplicaCount)
				readers := cluster.ListNodes("ap-northeast")
				var isolatedNode clusterid.NodeID
				for _, group := range cluster.GetServer(1).Placement().Host.GetTopology().Groups {
					if group.Partition.Home == 2 && len(group.ReadReplicas) > 0 {
						nearby := slices.DeleteFunc(slices.Clone(group.ReadReplicas), func(id clusterid.NodeID) bool { return !slices.Contains(readers, id) })
						isolatedNode = test.pickIsolatedNode(nearby, group.Voters)
					}
				}
				readers = slices.DeleteFunc(readers, func(id clusterid.NodeID) bool { return id == isolatedNode })
				catalog, stock := startProbes(t, cluster, readers, readPrice), startProbes(t, cluster, readers, readStock)
				warmUpProbes(catalog, stock)
				time.Sleep(time.Second)
				stock.expectMaxLatency("stock reads before the fault", localLimit)
				before := countRemoteRoundTrips(t, cluster, readers)
				cluster.Isolate(isolatedNode)
				time.Sleep(time.Second)
				stock.expectMaxLatency("stock reads in the first second", test.firstLimit)
				time.Sleep(2 * time.Second)
				stock.expectMaxLatency("later stock reads", test.steadyLimit)
				catalog.expectMaxLatency("catalog reads", 0)
				if count := countRemoteRoundTrips(t, cluster, readers) - before; (count > 0) != (test.readReplicaCount == 1) {
					t.Errorf("the reads made %d cross-region round trips with read_replicas = %d", count, test.readReplicaCount)
				}
			})
		})
	}
}

func countRemoteRoundTrips(t *testing.T, cluster *servertest.Cluster, nodes []clusterid.NodeID) (count int) {
	for _, node := range nodes {
		count += servertest.QueryValue[int](t, cluster.Connect(node),
			"SELECT cross_region_round_trips FROM regionsql.statement_statistics WHERE query LIKE 'SELECT available%'")
	}
	return count
}
