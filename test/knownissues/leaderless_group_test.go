//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// The commit uses no row of the group without a leader, but waits for the frontier of its region (X2).
func TestRegionalFailoverStillGivesSlowCommitsOfOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objective, update = 750 * time.Millisecond, "BEGIN; UPDATE stock SET amount = amount - 1; COMMIT"
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 6})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (home_region = 'us-west', read_replicas = 1);
			CREATE TABLE reviews (id int PRIMARY KEY) WITH (home_region = 'us-west', read_replicas = 2)`)
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 100)")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('reviews', 1)") // The first groups of a region share a leader.
		time.Sleep(10 * time.Second)
		const leaderQuery = "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = $1"
		leader := servertest.QueryValue[clusterid.NodeID](t, connection, leaderQuery, "reviews")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT ("+leaderQuery+") <> $2", "stock", leader)
		measureUpdate := func() time.Duration {
			startTime := time.Now()
			servertest.Execute(t, connection, update)
			return time.Since(startTime)
		}
		measureUpdate()
		healthyDuration := measureUpdate()
		cluster.Kill(leader)
		if duration := measureUpdate(); healthyDuration > objective || duration <= objective {
			t.Errorf("the commit took %v before the failover and %v in it, expected only that to exceed %v; "+
				"if that is fixed, remove this test here and from docs/known-issues.md", healthyDuration, duration, objective)
		}
	})
}
