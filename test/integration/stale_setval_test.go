package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The insert's timestamp is above the reader's clock, but within its uncertainty interval.
func TestSetvalValidatesStaleReadsAtTheUncertaintyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		writer, reader := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, writer, `CREATE TABLE stock (sku int PRIMARY KEY) WITH (read_replicas = 1);
			CREATE SEQUENCE skus; INSERT INTO stock VALUES (1)`)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, reader, "BEGIN; SET LOCAL max_staleness = '1min'; SELECT max(sku) FROM stock")
		done := make(chan error)
		go func() {
			_, err := reader.Exec(t.Context(), "SELECT setval('skus', 1)")
			done <- err
		}()
		time.Sleep(cluster.MaxClockOffset / 5)
		servertest.Execute(t, writer, "INSERT INTO stock VALUES (2)")
		if err := <-done; servertest.GetSQLState(err) != "40001" {
			t.Errorf("setval returned %v, expected 40001", err)
		}
	})
}
