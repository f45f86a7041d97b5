package pgwire_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// runOnThreeRegions runs test in virtual time, on one node per region.
func runOnThreeRegions(t *testing.T, test func(t *testing.T, cluster *servertest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, servertest.Start(t, servertest.Options{NodesPerRegion: 1})) })
}

// runOnManySessions runs text concurrently on sessionCount connections to the first three nodes.
func runOnManySessions(t *testing.T, cluster *servertest.Cluster, sessionCount int, text string) []*pgx.Conn {
	connections := make([]*pgx.Conn, sessionCount)
	for i := range connections {
		connections[i] = cluster.Connect(clusterid.NodeID(i%3 + 1))
	}
	var sessions sync.WaitGroup
	for _, connection := range connections {
		sessions.Go(func() {
			if _, err := connection.Exec(t.Context(), text); err != nil {
				t.Errorf("%s: %v", text, err)
			}
		})
	}
	sessions.Wait()
	return connections
}

func TestContendedAdvisoryLockPassesToEveryWaiter(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		runOnManySessions(t, cluster, 75, "SET lock_timeout = '90s'; SELECT pg_advisory_xact_lock(1)")
	})
}

func TestManySessionsKeepASharedAdvisoryLock(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		holders, rival := runOnManySessions(t, cluster, 60, "SELECT pg_advisory_lock_shared(1)"), cluster.Connect(1)
		time.Sleep(50 * time.Second)
		for _, holder := range holders {
			expectValue(t, rival, "SELECT pg_try_advisory_lock(1)", false)
			expectValue(t, holder, "SELECT pg_advisory_unlock_shared(1)", true)
		}
		expectValue(t, rival, "SELECT pg_try_advisory_lock(1)", true)
	})
}

func TestConcurrentRequestsOfConflictingModesHaveOneWinner(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		functions := []string{"pg_try_advisory_lock", "pg_try_advisory_lock_shared"}
		connections := []*pgx.Conn{cluster.Connect(3), cluster.Connect(1)}
		for key := range 40 {
			var isGranted [2]bool
			var requests sync.WaitGroup
			for i, connection := range connections {
				query := fmt.Sprintf("SELECT %s(%d)", functions[(key+i)%2], key)
				requests.Go(func() { isGranted[i] = servertest.QueryValue[bool](t, connection, query) })
				time.Sleep(time.Duration(key/2) * 10 * time.Millisecond)
			}
			requests.Wait()
			if isGranted[0] == isGranted[1] {
				t.Errorf("key %d: got %v, expected one grant", key, isGranted)
			}
		}
	})
}

func TestLocksReleasedDuringACutAreFreeAfterIt(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		holder, other := cluster.Connect(3), cluster.Connect(1)
		createCounters(t, other)
		servertest.Execute(t, holder, "BEGIN; LOCK t; SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2)")
		cluster.Isolate(3)
		time.Sleep(4 * time.Second)
		servertest.Execute(t, holder, "ROLLBACK")
		relocked := startWaiting(t, holder, "SET unavailable_timeout = '30s'; SELECT pg_advisory_lock(2)")
		cluster.Network.Heal()
		expectCode(t, <-relocked, success)
		time.Sleep(10 * time.Second)
		expectValue(t, other, "SELECT concat(pg_try_advisory_lock(1), pg_try_advisory_lock(2))", "tf")
		servertest.Execute(t, other, "BEGIN; LOCK t NOWAIT")
	})
}

func TestLocksDelayNoTimeoutInACutOffRegion(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		createCounters(t, cluster.Connect(1))
		var sessions sync.WaitGroup
		isolated := make(chan struct{})
		for _, test := range []struct{ setup, statement, expectedCode string }{
			{"SET unavailable_timeout = '1s'", "SELECT pg_advisory_lock(1)", "58R01"},
			{"SET unavailable_timeout = '1s'", "SELECT pg_sleep(0.5); SELECT pg_try_advisory_lock(4)", "58R01"},
			{"SET unavailable_timeout = '1s'; BEGIN", "LOCK t", "58R01"},
			{"SET unavailable_timeout = '2s'; BEGIN; SELECT pg_advisory_xact_lock(2)", "DELETE FROM t", "58R01"},
			{"SET statement_timeout = '1s'; BEGIN; SELECT pg_advisory_xact_lock(3)", "DELETE FROM t", "57014"},
		} {
			connection := cluster.Connect(3)
			servertest.Execute(t, connection, test.setup)
			sessions.Go(func() {
				<-isolated
				start := time.Now()
				_, err := connection.Exec(t.Context(), test.statement)
				const limit = 3500 * time.Millisecond // A commit that was sent gets 2 s after the timeout.
				if elapsed := time.Since(start); getCode(err) != test.expectedCode || elapsed > limit {
					t.Errorf("%+v: got %v after %s of virtual time, expected it within %s", test, err, elapsed, limit)
				}
			})
		}
		cluster.Isolate(3)
		close(isolated)
		sessions.Wait()
	})
}

func TestLockHolderSurvivesACutWithinItsLease(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		holder := cluster.Connect(3)
		servertest.Execute(t, holder, "SELECT pg_advisory_lock(1), pg_sleep(5.5)")
		cluster.Isolate(3)
		time.Sleep(22 * time.Second)
		cluster.Network.Heal()
		time.Sleep(20 * time.Second)
		expectValue(t, holder, "SELECT pg_advisory_unlock(1)", true)
	})
}

func TestBusyLockHolderIsTerminatedAtTheEndOfItsLease(t *testing.T) {
	for _, test := range []struct{ setup, statement, expectedCode string }{
		{"BEGIN; INSERT INTO prices VALUES (1)", "COMMIT", "40003"},
		{"SELECT 1", "SELECT pg_advisory_lock(2)", "58R01"},
		{"SELECT 1", "SELECT pg_advisory_unlock(1)", success},
		{"SET idle_in_transaction_session_timeout = '20s'; BEGIN", "", "25P03"},
	} {
		t.Run(test.setup+"; "+test.statement, func(t *testing.T) {
			runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
				holder := cluster.Connect(3)
				servertest.Execute(t, holder, "CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')")
				servertest.Execute(t, holder, "SET unavailable_timeout = '60s'; SELECT pg_advisory_lock(1), pg_sleep(1)")
				servertest.Execute(t, holder, test.setup)
				start := time.Now()
				cluster.Isolate(3)
				var err error
				if test.statement == "" {
					_, err = holder.WaitForNotification(t.Context())
				} else {
					_, err = holder.Exec(t.Context(), test.statement)
				}
				const limit = 30 * time.Second
				if elapsed := time.Since(start); getCode(err) != test.expectedCode || elapsed > limit {
					t.Errorf("got %v after %s of virtual time, expected %s within %s", err, elapsed, test.expectedCode, limit)
				}
			})
		})
	}
}

func TestCutOffLockHolderIsTerminatedAtTheEndOfItsLease(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		holder := cluster.Connect(3)
		servertest.Execute(t, holder, "SET unavailable_timeout = '20s'; SELECT pg_advisory_lock(1)")
		start := time.Now()
		cluster.Isolate(3)
		_, err := holder.WaitForNotification(t.Context())
		const limit = 30 * time.Second
		if elapsed := time.Since(start); getCode(err) != "58R01" || elapsed > limit {
			t.Errorf("got %v after %s of virtual time, expected 58R01 within %s", err, elapsed, limit)
		}
	})
}

func TestCommitWithoutDataChecksItsLeases(t *testing.T) {
	for _, lock := range []string{"SELECT pg_advisory_xact_lock(1); SELECT 1", "SELECT pg_advisory_xact_lock(1)", "LOCK t"} {
		t.Run(lock, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := pgwiretest.Start(t, pgwiretest.Options{})
				holder := node.Connect(t)
				createCounters(t, holder)
				servertest.Execute(t, holder, "BEGIN; "+lock)
				// As in a paused process, no task renews the lease or notices its end.
				node.Engine.Close()
				time.Sleep(time.Minute)
				_, err := holder.Exec(t.Context(), "COMMIT")
				expectCode(t, err, "58R01")
			})
		})
	}
}
