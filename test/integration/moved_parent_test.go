package integration

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// A move between regions inserts the parent's key in its new home, where it may have children already.
func TestS19MovedParentIsNotNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(cluster.ListNodes("us-east")[0])
		servertest.Execute(t, connection, `
			CREATE TABLE orders (id int PRIMARY KEY, region text)
				WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE TABLE lines (order_id int REFERENCES orders, line int, PRIMARY KEY (order_id, line))
				WITH (home_region = 'us-east')`)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1, 'eu-west'); INSERT INTO lines VALUES (1, 1)")
		servertest.Execute(t, connection, "BEGIN; UPDATE orders SET region = 'us-east'")
		_, err := connection.Exec(t.Context(), "INSERT INTO lines VALUES (1, 1)")
		if servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
			t.Errorf("the duplicate returned %v, expected a unique violation", err)
		}
	})
}
