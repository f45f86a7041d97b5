package expiry_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The test loads the schema "loaded" in the order of pg_dump: the tables with their parameters, the rows, and then the rest.
func TestNoRowExpiresBeforeTheForeignKeysAndTriggersOfItsDump(t *testing.T) {
	const tables = `CREATE TABLE carts (id int PRIMARY KEY, touched timestamptz DEFAULT '1999-01-01');
		CREATE TABLE lines (id int PRIMARY KEY, cart_id int); CREATE TABLE disputes (line_id int); CREATE TABLE archived (id int);`
	dependents := []string{
		"CREATE TRIGGER archive AFTER DELETE ON carts FOR EACH ROW EXECUTE FUNCTION public.archive()",
		"ALTER TABLE lines ADD FOREIGN KEY (cart_id) REFERENCES carts ON DELETE CASCADE",
		"ALTER TABLE disputes ADD FOREIGN KEY (line_id) REFERENCES lines",
		"CREATE TRIGGER archive AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION public.archive()",
	}
	runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, tables+`CREATE SCHEMA loaded; ALTER TABLE carts SET (ttl_column = 'touched', ttl = '1 day');
			CREATE FUNCTION archive() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO loaded.archived VALUES (OLD.id); RETURN NULL; END'`)
		for _, statement := range dependents {
			servertest.Execute(t, connection, statement)
		}
		servertest.Execute(t, connection, "SET application_name = pg_dump")
		var hint string
		testutil.RequireNoError(t, connection.QueryRow(t.Context(),
			"SELECT attoptions[1] FROM pg_attribute WHERE attrelid = 'carts'::regclass AND attnum = 1").Scan(&hint))
		servertest.Execute(t, connection, "RESET application_name; SET search_path = loaded;"+tables)
		servertest.Execute(t, connection, "ALTER TABLE ONLY carts ALTER COLUMN id SET ("+hint+")")
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (1), (2); INSERT INTO lines VALUES (10, 1), (20, 2); INSERT INTO disputes VALUES (20)")
		for _, statement := range dependents {
			time.Sleep(time.Minute)
			servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 2 FROM carts")
			servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 1 FROM regionsql.jobs WHERE last_error LIKE '%ttl_awaited_dependents%'")
			servertest.Execute(t, connection, statement)
		}
		waitUntilTrue(t, connection, "SELECT array_agg(id ORDER BY id) IS NOT DISTINCT FROM '{1,10}' FROM archived")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(id) = '{2}' FROM carts")
		servertest.Execute(t, connection, "DROP TABLE disputes")
		waitUntilTrue(t, connection, "SELECT count(*) = 0 FROM carts")
		time.Sleep(time.Minute)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 0 FROM regionsql.jobs WHERE last_error LIKE '%ttl_awaited_dependents%'")
	})
}

// Each statement runs as a job, except in the block. In the first case, the job changes the awaiting table itself.
func TestTheLastDependentOfADumpEndsTheWait(t *testing.T) {
	for name, statement := range map[string]string{
		"own key":   "ALTER TABLE carts ADD CONSTRAINT last FOREIGN KEY (parent_id) REFERENCES carts",
		"other key": "ALTER TABLE lines ADD CONSTRAINT last FOREIGN KEY (cart_id) REFERENCES carts",
		"block":     "BEGIN; ALTER TABLE carts ADD CONSTRAINT last FOREIGN KEY (parent_id) REFERENCES carts",
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, singleNode, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, `CREATE TABLE carts (id int PRIMARY KEY, parent_id int, touched timestamptz)
						WITH (ttl_column = 'touched', ttl = '1 day', ttl_awaited_dependents = 1);
					CREATE TABLE lines (cart_id int); INSERT INTO carts VALUES (1, NULL, '1999-01-01'); INSERT INTO lines VALUES (1)`)
				servertest.Execute(t, connection, statement)
				servertest.Execute(t, connection, "COMMIT")
				// A later removal would fail a COPY into carts, and miss a key that has been dropped meanwhile.
				servertest.WaitUntilTrue(t, connection, 0, "SELECT reloptions = '{ttl_column=touched,ttl=1 day}' FROM pg_class WHERE relname = 'carts'")
				servertest.Execute(t, connection, "DROP TABLE lines; ALTER TABLE carts DROP CONSTRAINT IF EXISTS last")
				waitUntilTrue(t, connection, "SELECT count(*) = 0 FROM carts")
			})
		})
	}
}

func TestDumpBeforeFinalizationHasNoParameterThatOlderNodesRefuse(t *testing.T) {
	options := singleNode
	options.Configure = func(_ clusterid.NodeID, config *server.Config) {
		config.ClusterVersions = clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.Version6 - 1}
	}
	runOnCluster(t, options, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE carts (id int PRIMARY KEY, parent_id int REFERENCES carts, touched timestamptz)
			WITH (ttl_column = 'touched', ttl = '1 day'); SET application_name = pg_dump; SET regionsql.dump_locality = on`)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT reloptions = '{ttl_column=touched,ttl=1 day}' FROM pg_class WHERE relname = 'carts'")
	})
}
