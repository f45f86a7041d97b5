package pgwire_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestCursorKeepsItsSnapshot(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE mutex (); CREATE TABLE t (k int PRIMARY KEY, v int);
			INSERT INTO t VALUES (9000, 0)`)
		const declaration = "DECLARE c CURSOR FOR SELECT (SELECT v FROM t WHERE k = n) FROM generate_series(1, 9000) n"
		const hint = "/*+ max_staleness(2s) */"
		for index, test := range []struct{ hint, statement, expectedCode string }{
			{"", "SELECT pg_advisory_xact_lock(1); SELECT 1", "40001"},
			{"", "LOCK mutex; SELECT 1", "40001"},
			{hint, "", success},
			{hint, "TABLE mutex", "40001"},
		} {
			servertest.Execute(t, reader, "BEGIN")
			servertest.Execute(t, reader, test.hint+declaration)
			time.Sleep(3 * time.Second)
			servertest.Execute(t, writer, "UPDATE t SET v = v + 1")
			// A transaction has one snapshot, which cannot move past a change of the cursor's rows.
			if test.expectedCode != success {
				expectFailure(t, reader, test.statement, test.expectedCode)
				servertest.Execute(t, writer, "UPDATE t SET v = v - 1")
				time.Sleep(3 * time.Second)
				servertest.Execute(t, reader, "ROLLBACK; BEGIN")
				servertest.Execute(t, reader, test.hint+declaration)
				servertest.Execute(t, reader, test.statement)
				servertest.Execute(t, writer, "UPDATE t SET v = v + 1")
			}
			servertest.Execute(t, reader, "MOVE 8999 c")
			var value int
			err := reader.QueryRow(t.Context(), "FETCH c", pgx.QueryExecModeSimpleProtocol).Scan(&value)
			if err != nil || value != index {
				t.Errorf("%+v: fetched %d and %v, expected %d", test, value, err, index)
			}
			servertest.Execute(t, reader, "COMMIT")
		}
	})
}

func TestCursorOfARetryThatLocksItsReadsKeepsItsSnapshot(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		beginLockingRetry(t, reader, writer)
		servertest.Execute(t, reader, "DECLARE c CURSOR FOR SELECT (SELECT v FROM t WHERE k = n) FROM generate_series(1, 9000) n")
		updated := startStatement(t, writer, "UPDATE t SET v = 1 WHERE k = 9000")
		time.Sleep(500 * time.Millisecond)
		expectResponse(t, reader, "MOVE 8999 c; FETCH c; COMMIT", `MOVE 8999 | Columns[v:23] | ["0"] | FETCH 1 | COMMIT | Ready I`)
		expectCode(t, <-updated, success)
	})
}

func TestCursorOfARetryMayExceedTheMemoryLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		writer := cluster.Connect(2)
		servertest.Execute(t, writer, "ALTER ROLE root SET statement_memory_limit = '1MB'")
		reader := cluster.Connect(1)
		beginLockingRetry(t, reader, writer)
		expectResponse(t, reader, "DECLARE c CURSOR FOR SELECT repeat('x', n) FROM t, generate_series(1, 2000) n; MOVE ALL c",
			"DECLARE CURSOR | MOVE 4000 | Ready T")
	})
}

// beginLockingRetry creates the table t, and begins the third attempt of a transaction of reader.
func beginLockingRetry(t *testing.T, reader, writer *pgx.Conn) {
	servertest.Execute(t, writer, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (0, 0), (9000, 0)")
	const firstStatement = "BEGIN; SELECT 1"
	for _, alias := range []string{"a", "b"} { // One statement would learn to lock.
		servertest.Execute(t, reader, firstStatement)
		servertest.Execute(t, reader, "SELECT v FROM t "+alias+" WHERE k = 0")
		servertest.Execute(t, writer, "SET lock_timeout = '10s'; UPDATE t SET v = v + 1 WHERE k = 0")
		expectFailure(t, reader, "UPDATE t SET v = 9 WHERE k = 0; COMMIT", "40001")
		servertest.Execute(t, reader, "ROLLBACK")
	}
	servertest.Execute(t, reader, firstStatement)
}
