package pgwire_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
)

// lookupCursor reads the row 9000 of t only for its last row.
const lookupCursor = "DECLARE c CURSOR FOR SELECT (SELECT v FROM t WHERE k = n) FROM generate_series(1, 9000) n"

func TestCursorKeepsItsSnapshot(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE mutex (); CREATE TABLE t (k int PRIMARY KEY, v int);
			INSERT INTO t VALUES (9000, 0); SET lock_timeout = '10s'`)
		const hint, lock = "/*+ max_staleness(2s) */", "SELECT pg_advisory_xact_lock(1); "
		for index, test := range []struct {
			hint, statement string
			// movesSnapshot is set if statement leaves no snapshot that could have the row from before a change.
			movesSnapshot bool
		}{
			{"", lock + "SELECT 1", false},
			{"", "LOCK mutex; TABLE mutex", false},
			{"", lock + "TABLE t", true},
			{"", lock + "INSERT INTO mutex DEFAULT VALUES", true},
			{hint, "", false},
			{hint, "TABLE mutex", true},
		} {
			for _, isChangedFirst := range []bool{true, false} {
				servertest.Execute(t, writer, "UPDATE t SET v = 0")
				time.Sleep(3 * time.Second)
				servertest.Execute(t, reader, "BEGIN")
				// A statement that has caused a conflict would learn to lock.
				servertest.Execute(t, reader, fmt.Sprintf("%s%s, (SELECT) alias%d%t", test.hint, lookupCursor, index, isChangedFirst))
				time.Sleep(3 * time.Second)
				if isChangedFirst {
					servertest.Execute(t, writer, "UPDATE t SET v = 1")
				}
				servertest.Execute(t, reader, test.statement)
				servertest.Execute(t, writer, "UPDATE t SET v = 2")
				expected := `MOVE 8999 | Columns[v:23] | ["0"] | FETCH 1 | COMMIT | Ready I`
				if isChangedFirst && test.movesSnapshot {
					expected = "ERROR 40001 | Ready E"
				} else if strings.Contains(test.statement, "INSERT") { // The commit validates the cursor's reads.
					expected = strings.Replace(expected, "COMMIT", "ERROR 40001", 1)
				}
				if actual := exchangeMessages(t, reader, "MOVE 8999 c; FETCH c; COMMIT"); actual != expected {
					t.Errorf("%+v, isChangedFirst %t: got %s, expected %s", test, isChangedFirst, actual, expected)
				}
				servertest.Execute(t, reader, "ROLLBACK")
			}
		}
	})
}

func TestCursorKeepsItsSnapshotWhileAFetchIsFlushed(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (9000, 0)")
		servertest.Execute(t, reader, "BEGIN READ ONLY; "+strings.Replace(lookupCursor, " FROM g", ", repeat('x', 1000) FROM g", 1))
		time.Sleep(time.Second)
		servertest.Execute(t, writer, "UPDATE t SET v = 1")
		servertest.Execute(t, reader, "SELECT pg_advisory_xact_lock(1); SELECT 1")
		servertest.Execute(t, reader, "FETCH 8999 c")
		if actual := exchangeMessages(t, reader, "FETCH c; COMMIT"); !strings.Contains(actual, `["0" `) {
			t.Errorf("got %s, expected v = 0", actual)
		}
	})
}

func TestCursorPinsItsSnapshotAfterTheTransactionMoves(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (0, 0), (9000, 0)")
		servertest.Execute(t, reader, "BEGIN; "+lookupCursor)
		time.Sleep(time.Second)
		servertest.Execute(t, writer, "UPDATE t SET v = 1 WHERE k = 0")
		servertest.Execute(t, reader, "UPDATE t SET v = v + 1; SELECT pg_advisory_xact_lock(1); SELECT")
		time.Sleep(30 * time.Second)
		expectResponse(t, reader, "MOVE 8999 c; FETCH c; COMMIT", `MOVE 8999 | Columns[v:23] | ["0"] | FETCH 1 | COMMIT | Ready I`)
	})
}

func TestLockFailsAReaderOnlyAtAChangedRow(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE mutex (); CREATE TABLE t AS SELECT 0 v; CREATE TABLE u AS SELECT 0 v;
			CREATE TABLE g (v int) WITH (locality = 'global'); INSERT INTO g VALUES (0)`)
		for index, statement := range []string{"TABLE u", "TABLE g", "INSERT INTO mutex DEFAULT VALUES; COMMIT"} {
			// With the same first statement, the block would count as a retry and lock its reads.
			servertest.Execute(t, reader, fmt.Sprintf("BEGIN; SELECT v FROM t alias%d", index))
			servertest.Execute(t, writer, "UPDATE t SET v = v + 1; UPDATE u SET v = v + 1; UPDATE g SET v = v + 1")
			servertest.Execute(t, reader, "LOCK mutex; TABLE mutex")
			expectFailure(t, reader, statement, "40001")
			servertest.Execute(t, reader, "ROLLBACK")
		}
	})
}

func TestLockFailsAReaderOnlyAtAChangedSchemaObject(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE mutex (); CREATE TABLE t AS SELECT 0 v; CREATE TABLE u AS SELECT 0 v;
			CREATE TABLE altered (); CREATE TABLE replaced (); CREATE TABLE shadowed (); CREATE VIEW w AS SELECT 0;
			CREATE TYPE state AS ENUM ('new'); CREATE SCHEMA first`)
		servertest.Execute(t, reader, "SET search_path = first, public")
		for index, test := range []struct{ change, statement, expectedCode string }{
			{"CREATE TABLE unrelated ()", "TABLE u", ""},
			{"CREATE TABLE created ()", "TABLE created", "40001"},
			{"CREATE TABLE listed ()", "SELECT count(*) FROM pg_class", "40001"},
			{"CREATE TABLE named ()", "SELECT to_regclass('named')", "40001"},
			{"ALTER TABLE altered ADD v int", "TABLE altered", "40001"},
			{"DROP TABLE replaced; CREATE TABLE replaced ()", "LOCK replaced", "40001"},
			{"CREATE TABLE first.shadowed ()", "TABLE shadowed", "40001"},
			{"CREATE OR REPLACE VIEW w AS SELECT 1", "TABLE w", "40001"},
			{"ALTER TYPE state ADD VALUE 'paid'", "SELECT 'paid'::state", "40001"},
			{"ALTER TYPE state ADD VALUE 'void'", "SELECT enum_range(NULL::state)", "40001"},
		} {
			// With the same first statement, the block would count as a retry and lock its reads.
			servertest.Execute(t, reader, fmt.Sprintf("BEGIN; SELECT v FROM t alias%d", index))
			servertest.Execute(t, writer, "UPDATE t SET v = v + 1")
			servertest.Execute(t, writer, test.change)
			_, err := reader.Exec(t.Context(), "LOCK mutex")
			if err == nil { // The extended protocol reports a missing object at its Parse message.
				_, err = reader.PgConn().ExecParams(t.Context(), test.statement, nil, nil, nil, nil).Close()
			}
			actualCode := ""
			if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
				actualCode, err = failure.Code, nil
			}
			if err != nil || actualCode != test.expectedCode {
				t.Errorf("%s after %s: code=%q and err=%v, expected %q", test.statement, test.change, actualCode, err,
					test.expectedCode)
			}
			servertest.Execute(t, reader, "ROLLBACK")
		}
	})
}

func TestQueryBesideACursorSeesThePreviousHoldersCommit(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE u AS SELECT 0 v;
			CREATE TABLE g (v int) WITH (locality = 'global'); INSERT INTO g VALUES (0)`)
		servertest.Execute(t, reader, "BEGIN; "+lookupCursor)
		for _, test := range []struct{ change, query string }{
			{"UPDATE u SET v = 1", "TABLE u"}, {"UPDATE g SET v = 1", "TABLE g"}, {"CREATE TABLE n AS SELECT 1", "TABLE n"},
		} {
			time.Sleep(time.Second)
			servertest.Execute(t, writer, test.change)
			servertest.Execute(t, reader, "SELECT pg_advisory_xact_lock(1)")
			expectValue(t, reader, test.query, 1)
		}
	})
}

func TestLockingCursorLocksAllRowsAtItsDeclaration(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, other *pgx.Conn) {
		servertest.Execute(t, other, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000)")
		servertest.Execute(t, locker, "BEGIN; DECLARE c CURSOR FOR SELECT k FROM t ORDER BY k FOR UPDATE")
		expectFailure(t, other, "SELECT FROM t WHERE k = 3000 FOR UPDATE NOWAIT", "55P03")
		servertest.Execute(t, other, "INSERT INTO t VALUES (3001)")
		expectResponse(t, locker, "MOVE ALL c; COMMIT", "MOVE 3000 | COMMIT | Ready I")
	})
}

// TestScripts uses a model of the store.
func TestPortalScriptsOnACluster(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, connection, _ *pgx.Conn) {
		paths, _ := filepath.Glob("testdata/scripts/postgres/*_portal*")
		for _, path := range paths {
			exchangeMessages(t, connection, "DROP SCHEMA public CASCADE; CREATE SCHEMA public; DEALLOCATE ALL")
			runScript(t, path, connection)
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

func TestCursorReadsCatalogTablesAsOfItsDeclaration(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, connection, _ *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE earlier ()")
		servertest.Execute(t, connection, `BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 6000)
			UNION ALL SELECT length(relname) FROM pg_class WHERE relname IN ('earlier', 'later');
			ALTER TABLE earlier RENAME TO later; TABLE later; MOVE 6000 c`)
		expectResponse(t, connection, "FETCH c", `Columns[generate_series:23] | ["7"] | FETCH 1 | Ready T`)
		servertest.Execute(t, connection, "TABLE later; COMMIT")
	})
}

func TestCursorReadsASortedLockingSubqueryAtOnce(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, connection, _ *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 10), 0")
		const subquery = "(SELECT k FROM t ORDER BY k LIMIT 3 FOR UPDATE SKIP LOCKED)"
		for _, source := range []string{subquery + " s ORDER BY k", "t WHERE k IN " + subquery} {
			servertest.Execute(t, connection, "BEGIN; DECLARE c CURSOR FOR SELECT k FROM "+source+"; MOVE c; UPDATE t SET v = 1 WHERE k = 2")
			expectResponse(t, connection, "FETCH ALL c; ROLLBACK", `Columns[k:23] | ["2"] | ["3"] | FETCH 2 | ROLLBACK | Ready I`)
			servertest.Execute(t, connection, "BEGIN; DECLARE c CURSOR FOR SELECT k FROM "+source+"; DELETE FROM t WHERE k < 10")
			expectResponse(t, connection, "FETCH ALL c; ROLLBACK", `Columns[k:23] | ["10"] | FETCH 1 | ROLLBACK | Ready I`)
		}
	})
}

func TestCursorRunsALockingSubqueryAtItsFirstFetch(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, connection, _ *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 10)")
		const subquery = "(SELECT k FROM t ORDER BY k LIMIT 1 FOR UPDATE SKIP LOCKED)"
		for _, query := range []string{
			"k FROM t WHERE k = ANY (ARRAY" + subquery + ")", "k FROM t WHERE k = " + subquery,
			"max(k) AS k FROM " + subquery + " s", "k FROM " + subquery + " s GROUP BY k",
			"max(k) OVER () AS k FROM " + subquery + " s", "k FROM unnest(ARRAY" + subquery + ") k",
			"k FROM generate_series(1, 10) k FULL JOIN " + subquery + " s USING (k) WHERE s IS NOT NULL",
		} {
			servertest.Execute(t, connection, "BEGIN; DECLARE c CURSOR FOR SELECT "+query+"; DELETE FROM t WHERE k < 3")
			expectResponse(t, connection, "FETCH ALL c; ROLLBACK", `Columns[k:23] | ["3"] | FETCH 1 | ROLLBACK | Ready I`)
		}
	})
}

func TestUnreadCursorExcludesLaterCommits(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE t (v int); CREATE TABLE u (k int); CREATE SEQUENCE s;
			INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)`)
		for _, query := range []string{
			"max(v) AS v FROM t WHERE pg_try_advisory_xact_lock(7)", "v FROM t WHERE nextval('s') > 0",
			"(SELECT v FROM t) FROM u WHERE random() >= 0 FOR SHARE",
		} {
			servertest.Execute(t, writer, "UPDATE t SET v = 1")
			servertest.Execute(t, reader, "BEGIN; DECLARE c CURSOR FOR SELECT "+query)
			servertest.Execute(t, writer, "UPDATE t SET v = 2")
			expectResponse(t, reader, "FETCH ALL c; ROLLBACK", `Columns[v:23] | ["1"] | FETCH 1 | ROLLBACK | Ready I`)
		}
	})
}

func TestLockingCursorOnOneKeyExcludesLaterCommits(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, reader, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE t (k int PRIMARY KEY, code int UNIQUE, v int, unused int);
			CREATE TABLE u (k int PRIMARY KEY); INSERT INTO u VALUES (1)`)
		const (
			update, updateUnused    = "UPDATE t SET v = 2", "UPDATE t SET unused = 1"
			insert                  = "INSERT INTO t VALUES (2, 2, 2, 0)"
			oldRow, noRow, conflict = `["1"] | FETCH 1`, "FETCH 0", "40001"
		)
		for _, test := range []struct{ source, write, expected string }{
			{"t WHERE k = 1 FOR UPDATE", update, conflict},
			{"t WHERE k = 1 FOR UPDATE", "DELETE FROM t", conflict},
			{"t WHERE k = 1 FOR UPDATE", updateUnused, oldRow},
			{"t WHERE k = 2 FOR UPDATE", insert, noRow},
			{"t WHERE k = 1 FOR UPDATE NOWAIT", update, conflict},
			{"t WHERE code = 1 FOR UPDATE", update, conflict},
			{"u JOIN t USING (k) WHERE k = 1 FOR UPDATE", update, conflict},
			{"(SELECT (SELECT v FROM t WHERE t.k = u.k FOR UPDATE) FROM u) s", update, conflict},
			{"t WHERE k = 1 FOR UPDATE SKIP LOCKED", update, noRow},
			{"t WHERE k = 2 FOR UPDATE SKIP LOCKED", insert, noRow},
			{"t FOR UPDATE SKIP LOCKED", update, noRow},
			{"t FOR UPDATE SKIP LOCKED", updateUnused, oldRow},
		} {
			servertest.Execute(t, writer, "DELETE FROM t; INSERT INTO t VALUES (1, 1, 1, 0)")
			// A transaction that starts with the same statement as a failed one would lock as a retry.
			servertest.Execute(t, reader, "SELECT count(*) FROM u")
			servertest.Execute(t, reader, "BEGIN; DECLARE c CURSOR FOR SELECT v + floor(random())::int FROM "+test.source)
			servertest.Execute(t, writer, test.write)
			if response := exchangeMessages(t, reader, "FETCH ALL c"); !strings.Contains(response, test.expected) {
				t.Errorf("%s, after %s: got %s, expected %s", test.source, test.write, response, test.expected)
			}
			servertest.Execute(t, reader, "ROLLBACK")
		}
	})
}

func TestRetryOfAVolatileLockingCursorLocksAllRows(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, writer *pgx.Conn) {
		servertest.Execute(t, writer, `CREATE TABLE t (k int PRIMARY KEY, v int); CREATE SEQUENCE s;
			INSERT INTO t SELECT generate_series(1, 3000), 0; SET lock_timeout = '1s'`)
		for _, query := range []string{"v FROM t WHERE clock_timestamp() > '2000-01-01'", "v, nextval('s') FROM t"} {
			response := ""
			for attempt := 0; attempt < 6 && !strings.Contains(response, "COMMIT"); attempt++ {
				servertest.Execute(t, locker, "ROLLBACK")
				servertest.Execute(t, locker, "BEGIN; DECLARE c CURSOR FOR SELECT "+query+" ORDER BY k FOR UPDATE; MOVE c")
				time.Sleep(100 * time.Millisecond)
				exchangeMessages(t, writer, "UPDATE t SET v = v * 2 + 1 WHERE k = 3000")
				response = exchangeMessages(t, locker, "MOVE ALL c; COMMIT")
			}
			if expected := "MOVE 2999 | COMMIT | Ready I"; response != expected {
				t.Errorf("%s: the last attempt got %s, expected %s", query, response, expected)
			}
		}
	})
}
