package ddl_test

import (
	"testing"
	"testing/synctest"
	"time"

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
