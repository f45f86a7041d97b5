package pgwire_test

import (
	"testing"

	"regionsql/internal/server/servertest"
)

func TestCommitInProgressDoesNotLandUnderATableLock(t *testing.T) {
	for _, locality := range []string{"home_region = 'us-east'", "locality = 'global'"} {
		t.Run(locality, func(t *testing.T) {
			runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
				locker, writer, unrelated := cluster.Connect(1), cluster.Connect(3), cluster.Connect(1)
				servertest.Execute(t, locker, "CREATE TABLE u (); CREATE TABLE t (k int) WITH ("+locality+")")
				servertest.Execute(t, unrelated, "BEGIN; INSERT INTO u DEFAULT VALUES")
				servertest.Execute(t, writer, "SET unavailable_timeout = '30s'; BEGIN; INSERT INTO t VALUES (1)")
				cluster.Isolate(3)
				committed := startStatement(t, writer, "COMMIT")
				servertest.Execute(t, locker, "BEGIN; LOCK t")
				expectValue(t, locker, "SELECT count(*) FROM t", 0)
				cluster.Network.Heal()
				expectCode(t, <-committed, "40001")
				servertest.Execute(t, locker, "INSERT INTO t VALUES (2); COMMIT")
				servertest.Execute(t, unrelated, "COMMIT")
				servertest.Execute(t, writer, "INSERT INTO t VALUES (1)")
			})
		})
	}
}
