package pgwire_test

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// runOnThreeNodes runs test in virtual time, with a connection to each node of one region.
func runOnThreeNodes(t *testing.T, test func(t *testing.T, first, second, third *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		test(t, cluster.Connect(1), cluster.Connect(2), cluster.Connect(3))
	})
}

func TestManyRowLocksHideNoAdvisoryDeadlock(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, first, second, loader *pgx.Conn) {
		createCounters(t, first)
		servertest.Execute(t, loader, "BEGIN")
		for batch := range 12 {
			servertest.Execute(t, loader, "INSERT INTO t SELECT $1::int * 1000 + n FROM generate_series(10, 1009) n", batch)
		}
		servertest.Execute(t, first, "SET lock_timeout = '10s'; BEGIN; UPDATE t SET v = 1 WHERE k = 1")
		done := startWaiting(t, second, "BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE t SET v = 2 WHERE k = 1")
		expectFailure(t, first, "SELECT pg_advisory_xact_lock(1)", "40P01")
		expectCode(t, <-done, success)
	})
}

func TestHoldOnAnotherColumnCausesNoDeadlock(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, viewer, firstBuyer, secondBuyer *pgx.Conn) {
		servertest.Execute(t, viewer, `CREATE TABLE stock (sku int PRIMARY KEY, available int, view_count int);
			INSERT INTO stock VALUES (1, 1, 0), (2, 1, 0)`)
		const reservation = "UPDATE stock SET available = available - 1 WHERE sku = 1 AND available >= 1"
		for _, lock := range []string{"SELECT pg_advisory_xact_lock(1)", "SELECT FROM stock WHERE sku = 2 FOR UPDATE"} {
			servertest.Execute(t, viewer, "BEGIN; UPDATE stock SET view_count = view_count + 1 WHERE sku = 1")
			servertest.Execute(t, firstBuyer, "BEGIN; "+reservation)
			servertest.Execute(t, secondBuyer, "BEGIN; "+lock)
			reserved := startStatement(t, secondBuyer, reservation+"; ROLLBACK")
			locked := startWaiting(t, viewer, lock+"; ROLLBACK")
			servertest.Execute(t, firstBuyer, "ROLLBACK")
			expectCode(t, <-reserved, success)
			expectCode(t, <-locked, success)
		}
	})
}

func TestRetriedTableLockWinsADeadlockWithAYoungerWriter(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, locker, first, second *pgx.Conn) {
		createCounters(t, locker)
		for _, expectedCode := range []string{"40P01", success} {
			const increment = "UPDATE t SET v = v + 1 WHERE k = 1"
			servertest.Execute(t, locker, "BEGIN; UPDATE t SET v = 500 WHERE k = 1")
			firstDone, secondDone := startWaiting(t, first, increment), startWaiting(t, second, increment)
			expectCode(t, <-startStatement(t, locker, "LOCK t"), expectedCode)
			servertest.Execute(t, locker, "COMMIT")
			expectCode(t, <-firstDone, success)
			expectCode(t, <-secondDone, success)
		}
		expectValue(t, locker, "SELECT v FROM t WHERE k = 1", 502)
	})
}

func TestBackfillObeysLockTimeout(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, holder, changer *pgx.Conn) {
		createCounters(t, holder)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM t FOR UPDATE")
		servertest.Execute(t, changer, "SET lock_timeout = '200ms'; SET statement_timeout = '8s'")
		const change = "ALTER TABLE t ADD w float DEFAULT random()"
		expectFailure(t, changer, change, "55P03")
		servertest.Execute(t, holder, "ROLLBACK")
		servertest.Execute(t, changer, change)
	})
}
