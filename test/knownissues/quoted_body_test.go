//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

func TestRenamedFieldOfAQuotedBodyStillGivesAnIndexThatMissesRows(t *testing.T) {
	for _, shape := range []struct{ create, swap string }{
		{"CREATE TABLE shape (a int, b int)", "ALTER TABLE shape RENAME a TO c; ALTER TABLE shape RENAME b TO a"},
		{"CREATE TYPE shape AS (a int, b int)", "ALTER TYPE shape RENAME ATTRIBUTE a TO c; ALTER TYPE shape RENAME ATTRIBUTE b TO a"},
	} {
		synctest.Test(t, func(t *testing.T) {
			connection := servertest.Start(t, singleNode).Connect(1)
			servertest.Execute(t, connection, shape.create)
			servertest.Execute(t, connection, `CREATE FUNCTION get_key(x int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT (ROW(x, -x)::shape).a';
				CREATE TABLE items (id int PRIMARY KEY, value int); CREATE INDEX ON items (get_key(value))`)
			servertest.Execute(t, connection, "INSERT INTO items SELECT n, n FROM generate_series(1, 2000) n")
			servertest.Execute(t, connection, shape.swap)
			indexCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM items WHERE get_key(value) = -5")
			scanCount := servertest.QueryValue[int](t, connection, "SELECT count(*) FROM items WHERE get_key(value) + 0 = -5")
			if indexCount != 0 || scanCount != 1 {
				t.Errorf("after %s, %d rows by the index and %d by a scan, expected 0 and 1; %s", shape.swap, indexCount, scanCount, removalHint)
			}
		})
	}
}
