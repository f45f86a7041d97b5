package server_test

import (
	"testing"
	"testing/synctest"
	"time"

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
