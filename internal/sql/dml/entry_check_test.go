package dml_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// Whatever the function returns meanwhile, each row has exactly one entry in each index, with its current values.
func TestRandomWritesKeepTheEntriesOfAFalselyImmutableFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1, RoundTrip: 2 * time.Millisecond}).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents SELECT generate_series(0, 9);
			CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT $1 + current_setting('test.shift')::int $$;
			CREATE TABLE t (id int PRIMARY KEY, a int, b int REFERENCES parents ON DELETE SET DEFAULT ON UPDATE CASCADE DEFAULT 0, note int,
				region text DEFAULT 'us-east') WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE UNIQUE INDEX ON t (shift(a)) INCLUDE (note); CREATE INDEX ON t (shift(b)) INCLUDE (note);
			CREATE INDEX ON t (shift(note)) WHERE shift(a) % 2 = 0`)
		random := rand.New(rand.NewPCG(1, 2))
		shapes := []string{
			"INSERT INTO t VALUES (?, ?, ? % 10, ?), (?, ?, ? % 10, ?) ON CONFLICT DO NOTHING",
			"INSERT INTO t VALUES (?, ?, 0, ?), (? + 20, ?, 0, ?) ON CONFLICT (id) DO UPDATE SET a = excluded.a, note = excluded.note",
			"INSERT INTO t VALUES (?, ?, 0, ?) ON CONFLICT (shift(a)) DO UPDATE SET note = excluded.note",
			"DELETE FROM t WHERE id % 7 = ? % 7", "UPDATE t SET note = ? WHERE id < ?", "UPDATE t SET a = a + 1 WHERE id > ?",
			"UPDATE t SET id = id + 20, b = 0 WHERE id = ?", "UPDATE t SET region = 'us-west' WHERE id < ?",
			"WITH deleted AS (DELETE FROM t WHERE id < ? RETURNING *) INSERT INTO t SELECT id, a + 1, b, note FROM deleted",
			"WITH deleted AS (DELETE FROM parents WHERE id = 1 + ? % 9 RETURNING id) INSERT INTO parents SELECT id FROM deleted",
		}
		const listRows = "SELECT coalesce(array_agg((id, note) ORDER BY id)::text, '') FROM t"
		for range 300 {
			statement := shapes[random.IntN(len(shapes))]
			for strings.Contains(statement, "?") {
				statement = strings.Replace(statement, "?", fmt.Sprint(random.IntN(20)), 1)
			}
			servertest.Execute(t, connection, fmt.Sprint("SET test.shift = ", random.IntN(3)))
			if _, err := connection.Exec(t.Context(), statement); err != nil && servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
				t.Fatalf("%s: %v", statement, err)
			}
			const countRepeats = "SELECT count(*) - count(DISTINCT id) FROM t WHERE shift(note) BETWEEN 0 AND 999 AND shift(a) % 2 = 0"
			if repeatCount := servertest.QueryValue[int](t, connection, countRepeats); repeatCount != 0 {
				t.Fatalf("after %s the partial index returns %d rows twice", statement, repeatCount)
			}
			expected := servertest.QueryValue[string](t, connection, listRows)
			for _, condition := range []string{" WHERE shift(a) BETWEEN 0 AND 999", " WHERE shift(b) BETWEEN 0 AND 999"} {
				if actual := servertest.QueryValue[string](t, connection, listRows+condition); actual != expected {
					t.Fatalf("after %s the rows%s are %s, expected %s", statement, condition, actual, expected)
				}
			}
		}
	})
}

func TestRowOutsideAPartialIndexLocksNoKeyOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		first, second := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, first, `CREATE FUNCTION is_active(text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ SELECT $1 = 'active' $$;
			CREATE TABLE users (id int PRIMARY KEY, email text, status text, note text);
			CREATE UNIQUE INDEX ON users (lower(email)) WHERE is_active(status);
			CREATE FUNCTION clean(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END';
			CREATE UNIQUE INDEX ON users (clean(email)) WHERE is_active(status);
			INSERT INTO users SELECT generate_series(1, 3), 'ann', 'closed'`)
		servertest.Execute(t, first, "BEGIN; UPDATE users SET note = 'a' WHERE id = 1; DELETE FROM users WHERE id = 3")
		servertest.Execute(t, second, "SET lock_timeout = '1s'")
		servertest.Execute(t, second, "UPDATE users SET note = 'b' WHERE id = 2")
		servertest.Execute(t, second, "INSERT INTO users VALUES (4, 'ann', 'active')")
		servertest.Execute(t, first, "COMMIT")
	})
}

func TestRowLosesItsEntryAfterAChangeOfPredicateAndKey(t *testing.T) {
	for name, body := range map[string]string{
		"setting": "sql AS $$ SELECT $1 + current_setting('test.shift')::int $$",
		"callee":  "sql RETURN add_setting($1)",
		"table":   "plpgsql AS $$ DECLARE n int; BEGIN SELECT amount INTO n FROM shifts; RETURN $1 + n; END $$",
		"cast": `plpgsql AS $$ DECLARE noon timestamp := make_timestamp(2000, 1, 1, 12, 0, 0); instant timestamptz := noon;
			BEGIN RETURN $1 + extract(hour FROM instant AT TIME ZONE 'UTC') - 12; END $$`,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
				setShift := func(amount int) {
					servertest.Execute(t, connection, fmt.Sprintf("SET test.shift = %d; UPDATE shifts SET amount = %[1]d; SET TIME ZONE %d", amount, -amount))
				}
				servertest.Execute(t, connection, `CREATE TABLE t (id int PRIMARY KEY, day int); CREATE TABLE shifts AS SELECT 0 AS amount;
					CREATE FUNCTION add_setting(int) RETURNS int IMMUTABLE RETURN $1 + current_setting('test.shift')::int;
					CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE `+body+`;
					CREATE UNIQUE INDEX ON t (shift(day)) WHERE shift(day) > 0`)
				setShift(0)
				servertest.Execute(t, connection, "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
				setShift(-5)
				servertest.Execute(t, connection, "DELETE FROM t WHERE id = 1; UPDATE t SET day = 0 WHERE id = 2; UPDATE t SET day = 10 WHERE id = 3")
				setShift(0)
				servertest.Execute(t, connection, "INSERT INTO t VALUES (1, 4), (4, 1), (5, 2), (6, 3)")
				const query = "SELECT array_agg(id ORDER BY id)::text FROM t WHERE shift(day) BETWEEN 1 AND 20 AND shift(day) > 0"
				if ids, expected := servertest.QueryValue[string](t, connection, query), "{1,3,4,5,6}"; ids != expected {
					t.Errorf("the index has the rows %s, expected %s", ids, expected)
				}
			})
		})
	}
}

// The builder and each write compute other keys, and each deletion finds the row outside the partial index.
func TestS32RowLosesItsEntriesDuringAnOnlineChange(t *testing.T) {
	const createIndex = "CREATE UNIQUE INDEX CONCURRENTLY ON t (get_key(n)) WHERE get_key(n) > 0"
	for name, test := range map[string]struct{ setup, change string }{
		"unique":  {"", createIndex},
		"plain":   {"", "CREATE INDEX CONCURRENTLY ON t (get_key(n)) WHERE get_key(n) > 0"},
		"global":  {"ALTER TABLE t SET (locality = 'global')", createIndex},
		"rewrite": {createIndex, "ALTER TABLE t ALTER note TYPE int USING length(note)"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
				builder, writer := cluster.Connect(1), cluster.Connect(1)
				const rowCount = 200
				servertest.Execute(t, builder, `CREATE TABLE t (id int PRIMARY KEY, n int, note text);
					CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN $1 + coalesce(current_setting('test.shift', true)::int, 0)`)
				servertest.Execute(t, builder, cmp.Or(test.setup, "SELECT"))
				const insertMissingRows = "INSERT INTO t SELECT id, id + $1 FROM generate_series(1, $2::int) id ON CONFLICT (id) DO NOTHING"
				servertest.Execute(t, builder, insertMissingRows, 0, rowCount)
				changeResult := make(chan error, 1)
				go func() {
					_, err := builder.Exec(t.Context(), test.change)
					changeResult <- err
				}()
				for id := 1; len(changeResult) == 0; id = id%rowCount + 1 {
					servertest.Execute(t, writer, "SET test.shift = 1000")
					servertest.Execute(t, writer, "UPDATE t SET n = id + 2000 WHERE id = $1 AND id % 3 > 0", id)
					servertest.Execute(t, writer, "SET test.shift = -1000000")
					servertest.Execute(t, writer, "DELETE FROM t WHERE id = $1 AND id % 3 < 2", id)
					time.Sleep(10 * time.Millisecond)
				}
				testutil.RequireNoError(t, <-changeResult)
				servertest.Execute(t, builder, insertMissingRows, 10000, rowCount)
				const query = "SELECT count(*) FROM t WHERE get_key(n) BETWEEN 1 AND 20000 AND get_key(n) > 0"
				if count := servertest.QueryValue[int](t, builder, query); count != rowCount {
					t.Errorf("the index returns %d rows, expected %d", count, rowCount)
				}
				time.Sleep(75 * time.Second) // The entry records are collected.
				if count := cluster.CountStoredRows(1, 2); name != "global" && count != 2*rowCount {
					t.Errorf("the store has %d rows and entries, expected %d", count, 2*rowCount)
				}
			})
		})
	}
}

// The DELETE calls only the built-in sqrt, for which the row is outside the index.
func TestRowLosesTheEntryOfAnOverloadOfABuiltin(t *testing.T) {
	for _, change := range []string{"SELECT 1", "DROP SCHEMA other CASCADE"} {
		connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
		for _, statements := range []string{
			`CREATE TABLE t (id int PRIMARY KEY, n int); CREATE SCHEMA other;
				CREATE FUNCTION other.sqrt(int) RETURNS int IMMUTABLE RETURN 10;
				CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN sqrt($1); END';
				CREATE UNIQUE INDEX ON t (get_key(n)) WHERE get_key(n) > 0`,
			"SET search_path = other, pg_catalog, public", "INSERT INTO t VALUES (1, 0)",
			"RESET search_path", change, "DELETE FROM t", "INSERT INTO t VALUES (1, 4), (2, 100)",
		} {
			servertest.Execute(t, connection, statements)
		}
		const query = "SELECT count(*) FROM t WHERE get_key(n) BETWEEN 1 AND 20 AND get_key(n) > 0"
		if rowCount := servertest.QueryValue[int](t, connection, query); rowCount != 2 {
			t.Errorf("after %s the index returns %d rows, expected 2", change, rowCount)
		}
	}
}
