package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The draws start the reservation of the second block, which is in progress during ALTER SEQUENCE.
func TestOwnPrefetchDoesNotFailAnAlteredSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id serial PRIMARY KEY, v int)")
		servertest.Execute(t, connection, "BEGIN; INSERT INTO items (v) SELECT generate_series(1, 20)")
		servertest.Execute(t, connection, "ALTER SEQUENCE items_id_seq AS bigint")
		servertest.Execute(t, connection, "INSERT INTO items (v) VALUES (0)")
		time.Sleep(time.Second)
		servertest.Execute(t, connection, "COMMIT")
	})
}
