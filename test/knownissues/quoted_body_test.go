//go:build knownissues

package knownissues

import (
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

func TestHidingATypeOfAQuotedBodyStillGivesAnIndexThatMissesRows(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE SCHEMA first; CREATE DOMAIN code AS varchar(2);
		CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = first, public AS 'SELECT $1::code::text';
		CREATE TABLE t (id int PRIMARY KEY, name text); CREATE UNIQUE INDEX ON t (get_key(name)); INSERT INTO t VALUES (1, 'Ann')`)
	servertest.Execute(t, connection, "CREATE DOMAIN first.code AS varchar(1)")
	if servertest.QueryValue[int](t, connection, "SELECT count(*) FROM t WHERE get_key(name) = get_key('Ann')") != 0 {
		t.Errorf("the index returns the row, expected none; %s", removalHint)
	}
}
