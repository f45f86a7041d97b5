package ddl_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// pg_restore --jobs sends an index together with its REPLICA IDENTITY. The wait must discard no earlier work of the transaction.
func TestFirstStatementOfAQueryWaitsForAnIndexBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const statements = "CREATE UNIQUE INDEX identity ON items (id); ALTER TABLE ONLY items REPLICA IDENTITY USING INDEX identity"
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		builder, restorer := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, builder, `CREATE TABLE items (id int NOT NULL); CREATE TABLE log (id int); INSERT INTO items VALUES (1);
			CREATE FUNCTION delay(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_sleep(10); RETURN id; END'`)
		var build sync.WaitGroup
		build.Go(func() { servertest.Execute(t, builder, "CREATE INDEX ON items (delay(id))") })
		time.Sleep(time.Second)
		for query, expected := range map[string]string{
			"INSERT INTO log VALUES (1); " + statements:                      pgerrcode.ObjectInUse,
			"DO 'BEGIN INSERT INTO log VALUES (1); " + statements + "; END'": pgerrcode.ObjectInUse,
			"LOCK TABLE log; " + statements:                                  pgerrcode.ObjectInUse,
			"SET LOCAL lock_timeout = '1s'; " + statements:                   pgerrcode.LockNotAvailable,
		} {
			if _, err := restorer.Exec(t.Context(), query); servertest.GetSQLState(err) != expected {
				t.Errorf("%s returned %v, expected %s", query, err, expected)
			}
		}
		servertest.Execute(t, restorer, statements)
		build.Wait()
		servertest.WaitUntilTrue(t, restorer, 0, `SELECT array_agg(indisreplident ORDER BY indisreplident) = '{f,t}'
			FROM pg_index WHERE indrelid = 'items'::regclass`)
	})
}

// pg_dump omits the trigger of archive, whose mode is that of events, and with it the dependencies on that trigger.
func TestDumpOrdersAPartitionsTriggerAfterAllAncestors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE events (id int) PARTITION BY LIST (id);
			CREATE TABLE archive PARTITION OF events DEFAULT PARTITION BY LIST (id); CREATE TABLE ancient PARTITION OF archive DEFAULT;
			CREATE TRIGGER audit BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
			SET application_name = pg_dump`)
		servertest.WaitUntilTrue(t, connection, 0, `SELECT array_agg(parent.tgrelid::regclass::text ORDER BY parent.oid) = '{events,archive}'
			FROM pg_depend JOIN pg_trigger child ON child.oid = objid JOIN pg_trigger parent ON parent.oid = refobjid
			WHERE refclassid = 'pg_trigger'::regclass AND child.tgrelid = 'ancient'::regclass`)
	})
}
