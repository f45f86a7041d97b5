package integration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// Each shape reserves a unit of us-east for an order in eu-west. "|" separates the client's round trips.
func TestCrossRegionShapesTakeAsLongAsTheInteractiveOne(t *testing.T) {
	const (
		order         = "INSERT INTO orders (region, sku) VALUES ('eu-west', 1)"
		orderFromCTE  = " INSERT INTO orders (region, sku) SELECT 'eu-west', sku FROM reserved"
		reserveJoined = `UPDATE stock s SET available = available - l.quantity
			FROM (VALUES ('us-east', 1, 1), ('eu-west', 1, 1)) l (region, sku, quantity)
			WHERE s.region = l.region AND s.sku = l.sku AND available >= l.quantity`
		reserveList = "UPDATE stock SET available = available - 1 WHERE region = 'us-east' AND sku IN (1, 2)"
	)
	interactively := func(reserve string) string { return "BEGIN|" + reserve + "|" + order + "|COMMIT" }
	shapes := map[string]string{
		"check":         interactively(reserveWithoutGuard),
		"assignment":    interactively(reserveWithTime + " RETURNING sku, updated_at"),
		"filter":        interactively(reserveFirstSKU + " AND note IS DISTINCT FROM 'withdrawn'"),
		"other column":  interactively(reserveFirstSKU + " RETURNING warehouse"),
		"pipelined":     "BEGIN;" + reserveFirstSKU + ";" + order + ";COMMIT",
		"cte":           "WITH reserved AS (" + reserveFirstSKU + " RETURNING region, sku)" + orderFromCTE,
		"cte with join": "WITH reserved AS (" + reserveJoined + " RETURNING s.region, s.sku)" + orderFromCTE,
		"cte with read": "WITH reserved AS (" + reserveJoined + " RETURNING s.sku, warehouse)" + orderFromCTE,
		"two rows":      interactively(strings.Replace(reserveJoined, "'eu-west', 1", "'us-east', 2", 1)),
		"foreign key":   interactively(reserveFirstSKU + "|INSERT INTO lines VALUES ('eu-west', DEFAULT, 'us-east', 1)"),
		"key list":      interactively(reserveList),
	}
	setup := createInStockIndex + `;
		INSERT INTO stock VALUES ('eu-west', 1, 1, 1000), ('us-east', 1, 1, 1000), ('us-east', 2, 1, 1000)`
	setup += `; CREATE TABLE lines (region text, id uuid DEFAULT gen_random_uuid(), stock_region text, sku int,
		PRIMARY KEY (region, id), FOREIGN KEY (stock_region, sku) REFERENCES stock)
		WITH (locality = 'regional_by_row', region_column = 'region')`
	synctest.Test(t, func(t *testing.T) {
		// Any further round trip exceeds both 10% and the interval of an idle global log's entries.
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 240 * time.Millisecond})
		buyer := cluster.Connect(3)
		servertest.Execute(t, buyer, createHotRow+setup)
		measureCheckout := func(statements string) time.Duration {
			startedAt := time.Now()
			for statement := range strings.SplitSeq(statements, "|") {
				servertest.Execute(t, buyer, statement)
			}
			return time.Since(startedAt)
		}
		time.Sleep(10 * time.Second) // The lead time of the global log converges.
		measureCheckout(interactively(reserveFirstSKU))
		expected := measureCheckout(interactively(reserveFirstSKU))
		for name, statements := range shapes {
			elapsed := measureCheckout(statements)
			if elapsed > expected*11/10 {
				t.Errorf("shape %q took %v, expected at most 10%% more than %v", name, elapsed, expected)
			}
		}
		// Each remote statement takes a round trip, whatever it changes.
		expected = measureCheckout(interactively(reserveFirstSKU + "|" + reserveFirstSKU))
		if elapsed := measureCheckout(interactively(reserveFirstSKU + "|" + setFirstSKUNote)); elapsed > expected*11/10 {
			t.Errorf("a separate assignment took %v, expected at most 10%% more than %v", elapsed, expected)
		}
	})
}

// The commit sends no prepare to the row's region, so the lock must be in the log.
func TestColumnsReadWithARemoteHoldStayLocked(t *testing.T) {
	runWithHotRow(t, "", 10, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		remote := cluster.Connect(2)
		servertest.Execute(t, remote, "BEGIN; "+reserveFirstSKU+" AND updated_at IS NULL")
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		_, err := cluster.Connect(1).Exec(t.Context(), "SET lock_timeout = '100ms'; "+reserveWithTime)
		if servertest.GetSQLState(err) != pgerrcode.LockNotAvailable {
			t.Errorf("the assignment of the column returned %v, expected a lock timeout", err)
		}
	})
}

func TestReadBesideARemoteHoldIsValidated(t *testing.T) {
	runWithHotRow(t, "", 10, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		remote := cluster.Connect(2)
		servertest.Execute(t, remote, "BEGIN; SELECT updated_at FROM stock"+whereFirstSKU+"; "+reserveFirstSKU)
		servertest.Execute(t, home, reserveWithTime)
		expectSerializationFailure(t, remote, "COMMIT")
	})
}
