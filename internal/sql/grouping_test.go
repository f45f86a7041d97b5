package sql_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

func TestSubqueryCannotReadAnUngroupedColumnOfAView(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE lines (id int PRIMARY KEY);
		CREATE VIEW halves AS SELECT id, id / 2 AS half FROM lines`)
	for _, prefix := range []string{"", "EXPLAIN", "CREATE VIEW v AS", "CREATE TABLE t AS", "INSERT INTO lines"} {
		_, err := connection.Exec(t.Context(), prefix+" SELECT (SELECT halves.id) FROM halves GROUP BY half")
		if servertest.GetSQLState(err) != pgerrcode.GroupingError {
			t.Errorf("%q: got %v, expected a grouping error", prefix, err)
		}
	}
}
