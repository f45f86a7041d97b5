//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// A writer does not verify the entries of an incomplete index, so a DELETE that computes another key leaves its entry.
func TestOnlineBuildStillGivesAStaleIndexEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		builder, writer := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, builder, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 1);
			CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN $1 + coalesce(current_setting('test.shift', true)::int, 0)`)
		buildResult := make(chan error, 1)
		go func() {
			_, err := builder.Exec(t.Context(), "CREATE UNIQUE INDEX CONCURRENTLY ON t (get_key(n)) WHERE get_key(n) > 0")
			buildResult <- err
		}()
		lastID := 0
		for ; len(buildResult) == 0; time.Sleep(10 * time.Millisecond) {
			lastID++
			servertest.Execute(t, writer, "SET test.shift = 0")
			servertest.Execute(t, writer, "INSERT INTO t VALUES ($1, $1 + 1)", lastID)
			servertest.Execute(t, writer, "SET test.shift = -1000000")
			servertest.Execute(t, writer, "DELETE FROM t WHERE id = $1", lastID)
		}
		testutil.RequireNoError(t, <-buildResult)
		servertest.Execute(t, builder, "INSERT INTO t SELECT id, id + 100000 FROM generate_series(1, $1::int) id", lastID)
		const query = "SELECT count(*) - count(DISTINCT id) FROM t WHERE get_key(n) BETWEEN 1 AND 200000 AND get_key(n) > 0"
		if servertest.QueryValue[int](t, builder, query) == 0 {
			t.Errorf("the index returns none of %d reused primary keys twice; %s", lastID, removalHint)
		}
	})
}

// The DELETE calls only the built-in sqrt, so it takes the predicate for immutable, and does not search for the entry.
func TestShadowedBuiltinStillGivesAStaleIndexEntry(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	for _, statements := range []string{
		`CREATE TABLE t (id int PRIMARY KEY, n int); CREATE SCHEMA other;
			CREATE FUNCTION other.sqrt(int) RETURNS int IMMUTABLE RETURN 10;
			CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN sqrt($1); END';
			CREATE UNIQUE INDEX ON t (get_key(n)) WHERE get_key(n) > 0`,
		"SET search_path = other, pg_catalog, public", "INSERT INTO t VALUES (1, 0)",
		"RESET search_path", "DELETE FROM t", "INSERT INTO t VALUES (1, 4)",
	} {
		servertest.Execute(t, connection, statements)
	}
	const query = "SELECT count(*) FROM t WHERE get_key(n) BETWEEN 1 AND 20 AND get_key(n) > 0"
	if rowCount := servertest.QueryValue[int](t, connection, query); rowCount != 2 {
		t.Errorf("the index returns the only row %d times, expected 2; %s", rowCount, removalHint)
	}
	if _, err := connection.Exec(t.Context(), "INSERT INTO t VALUES (2, 100)"); servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
		t.Errorf("the key of the deleted row gives the error %v, expected 23505; %s", err, removalHint)
	}
}

// PostgreSQL refuses the EXPLAIN with 42501 too.
func TestExplainStillGivesAPlanWithoutExecutePrivilege(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE FUNCTION get_secret() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC; CREATE ROLE reader`)
	servertest.Execute(t, connection, "SET ROLE reader")
	if _, err := connection.Exec(t.Context(), "SELECT get_secret()"); servertest.GetSQLState(err) != pgerrcode.InsufficientPrivilege {
		t.Fatalf("the query gives the error %v, expected 42501", err)
	}
	if _, err := connection.Exec(t.Context(), "EXPLAIN SELECT get_secret()"); err != nil {
		t.Errorf("EXPLAIN gives the error %v, expected none; %s", err, removalHint)
	}
}

// The indexed function calls only to_key(int).
func TestUncalledOverloadStillGivesADependencyError(t *testing.T) {
	const (
		indexed = "CREATE FUNCTION get_key(a int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT to_key(abs_value(a))';"
		helpers = `CREATE FUNCTION to_key(int) RETURNS int IMMUTABLE RETURN $1; CREATE FUNCTION to_key(text) RETURNS int IMMUTABLE RETURN 1;
			CREATE FUNCTION abs_value(int) RETURNS int IMMUTABLE RETURN abs($1);`
	)
	for name, test := range map[string]struct{ definitions, expectedCode string }{
		"control": {indexed, ""},
		"polymorphic argument": {
			"CREATE FUNCTION get_key(a anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT to_key(a)';",
			pgerrcode.DependentObjectsStillExist,
		},
		"record argument": {
			"CREATE FUNCTION get_key(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record; BEGIN SELECT a AS n INTO r; RETURN to_key(r.n); END';",
			pgerrcode.DependentObjectsStillExist,
		},
		"name in several schemas": {
			indexed + "CREATE SCHEMA other; CREATE FUNCTION other.abs_value(int) RETURNS text IMMUTABLE RETURN 'a';",
			pgerrcode.DependentObjectsStillExist,
		},
	} {
		t.Run(name, func(t *testing.T) {
			connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
			servertest.Execute(t, connection, helpers+test.definitions+"CREATE TABLE t (n int); CREATE INDEX ON t (get_key(n)); INSERT INTO t VALUES (1)")
			_, err := connection.Exec(t.Context(), "CREATE OR REPLACE FUNCTION to_key(text) RETURNS int IMMUTABLE RETURN 2")
			if (err == nil) != (test.expectedCode == "") || err != nil && servertest.GetSQLState(err) != test.expectedCode {
				t.Errorf("replacing to_key(text) gives the error %v, expected the code %q; %s", err, test.expectedCode, removalHint)
			}
		})
	}
}

// PostgreSQL calls other.abs, since the search path names other before pg_catalog.
func TestSearchPathStillGivesTheBuiltinOfTheSameSignature(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, "CREATE SCHEMA other; CREATE FUNCTION other.abs(int) RETURNS int IMMUTABLE RETURN 10")
	servertest.Execute(t, connection, "SET search_path = other, pg_catalog")
	if result := servertest.QueryValue[int](t, connection, "SELECT abs(-1)"); result != 1 {
		t.Errorf("abs(-1) = %d, expected the built-in result 1; %s", result, removalHint)
	}
}
