//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// ALTER TABLE does not copy the regions of the parents into the new column.
func TestRegionFromOfExistingRowsStillGivesAForeignKeyViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const locality = "locality = 'regional_by_row', region_column = 'region'"
		connection := servertest.Start(t, servertest.Options{NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE customers (id int PRIMARY KEY, region text) WITH ("+locality+");"+
			"CREATE TABLE carts (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers)")
		servertest.Execute(t, connection, "INSERT INTO customers VALUES (1, 'eu-west'); INSERT INTO carts VALUES (1, 1)")
		_, err := connection.Exec(t.Context(), "ALTER TABLE carts ADD region text DEFAULT gateway_region(), SET ("+locality+", region_from = 'customer_id')")
		if servertest.GetSQLState(err) != pgerrcode.ForeignKeyViolation {
			t.Errorf("got %v, expected 23503; %s", err, removalHint)
		}
	})
}
