package executor_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/types"
)

// hooks holds the func() that call_hook(name) calls.
var hooks sync.Map

// run and run_stable run the statements of their argument, and return the last value. try_run returns the SQLSTATE
// of an error instead of failing, like an exception block.
func init() {
	builtin.Define("run(text) text volatile runs_statements", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		return runStatements(c, builtin.Volatile, arguments[0].Text())
	})
	builtin.Define("run_stable(text) text stable", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		return runStatements(c, builtin.Stable, arguments[0].Text())
	})
	builtin.Define("try_run(text) text volatile runs_statements", func(c *builtin.Context, arguments []types.Value) (value types.Value, _ error) {
		caught, err := executor.FromContext(c).RunInSubtransaction(func() (err error) {
			value, err = runStatements(c, builtin.Volatile, arguments[0].Text())
			return err
		})
		if caught != nil {
			value = types.NewString(pgerror.GetCode(caught))
		}
		return value, err
	})
	builtin.Define("call_hook(text) text volatile", func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
		hook, _ := hooks.Load(arguments[0].Text())
		hook.(func())()
		return types.Null, nil
	})
}

func runStatements(c *builtin.Context, volatility builtin.Volatility, source string) (last types.Value, err error) {
	x := executor.FromContext(c)
	for text := range strings.SplitSeq(source, ";") {
		statement, err := x.FindStatement(text)
		if err != nil {
			return last, err
		}
		_, err = x.RunNested(volatility, statement, nil, nil, executor.SinkFunc(func(row []types.Value) error {
			if last = row[0]; last.Kind() == types.IntKind {
				last = types.NewString(fmt.Sprint(last.Int()))
			}
			return nil
		}))
		if err != nil {
			return last, err
		}
	}
	return last, nil
}

// checkResults runs pairs of a statement and its expected rows, or SQLSTATE.
func checkResults(t *testing.T, connection *pgx.Conn, cases [][2]string) {
	t.Helper()
	for _, test := range cases {
		results, err := connection.PgConn().Exec(t.Context(), test[0]).ReadAll()
		actual := ""
		if failure, ok := err.(interface{ SQLState() string }); ok {
			actual = failure.SQLState()
		} else if err != nil {
			t.Fatal(err)
		} else if rows := results[len(results)-1].Rows; len(rows) > 0 {
			actual = fmt.Sprintf("%s", rows)
		}
		if actual != test[1] {
			t.Errorf("%s: got %q (%v), expected %q", test[0], actual, err, test[1])
		}
	}
}

// forEachStore runs test on the in-memory store, and on a cluster from a gateway outside the rows' region.
func forEachStore(t *testing.T, test func(t *testing.T, connect func() *pgx.Conn)) {
	t.Run("memory", func(t *testing.T) {
		node := pgwiretest.Start(t, pgwiretest.Options{})
		test(t, func() *pgx.Conn { return node.Connect(t) })
	})
	t.Run("cluster", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
			test(t, func() *pgx.Conn { return cluster.Connect(2) })
		})
	})
}

// nestedCases have PostgreSQL's results: see TestNestedCasesOnPostgres.
var nestedCases = [][2]string{
	{"CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO t VALUES (1, 10), (2, 10)", ""},
	// A volatile function sees the outer statement's earlier rows, a stable one does not, and the outer scan sees none.
	{"INSERT INTO t SELECT id + 10, run('SELECT count(*) FROM t')::int FROM t RETURNING n, run_stable('SELECT count(*) + 0 * ' || id || ' FROM t')", "[[2 2] [3 2]]"},
	{"SELECT run('DELETE FROM t WHERE id > 10; SELECT count(*) FROM t'), (SELECT count(*) FROM t)", "[[2 4]]"},
	{"SELECT run($$SELECT run('INSERT INTO t VALUES (3, 0) RETURNING id') || (SELECT count(*) FROM t)$$)", "[[32]]"},
	// Escrow updates of one row add up, and a read sees them.
	{"SELECT run('UPDATE t SET n = n - 4 WHERE id = 1; UPDATE t SET n = n - 4 WHERE id = 1; SELECT n FROM t WHERE id = 1')", "[[2]]"},
	{"SELECT run('UPDATE t SET n = n - 6 WHERE id = 2; UPDATE t SET n = n - 6 WHERE id = 2')", "23514"},
	// A caught error undoes its block, and neither the outer statement's rows nor earlier nested writes.
	{"INSERT INTO t SELECT id, try_run('UPDATE t SET n = 7 WHERE id = 3; INSERT INTO t VALUES (1, 1)')::int FROM generate_series(4, 5) id", ""},
	{"SELECT run('INSERT INTO t VALUES (6, 6)'), try_run($$SELECT set_config('a.b', 'x', false); DELETE FROM t; SELECT 1 / 0$$), current_setting('a.b')", "[[ 22012 ]]"},
	{"SELECT * FROM t ORDER BY id", "[[1 2] [2 10] [3 0] [4 23505] [5 23505] [6 6]]"},
	// An outer mutation cannot overwrite a nested one.
	{"UPDATE t SET n = run('UPDATE t SET n = 8 WHERE id = 2 RETURNING n')::int WHERE id < 3", "27000"},
	{"DELETE FROM t WHERE id < 3 RETURNING run('UPDATE t SET n = 8 WHERE id = 2')", "27000"},
	{"SELECT run_stable('DELETE FROM t')", "0A000"},
	{"BEGIN READ ONLY; SELECT run('SELECT count(*) FROM t')", "[[6]]"},
	{"SELECT run('DELETE FROM t')", "25006"},
	{"ROLLBACK", ""},
	// Foreign keys hold across the levels.
	{"CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES t, q int REFERENCES t INITIALLY DEFERRED)", ""},
	{"INSERT INTO c VALUES (1, 7) RETURNING run('INSERT INTO t VALUES (7, 0) RETURNING id')", "[[7]]"},
	{"INSERT INTO c VALUES (2, 8) RETURNING run('DELETE FROM c WHERE id = 2 RETURNING p')", "[[8]]"},
	{"INSERT INTO c VALUES (2, 8) RETURNING run('UPDATE c SET id = 3 WHERE id = 2')", "23503"},
	{"INSERT INTO c VALUES (2, 6) RETURNING run('DELETE FROM t WHERE id = 6')", "23503"},
	{"SELECT try_run('INSERT INTO c VALUES (2, NULL, 9); SELECT 1 / 0')", "[[22012]]"},
	{"SELECT run('INSERT INTO c VALUES (2, NULL, 9)')", "23503"},
	// Endless recursion ends, also inside a handler, and the session goes on.
	{"CREATE VIEW endless AS SELECT run('TABLE endless'); TABLE endless", "54001"},
	{"CREATE VIEW endless AS SELECT run('TABLE endless'); SELECT try_run('TABLE endless')", "[[54001]]"},
	{"CREATE TABLE copied AS SELECT run('SELECT count(*) FROM c'); TABLE copied", "[[1]]"},
}

func TestNestedStatements(t *testing.T) {
	forEachStore(t, func(t *testing.T, connect func() *pgx.Conn) { checkResults(t, connect(), nestedCases) })
}

// Another session changes a row between a nested read and a nested lock of it. No handler sees the conflict.
func TestNestedConflictRetriesTheOuterStatement(t *testing.T) {
	forEachStore(t, func(t *testing.T, connect func() *pgx.Conn) {
		connection, other := connect(), connect()
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
		for index, prefix := range []string{
			"",                              // The statement restarts.
			"SELECT n FROM t WHERE id = 1;", // The transaction is replayed.
		} {
			callCount := 0
			hooks.Store(t.Name(), func() {
				if callCount++; callCount == 1 {
					servertest.Execute(t, other, fmt.Sprint("UPDATE t SET n = ", 5+index))
				}
			})
			checkResults(t, connection, [][2]string{
				{"CREATE TABLE log (id serial PRIMARY KEY, note text)", ""},
				{prefix + `INSERT INTO log (note) SELECT try_run($$INSERT INTO log (note) SELECT n FROM t WHERE id = 1;
					SELECT call_hook('` + t.Name() + `'); UPDATE t SET n = n * 2 WHERE id = 1 RETURNING n$$)` + strings.Repeat(" LIMIT 1", index), ""},
				{"SELECT note FROM log ORDER BY id", fmt.Sprintf("[[%d] [%d]]", 5+index, 10+2*index)},
				{"SELECT max(id) - min(id) FROM log", "[[1]]"},
				{"DROP TABLE log", ""},
			})
			if callCount != 2 {
				t.Errorf("prefix %q: the nested statements ran %d times, expected 2", prefix, callCount)
			}
		}
	})
}

// The client has seen the block's first result, so the server cannot retry the conflict.
func TestHandlerDoesNotCatchTheConflictOfABlock(t *testing.T) {
	forEachStore(t, func(t *testing.T, connect func() *pgx.Conn) {
		connection, other := connect(), connect()
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
		servertest.Execute(t, connection, "BEGIN; SELECT n FROM t WHERE id = 1")
		servertest.Execute(t, other, "UPDATE t SET n = 5")
		checkResults(t, connection, [][2]string{{"SELECT try_run('UPDATE t SET n = n * 2 WHERE id = 1 RETURNING n')", "40001"}})
	})
}

func TestStatementTimeoutEndsNestedStatementsDespiteAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hooks.Store(t.Name(), func() { time.Sleep(time.Second) })
		checkResults(t, pgwiretest.Start(t, pgwiretest.Options{}).Connect(t), [][2]string{
			{"SET statement_timeout = 50", ""},
			{"SELECT try_run('SELECT pg_sleep(10)')", "57014"},
			{"SELECT try_run($$SELECT 1 / coalesce(length(call_hook('" + t.Name() + "')), 0)$$)", "57014"},
		})
	})
}

// triggerCases also have PostgreSQL's results. A BEFORE trigger of c doubles n, and skips a row with n = 0.
// An AFTER trigger logs the old and the new n, and the number of rows.
var triggerCases = [][2]string{
	{"INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1, 1), (2, 1, 0), (3, 2, 3) RETURNING n", "[[2] [6]]"},
	{"UPDATE c SET n = n + 1 WHERE id = 1", ""},
	{"INSERT INTO c VALUES (3, 2, 4), (4, 2, 0) ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING n", "[[16]]"},
	{"INSERT INTO c VALUES (5, 1, 60)", "23514"},
	{"INSERT INTO c VALUES (5, 9, 1)", "23503"},
	{"UPDATE p SET id = 7 WHERE id = 2; DELETE FROM p", ""},
	{"SELECT note FROM log ORDER BY id", "[[>2 of 2] [>6 of 2] [2>6 of 2] [6>16 of 2] [16>32 of 2] [6> of 0] [32> of 0]]"},
}

const triggerSchema = `CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE log (id serial PRIMARY KEY, note text);
	CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE, n int CHECK (n < 100));
	CREATE FUNCTION double_value() RETURNS trigger LANGUAGE plpgsql AS $f$
	BEGIN NEW.n = 2 * NEW.n; IF NEW.n = 0 THEN RETURN NULL; END IF; RETURN NEW; END $f$;
	CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $f$
	BEGIN INSERT INTO log (note) SELECT concat(OLD.n, '>', NEW.n, ' of ', count(*)) FROM c; RETURN NULL; END $f$;
	CREATE TRIGGER a BEFORE INSERT OR UPDATE ON c FOR EACH ROW EXECUTE FUNCTION double_value();
	CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON c FOR EACH ROW EXECUTE FUNCTION log_change()`

func TestRowTriggers(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, triggerSchema)
	checkResults(t, connection, triggerCases)
}
