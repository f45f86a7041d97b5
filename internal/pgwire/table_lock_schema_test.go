package pgwire_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestTableLockResolvesItsNameAfterTheWait(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, holder, waiter *pgx.Conn) {
		servertest.Execute(t, holder, `CREATE TABLE t (k int); CREATE TABLE u (k int); CREATE VIEW v AS TABLE u;
			SET lock_timeout = '1s'`)
		for _, test := range []struct{ name, change string }{
			{"t", "ALTER TABLE t RENAME TO replaced; CREATE TABLE t (k int)"},
			{"t", "DROP TABLE t; CREATE TABLE t (k int)"},
			{"v", "CREATE OR REPLACE VIEW v AS TABLE t"},
		} {
			servertest.Execute(t, holder, "BEGIN; LOCK "+test.name)
			done := startWaiting(t, waiter, "BEGIN; LOCK "+test.name)
			servertest.Execute(t, holder, test.change+"; COMMIT")
			expectCode(t, <-done, success)
			expectFailure(t, holder, "INSERT INTO t VALUES (1)", "55P03")
			servertest.Execute(t, holder, "INSERT INTO replaced VALUES (1)")
			servertest.Execute(t, waiter, "COMMIT")
		}
		servertest.Execute(t, holder, "BEGIN; LOCK u")
		done := startWaiting(t, waiter, "BEGIN; LOCK u")
		servertest.Execute(t, holder, "DROP TABLE u; COMMIT")
		expectCode(t, <-done, "42P01")
	})
}

func TestCreateTableAsWaitsForTableLocks(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, other *pgx.Conn) {
		createCounters(t, locker)
		servertest.Execute(t, locker, "BEGIN; LOCK t IN SHARE MODE")
		done := startWaiting(t, other, "CREATE TABLE archive AS WITH deleted AS (DELETE FROM t RETURNING k) TABLE deleted")
		servertest.Execute(t, locker, "INSERT INTO t VALUES (3, 0); COMMIT")
		expectCode(t, <-done, success)
		expectValue(t, locker, "SELECT count(*) FROM archive", 3)
	})
}

func TestSchemaJobsWaitForTableLocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		locker, changer, truncator := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, locker, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
		rowHolder := cluster.Connect(1)
		servertest.Execute(t, rowHolder, "BEGIN; SELECT FROM t FOR UPDATE") // This blocks the backfill.
		changed := startWaiting(t, changer, "ALTER TABLE t ADD flag bool DEFAULT (random() < 2)")
		truncated := startWaiting(t, truncator, "TRUNCATE t")
		servertest.Execute(t, locker, "SET lock_timeout = '1s'")
		expectFailure(t, locker, "TRUNCATE t", "55P03")
		servertest.Execute(t, locker, "BEGIN; LOCK t IN SHARE MODE")
		servertest.Execute(t, rowHolder, "ROLLBACK")
		time.Sleep(30 * time.Second)
		expectValue(t, locker, "SELECT coalesce(min(t::text), '') FROM t", "(1)")
		servertest.Execute(t, locker, "CREATE TABLE unrelated (); COMMIT")
		expectCode(t, <-changed, success)
		expectCode(t, <-truncated, success)
		servertest.Execute(t, locker, "BEGIN; LOCK t NOWAIT")
		expectValue(t, locker, "SELECT count(flag) FROM t", 0)
	})
}
