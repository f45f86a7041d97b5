package integration

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// skewedCluster starts each node with a clock that is skew from the true time.
type skewedCluster struct {
	*servertest.Cluster
	// reboots makes later starts lose their markers.
	reboots bool
	skew    time.Duration
	// clocks holds the clock of each node's latest start.
	clocks map[clusterid.NodeID]*hlc.Clock
}

// startSkewedCluster creates the table stock, with 5 units in its only row, in the last region.
func startSkewedCluster(t *testing.T, options servertest.Options) *skewedCluster {
	c := &skewedCluster{clocks: map[clusterid.NodeID]*hlc.Clock{}}
	options.Configure = func(id clusterid.NodeID, config *server.Config) {
		config.Clock.SetSkew(c.skew)
		c.clocks[id] = config.Clock
		if c.reboots {
			config.LogMarker, config.ClockMarker = nil, nil
		}
	}
	c.Cluster = servertest.Start(t, options)
	connection := c.Connect(1)
	servertest.Execute(t, connection, fmt.Sprintf(
		"CREATE TABLE stock (id int PRIMARY KEY, units int) WITH (home_region = '%s')", c.Regions[len(c.Regions)-1]))
	servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 5)")
	time.Sleep(10 * time.Second)
	return c
}

func TestS24RestartWithEarlierClocksServesAboveEarlierTimestamps(t *testing.T) {
	clusters := map[string]servertest.Options{
		"one node": {Regions: oneRegion, NodesPerRegion: 1}, "one region": {Regions: oneRegion},
		"three regions": {NodesPerRegion: 1},
	}
	for name, options := range clusters {
		for _, offset := range []time.Duration{800 * time.Millisecond, 8 * time.Second, 24 * time.Hour} {
			for _, isClean := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%v/clean=%t", name, offset, isClean), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { checkRestartWithEarlierClocks(t, options, offset, isClean) })
				})
			}
		}
	}
}

func checkRestartWithEarlierClocks(t *testing.T, options servertest.Options, offset time.Duration, isClean bool) {
	cluster := startSkewedCluster(t, options)
	nodes := cluster.ListNodes()
	servertest.Execute(t, cluster.Connect(1), "UPDATE stock SET units = 0")
	served := cluster.clocks[1].Now()
	for _, id := range nodes {
		if isClean {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			cluster.GetServer(id).Drain(ctx)
			cancel()
			cluster.GetServer(id).RecordStop()
		}
		cluster.Kill(id)
	}
	cluster.skew = -offset
	cluster.Restart(nodes...)
	if offset > time.Minute {
		time.Sleep(20 * time.Second)
		if _, err := cluster.TryConnect(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "must advance by 23h59m") {
			t.Errorf("the login returned %v, expected a refusal that names the remaining wait", err)
		}
		for _, clock := range cluster.clocks {
			clock.SetSkew(0)
		}
	}
	cluster.WaitUntilReady(nodes...)
	if now := cluster.clocks[1].Now(); now <= served {
		t.Errorf("node 1 is ready %v below a timestamp of its previous run", served.Sub(now))
	}
	servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT units = 0 FROM stock")
}

// Node 1 stops long before the commit, so its own ceiling does not cover it. The global group's other voter
// stops 2 s before the commit, which relies on a read lease.
func TestS24ReadThatWaitsForRestartedNodesSeesTheirCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{NodesPerRegion: 1})
		writer := cluster.Connect(3)
		cluster.Kill(1)
		time.Sleep(30 * time.Second)
		cluster.Kill(2)
		time.Sleep(1900 * time.Millisecond)
		servertest.Execute(t, writer, "UPDATE stock SET units = 0 WHERE id = 1")
		cluster.skew = -30 * time.Second
		cluster.Restart(1, 2, 3)
		time.Sleep(5 * time.Second)
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, "SET unavailable_timeout = '1min'")
		servertest.WaitUntilTrue(t, reader, 0, "SELECT units = 0 FROM stock", pgx.QueryExecModeSimpleProtocol)
	})
}

func TestS24RecoveriesAfterRestartWithEarlierClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{})
		servertest.Execute(t, cluster.Connect(7), "UPDATE stock SET units = 4")
		cluster.Kill(cluster.ListNodes()...)
		cluster.Wipe(8)
		cluster.Wipe(9)
		cluster.skew = -40 * time.Second
		cluster.Restart(6, 7, 8, 9)
		for _, options := range []servertest.RecoverOptions{
			{Name: "global", AcceptsDataLoss: true, AcceptsPartialTransactions: true, DestroyedRegions: []string{"us-east"}},
			{Name: "eu-west", AcceptsDataLoss: true, AcceptsPartialTransactions: true},
		} {
			servertest.WaitUntil(t, 2*time.Minute, func() error {
				time.Sleep(5 * time.Second)
				_, err := cluster.Recover(t.Context(), 6, options)
				return err
			})
		}
		servertest.WaitUntilTrue(t, cluster.Connect(7), 0, "UPDATE stock SET units = units - 1 RETURNING units = 3")
	})
}

func TestS24BackupIsRestoredWithEarlierClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := servertest.Options{Regions: oneRegion, NodesPerRegion: 1}
		var backup bytes.Buffer
		_, err := startSkewedCluster(t, options).Connect(1).PgConn().CopyTo(t.Context(), &backup,
			"COPY regionsql.backup TO STDOUT")
		testutil.RequireNoError(t, err)
		options.Configure = func(_ clusterid.NodeID, config *server.Config) { config.Clock.SetSkew(-24 * time.Hour) }
		target := servertest.Start(t, options)
		_, err = servertest.CopyIn(t.Context(), target.Connect(1).PgConn(), &backup, "COPY regionsql.backup FROM STDIN")
		testutil.RequireNoError(t, err)
		servertest.WaitUntilTrue(t, target.Connect(1), 0, "UPDATE stock SET units = units - 1 RETURNING units = 4")
	})
}

func TestRestartWithEarlierClocksEndsADrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{Regions: oneRegion})
		servertest.Execute(t, cluster.Connect(1), "SELECT regionsql.drain_node(2)")
		cluster.skew = -8 * time.Second
		cluster.Restart(1, 2, 3)
		time.Sleep(20 * time.Second)
		cluster.WaitUntilReady(2)
	})
}

// The first region misses a commit, and then cannot reach the others.
func TestS24StaleReadWithoutGlobalQuorumNeedsAnAnchoredClock(t *testing.T) {
	for name, test := range map[string]struct {
		skew           time.Duration
		restartedNodes []clusterid.NodeID
		reboots        bool
	}{
		"restart with earlier clocks":  {skew: -12 * time.Second, restartedNodes: []clusterid.NodeID{1, 2}},
		"reboot with earlier clocks":   {skew: -12 * time.Second, restartedNodes: []clusterid.NodeID{1, 2}, reboots: true},
		"step back":                    {skew: -12 * time.Second},
		"restart":                      {restartedNodes: []clusterid.NodeID{1, 2}},
		"reboot beside a running node": {restartedNodes: []clusterid.NodeID{1}, reboots: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startSkewedCluster(t, servertest.Options{NodesPerRegion: 2})
				writer := cluster.Connect(5)
				servertest.Execute(t, writer, "CREATE TABLE products (id int PRIMARY KEY) WITH (locality = 'global')")
				time.Sleep(2 * time.Second)
				reader := cluster.Connect(1)
				cluster.Isolate(1, 2)
				cutTime := time.Now()
				cluster.skew, cluster.reboots = test.skew, test.reboots
				if test.restartedNodes == nil {
					cluster.clocks[1].SetSkew(test.skew)
					cluster.clocks[2].SetSkew(test.skew)
				}
				cluster.Restart(test.restartedNodes...)
				time.Sleep(4 * time.Second)
				servertest.Execute(t, writer, "INSERT INTO products VALUES (1)")
				time.Sleep(20*time.Second - time.Since(cutTime))

				bound := "10s"
				if test.skew == 0 {
					bound = "30s"
				}
				if test.restartedNodes != nil {
					reader = cluster.Connect(1)
				}
				_, err := reader.Exec(t.Context(), "/*+ max_staleness("+bound+") */ SELECT count(*) FROM products", pgx.QueryExecModeSimpleProtocol)
				if test.skew == 0 && err != nil || test.skew != 0 && !strings.Contains(fmt.Sprint(err), "58R01") {
					t.Errorf("the read with a bound of %s and a skew of %v ended with %v", bound, test.skew, err)
				}
			})
		})
	}
}

// The clocks of the first region pass through the rest of its read leases again, after the leader has stopped waiting for those.
func TestS24StepBackInACutRevivesNoReadLease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{NodesPerRegion: 2})
		reader, writer := cluster.Connect(1), cluster.Connect(5)
		servertest.Execute(t, writer, "CREATE TABLE products (id int PRIMARY KEY) WITH (locality = 'global')")
		servertest.Execute(t, reader, "SET unavailable_timeout = '100ms'")
		time.Sleep(2 * time.Second)
		cluster.Isolate(1, 2)
		cluster.clocks[1].SetSkew(-12 * time.Second)
		cluster.clocks[2].SetSkew(-12 * time.Second)
		time.Sleep(4 * time.Second)
		servertest.Execute(t, writer, "INSERT INTO products VALUES (1)")
		for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			if _, err := reader.Exec(t.Context(), "SELECT FROM products"); servertest.GetSQLState(err) != "58R01" {
				t.Fatalf("a read in the cut-off region ended with %v, expected 58R01", err)
			}
		}
		cluster.Network.Heal()
		cluster.clocks[1].SetSkew(0)
		cluster.clocks[2].SetSkew(0)
		servertest.WaitUntilTrue(t, reader, time.Minute, "SELECT count(*) = 1 FROM products")
	})
}

func TestHealedRegionServesAfterACommonStepBackThatOneNodeHasMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{})
		cluster.Isolate(7, 8, 9)
		for id, clock := range cluster.clocks {
			if id != 6 {
				clock.SetSkew(-time.Second)
			}
		}
		time.Sleep(10 * time.Second)
		cluster.Network.Heal()
		time.Sleep(20 * time.Second)
		for _, id := range cluster.ListNodes("eu-west") {
			servertest.Execute(t, cluster.Connect(id), "SELECT FROM stock")
		}
	})
}
