//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// PostgreSQL gives both rows the prefix a.
func TestWriterStillFillsAnAddedColumnUnderItsOwnSearchPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		author, holder := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, author, `CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1), (2); CREATE SCHEMA app;
			CREATE FUNCTION get_prefix() RETURNS text IMMUTABLE RETURN 'a';
			CREATE FUNCTION app.get_prefix() RETURNS text IMMUTABLE RETURN 'b';
			CREATE FUNCTION encode_id(uuid) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT get_prefix() || $1'`)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE") // This blocks the backfill.
		result := make(chan error, 1)
		go func() {
			_, err := author.Exec(t.Context(), "ALTER TABLE t ADD code text DEFAULT encode_id(gen_random_uuid())")
			result <- err
		}()
		time.Sleep(2 * time.Second)
		servertest.Execute(t, cluster.Connect(1), "SET search_path = app, public; UPDATE t SET v = 1 WHERE id = 2")
		servertest.Execute(t, holder, "ROLLBACK")
		testutil.RequireNoError(t, <-result)
		if prefixes := servertest.QueryValue[string](t, author, "SELECT string_agg(left(code, 1), '' ORDER BY id) FROM t"); prefixes != "ab" {
			t.Errorf("the prefixes are %s, expected the false ab; %s", prefixes, removalHint)
		}
	})
}
