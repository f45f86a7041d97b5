package integration

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
)

// runWithAccounts runs test with two connections to the home of a table with the rows (1, 'a') and (2, 'b').
func runWithAccounts(t *testing.T, test func(t *testing.T, cluster *servertest.Cluster, first, second *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		first := cluster.Connect(1)
		servertest.Execute(t, first, `CREATE TABLE accounts (id int, name text, note text, PRIMARY KEY (id, name))
			WITH (home_region = 'us-east');
			CREATE TABLE rates (id int PRIMARY KEY, rate int) WITH (locality = 'global');
			CREATE ROLE writer; GRANT INSERT ON accounts TO writer`)
		servertest.Execute(t, first, "INSERT INTO accounts VALUES (1, 'a'), (2, 'b'); INSERT INTO rates VALUES (7, 0)")
		test(t, cluster, first, cluster.Connect(1))
	})
}

func expectConflict(t *testing.T, connection *pgx.Conn, statements, code, detail string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statements)
	failure, _ := errors.AsType[*pgconn.PgError](err)
	matches := failure != nil && failure.Code == code && failure.Detail == detail
	if !matches || (failure.TableName == "") != (detail == "") {
		t.Errorf("%s: got %#v, expected %s with the detail %q", statements, err, code, detail)
	}
	servertest.Execute(t, connection, "ROLLBACK")
}

func TestConflictsNameTheTableAndKeyToARoleThatMayReadThem(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, cluster *servertest.Cluster, first, second *pgx.Conn) {
		const onRow = `The conflict is on key (2, b) in table "accounts".`
		const update = "UPDATE accounts SET note = random() WHERE id = 2 AND name = 'b'"
		const insert = "INSERT INTO accounts VALUES (3, 'c'); COMMIT"
		for _, test := range []struct{ read, change, write, detail string }{
			{"SELECT * FROM accounts WHERE id IN (1, 2) AND name = 'b'", update, update, onRow},
			{"SELECT note FROM accounts WHERE id = 2 AND name = 'b'", update, insert, onRow},
			{"TABLE accounts", update, insert, `The conflict is on a scan of table "accounts".`},
			{"SELECT * FROM accounts WHERE id = 2", update, insert,
				`The conflict is on a scan from key (2) in table "accounts".`},
			{"SELECT * FROM rates WHERE id = 7", "UPDATE rates SET rate = 1", insert,
				`The conflict is on key (7) in table "rates".`},
		} {
			servertest.Execute(t, first, "BEGIN; "+test.read)
			servertest.Execute(t, second, test.change)
			expectConflict(t, first, test.write, "40001", test.detail)
		}

		details := map[string]string{"root": `The conflict is on key (4, d) in table "accounts".`, "writer": ""}
		for role, detail := range details {
			second := cluster.Connect(1)
			servertest.Execute(t, first, "BEGIN; INSERT INTO accounts VALUES (4, 'd')")
			servertest.Execute(t, second, "BEGIN; SET LOCAL ROLE "+role+"; INSERT INTO accounts VALUES (5, 'e')")
			go servertest.Execute(t, first, "INSERT INTO accounts VALUES (5, 'e'); ROLLBACK")
			expectConflict(t, second, "INSERT INTO accounts VALUES (4, 'd')", "40P01", detail)
			time.Sleep(time.Second)
		}
	})
}

func TestConflictLeavesNoLocksToTheNextClientOfAPool(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, first, second *pgx.Conn) {
		servertest.Execute(t, first, "BEGIN; TABLE accounts")
		servertest.Execute(t, second, "UPDATE accounts SET note = 'x'")
		expectConflict(t, first, "DELETE FROM accounts", "40001", `The conflict is on a scan of table "accounts".`)
		servertest.Execute(t, first, "DISCARD ALL")
		servertest.Execute(t, first, "BEGIN; SELECT note FROM accounts")
		count := servertest.QueryValue[int](t, second, "SELECT count(*) FROM pg_locks WHERE home_region <> ''")
		if count != 0 {
			t.Errorf("an unrelated query took %d locks", count)
		}
	})
}

func TestStatementStatisticsShowLockWaitsAndGlobalCommits(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, first, second *pgx.Conn) {
		const update = "UPDATE accounts SET note = 'x'"
		servertest.Execute(t, second, "BEGIN; DELETE FROM accounts")
		time.AfterFunc(300*time.Millisecond, func() { servertest.Execute(t, second, "ROLLBACK") })
		for _, statement := range []string{update, "BEGIN", update, "DELETE FROM rates", "COMMIT"} {
			servertest.Execute(t, first, statement)
		}
		actual := servertest.QueryValue[string](t, first, `SELECT concat_ws(' ', calls, round(lock_wait_ms),
			global_commits, learned_lock)
			FROM regionsql.statement_statistics WHERE query LIKE 'UPDATE accounts%'`)
		if expected := "2 300 1 none"; actual != expected {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	})
}

func TestRepeatedDeadlockVictimBacksOff(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, winner, victim *pgx.Conn) {
		const lock = "SELECT FROM accounts WHERE id = $1 AND name = '' FOR UPDATE"
		servertest.Execute(t, winner, "BEGIN")
		servertest.Execute(t, winner, lock, 10)
		for i, expected := range []time.Duration{time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond} {
			servertest.Execute(t, victim, "BEGIN")
			servertest.Execute(t, victim, lock, 11+i)
			var waiting sync.WaitGroup
			waiting.Go(func() { servertest.Execute(t, winner, lock, 11+i) })
			synctest.Wait()
			start := time.Now()
			_, err := victim.Exec(t.Context(), lock, 10)
			if elapsed := time.Since(start); servertest.GetSQLState(err) != "40P01" || elapsed != expected {
				t.Errorf("got %v after %v, expected a deadlock after %v", err, elapsed, expected)
			}
			servertest.Execute(t, victim, "ROLLBACK")
			waiting.Wait()
		}
	})
}
