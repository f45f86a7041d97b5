package ddl_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// A block stores results, or changes their meaning, while another session does the other. At most one may commit.
func TestRedefinitionConflictsWithConcurrentResults(t *testing.T) {
	const (
		replaceFunction = "CREATE OR REPLACE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)'"
		alterMapping    = "ALTER TEXT SEARCH CONFIGURATION shop ALTER MAPPING FOR asciiword WITH simple"
		indexByFunction = "CREATE INDEX ON t (normalize_name(name))"
		indexByWord     = "CREATE INDEX ON t USING gin (to_tsvector('shop', name))"
		swapFields      = "ALTER TABLE shape RENAME a TO c; ALTER TABLE shape RENAME b TO a"
		indexByField    = "CREATE INDEX ON t (get_field(name))"
		insertRow       = "INSERT INTO t VALUES ('running')"
	)
	for name, test := range map[string]struct{ setup, storing, redefining string }{
		"function and row":        {indexByFunction, insertRow, replaceFunction},
		"function and index":      {insertRow, indexByFunction, replaceFunction},
		"configuration and row":   {indexByWord, insertRow, alterMapping},
		"configuration and index": {insertRow, indexByWord, alterMapping},
		"row type and row":        {indexByField, insertRow, swapFields},
		"name and index":          {insertRow, indexByField, "CREATE SCHEMA first; CREATE TABLE first.shape (b text, a text)"},
		"row type and index":      {insertRow, indexByField, swapFields},
	} {
		for order, statements := range map[string][2]string{"storing": {test.storing, test.redefining}, "redefining": {test.redefining, test.storing}} {
			t.Run(name+"/"+order, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
					block, other := cluster.Connect(1), cluster.Connect(1)
					servertest.Execute(t, other, `CREATE TABLE t (name text); CREATE TEXT SEARCH CONFIGURATION shop (COPY = english);
						CREATE TABLE shape (a text, b text);
						CREATE FUNCTION get_field(text) RETURNS text IMMUTABLE LANGUAGE sql SET search_path = first, public
							AS 'SELECT (ROW($1, NULL)::shape).a';
						CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
						CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold_case($1)';`+test.setup)
					servertest.Execute(t, other, "SET lock_timeout = '2s'")
					servertest.Execute(t, block, "BEGIN;"+statements[0])
					_, otherError := other.Exec(t.Context(), statements[1])
					_, blockError := block.Exec(t.Context(), "COMMIT")
					if (otherError == nil) == (blockError == nil) {
						t.Errorf("the block got %v and the other session %v, expected exactly one error", blockError, otherError)
					}
				})
			})
		}
	}
}

func TestOnlineChangeOfRowTypeFailsIfAnIndexHasComeToUseIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		connection, changer, holder := cluster.Connect(1), cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (1, 1);
			CREATE TABLE indexed (amount int); INSERT INTO indexed VALUES (14);
			CREATE FUNCTION convert_amount(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
				AS 'DECLARE converted t.amount%TYPE := $1; BEGIN RETURN converted; END'`)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE") // This blocks the fill of token.
		changeError := make(chan error, 1)
		go func() {
			_, err := changer.Exec(t.Context(), "ALTER TABLE t ALTER amount TYPE numeric(3, -1), ADD token uuid DEFAULT gen_random_uuid()")
			changeError <- err
		}()
		time.Sleep(time.Second)
		if loadTable(t, cluster.GetStore(1)).Change == nil {
			t.Fatal("the online change is not in progress")
		}
		servertest.Execute(t, connection, "CREATE INDEX ON indexed (convert_amount(amount))")
		servertest.Execute(t, holder, "ROLLBACK")
		if err := <-changeError; servertest.GetSQLState(err) != pgerrcode.ObjectInUse {
			t.Errorf("the online change returned %v, expected 55006", err)
		}
		if !servertest.QueryValue[bool](t, connection, "SELECT count(*) = 1 FROM indexed WHERE convert_amount(amount) = convert_amount(14)") {
			t.Error("the index misses its row")
		}
	})
}
