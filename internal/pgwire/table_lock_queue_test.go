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

func TestTableLockWaitsForAnUnreachableHolderThatWentAhead(t *testing.T) {
	runOnThreeRegions(t, func(t *testing.T, cluster *servertest.Cluster) {
		waiter, holder := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, waiter, "CREATE TABLE t (k int) WITH (home_region = 'us-east')")
		servertest.Execute(t, holder, "BEGIN; TABLE t")
		locked := startWaiting(t, waiter, "BEGIN; LOCK t")
		servertest.Execute(t, holder, "LOCK t")
		cluster.Isolate(3)
		select {
		case err := <-locked:
			t.Fatalf("LOCK returned %v, expected it to wait for the holder", err)
		case <-time.After(10 * time.Second):
		}
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		servertest.Execute(t, holder, "INSERT INTO t VALUES (1); COMMIT")
		expectCode(t, <-locked, success)
		expectValue(t, waiter, "SELECT count(*) FROM t", 1)
	})
}

func TestSchemaChangesWaitForAShareLock(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, changer *pgx.Conn) {
		servertest.Execute(t, changer, `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE u (k int);
			CREATE TABLE child (k int REFERENCES t); INSERT INTO u VALUES (NULL); SET lock_timeout = '1s'`)
		servertest.Execute(t, locker, "BEGIN; LOCK t IN SHARE MODE")
		for _, statement := range []string{
			"CREATE TABLE other (k int REFERENCES t)", "ALTER TABLE u ADD FOREIGN KEY (k) REFERENCES t",
			"CREATE INDEX CONCURRENTLY ON t (v)", "ALTER TABLE child DROP CONSTRAINT child_k_fkey", "DROP TABLE child",
		} {
			expectFailure(t, changer, statement, "55P03")
		}
		servertest.Execute(t, changer, "ALTER TABLE child ADD v int")
		servertest.Execute(t, changer, "CREATE INDEX ON t (v)")
	})
}

func TestRetryKeepsOnlyTheLocksThatItRequests(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, holder, writer *pgx.Conn) {
		servertest.Execute(t, writer, "CREATE TABLE mutex (); CREATE TABLE t (v int); INSERT INTO t VALUES (1)")
		retried := startWaiting(t, holder, `BEGIN; SELECT pg_advisory_xact_lock(v) FROM t; SAVEPOINT s;
			SELECT pg_advisory_xact_lock(9); LOCK mutex; SELECT pg_sleep(5); UPDATE t SET v = 5`)
		servertest.Execute(t, writer, "UPDATE t SET v = 2")
		expectCode(t, <-retried, success)
		const listLocks = `SELECT string_agg(coalesce(objid::text, mode), ' ' ORDER BY objid) FROM pg_locks
			WHERE locktype IN ('advisory', 'relation')`
		expectValue(t, holder, listLocks, "2 9 AccessExclusiveLock")
		servertest.Execute(t, holder, "ROLLBACK TO s")
		expectValue(t, holder, listLocks, "2")
	})
}
