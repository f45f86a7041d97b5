package backup_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const createShop = `CREATE ROLE clerk; CREATE SCHEMA sales;
	CREATE TYPE mood AS ENUM ('sad', 'glad', '''16384''::regclass'); CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
	CREATE TYPE line AS (amount quantity, moods mood[]); CREATE SEQUENCE tickets;
	CREATE FUNCTION twice(q quantity) RETURNS int IMMUTABLE LANGUAGE sql RETURN 2 * q;
	CREATE TABLE sales.users (region text, id serial, name text UNIQUE, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE sales.orders (region text, id int, ticket int DEFAULT nextval('tickets'), feeling mood DEFAULT 'glad', item line,
		size int CHECK (twice(size) < 100), PRIMARY KEY (region, id), FOREIGN KEY (region, id) REFERENCES sales.users)
		WITH (locality = 'regional_by_row', region_column = 'region', colocate_with = 'sales.users');
	CREATE TEXT SEARCH CONFIGURATION words (COPY = english); ALTER TABLE sales.orders ADD CHECK (to_tsvector('words', region) <> '');
	CREATE INDEX by_feeling ON sales.orders (feeling); GRANT SELECT ON sales.orders TO clerk;
	CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'refused'; END$$;
	CREATE TRIGGER guard BEFORE UPDATE ON sales.orders FOR EACH ROW WHEN (twice(NEW.size) = 14) EXECUTE FUNCTION refuse();
	CREATE PUBLICATION feed FOR TABLE sales.orders WHERE (id > 0);
	CREATE VIEW report AS SELECT name, feeling FROM sales.users JOIN sales.orders USING (region, id);
	INSERT INTO sales.users (region, name) VALUES ('us-east', 'a'), ('us-west', 'b');
	INSERT INTO sales.orders (region, id, item, size) SELECT region, id, (3, '{sad}')::line, 5 FROM sales.users;
	CREATE MATERIALIZED VIEW summary AS SELECT count(*) FROM report`

var orderChecks = []string{
	"SELECT count(*) = 2 AND bool_and((item).moods = '{sad}') FROM sales.orders WHERE feeling = 'glad'",
	"SELECT has_table_privilege('clerk', 'sales.orders', 'SELECT')",
	"SELECT enum_last(NULL::mood)::text = '''16384''::regclass'",
	"UPDATE sales.orders SET ticket = DEFAULT, size = 6 WHERE region = 'us-east' RETURNING ticket > 2",
}

func TestDatabaseIsRestoredBesideItsOriginal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, location := servertest.Start(t, twoRegions), newLocation(t)
		original := cluster.Connect(1)
		servertest.Execute(t, original, createShop)
		testutil.RequireNoError(t, backUpTo(t, original, location))
		servertest.Execute(t, original, "DELETE FROM sales.orders")
		expectMessage(t, restoreFrom(t, original, location, &jobspb.Selection{Database: "defaultdb"}), `database "defaultdb" already has`)
		expectMessage(t, restoreFrom(t, original, location, &jobspb.Selection{Database: "absent"}), `no database "absent"`)
		testutil.RequireNoError(t, restoreFrom(t, original, location, &jobspb.Selection{Database: "defaultdb", Into: "copy"}))
		expectTrue(t, original, "SELECT count(*) = 0 FROM report")
		servertest.Execute(t, original, "DROP SCHEMA sales CASCADE; DROP SCHEMA public CASCADE")

		restored := cluster.ConnectToDatabase(1, "copy")
		expectTrue(t, restored, orderChecks...)
		expectTrue(t, restored, "SELECT count(*) = 2 FROM report", "INSERT INTO sales.users (region) VALUES ('us-east') RETURNING id > 2")
		expectTrue(t, restored, "SELECT count = 2 FROM summary")
		servertest.Execute(t, restored, "REFRESH MATERIALIZED VIEW summary")
		expectTrue(t, restored, "SELECT count = 2 FROM summary")
		expectTrue(t, restored, "SELECT tablename = 'orders' FROM pg_publication_tables WHERE pubname = 'feed'")
		for statement, code := range map[string]string{
			"DELETE FROM sales.users": "23503", "UPDATE sales.orders SET size = 50": "23514", "UPDATE sales.orders SET size = 7": "P0001",
			"DROP TYPE mood": "2BP01", "DROP SEQUENCE tickets": "2BP01",
		} {
			_, err := restored.Exec(t.Context(), statement)
			testutil.ExpectError(t, err, code)
		}
	})
}

func TestTableIsRestoredIntoARunningCluster(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions).Connect(1), newLocation(t)
		servertest.Execute(t, source, createShop+"; CREATE TABLE audit (relation regclass)")
		testutil.RequireNoError(t, backUpTo(t, source, location))
		selectTables := func(into string, tables ...string) *jobspb.Selection {
			return &jobspb.Selection{Database: "defaultdb", Tables: tables, Into: into}
		}
		servertest.Execute(t, source, "UPDATE sales.orders SET feeling = 'sad'; CREATE SCHEMA rescue")
		servertest.Execute(t, source, "ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'")
		expectMessage(t, restoreFrom(t, source, location, selectTables("", "sales.orders")), "already has one of its names")
		expectMessage(t, restoreFrom(t, source, location, selectTables("absent", "sales.orders")), `needs the schema "absent"`)
		expectMessage(t, restoreFrom(t, source, location, selectTables("", "orders")), "has no table orders")
		expectMessage(t, restoreFrom(t, source, location, selectTables("rescue", "audit")), "holds OIDs")
		testutil.RequireNoError(t, restoreFrom(t, source, location, selectTables("rescue", "sales.orders", "sales.users")))
		servertest.Execute(t, source, "UPDATE sales.orders o SET feeling = r.feeling FROM rescue.orders r WHERE (o.region, o.id) = (r.region, r.id)")
		servertest.Execute(t, source, "UPDATE rescue.orders SET feeling = 'calm'; INSERT INTO rescue.users (region) VALUES ('us-west')")
		_, err := source.Exec(t.Context(), "DELETE FROM rescue.users")
		testutil.ExpectError(t, err, "23503")
		servertest.Execute(t, source, "DROP SCHEMA rescue CASCADE")
		expectTrue(t, source, orderChecks...)

		// The other cluster has other objects under the backup's OIDs.
		other := servertest.Start(t, threeRegions).Connect(3)
		servertest.Execute(t, other, "CREATE TYPE mood AS ENUM ('glad', 'sad'); CREATE TABLE kept AS SELECT 1 AS id; CREATE SCHEMA sales")
		expectMessage(t, restoreFrom(t, other, location, selectTables("", "sales.orders")), `needs the role "clerk"`)
		servertest.Execute(t, other, "CREATE ROLE clerk")
		expectMessage(t, restoreFrom(t, other, location, selectTables("", "sales.orders")), `"mood" of the cluster differs`)
		servertest.Execute(t, other, "DROP TYPE mood")
		testutil.RequireNoError(t, restoreFrom(t, other, location, selectTables("", "defaultdb.sales.orders")))
		expectTrue(t, other, orderChecks...)
		_, err = other.Exec(t.Context(), "UPDATE sales.orders SET size = 7")
		testutil.ExpectError(t, err, "refused")
		expectTrue(t, other, "SELECT count(*) = 1 FROM kept", "SELECT to_regclass('sales.users') IS NULL")
	})
}

func TestFunctionsTriggersTypesAndPublicationsSurviveAWholeRestore(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions).Connect(1), newLocation(t)
		servertest.Execute(t, source, createShop)
		testutil.RequireNoError(t, backUpTo(t, source, location))
		fromLocation, fromStream := servertest.Start(t, twoRegions).Connect(1), servertest.Start(t, twoRegions).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, fromLocation, location, nil))
		restoreBackup(t, fromStream, takeBackup(t, source))
		for _, restored := range []*pgx.Conn{fromLocation, fromStream} {
			expectTrue(t, restored, orderChecks...)
			expectTrue(t, restored, "SELECT tablename = 'orders' FROM pg_publication_tables WHERE pubname = 'feed'")
			_, err := restored.Exec(t.Context(), "UPDATE sales.orders SET size = 7")
			testutil.ExpectError(t, err, "refused")
		}
	})
}

func TestPartitionsAreRestoredWithTheirParentOrAsTables(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, connection, `CREATE TABLE log (day int PRIMARY KEY, note text) PARTITION BY RANGE (day);
			CREATE TABLE early PARTITION OF log FOR VALUES FROM (0) TO (10); CREATE TABLE late PARTITION OF log DEFAULT;
			CREATE FUNCTION annotate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := TG_TABLE_SCHEMA; RETURN NEW; END';
			CREATE TRIGGER annotate BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION annotate();
			INSERT INTO log VALUES (1), (20); CREATE SCHEMA whole; CREATE SCHEMA part`)
		testutil.RequireNoError(t, backUpTo(t, connection, location))
		for into, name := range map[string]string{"whole": "log", "part": "early"} {
			testutil.RequireNoError(t, restoreFrom(t, connection, location, &jobspb.Selection{Database: "defaultdb", Tables: []string{name}, Into: into}))
		}
		servertest.Execute(t, connection, "DROP TABLE log; INSERT INTO whole.log VALUES (2); INSERT INTO part.early VALUES (50)")
		expectTrue(t, connection, "SELECT array_agg(note ORDER BY day) = '{public,whole,public}' FROM whole.log")
		expectTrue(t, connection, "SELECT array_agg(note ORDER BY day) = '{public,NULL}' FROM part.early")
	})
}

func TestTableIsNotRestoredWithIndexEntriesOfAnotherFunction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const defineStep = "CREATE OR REPLACE FUNCTION get_step() RETURNS int IMMUTABLE LANGUAGE sql RETURN "
		const defineAdvance = "CREATE FUNCTION advance(n int) RETURNS int IMMUTABLE LANGUAGE sql RETURN n + get_step()"
		connection, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, connection, defineStep+"1;"+defineAdvance+
			"; CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (advance(id)); INSERT INTO t VALUES (1)")
		testutil.RequireNoError(t, backUpTo(t, connection, location))
		selection := &jobspb.Selection{Database: "defaultdb", Tables: []string{"t"}}
		servertest.Execute(t, connection, "DROP TABLE t; DROP FUNCTION advance; DROP FUNCTION get_step;"+defineStep+"2;"+defineAdvance)
		expectMessage(t, restoreFrom(t, connection, location, selection), `"get_step" of the cluster differs`)
		servertest.Execute(t, connection, defineStep+"1")
		testutil.RequireNoError(t, restoreFrom(t, connection, location, selection))
		expectTrue(t, connection, "SELECT count(*) = 1 FROM t WHERE advance(id) = 2")
	})
}

func TestTableIsNotRestoredWithIndexEntriesOfAnotherRowType(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const swapFields = "ALTER TYPE shape RENAME ATTRIBUTE a TO c; ALTER TYPE shape RENAME ATTRIBUTE b TO a; ALTER TYPE shape RENAME ATTRIBUTE c TO b"
		connection, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, connection, `CREATE TYPE shape AS (a int, b int); CREATE TABLE model (amount int);
			CREATE FUNCTION get_key(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
				AS 'DECLARE amount model.amount%TYPE := n; BEGIN RETURN (ROW(amount, -n)::shape).a; END';
			CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (get_key(id)); INSERT INTO t VALUES (1)`)
		testutil.RequireNoError(t, backUpTo(t, connection, location))
		selection := &jobspb.Selection{Database: "defaultdb", Tables: []string{"t"}}
		servertest.Execute(t, connection, "DROP TABLE t;"+swapFields)
		expectMessage(t, restoreFrom(t, connection, location, selection), `"shape" of the cluster differs`)
		servertest.Execute(t, connection, "DROP TYPE shape; ALTER TABLE model ALTER amount TYPE numeric(3, -1)")
		expectMessage(t, restoreFrom(t, connection, location, selection), `"model" of the cluster differs`)
		servertest.Execute(t, connection, "ALTER TABLE model ALTER amount TYPE int, ADD other text")
		testutil.RequireNoError(t, restoreFrom(t, connection, location, selection))
		expectTrue(t, connection, "SELECT count(*) = 1 FROM t WHERE get_key(id) = 1")
	})
}

func TestTriggerIsNotRestoredWithAFunctionOfAnotherResult(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, connection, `CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TABLE t (id int); CREATE TRIGGER touch BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION touch()`)
		testutil.RequireNoError(t, backUpTo(t, connection, location))
		servertest.Execute(t, connection, "DROP TABLE t; DROP FUNCTION touch; CREATE FUNCTION touch() RETURNS int RETURN 1")
		err := restoreFrom(t, connection, location, &jobspb.Selection{Database: "defaultdb", Tables: []string{"t"}})
		expectMessage(t, err, `"touch" of the cluster differs`)
	})
}

func TestTableIsNotRestoredWithAnotherDefaultOrCallee(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const defineStep = "CREATE OR REPLACE FUNCTION get_step() RETURNS int STABLE LANGUAGE sql RETURN "
		const defineAdvance = "CREATE OR REPLACE FUNCTION advance(n int, count int DEFAULT %d) RETURNS int IMMUTABLE LANGUAGE sql " +
			"AS 'SELECT n + count * get_step()'"
		connection, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, connection, defineStep+"1;"+fmt.Sprintf(defineAdvance, 1)+
			"; CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (advance(id)); INSERT INTO t VALUES (1)")
		testutil.RequireNoError(t, backUpTo(t, connection, location))
		selection := &jobspb.Selection{Database: "defaultdb", Tables: []string{"t"}}
		servertest.Execute(t, connection, "DROP TABLE t;"+fmt.Sprintf(defineAdvance, 2))
		expectMessage(t, restoreFrom(t, connection, location, selection), `"advance" of the cluster differs`)
		servertest.Execute(t, connection, defineStep+"2;"+fmt.Sprintf(defineAdvance, 1))
		expectMessage(t, restoreFrom(t, connection, location, selection), `"get_step" of the cluster differs`)
		servertest.Execute(t, connection, "DROP FUNCTION get_step")
		testutil.RequireNoError(t, restoreFrom(t, connection, location, selection))
		expectTrue(t, connection, "SELECT count(*) = 1 AND get_step() = 1 FROM t WHERE advance(id) = 2")
	})
}

func TestRestoredTableKeepsItsHomeUnderAnotherPrimaryRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions).Connect(1), newLocation(t)
		servertest.Execute(t, source, "CREATE TABLE notes WITH (read_replicas = 0) AS SELECT 1 AS id")
		testutil.RequireNoError(t, backUpTo(t, source, location))
		target := servertest.Start(t, servertest.Options{Regions: []string{"us-west", "us-east"}, NodesPerRegion: 1}).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, target, location, &jobspb.Selection{Database: "defaultdb", Tables: []string{"notes"}}))
		servertest.Execute(t, target, "ALTER TABLE notes SET (fillfactor = 90)")
		expectTrue(t, target, "SELECT bool_and(home_region = 'us-east') FROM regionsql.ranges WHERE table_name = 'notes'")
	})
}

func TestSecondTableSharesARestoredDomainThatCallsAFunction(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, source, `CREATE FUNCTION is_positive(n int) RETURNS bool IMMUTABLE LANGUAGE sql RETURN n > 0;
			CREATE DOMAIN quantity AS int CHECK (is_positive(VALUE)); CREATE TABLE a (n quantity); CREATE TABLE b (n quantity)`)
		testutil.RequireNoError(t, backUpTo(t, source, location))
		target := servertest.Start(t, singleNode).Connect(1)
		for _, name := range []string{"a", "b"} {
			testutil.RequireNoError(t, restoreFrom(t, target, location, &jobspb.Selection{Database: "defaultdb", Tables: []string{name}}))
		}
		expectTrue(t, target, "SELECT count(*) = 1 FROM pg_type WHERE typname = 'quantity'")
	})
}
