package pgwire_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

func TestSessionInRemoteAndCutOffRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home, remote := cluster.Connect(1), cluster.Connect(3)
		createCounters(t, home)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, remote, "UPDATE t SET v = v + 7 WHERE k = 1")
		expectValue(t, remote, "SELECT cross_region_round_trips FROM regionsql.statement_statistics WHERE query LIKE 'UPDATE%'", 1)
		expectValue(t, remote, "SELECT v FROM t WHERE k = 1", 7)

		done := startStatement(t, remote, "SELECT pg_sleep(3600)")
		time.Sleep(time.Second)
		expectValue(t, home, fmt.Sprintf("SELECT concat(pg_cancel_backend(0), pg_cancel_backend(-1), pg_cancel_backend(%d))", remote.PgConn().PID()), "fft")
		expectCode(t, <-done, "57014")

		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, home, "ALTER ROLE root PASSWORD 'changed'")
		cutOff := cluster.Connect(3)
		expectValue(t, cutOff, "/*+ max_staleness(1m) */ SELECT v FROM t WHERE k = 1", 7)
		servertest.Execute(t, cutOff, "SET unavailable_timeout = '1s'")
		for _, text := range []string{"/*+ max_staleness(1s) */ TABLE t", "TABLE t", "DELETE FROM t WHERE k = 1"} {
			expectCode(t, <-startStatement(t, cutOff, text), pgerror.RegionUnavailable)
		}

		// The login relied on a password that had been changed.
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		expectCode(t, <-startStatement(t, cutOff, "/*+ max_staleness(1m) */ TABLE t"), "28P01")
		expectValue(t, remote, "SELECT count(*) FROM t", 2)
	})
}

func TestPreparedAndForwardedStatementsFollowEnumChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home, remote := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, home, "CREATE TYPE level AS ENUM ('high'); CREATE TABLE t (k level PRIMARY KEY)")
		const insertion = "INSERT INTO t VALUES ($1) RETURNING k"
		servertest.Execute(t, remote, insertion, "high")
		servertest.Execute(t, home, "ALTER TYPE level ADD VALUE 'low' BEFORE 'high'")
		servertest.Execute(t, remote, insertion, "low")
		expectValue(t, remote, "SELECT min(k) FROM t", "low")
	})
}
