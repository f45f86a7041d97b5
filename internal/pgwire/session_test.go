package pgwire_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

func expectValue[T comparable](t *testing.T, connection *pgx.Conn, text string, expected T) {
	t.Helper()
	if actual := servertest.QueryValue[T](t, connection, text); actual != expected {
		t.Fatalf("%s: got %v, expected %v", text, actual, expected)
	}
}

func TestWaitingStatementIsInterrupted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t, kvtest.NewStore())
		holder, waiter := node.Connect(t), node.Connect(t)
		createCounters(t, holder)
		servertest.Execute(t, holder, "CREATE ROLE outsider")
		servertest.Execute(t, holder, "BEGIN; DELETE FROM t")
		expectCode(t, <-startStatement(t, waiter, "SET LOCAL lock_timeout = '1s'; DELETE FROM t"), "55P03")
		expectCode(t, <-startStatement(t, waiter, "SET LOCAL statement_timeout = '1s'; DELETE FROM t"), "57014")

		pid, done := waiter.PgConn().PID(), startStatement(t, waiter, "DELETE FROM t")
		time.Sleep(time.Second)
		node.Engine.CancelRequest(int32(pid), []byte("wrong key"))
		time.Sleep(time.Second)
		getQuery := fmt.Sprint("SELECT concat(state, ': ', query) FROM pg_stat_activity WHERE pid = ", pid)
		expectValue(t, holder, getQuery, "active: DELETE FROM t")
		servertest.Execute(t, holder, "SAVEPOINT a; SET ROLE outsider")
		expectValue(t, holder, getQuery, ": <insufficient privilege>")
		expectCode(t, <-startStatement(t, holder, fmt.Sprintf("SELECT pg_cancel_backend(%d)", pid)), "42501")
		servertest.Execute(t, holder, fmt.Sprintf("ROLLBACK TO a; SELECT pg_cancel_backend(%d)", pid))
		expectCode(t, <-done, "57014")

		servertest.Execute(t, holder, "SELECT pg_cancel_backend($1)", pid) // An idle session ignores it.
		servertest.Execute(t, waiter, "SELECT 1")
		done = startStatement(t, waiter, "DELETE FROM t")
		time.Sleep(time.Second)
		servertest.Execute(t, holder, "SELECT pg_terminate_backend($1)", pid)
		expectCode(t, <-done, "57P01")
	})
}

func TestIdleTimeoutsAndDisconnectReleaseLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t, kvtest.NewStore())
		idle, disconnecting, other := node.Connect(t), node.Connect(t), node.Connect(t)
		createCounters(t, other)
		servertest.Execute(t, idle, "SET idle_in_transaction_session_timeout = '1s'; SET statement_timeout = '1s'")
		time.Sleep(time.Minute)
		servertest.Execute(t, idle, "BEGIN; DELETE FROM t")
		servertest.Execute(t, disconnecting, "BEGIN; DELETE FROM t")
		expectCode(t, receiveError(t, idle), "25P03")
		disconnecting.PgConn().Conn().Close()
		expectResponse(t, other, "DELETE FROM t; SET idle_session_timeout = '1s'", "DELETE 2 | SET | Ready I")
		expectCode(t, receiveError(t, other), "57P05")
	})
}

func TestAdvisoryLocksExcludeAcrossNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		var isCutOff atomic.Bool
		store.BeforeCommit = func() error {
			if isCutOff.Load() {
				return pgerror.New(pgerror.RegionUnavailable, "injected")
			}
			return nil
		}
		first, second := startNode(t, store).Connect(t), startNode(t, store.NewGateway(2)).Connect(t)
		servertest.Execute(t, first, "SELECT pg_advisory_lock(1), pg_advisory_lock_shared(2); BEGIN; SELECT pg_advisory_xact_lock(3)")
		time.Sleep(5 * time.Minute)
		const tryLocks = "SELECT concat(pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(0, 1), " +
			"pg_try_advisory_xact_lock(2), pg_try_advisory_xact_lock_shared(2), pg_try_advisory_xact_lock(3))"
		expectValue(t, second, tryLocks, "ftftf")

		// The waiter's transaction sees what the holder committed.
		done := startStatement(t, second, "SELECT pg_advisory_xact_lock(3); TABLE t")
		time.Sleep(time.Second)
		servertest.Execute(t, first, "CREATE TABLE t (k int); COMMIT")
		expectCode(t, <-done, success)
		expectValue(t, second, tryLocks, "ftftt")

		// A holder that cannot renew is terminated before its locks pass on.
		isCutOff.Store(true)
		expectCode(t, receiveError(t, first), pgerror.RegionUnavailable)
		expectValue(t, second, tryLocks, "ftftt")
		servertest.Execute(t, second, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)")
	})
}

func TestBoundedStaleQueryReportsItsTimestamp(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	servertest.Execute(t, node.Connect(t), "ALTER ROLE root SET allow_connection_staleness = on")
	connection := node.Connect(t)
	for _, test := range []struct {
		setting, hint string
		isStale       bool
	}{{"0", "", false}, {"0", "/*+ max_staleness(5s) */", true}, {"5s", "", true}, {"5s", "/*+ max_staleness(0) */", false}} {
		servertest.Execute(t, connection, "SELECT set_config('max_staleness', $1, false), pg_sleep(0.001)", test.setting)
		timestamp := servertest.QueryValue[string](t, connection, test.hint+"SELECT read_timestamp()::text")
		reported := connection.PgConn().ParameterStatus("last_read_timestamp")
		if expectValue(t, connection, "SHOW last_read_timestamp", reported); (reported == timestamp) != test.isStale {
			t.Errorf("%+v: read at %s and reported %q", test, timestamp, reported)
		}
	}
}

func getCounter(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].Counter.GetValue()
		}
	}
	t.Fatalf("no metric %s: %v", name, err)
	return 0
}

func TestInlinedLiteralsShareOnePlan(t *testing.T) {
	registry := prometheus.NewRegistry()
	node := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Metrics: registry}})
	connections := []*pgx.Conn{node.Connect(t), node.Connect(t)}
	createCounters(t, connections[0])
	countMisses := func() float64 {
		return getCounter(t, registry, "regionsql_sql_parses_total") + getCounter(t, registry, "regionsql_sql_plans_total")
	}
	before := countMisses()
	for i := range 20 {
		servertest.Execute(t, connections[i%2], fmt.Sprintf("UPDATE t SET v = v + %d WHERE k = '%d'", i, i))
	}
	if misses := countMisses() - before; misses != 2 {
		t.Errorf("%v parses and plans, expected one of each", misses)
	}
	expectValue(t, connections[0], "SELECT concat_ws(' ', query, calls, rows) FROM regionsql.statement_statistics WHERE query LIKE 'UPDATE%'",
		"UPDATE t SET v = v + $1 WHERE k = $2 20 2")
}

func TestRevokeAppliesToPreparedStatements(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	owner, reader := node.Connect(t), node.Connect(t)
	createCounters(t, owner)
	servertest.Execute(t, reader, "CREATE ROLE reader; GRANT SELECT ON t TO reader; SET ROLE reader; PREPARE q AS TABLE t; EXECUTE q")
	servertest.Execute(t, owner, "REVOKE SELECT ON t FROM reader")
	expectResponse(t, reader, "EXECUTE q", "ERROR 42501 | Ready I")
	expectResponse(t, reader, "COPY t FROM STDIN", "ERROR 42501 | Ready I")
}

func TestCursorStreamsUntilItIsHeld(t *testing.T) {
	node := startNode(t, kvtest.NewStore())
	servertest.Execute(t, node.Connect(t), "ALTER ROLE root SET statement_memory_limit = '1MB'")
	connection := node.Connect(t)
	createCounters(t, connection)
	expectResponse(t, connection, "BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 200000); MOVE 100000 c; DELETE FROM t",
		"BEGIN | DECLARE CURSOR | MOVE 100000 | DELETE 2 | Ready T")
	expectResponse(t, connection, "SELECT FROM pg_advisory_xact_lock(1); SELECT; MOVE ALL c",
		"Columns[] | [] | SELECT 1 | Columns[] | [] | SELECT 1 | MOVE 100000 | Ready T")
	expectResponse(t, connection, "DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 200000); COMMIT",
		"DECLARE CURSOR | ERROR 53200 | Ready I")
}

func TestSlowStatementLogOmitsSecrets(t *testing.T) {
	var log bytes.Buffer
	node := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}})
	servertest.Execute(t, node.Connect(t), "ALTER ROLE root SET log_min_duration_statement = 0")
	connection := node.Connect(t)
	time.Sleep(200 * time.Millisecond) // The log is rate-limited.
	servertest.Execute(t, connection, "CREATE ROLE clerk PASSWORD 'hunter2' /* hunter2 */ LOGIN")
	node.Server.Close()
	if text := log.String(); !strings.Contains(text, "CREATE ROLE clerk PASSWORD ?") || strings.Contains(text, "hunter2") {
		t.Errorf("unexpected log: %s", text)
	}
}
