package recovery_test

import (
	"strings"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestDropOfARegionCompletesTheIndexThatLackedItsRows(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := loseChanges(t, cluster, `CREATE TABLE users (id int PRIMARY KEY, region text, email text)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0); INSERT INTO users VALUES (1, 'eu-west', 'x')`,
			"DELETE FROM users", "CREATE INDEX numbers ON users ((email::int))")
		requireOutput(t, cluster, 1, options, "violate a constraint: 1")
		usesIndex := func() bool {
			return strings.Contains(servertest.QueryValue[string](t, connection, "EXPLAIN (FORMAT JSON) SELECT id FROM users WHERE email::int = 1"), "numbers")
		}
		if usesIndex() {
			t.Error("a query uses the index that lacks a row")
		}
		servertest.Execute(t, connection, "DELETE FROM users")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('eu-west')")
		if !usesIndex() {
			t.Error("no query uses the index after the drop of eu-west")
		}
	})
}

// A region of the same name would have another identifier, so the slot would silently omit its changes.
func TestDropOfARegionInvalidatesItsSlots(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		for _, region := range []string{"eu-west", "global", "us-east"} {
			servertest.Execute(t, connection, "SET replication_slot_region = '"+region+"'")
			servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot(replace('"+region+"', '-', '_'), 'test_decoding')")
		}
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('eu-west')")
		servertest.WaitUntilTrue(t, connection, time.Minute,
			"SELECT array_agg(wal_status ORDER BY slot_name) = '{lost,reserved,reserved}' FROM pg_replication_slots")
		expectRefusal(t, connection, "SELECT * FROM pg_logical_slot_get_changes('eu_west', NULL, NULL)", "55000")
	})
}
