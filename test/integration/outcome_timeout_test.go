package integration

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// The commit's messages are delayed for longer than unavailable_timeout, but not for 2 s.
func TestCommitLearnsItsOutcomeDespiteAShortUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE payments (id int PRIMARY KEY)")
		servertest.Execute(t, connection, "BEGIN; INSERT INTO payments VALUES (1)")
		servertest.Execute(t, connection, "SET unavailable_timeout = '50ms'; INSERT INTO payments VALUES (2)")
		setBlocked := func(isBlocked bool) {
			setIsolated(cluster, 2, isBlocked)
			setIsolated(cluster, 3, isBlocked)
		}
		setBlocked(true)
		time.AfterFunc(200*time.Millisecond, func() { setBlocked(false) })
		_, err := connection.Exec(t.Context(), "COMMIT")
		time.Sleep(unavailableTimeout)
		isStored := servertest.QueryValue[bool](t, cluster.Connect(1), "SELECT count(*) > 0 FROM payments")
		if servertest.GetSQLState(err) == "40003" || isStored != (err == nil) {
			t.Errorf("COMMIT returned %v, and its rows are stored: %t", err, isStored)
		}
	})
}

func TestWaitForTheLeaseOfADeadNodeEndsWithinTheOutcomeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 100*time.Millisecond + 2*time.Second
		cluster := startFiveRegions(t, 3, nil)
		var writers sync.WaitGroup
		start := make(chan struct{})
		for _, node := range []clusterid.NodeID{2, 7, 13} {
			connection, update := cluster.Connect(node), fmt.Sprintf("UPDATE prices SET price = price + 1 WHERE id = %d", node)
			servertest.Execute(t, connection, update)
			servertest.Execute(t, connection, "SET unavailable_timeout = '100ms'")
			servertest.Execute(t, connection, update)
			writers.Go(func() {
				<-start
				startTime := time.Now()
				_, err := connection.Exec(t.Context(), update)
				if elapsed := time.Since(startTime); servertest.GetSQLState(err) != pgerror.RegionUnavailable || elapsed > limit {
					t.Errorf("node %d: error %v after %v, expected 58R01 within %v", node, err, elapsed, limit)
				}
			})
		}
		cluster.Kill(6)
		close(start)
		writers.Wait()
		time.Sleep(5 * time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT sum(price) = 6 FROM prices")
	})
}
