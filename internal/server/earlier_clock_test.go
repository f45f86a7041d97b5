package server_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// skewedCluster starts each node with a clock that is skew from the true time.
type skewedCluster struct {
	*servertest.Cluster
	skew time.Duration
	// clocks holds the clock of each node's latest start.
	clocks map[kv.NodeID]*hlc.Clock
}

// startSkewedCluster creates the table stock, with 5 units in its only row, in the last region.
func startSkewedCluster(t *testing.T, options servertest.Options) *skewedCluster {
	c := &skewedCluster{clocks: map[kv.NodeID]*hlc.Clock{}}
	options.Configure = func(id kv.NodeID, config *server.Config) {
		config.Clock.SetSkew(c.skew)
		c.clocks[id] = config.Clock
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
