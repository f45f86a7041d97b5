package pgwire_test

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

func TestQueryThatWritesRunsOnceIfItsTriedLockIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		near, far := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, far, "CREATE TABLE jobs (id int) WITH (home_region = 'eu-west')")
		servertest.Execute(t, far, "INSERT INTO jobs VALUES (1)")
		// The far node's replica does not show this grant yet.
		servertest.Execute(t, near, "SELECT pg_advisory_lock(2)")
		expectValue(t, far,
			"WITH added AS (INSERT INTO jobs VALUES (2) RETURNING id) SELECT pg_try_advisory_lock(id) FROM added", false)
		expectValue(t, far, "SELECT count(*) FROM jobs WHERE id = 2", 1)
	})
}
