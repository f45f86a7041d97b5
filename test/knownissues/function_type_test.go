//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

// No token of the body has the type's name, so nothing refuses the change. PostgreSQL's index misses the row too.
func TestComputedTypeNameStillGivesAnIndexThatMissesRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, `CREATE TYPE shape_1 AS (a int, b int); CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
			CREATE FUNCTION get_key(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
				$$ BEGIN EXECUTE format('SELECT (ROW($1, -$1)::shape_%s).a', 1) INTO x USING x; RETURN x; END $$;
			CREATE INDEX ON t (get_key(id))`)
		servertest.Execute(t, connection, "ALTER TYPE shape_1 RENAME ATTRIBUTE a TO c; ALTER TYPE shape_1 RENAME ATTRIBUTE b TO a")
		const query = "SELECT count(*) || ' ' || get_key(1) FROM t WHERE get_key(id) = -1"
		if actual := servertest.QueryValue[string](t, connection, query); actual != "0 -1" {
			t.Errorf("row count and key are %s, expected the false 0 -1; %s", actual, removalHint)
		}
	})
}

// PostgreSQL gives 23514.
func TestImmutablePolymorphicFunctionStillGivesAValueOutsideItsDomain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, `CREATE DOMAIN price AS numeric(5, 2) CHECK (VALUE > 0);
			CREATE FUNCTION negate(value anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -value; END'`)
		if _, err := connection.Exec(t.Context(), "SELECT negate(1::price)"); err != nil {
			t.Errorf("error %v, expected the unchecked result; %s", err, removalHint)
		}
	})
}
