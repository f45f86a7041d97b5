package ddl_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestWriterFillsAnAddedColumnWhoseDefaultCallsAFunction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		author, holder, store := cluster.Connect(1), cluster.Connect(1), cluster.GetStore(1)
		servertest.Execute(t, author, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
			CREATE ROLE clerk; GRANT INSERT ON t TO clerk;
			CREATE FUNCTION encode_id(uuid) RETURNS text IMMUTABLE RETURN replace($1::text, '-', '');
			REVOKE EXECUTE ON FUNCTION encode_id FROM PUBLIC`)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM t FOR UPDATE") // This blocks the backfill.
		result := make(chan error, 1)
		go func() {
			_, err := author.Exec(t.Context(), "ALTER TABLE t ADD code text DEFAULT encode_id(gen_random_uuid())")
			result <- err
		}()
		for loadTable(t, store).Change == nil {
			time.Sleep(10 * time.Millisecond)
		}
		servertest.Execute(t, cluster.Connect(1), "INSERT INTO t VALUES (2)")
		servertest.Execute(t, cluster.Connect(2), "INSERT INTO t VALUES (3)")
		servertest.Execute(t, cluster.Connect(2), "SET ROLE clerk; INSERT INTO t VALUES (4)")
		if loadTable(t, store).Change == nil {
			t.Fatal("the change ended before the inserts")
		}
		servertest.Execute(t, holder, "ROLLBACK")
		testutil.RequireNoError(t, <-result)
		servertest.WaitUntilTrue(t, author, 0, "SELECT count(DISTINCT code) = 4 FROM t WHERE length(code) = 32")
	})
}

func TestWriterWithAnotherSearchPathChangesNoValueOfASchemaChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ change, write string }{
		"fill":       {"ADD code text DEFAULT add_prefix(gen_random_uuid()::text)", "UPDATE t SET v = 1 WHERE id = 2"},
		"conversion": {"ALTER v TYPE text USING add_prefix(v::text)", "INSERT INTO t VALUES (0, 1)"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
				author, holder, writer := cluster.Connect(1), cluster.Connect(1), cluster.Connect(1)
				servertest.Execute(t, author, `CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0); CREATE SCHEMA app;
					CREATE FUNCTION get_prefix() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(3); RETURN 'author'; END $$;
					CREATE FUNCTION app.get_prefix() RETURNS text IMMUTABLE RETURN 'writer';
					CREATE FUNCTION add_prefix(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT get_prefix() || $1'`)
				servertest.Execute(t, holder, "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE") // This blocks a fill, and the sleep a conversion.
				var statements sync.WaitGroup
				for _, step := range []struct {
					connection *pgx.Conn
					statement  string
				}{{author, "ALTER TABLE t " + test.change}, {writer, "SET search_path = app, public; " + test.write}} {
					statements.Go(func() {
						if _, err := step.connection.Exec(t.Context(), step.statement); err != nil {
							t.Errorf("%s: %v", step.statement, err)
						}
					})
					time.Sleep(2 * time.Second)
				}
				servertest.Execute(t, holder, "ROLLBACK")
				statements.Wait()
				servertest.WaitUntilTrue(t, author, 0, "SELECT bool_and(t::text NOT LIKE '%writer%') FROM t")
			})
		})
	}
}
