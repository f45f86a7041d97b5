package admin_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const byRow = "locality = 'regional_by_row', region_column = 'region'"

// Each transaction is open while the drop finds the region empty.
func TestS22SchemaChangeStoresNoRowInAClosedRegion(t *testing.T) {
	for name, statement := range map[string]string{
		"locality":      "ALTER TABLE plain SET (" + byRow + ")",
		"region column": "ALTER TABLE homed SET (region_column = 'other')",
		"conversion":    "ALTER TABLE homed ALTER region TYPE varchar(30) USING other",
		"home region":   "ALTER TABLE plain SET (home_region = 'eu-west')",
		"create as":     "CREATE TABLE copied WITH (" + byRow + ") AS SELECT * FROM plain",
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
				servertest.Execute(t, connection, `CREATE TABLE plain (id int PRIMARY KEY, region text);
					CREATE TABLE homed (id int PRIMARY KEY, region text, other text) WITH (`+byRow+`);
					INSERT INTO plain VALUES (1, 'eu-west'); INSERT INTO homed VALUES (1, 'us-east', 'eu-west')`)
				result := startDrop(t, cluster)
				waitForState(t, connection, "eu-west", "closed")
				expectRefusal(t, connection, "BEGIN;"+statement, "55000")
				time.Sleep(4 * time.Second)
				servertest.Execute(t, connection, "COMMIT")
				testutil.RequireNoError(t, <-result)
				servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 1 FROM plain, homed")
			})
		})
	}
}

func TestS22OldSnapshotMissesNoRowOfADroppedRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "INSERT INTO users VALUES (1, 'eu-west', 'a')")
		reader := cluster.Connect(2)
		servertest.Execute(t, reader, `SET idle_in_transaction_session_timeout = 0;
			BEGIN READ ONLY; SELECT * FROM users WHERE region = 'us-east'`)
		servertest.Execute(t, connection, "UPDATE users SET region = 'us-east'")
		testutil.RequireNoError(t, <-startDrop(t, cluster))
		expectOneUserOrRetry(t, reader)
	})
}

func TestS22OldSnapshotMissesNoRowThatMovedToAnAddedRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "INSERT INTO users VALUES (1, 'us-west', 'a')")
		reader := cluster.Connect(2)
		servertest.Execute(t, reader, `SET idle_in_transaction_session_timeout = 0;
			BEGIN; SELECT * FROM users WHERE region = 'us-east'`)
		addRegion(t, cluster, connection, "ap-south")
		servertest.Execute(t, connection,
			"UPDATE users SET region = 'ap-south'; INSERT INTO visits VALUES ('us-west', 1)")
		_, err := reader.Exec(t.Context(), "SELECT * FROM visits WHERE (region, id) = ('us-west', 1) FOR UPDATE")
		if servertest.GetSQLState(err) != "40001" {
			expectOneUserOrRetry(t, reader)
		}
	})
}

func expectOneUserOrRetry(t *testing.T, reader *pgx.Conn) {
	t.Helper()
	var count int
	err := reader.QueryRow(t.Context(), "SELECT count(*) FROM users").Scan(&count)
	if count != 1 && servertest.GetSQLState(err) != "40001" {
		t.Errorf("the query returned %d rows and %v, expected one row or 40001", count, err)
	}
}

// addRegion returns a connection to the node of the new region.
func addRegion(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn, name string) *pgx.Conn {
	t.Helper()
	servertest.Execute(t, connection, "SELECT regionsql.add_region($1)", name)
	added := cluster.Connect(cluster.AddNode(name))
	waitForState(t, connection, name, "open")
	return added
}

// The second round reuses the name of the region, the sessions and their plans.
func TestConstraintsHoldInARegionThatIsAddedTwice(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE orders (id serial PRIMARY KEY, region text) WITH (`+byRow+`);
			CREATE TABLE lines (order_id int REFERENCES orders, line int, region text, PRIMARY KEY (order_id, line))
				WITH (`+byRow+`, region_from = 'order_id');
			CREATE TABLE carts (id text PRIMARY KEY, order_id int REFERENCES orders,
				region text GENERATED ALWAYS AS (split_part(id, '/', 1)) STORED) WITH (`+byRow+`, read_replicas = 0);
			INSERT INTO orders (region) VALUES ('us-east'), ('us-east'); INSERT INTO lines VALUES (1, 1); ANALYZE`)
		for range 2 {
			expectRefusal(t, connection, "INSERT INTO carts VALUES ('ap-south/1', 2)", "22023")
			servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = $2 FROM carts WHERE id = $1", "ap-south/1", 0)
			added := addRegion(t, cluster, connection, "ap-south")
			lastID := servertest.QueryValue[int](t, connection,
				"INSERT INTO orders (region) VALUES ('us-east') RETURNING id")
			servertest.Execute(t, added, "INSERT INTO orders VALUES ($1, 'ap-south')", lastID+1)
			expectRefusal(t, connection, "INSERT INTO orders (region) VALUES ('us-east')", "23505")
			expectRefusal(t, added, "INSERT INTO orders VALUES (1, 'ap-south')", "23505")
			servertest.Execute(t, connection, `INSERT INTO carts VALUES ('ap-south/1', 2), ('us-west/1', 2);
				UPDATE orders SET region = 'ap-south' WHERE id = 1`)
			servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = $2 FROM carts WHERE id = $1", "ap-south/1", 1)
			expectRefusal(t, connection, "CREATE UNIQUE INDEX ON carts (order_id)", "23505")
			servertest.Execute(t, connection, "DELETE FROM carts WHERE id = 'us-west/1'; ANALYZE")
			expectRefusal(t, connection, "DELETE FROM orders WHERE id = 2", "23503")
			expectRefusal(t, connection, "INSERT INTO lines VALUES (1, 1)", "23505")

			var data bytes.Buffer
			_, err := connection.PgConn().CopyTo(t.Context(), &data, "COPY regionsql.backup TO STDOUT")
			testutil.RequireNoError(t, err)
			restored := restoreBackup(t, &data, func(line string) { t.Error(line) },
				"us-east", "us-west", "eu-west", "ap-south")
			servertest.WaitUntilTrue(t, restored, 0, `SELECT bool_and(lines.region = carts.region)
				FROM lines, carts WHERE lines.order_id = 1 AND carts.id = 'ap-south/1'`)

			servertest.Execute(t, connection, "UPDATE orders SET region = 'us-east'; DELETE FROM carts")
			servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
			servertest.WaitUntilTrue(t, connection, 0,
				"SELECT bool_and(lines.region = 'us-east') FROM lines JOIN orders ON id = order_id")
			servertest.Execute(t, connection, "ANALYZE; SELECT pg_total_relation_size('orders')")
		}
	})
}
