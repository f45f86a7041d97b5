//go:build knownissues

package knownissues

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// startWithTwoGroups creates stock and reviews in different groups of us-west. connection is to a node in us-east.
func startWithTwoGroups(t *testing.T) (cluster *servertest.Cluster, connection *pgx.Conn) {
	cluster = servertest.Start(t, servertest.Options{NodesPerRegion: 6})
	connection = cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (home_region = 'us-west', read_replicas = 1);
		CREATE TABLE reviews (id int PRIMARY KEY) WITH (home_region = 'us-west', read_replicas = 2)`)
	servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 100)")
	servertest.Execute(t, connection, "SELECT regionsql.move_range('reviews', 1)") // The first groups of a region share a leader.
	time.Sleep(10 * time.Second)
	return cluster, connection
}

// The commit uses no row of the group without a leader, but waits for the frontier of its region (X2).
func TestRegionalFailoverStillGivesSlowCommitsOfOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objective, update = 750 * time.Millisecond, "BEGIN; UPDATE stock SET amount = amount - 1; COMMIT"
		cluster, connection := startWithTwoGroups(t)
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

// The group of stock keeps its quorum, which the local commit shows.
func TestGroupWithoutAQuorumStillGivesFailedCommitsOfOtherRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const update = "BEGIN; UPDATE stock SET amount = amount - 1; COMMIT"
		cluster, connection := startWithTwoGroups(t)
		const votersQuery = "SELECT voters FROM regionsql.ranges WHERE table_name = $1"
		stockVoters := servertest.QueryValue[[]clusterid.NodeID](t, connection, votersQuery, "stock")
		lost := slices.DeleteFunc(servertest.QueryValue[[]clusterid.NodeID](t, connection, votersQuery, "reviews"),
			func(node clusterid.NodeID) bool { return slices.Contains(stockVoters, node) })
		if len(lost) < 2 {
			t.Fatalf("the voters of reviews outside %v are %v, expected at least two", stockVoters, lost)
		}
		servertest.Execute(t, connection, update)
		cluster.Kill(lost...)
		time.Sleep(20 * time.Second)
		servertest.Execute(t, cluster.Connect(stockVoters[0]), update)
		if result := runTransaction(t, connection, update); result.code != pgerror.RegionUnavailable {
			t.Errorf("the cross-region commit has the SQLSTATE %q, expected 58R01; %s", result.code, removalHint)
		}
	})
}
