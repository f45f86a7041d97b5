package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The read replica lags by more than the commit wait, so its newest snapshot precedes each schema change.
func TestBoundedStaleQueryCanUseANewTableOrColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		regions := []string{"us-east", "sa-east", "ap-northeast"}
		cluster := servertest.Start(t, servertest.Options{Regions: regions, NodesPerRegion: 1})
		connection := cluster.Connect(cluster.ListNodes("sa-east")[0])
		const locality = " WITH (locality = 'regional', home_region = 'ap-northeast')"
		servertest.Execute(t, connection, "CREATE TABLE earlier (k int PRIMARY KEY)"+locality)
		for _, step := range []struct{ change, query string }{
			{"CREATE TABLE later (k int PRIMARY KEY)" + locality, "SELECT count(*) FROM later"},
			{"ALTER TABLE earlier ADD v int", "SELECT count(v) FROM earlier"},
		} {
			time.Sleep(3 * time.Second)
			previousTimestamp := connection.PgConn().ParameterStatus("last_read_timestamp")
			servertest.Execute(t, connection, step.change)
			rowCount := servertest.QueryValue[int](t, connection, "/*+ max_staleness(5s) */ "+step.query)
			timestamp := connection.PgConn().ParameterStatus("last_read_timestamp")
			if rowCount != 0 || timestamp == previousTimestamp {
				t.Errorf("%q returned %d at %q, expected 0 at a new timestamp", step.query, rowCount, timestamp)
			}
		}
	})
}
