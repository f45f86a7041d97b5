//go:build knownissues

package knownissues

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// The deletion expects no entry, and could only find it by a search of the index for every row outside the predicate.
func TestChangedPredicateAndKeyStillGivesAFalseDuplicate(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE t (id int PRIMARY KEY, day int); SET test.shift = 0;
		CREATE FUNCTION shift(int) RETURNS int IMMUTABLE LANGUAGE sql AS $$ SELECT $1 + current_setting('test.shift')::int $$;
		CREATE UNIQUE INDEX ON t (shift(day)) WHERE shift(day) > 0; INSERT INTO t VALUES (1, 1);
		SET test.shift = -5; DELETE FROM t; SET test.shift = 0`)
	if rowCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM t WHERE shift(day) > 0"); rowCount != 0 {
		t.Errorf("got %d rows, expected none", rowCount)
	}
	if _, err := connection.Exec(t.Context(), "INSERT INTO t VALUES (2, 1)"); servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
		t.Errorf("got %v, expected a false 23505; if that is fixed, remove this test here and from docs/known-issues.md", err)
	}
}
