//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// The statement waits for its job, which retries its batches for a minute whatever the session's timeout is.
func TestOutageDuringIndexBuildStillGivesALateRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unavailableTimeout = 5 * time.Second
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		builder, operator := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, cluster.Connect(3), "CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (home_region = 'eu-west')")
		servertest.Execute(t, cluster.Connect(3), "INSERT INTO stock SELECT id, id FROM generate_series(1, 2000) id")
		servertest.Execute(t, builder, "SET unavailable_timeout = '"+unavailableTimeout.String()+"'")
		result := make(chan error)
		go func() {
			_, err := builder.Exec(t.Context(), "CREATE INDEX ON stock (amount)")
			result <- err
		}()
		servertest.WaitUntilTrue(t, operator, 5*time.Second, "SELECT count(*) > 0 FROM regionsql.jobs WHERE kind = 'index build'")
		cluster.Isolate(3)
		startTime := time.Now()
		err := <-result
		if duration := time.Since(startTime); servertest.GetSQLState(err) != pgerror.RegionUnavailable || duration < 4*unavailableTimeout {
			t.Errorf("duration %v and error %v, expected a late 58R01; if that is fixed, remove this test here and from docs/known-issues.md",
				duration, err)
		}
	})
}
