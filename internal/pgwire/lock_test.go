package pgwire_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

var tableLockModes = []string{"ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE",
	"SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"}

// checkTableLockConflicts runs each statement while holder has locked t in each of tableLockModes.
// TestTableLockConflictsMatchPostgreSQL runs it against PostgreSQL too.
func checkTableLockConflicts(t *testing.T, holder, other *pgx.Conn) {
	servertest.Execute(t, holder, `CREATE TABLE parents (k int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
		CREATE TABLE t (k int PRIMARY KEY REFERENCES parents ON DELETE CASCADE, v int); INSERT INTO t VALUES (1, 0);
		CREATE TABLE children (k int REFERENCES t); CREATE VIEW t_view AS TABLE t`)
	servertest.Execute(t, other, "SET lock_timeout = '20ms'")
	for statement, expected := range map[string]string{
		"LOCK t IN ACCESS SHARE MODE":           ".......X",
		"LOCK t IN ROW SHARE MODE":              "......XX",
		"LOCK t IN ROW EXCLUSIVE MODE":          "....XXXX",
		"LOCK t IN SHARE UPDATE EXCLUSIVE MODE": "...XXXXX",
		"LOCK t IN SHARE MODE":                  "..XX.XXX",
		"LOCK t IN SHARE ROW EXCLUSIVE MODE":    "..XXXXXX",
		"LOCK t IN EXCLUSIVE MODE NOWAIT":       ".XXXXXXX",
		"LOCK t":                                "XXXXXXXX",
		"LOCK t_view":                           "XXXXXXXX",
		"TABLE t":                               ".......X",
		"TABLE t_view":                          ".......X",
		"COPY t TO STDOUT":                      ".......X",
		"SELECT FROM t FOR UPDATE":              "......XX",
		"INSERT INTO children VALUES (1)":       "......XX",
		"INSERT INTO t VALUES (2, 0)":           "....XXXX",
		"UPDATE t SET v = v + 1 WHERE k = 1":    "....XXXX",
		"DELETE FROM parents WHERE k = 1":       "....XXXX",
		"INSERT INTO parents VALUES (3)":        "........",
		"GRANT SELECT ON t TO public":           "........",
	} {
		for i, mode := range tableLockModes {
			servertest.Execute(t, holder, "BEGIN; LOCK t IN "+mode+" MODE")
			_, err := other.Exec(t.Context(), "BEGIN; "+statement)
			if expectedCode := map[byte]string{'.': success, 'X': "55P03"}[expected[i]]; getCode(err) != expectedCode {
				t.Errorf("%s beside %s: got %v, expected SQLSTATE %s", statement, mode, err, expectedCode)
			}
			servertest.Execute(t, other, "ROLLBACK")
			servertest.Execute(t, holder, "ROLLBACK")
		}
	}
}

// runOnTwoNodes runs test in virtual time, with connections to two nodes of a cluster.
func runOnTwoNodes(t *testing.T, test func(t *testing.T, first, second *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		test(t, cluster.Connect(1), cluster.Connect(2))
	})
}

// startWaiting starts text, and checks that it is still running after 3 s.
func startWaiting(t *testing.T, connection *pgx.Conn, text string) <-chan error {
	t.Helper()
	done := startStatement(t, connection, text)
	select {
	case err := <-done:
		t.Fatalf("%s returned %v, expected it to wait", text, err)
	case <-time.After(3 * time.Second):
	}
	return done
}

func TestTableLockConflicts(t *testing.T) { runOnTwoNodes(t, checkTableLockConflicts) }

func TestStatementsWaitForATableLockAndSeeItsCommit(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, other *pgx.Conn) {
		createCounters(t, locker)
		for _, test := range []struct {
			statement   string
			expectedSum int
		}{
			{"UPDATE t SET v = v * 10", 20}, {"SELECT 1 / (sum(v) - 20) FROM t", 22},
			{"ALTER TABLE t ADD w int", 24}, {"CREATE INDEX ON t (v)", 26}, {"TRUNCATE t", 0},
		} {
			servertest.Execute(t, locker, "BEGIN; LOCK t")
			done := startWaiting(t, other, test.statement)
			servertest.Execute(t, locker, "UPDATE t SET v = v + 1; COMMIT")
			expectCode(t, <-done, success)
			expectValue(t, locker, "SELECT coalesce(sum(v), 0) FROM t", test.expectedSum)
		}
	})
}

func TestTableLockWaitsForOpenTransactions(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, locker, user *pgx.Conn) {
		createCounters(t, locker)
		servertest.Execute(t, user, "BEGIN; TABLE t")
		done := startWaiting(t, locker, "BEGIN; LOCK t")
		servertest.Execute(t, user, "UPDATE t SET v = 1; LOCK t IN EXCLUSIVE MODE; COMMIT")
		expectCode(t, <-done, success)
		expectValue(t, locker, "SELECT sum(v) FROM t", 2)
		expectFailure(t, user, "SET lock_timeout = 1; COPY t FROM STDIN", "55P03")
	})
}

func TestLockedTableDoesNotChangeUnderLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		locker := cluster.Connect(2)
		createCounters(t, locker)
		const updatesPerWriter, lockCount = 60, 5
		var writers sync.WaitGroup
		for _, node := range []clusterid.NodeID{1, 2, 3} {
			writer := cluster.Connect(node)
			writers.Go(func() {
				for range updatesPerWriter {
					servertest.Execute(t, writer, "UPDATE t SET v = v + 1 WHERE k = 1")
					time.Sleep(30 * time.Millisecond)
				}
			})
		}
		for range lockCount {
			time.Sleep(200 * time.Millisecond)
			servertest.Execute(t, locker, "BEGIN; LOCK t IN SHARE ROW EXCLUSIVE MODE")
			value := servertest.QueryValue[int](t, locker, "SELECT v FROM t WHERE k = 1")
			time.Sleep(200 * time.Millisecond)
			servertest.Execute(t, locker, fmt.Sprintf("UPDATE t SET v = %d WHERE k = 1; COMMIT", value+1))
		}
		writers.Wait()
		expectValue(t, locker, "SELECT v FROM t WHERE k = 1", 3*updatesPerWriter+lockCount)
	})
}

func TestTableLockFencesTheWritersOfAnUnreachableNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		locker, writer := cluster.Connect(1), cluster.Connect(3)
		createCounters(t, locker)
		servertest.Execute(t, writer, "BEGIN; INSERT INTO t VALUES (3, 0)")
		lateWriter := cluster.Connect(3)
		servertest.Execute(t, lateWriter, "BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
		reader := cluster.Connect(3)
		servertest.Execute(t, reader, "BEGIN; LOCK t IN ACCESS SHARE MODE")
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, locker, "BEGIN; LOCK t")
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		expectFailure(t, writer, "COMMIT", "40001")
		expectFailure(t, lateWriter, "INSERT INTO t VALUES (4, 0); COMMIT", "40001")
		// This request follows the fence rows, so only the grant keeps it from going ahead of the locker.
		expectFailure(t, reader, "LOCK t IN ROW EXCLUSIVE MODE NOWAIT", "55P03")
	})
}

func TestTableLockFenceOutlastsItsGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		locker, writer := cluster.Connect(1), cluster.Connect(3)
		createCounters(t, locker)
		servertest.Execute(t, writer, "BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		// The fence does not apply to the locker's own earlier lock.
		servertest.Execute(t, locker, "BEGIN; LOCK t IN ROW EXCLUSIVE MODE; LOCK t; INSERT INTO t VALUES (3, 0)")
		servertest.Execute(t, locker, "COMMIT")
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		// This snapshot follows the fence and the end of its grant.
		servertest.Execute(t, writer, "INSERT INTO t VALUES (4, 0)")
		expectFailure(t, writer, "COMMIT", "40001")
		servertest.Execute(t, writer, "BEGIN; INSERT INTO t VALUES (4, 0)")
		servertest.Execute(t, writer, "COMMIT")
	})
}

func TestFailureAndSavepointRollbackReleaseLocks(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	holder, observer := node.Connect(t), node.Connect(t)
	createCounters(t, holder)
	const listLocks = "SELECT coalesce(string_agg(mode, ' ' ORDER BY mode), '') FROM pg_locks"
	servertest.Execute(t, holder, "BEGIN; LOCK t IN SHARE MODE; SAVEPOINT s; LOCK t; SELECT pg_advisory_xact_lock(1)")
	expectValue(t, observer, listLocks, "AccessExclusiveLock ExclusiveLock ShareLock")
	servertest.Execute(t, holder, "ROLLBACK TO s")
	expectValue(t, observer, listLocks, "ShareLock")
	expectFailure(t, holder, "RELEASE s; SELECT 1 / 0", "22012")
	expectValue(t, observer, listLocks, "")
}

func TestLockHolderSeesThePreviousHoldersCommit(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, first, second *pgx.Conn) {
		createCounters(t, first)
		servertest.Execute(t, first, "CREATE TABLE mutex ()")
		locks := []string{"SELECT pg_advisory_xact_lock(1)", "SELECT pg_try_advisory_xact_lock(1)", "LOCK mutex"}
		for i, lock := range locks {
			increment := "BEGIN; " + lock + "; UPDATE t SET v = v + 1 WHERE k = 2; COMMIT"
			servertest.Execute(t, second, "BEGIN; SELECT v FROM t WHERE k = 1")
			servertest.Execute(t, first, increment)
			servertest.Execute(t, second, lock)
			expectValue(t, second, "SELECT v FROM t WHERE k = 2", 2*i+1)

			servertest.Execute(t, second, "ROLLBACK; BEGIN; SELECT v FROM t WHERE k = 2")
			servertest.Execute(t, first, increment)
			expectFailure(t, second, lock+"; SELECT v FROM t WHERE k = 2", "40001")
			servertest.Execute(t, second, "ROLLBACK")
		}
	})
}

func TestDeadlocksHaveOneVictim(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, first, second *pgx.Conn) {
		createCounters(t, first)
		servertest.Execute(t, first, "CREATE TABLE mutex ()")
		const advisory, row = "SELECT pg_advisory_xact_lock(1)", "UPDATE t SET v = 1 WHERE k = 1"
		// Each case lists what the two sessions hold, and then what they request.
		for _, statements := range [][4]string{
			{advisory, "SELECT pg_advisory_xact_lock(2)", "SELECT pg_advisory_xact_lock(2)", advisory},
			{advisory, row, row, advisory},
			{row, advisory, advisory, row},
			{"LOCK mutex", row, row, "TABLE mutex"},
			{"TABLE mutex", "TABLE mutex", "LOCK mutex", "LOCK mutex"},
			{"LOCK t IN SHARE MODE", "LOCK t IN SHARE MODE", row, row},
		} {
			servertest.Execute(t, first, "BEGIN; "+statements[0])
			servertest.Execute(t, second, "BEGIN; "+statements[1])
			firstDone := startWaiting(t, first, "SET LOCAL lock_timeout = '10s'; "+statements[2])
			secondDone := startStatement(t, second, statements[3])
			codes := []string{getCode(<-firstDone), getCode(<-secondDone)}
			slices.Sort(codes)
			if !slices.Equal(codes, []string{success, "40P01"}) {
				t.Errorf("%q ended with %v, expected one success and one 40P01", statements, codes)
			}
			servertest.Execute(t, first, "ROLLBACK")
			servertest.Execute(t, second, "ROLLBACK")
		}
	})
}

func TestAdvisoryLockInTheFilterOfALockingQueryDoesNotHang(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, holder, waiter *pgx.Conn) {
		createCounters(t, holder)
		servertest.Execute(t, holder, "SET lock_timeout = '10s'; SELECT pg_advisory_lock(9)")
		done := startWaiting(t, waiter,
			"SELECT k FROM t WHERE k = 1 AND pg_advisory_xact_lock(9) IS NOT NULL FOR UPDATE")
		servertest.Execute(t, holder, "UPDATE t SET v = 1 WHERE k = 1; SELECT pg_advisory_unlock(9)")
		expectCode(t, <-done, success)
	})
}

func TestAdvisoryLocksExcludeWithoutAClockWait(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, holder, other *pgx.Conn) {
		start := time.Now()
		servertest.Execute(t, holder, "SELECT pg_try_advisory_lock(n) FROM generate_series(1, 100) n")
		if elapsed := time.Since(start); elapsed > time.Second {
			t.Errorf("100 locks took %s of virtual time, expected at most 1s", elapsed)
		}
		expectValue(t, other, "SELECT pg_try_advisory_lock(100)", false)
		servertest.Execute(t, holder, "SELECT pg_advisory_lock(0), pg_advisory_unlock(0)")
		expectValue(t, other, "SELECT pg_try_advisory_lock(0)", true)
	})
}

func TestTriedLocksOfOneQueryShareACommit(t *testing.T) {
	const tryLocks = "SELECT array_agg(pg_try_advisory_lock(n)) FROM generate_series(1, 100) n"
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		near, far := cluster.Connect(1), cluster.Connect(3)
		expectRefusedLock := func(expected int, limit time.Duration) {
			t.Helper()
			start := time.Now()
			results := servertest.QueryValue[[]bool](t, far, tryLocks)
			elapsed := time.Since(start)
			isExpected := slices.Index(results, false) == expected-1 && !slices.Contains(results[expected:], false)
			if !isExpected || elapsed > limit {
				t.Errorf("got %v after %v, expected one false, for %d, within %v", results, elapsed, expected, limit)
			}
		}
		servertest.Execute(t, near, "SELECT pg_advisory_lock(7), pg_sleep(1)")
		expectRefusedLock(7, 500*time.Millisecond)
		servertest.Execute(t, far, "SELECT pg_advisory_unlock_all()")
		servertest.Execute(t, near, "SELECT pg_advisory_unlock_all()")

		// The far node's replica does not show this grant yet.
		servertest.Execute(t, near, "SELECT pg_advisory_lock(50)")
		expectRefusedLock(50, time.Second)
		servertest.Execute(t, far, "SELECT count(pg_advisory_unlock(n)) FROM generate_series(1, 100) n WHERE n <> 50")
		expectValue(t, near, "SELECT bool_and(pg_try_advisory_lock(n)) FROM generate_series(1, 100) n", true)
	})
}

func TestLocksOfOneQueryShareACommitAndKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		first, second := cluster.Connect(1), cluster.Connect(3)
		for _, function := range []string{"pg_advisory_xact_lock", "pg_advisory_lock", "pg_advisory_unlock"} {
			start := time.Now()
			servertest.Execute(t, second, "SELECT "+function+"(n / 2) FROM generate_series(1, 200) n")
			if elapsed := time.Since(start); elapsed > 2*time.Second {
				t.Errorf("%s took %s of virtual time, expected at most 2s", function, elapsed)
			}
		}
		expectValue(t, first, "SELECT pg_try_advisory_lock(2)", true)
		done := startWaiting(t, second, "SELECT pg_advisory_lock(n) FROM generate_series(1, 3) n")
		expectValue(t, first, "SELECT concat(pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(3))", "ft")
		servertest.Execute(t, first, "SELECT pg_advisory_lock(4), pg_advisory_unlock(4), pg_advisory_unlock(2)")
		expectCode(t, <-done, success)
		expectValue(t, first, "SELECT pg_try_advisory_lock(3)", false)
		expectValue(t, second, "SELECT pg_try_advisory_lock(4)", true)
	})
}
