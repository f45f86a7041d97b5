//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// These expected failures run in virtual time, because nothing can move the monotonic clock of a running process.

// driftClocks moves the wall and the monotonic clocks of nodes by amount, once in each of stepCount intervals.
func driftClocks(cluster *servertest.Cluster, nodes []clusterid.NodeID, amount, interval time.Duration, stepCount int) {
	for range stepCount {
		for _, node := range nodes {
			cluster.GetServer(node).Placement().Host.Clock.AddDrift(amount)
		}
		time.Sleep(interval)
	}
}

func expectStaleRead(t *testing.T, reader *pgx.Conn) {
	t.Helper()
	var price int
	if err := reader.QueryRow(t.Context(), "SELECT price FROM prices WHERE id = 1").Scan(&price); err != nil || price != 100 {
		t.Errorf("price %d and error %v, expected the stale price 100; if that is fixed, remove this test here and from docs/known-issues.md",
			price, err)
	}
}

// The offset of 85 ms exceeds the bound of 50 ms by less than half of the round trip of 80 ms.
func TestDriftOfARegionStillGivesAStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		writer, reader := cluster.Connect(1), cluster.Connect(7)
		servertest.Execute(t, writer, "CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (home_region = 'us-east')")
		servertest.Execute(t, writer, "INSERT INTO prices VALUES (1, 100)")
		for _, node := range cluster.ListNodes("eu-west") {
			// An asymmetric path to the time source shows only in the daemon's bound, which is as large for a distant source.
			cluster.GetServer(node).Placement().Host.Clock.RecordKernelError(hlc.KernelError{Bound: 90 * time.Millisecond})
		}
		driftClocks(cluster, cluster.ListNodes("eu-west"), -100*time.Microsecond, 10*time.Millisecond, 850)
		time.Sleep(time.Minute)
		servertest.Execute(t, writer, "UPDATE prices SET price = 200 WHERE id = 1")
		expectStaleRead(t, reader)
	})
}

// Node 9 exchanges no message and its clocks stand still, as in a suspension. It reads before its next heartbeat.
func TestSuspensionOfBothClocksStillGivesAStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		writer, reader := cluster.Connect(1), cluster.Connect(9)
		servertest.Execute(t, writer, "CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global')")
		servertest.Execute(t, writer, "INSERT INTO prices VALUES (1, 100)")
		time.Sleep(5 * time.Second)
		cluster.Isolate(9)
		resumed := make(chan struct{})
		go func() {
			defer close(resumed)
			driftClocks(cluster, []clusterid.NodeID{9}, -time.Millisecond, time.Millisecond, 10_000)
		}()
		servertest.Execute(t, writer, "UPDATE prices SET price = 200 WHERE id = 1")
		<-resumed
		cluster.Network.Heal()
		expectStaleRead(t, reader)
	})
}

// The round trip of 80 ms cannot prove that an offset of 110 ms exceeds the bound of 50 ms. It proves one of 2 s.
func TestUnprovableClockErrorStillGivesAStalledStart(t *testing.T) {
	for skew, isTrustExpected := range map[time.Duration]bool{110 * time.Millisecond: false, 2 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			skews, clocks := map[clusterid.NodeID]time.Duration{}, map[clusterid.NodeID]*hlc.Clock{}
			cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: func(node clusterid.NodeID, config *server.Config) {
				clocks[node] = config.Clock
				config.Clock.SetSkew(skews[node])
			}})
			cluster.Kill(1, 2, 3)
			skews[3] = skew
			cluster.Restart(1, 2, 3)
			time.Sleep(time.Minute)
			for _, node := range []clusterid.NodeID{1, 2} {
				if isTrusted := clocks[node].IsTrusted(); isTrusted != isTrustExpected {
					t.Errorf("IsTrusted() = %t on node %d beside a skew of %v, expected %t; %s", isTrusted, node, skew, isTrustExpected, removalHint)
				}
			}
		})
	}
}
