package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// The grant of the restocked row moves the snapshot, so the holds that travelled with it are requested
// again. Their first, logged attempts must neither commit nor count against the last unit.
func TestRepeatedQueuedHoldTakesTheLastUnitOnce(t *testing.T) {
	const setup = "INSERT INTO stock VALUES ('us-east', 2, 1, 1), ('us-east', 3, 1, 2), ('us-east', 4, 1, 0)"
	runWithHotRow(t, setup, 0, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		buyer := cluster.Connect(3)
		servertest.Execute(t, buyer, "BEGIN; SET LOCAL lock_timeout = '1s'; INSERT INTO orders VALUES ('eu-west')")
		time.Sleep(100 * time.Millisecond)
		servertest.Execute(t, home, "UPDATE stock SET available = available + 1"+whereFirstSKU)
		tag, err := buyer.Exec(t.Context(), `UPDATE stock SET available = available - 1
			WHERE region = 'us-east' AND sku IN (1, 2, 2, 3, 4, 5) AND available >= 1`)
		if err != nil || tag.RowsAffected() != 3 {
			t.Fatalf("the update returned %q, %v, expected 3 rows", tag, err)
		}
		servertest.Execute(t, buyer, "COMMIT")
		servertest.WaitUntilTrue(t, home, 0, "SELECT array_agg(available ORDER BY sku) = '{0,0,1,0}' FROM stock")
		servertest.Execute(t, home, "SET lock_timeout = '1s'; UPDATE stock SET available = available - 1 WHERE sku = 3")
	})
}
