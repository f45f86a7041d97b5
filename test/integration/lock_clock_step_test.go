package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestLocksOutlastAForwardStepOfAllClocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{Regions: oneRegion})
		holder, rival := cluster.Connect(3), cluster.Connect(2)
		servertest.Execute(t, holder, "BEGIN; LOCK stock; SELECT pg_advisory_lock(1)")
		for _, clock := range cluster.clocks {
			clock.SetSkew(time.Hour)
		}
		checkLocks := func(expectsFree bool) {
			t.Helper()
			isGranted := servertest.QueryValue[bool](t, rival, "SELECT pg_try_advisory_xact_lock(1)")
			_, err := rival.Exec(t.Context(), "LOCK stock IN ROW EXCLUSIVE MODE NOWAIT; SELECT")
			if isGranted != expectsFree || (err == nil) != expectsFree {
				t.Fatalf("the advisory lock returned %t and LOCK %v, expected free locks: %t", isGranted, err, expectsFree)
			}
		}
		for range 10 {
			time.Sleep(4 * time.Second)
			checkLocks(false)
		}
		servertest.Execute(t, holder, "TABLE stock")
		cluster.Isolate(3)
		for range 15 {
			time.Sleep(4 * time.Second)
			servertest.Execute(t, rival, "SELECT pg_try_advisory_xact_lock(1)")
		}
		checkLocks(true)
		cluster.Network.Heal()
	})
}

// The holder is cut off and cannot renew its grant. Node 2 has not seen the step, so it must learn of it from a peer.
func TestLockOutlastsAStartAfterAForwardStep(t *testing.T) {
	t.Parallel()
	checkLockAfterStepAndRestart(t, 2)
}

// No node that node 2 can reach has seen the step.
func TestLockOutlastsARestartOfAllPeersAfterAForwardStep(t *testing.T) {
	t.Parallel()
	checkLockAfterStepAndRestart(t, 1, 2, 3)
}

func checkLockAfterStepAndRestart(t *testing.T, restartedNodes ...clusterid.NodeID) {
	synctest.Test(t, func(t *testing.T) {
		skew, clocks := -time.Hour, map[clusterid.NodeID]*hlc.Clock{}
		cluster := servertest.Start(t, servertest.Options{
			Regions: oneRegion, NodesPerRegion: 4,
			Configure: func(id clusterid.NodeID, config *server.Config) {
				config.Clock.SetSkew(skew)
				clocks[id] = config.Clock
			},
		})
		expectHeldLock := func(node clusterid.NodeID) {
			t.Helper()
			if servertest.QueryValue[bool](t, cluster.Connect(node), "SELECT pg_try_advisory_xact_lock(1)") {
				t.Errorf("node %d granted the lock that a session of node 4 holds", node)
			}
		}
		time.Sleep(time.Minute) // Every node has observed its clock for longer than a lease.
		servertest.Execute(t, cluster.Connect(4), "SELECT pg_advisory_lock(1)")
		expectHeldLock(1)
		cluster.Isolate(4)
		skew = 0
		for _, clock := range clocks {
			clock.SetSkew(skew)
		}
		time.Sleep(5 * time.Second)
		for _, node := range restartedNodes {
			cluster.Kill(node)
		}
		for _, node := range restartedNodes {
			cluster.Restart(node)
		}
		cluster.WaitUntilReady(2)
		expectHeldLock(2)
		time.Sleep(3 * time.Second)
		expectHeldLock(2)
		servertest.WaitUntilTrue(t, cluster.Connect(2), time.Minute, "SELECT pg_try_advisory_xact_lock(1) FROM pg_sleep(2)")
		cluster.Network.Heal()
	})
}

// Node 1 starts before node 3, whose expired grant must not block the table until node 1 has run for a whole lease.
func TestExpiredGrantDoesNotBlockARestartedCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSkewedCluster(t, servertest.Options{Regions: oneRegion})
		servertest.Execute(t, cluster.Connect(3), "BEGIN; LOCK stock")
		cluster.Isolate(3)
		for _, node := range []clusterid.NodeID{3, 2, 1} {
			cluster.Kill(node)
		}
		cluster.Network.Heal()
		time.Sleep(time.Minute)
		cluster.Restart(1)
		cluster.Restart(2)
		time.Sleep(10 * time.Second)
		cluster.Restart(3)
		cluster.WaitUntilReady(3)
		servertest.Execute(t, cluster.Connect(1), "SET lock_timeout = '3s'; TABLE stock")
	})
}
