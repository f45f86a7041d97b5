package placement_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/placement"
	"regionsql/internal/server/servertest"
)

var fiveRegions = []string{"us-east", "us-west", "eu-west", "sa-east", "ap-northeast"}

// westSchema has one table with read replicas and one without, both in us-west.
const westSchema = `
CREATE TABLE stock (id int PRIMARY KEY, note text) WITH (locality = 'regional', home_region = 'us-west');
CREATE TABLE orders (id int PRIMARY KEY, note text) WITH (locality = 'regional', home_region = 'us-west', read_replicas = 0);`

// waitForWest waits until the row of us-west in regionsql.regions meets condition.
func waitForWest(t *testing.T, connection *pgx.Conn, timeout time.Duration, condition string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, timeout, "SELECT "+condition+" FROM regionsql.regions WHERE region = 'us-west'")
}

// waitForRanges waits until all rows of table in regionsql.ranges meet condition.
func waitForRanges(t *testing.T, connection *pgx.Conn, timeout time.Duration, table, condition string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, timeout,
		"SELECT bool_and("+condition+") FROM regionsql.ranges WHERE table_name = $1", table)
}

func TestExportSettingsTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: fiveRegions, NodesPerRegion: 1}, placement.Policy{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, westSchema)
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1); INSERT INTO orders VALUES (1)")
		waitForWest(t, connection, 0, "export = 'replicated' AND enforced_losses = 1 AND excluded_tables = '{defaultdb.public.orders}'")
		waitForRanges(t, connection, 0, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 1 AND standbys <@ read_replicas")
		waitForRanges(t, connection, 0, "orders", "witnesses || standbys = '{}'")

		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'all', 2)")
		waitForWest(t, connection, 0, "tolerated_losses = 2 AND enforced_losses = 1 AND unexported_group_count = 1")
		waitForWest(t, connection, time.Minute, "enforced_losses = 2 AND unexported_group_count = 0 AND excluded_tables = '{}'")
		waitForRanges(t, connection, 0, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 2")
		waitForRanges(t, connection, 0, "orders", "cardinality(witnesses) = 4 AND cardinality(standbys) = 2 AND read_replicas = '{}'")

		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'replicated', NULL)")
		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', NULL, 0)")
		waitForWest(t, connection, 0, "export = 'replicated' AND enforced_losses = 0")
		waitForRanges(t, connection, 0, "orders", "witnesses || standbys = '{}'")
		waitForRanges(t, connection, time.Minute, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 1")

		for _, arguments := range []string{"'us-west', 'some', 1", "'us-west', 'all', 3", "'us-west', NULL, -1"} {
			_, err := connection.Exec(t.Context(), "SELECT regionsql.set_region("+arguments+")")
			if servertest.GetSQLState(err) != pgerrcode.InvalidParameterValue {
				t.Errorf("set_region(%s) returned %v", arguments, err)
			}
		}
	})
}
