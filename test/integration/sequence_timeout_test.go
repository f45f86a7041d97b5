package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The first insert starts a run in a separate transaction, which needs every region after an explicit key.
func TestUnavailableTimeoutBoundsTheFirstSerialInsert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE orders (id serial PRIMARY KEY, region text)
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (0, 'a')")
		servertest.Execute(t, connection, "SELECT nextval('orders_id_seq')")
		setIsolated(cluster, 5, true)
		time.Sleep(unavailableTimeout)
		expectRefusalAtTimeout(t, connection, "INSERT INTO orders (region) VALUES ('a')")
	})
}

// The reservation of the block runs in the background, under the default timeout.
func TestUnavailableTimeoutBoundsTheWaitForASequenceBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(5)
		servertest.Execute(t, connection, "CREATE SEQUENCE numbers; SET unavailable_timeout = '1s'")
		setIsolated(cluster, 5, true)
		start := time.Now()
		_, err := connection.Exec(t.Context(), "SELECT nextval('numbers')")
		if elapsed := time.Since(start); servertest.GetSQLState(err) != "58R01" || elapsed > 2500*time.Millisecond {
			t.Errorf("error %v after %v, expected 58R01 within the timeout of the cut's detection", err, elapsed)
		}
	})
}
