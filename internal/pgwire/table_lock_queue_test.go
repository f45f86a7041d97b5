package pgwire_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestTableLockUpgradeKeepsTheWaitersGrant(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, upgrader, waiter *pgx.Conn) {
		servertest.Execute(t, upgrader, "CREATE TABLE t (k int); SET lock_timeout = '1s'")
		for _, mode := range []string{"ACCESS EXCLUSIVE", "EXCLUSIVE", "SHARE ROW EXCLUSIVE"} {
			lock := "LOCK t IN " + mode + " MODE"
			servertest.Execute(t, upgrader, "BEGIN; INSERT INTO t VALUES (1)")
			locked := startWaiting(t, waiter, "BEGIN; "+lock)
			servertest.Execute(t, upgrader, lock+"; COMMIT")
			expectCode(t, <-locked, success)
			expectFailure(t, upgrader, "INSERT INTO t VALUES (2)", "55P03")
			servertest.Execute(t, waiter, "COMMIT")
		}
	})
}

func TestSessionWithoutLocksIsNoDeadlockVictim(t *testing.T) {
	checkWriteBehindOutdatedWait(t, "INSERT INTO t VALUES (2)")
}

func TestSessionWithUnrelatedLocksIsNoDeadlockVictim(t *testing.T) {
	checkWriteBehindOutdatedWait(t, "BEGIN; TABLE t; INSERT INTO t VALUES (2); COMMIT")
}

func checkWriteBehindOutdatedWait(t *testing.T, statement string) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		locker, writer, remoteWriter := cluster.Connect(1), cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, locker, "CREATE TABLE t (k int) WITH (home_region = 'us-east')")
		servertest.Execute(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
		servertest.Execute(t, remoteWriter, "BEGIN; INSERT INTO t VALUES (1)")
		locked := startWaiting(t, locker, "BEGIN; LOCK t IN SHARE MODE; COMMIT")
		cluster.Isolate(3)
		time.Sleep(100 * time.Millisecond)
		servertest.Execute(t, writer, "COMMIT")
		expectCode(t, <-startStatement(t, writer, statement), success)
		expectCode(t, <-locked, success)
		cluster.Network.Heal()
	})
}
