package server_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// Explicit keys conflict with each attempt of the transaction that starts a run. Each attempt reads the local
// replicas at a new snapshot, and so waits for half a round trip although no group lags.
func TestRetriesOfReplicaReadsDoNotUseUpUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"a", "b", "c"}, NodesPerRegion: 1, RoundTrip: 240 * time.Millisecond})
		connection, writer := cluster.Connect(2), cluster.Connect(1)
		servertest.Execute(t, writer, `CREATE TABLE tickets (id bigserial PRIMARY KEY, region text)
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		servertest.Execute(t, writer, "INSERT INTO tickets VALUES (0, 'a')")
		servertest.Execute(t, connection, "SELECT nextval('tickets_id_seq'); SET unavailable_timeout = '1s'")
		var inserts sync.WaitGroup
		defer inserts.Wait()
		inserts.Go(func() {
			for key := 1000; key < 1012; key++ {
				if _, err := writer.Exec(t.Context(), "INSERT INTO tickets VALUES ($1, 'a')", key); err != nil {
					t.Error(err)
				}
			}
		})
		servertest.Execute(t, connection, "INSERT INTO tickets (region) VALUES ('b')")
	})
}
