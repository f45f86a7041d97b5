//go:build knownissues

package knownissues

import (
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
)

// None of these statements alters a function that the index calls, but each makes the name fold denote another one.
func TestRebindingAQuotedCallStillGivesAnIndexThatMissesRows(t *testing.T) {
	for name, change := range map[string]string{
		"new function":   "CREATE FUNCTION first.fold(text) RETURNS text IMMUTABLE RETURN $1",
		"renamed schema": "ALTER SCHEMA second RENAME TO other",
		"dropped schema": "DROP SCHEMA second CASCADE",
	} {
		t.Run(name, func(t *testing.T) {
			connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
			servertest.Execute(t, connection, `CREATE SCHEMA first; CREATE SCHEMA second;
				CREATE FUNCTION second.fold(text) RETURNS text IMMUTABLE RETURN lower($1);
				CREATE FUNCTION public.fold(text) RETURNS text IMMUTABLE RETURN upper($1);
				CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = first, second, public AS 'SELECT fold($1)';
				CREATE TABLE t (id int PRIMARY KEY, name text); CREATE UNIQUE INDEX ON t (get_key(name)); INSERT INTO t VALUES (1, 'Ann')`)
			servertest.Execute(t, connection, change)
			if servertest.QueryValue[int](t, connection, "SELECT count(*) FROM t WHERE get_key(name) = get_key('Ann')") != 0 {
				t.Errorf("the index returns the row, expected none; %s", removalHint)
			}
		})
	}
}
