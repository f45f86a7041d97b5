package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

const hasRowEstimate = "SELECT reltuples = $1 FROM pg_class WHERE relname = 'visits'"

// startClusterWithVisits puts 200 rows into each of three regions.
func startClusterWithVisits(t *testing.T, readReplicas string) *servertest.Cluster {
	cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c"}, NodesPerRegion: 1})
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE visits (region text, id int, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = `+readReplicas+")")
	servertest.Execute(t, connection, "INSERT INTO visits SELECT chr(97 + n % 3), n FROM generate_series(1, 600) n")
	return cluster
}

func TestStatisticsFollowATableWithoutFailingTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithVisits(t, "1")
		local, remote, open := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		servertest.WaitUntilTrue(t, local, 30*time.Second, hasRowEstimate, 600)
		servertest.Execute(t, open, "BEGIN; UPDATE visits SET id = -id WHERE region = 'c' AND id < 9")
		servertest.Execute(t, local, "INSERT INTO visits SELECT 'a', n FROM generate_series(601, 2000) n")
		servertest.WaitUntilTrue(t, local, time.Minute, hasRowEstimate, 2000)
		servertest.Execute(t, local, "INSERT INTO visits VALUES ('a', 0)")
		servertest.Execute(t, local, "ANALYZE")
		if !servertest.QueryValue[bool](t, remote, hasRowEstimate, 2001) {
			t.Error("ANALYZE did not reach another node")
		}
		servertest.Execute(t, open, "SELECT count(*) FROM visits WHERE region = 'c'; COMMIT")
	})
}

func TestSamplingDoesNotWaitForACutOffRegion(t *testing.T) {
	for _, readReplicas := range []string{"0", "1"} {
		synctest.Test(t, func(t *testing.T) {
			const maxDuration = 4 * time.Second
			cluster := startClusterWithVisits(t, readReplicas)
			connection := cluster.Connect(1)
			cluster.Isolate(3)
			servertest.WaitUntilTrue(t, connection, 30*time.Second, hasRowEstimate, 600)
			servertest.Execute(t, connection, "DELETE FROM visits WHERE region IN ('a', 'b') AND id > 300")
			startTime := time.Now()
			servertest.Execute(t, connection, "ANALYZE visits")
			if elapsed := time.Since(startTime); elapsed > maxDuration {
				t.Errorf("ANALYZE took %v, expected at most %v", elapsed, maxDuration)
			}
			if !servertest.QueryValue[bool](t, connection, hasRowEstimate, 300) {
				t.Error("ANALYZE did not extrapolate from the reachable regions")
			}
		})
	}
}
