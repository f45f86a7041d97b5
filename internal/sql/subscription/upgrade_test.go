package subscription_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestOrphansFromBeforeFinalizeReachTheirParents(t *testing.T) {
	checkEarlierOrphans(t, func(f *fixture, versions *clusterversion.Range) {
		*versions = clusterversion.Supported
		for _, node := range f.cluster.ListNodes() {
			f.cluster.Restart(node)
			f.cluster.WaitUntilReady(node)
		}
		time.Sleep(10 * time.Second) // The nodes reconnect.
		f.subscriber = f.connectToSubscriber(1)
		f.execute(f.subscriber, "SELECT regionsql.finalize_upgrade()")
	})
}

func TestOrphansOfAnEarlierBackupReachTheirParents(t *testing.T) {
	checkEarlierOrphans(t, func(f *fixture, _ *clusterversion.Range) {
		var backup bytes.Buffer
		_, err := f.publisher.PgConn().CopyTo(f.Context(), &backup, "COPY regionsql.backup TO STDOUT")
		testutil.RequireNoError(f, err)
		f.cluster = servertest.Start(f.T, threeRegions)
		_, err = servertest.CopyIn(f.Context(), f.cluster.Connect(1).PgConn(), &backup, "COPY regionsql.backup FROM STDIN")
		testutil.RequireNoError(f, err)
		f.subscriber = f.connectToSubscriber(1)
	})
}

// checkEarlierOrphans inserts parent 1 before upgrade leads to cluster version 6, and parent 2 after it. The subscription is gone by then.
func checkEarlierOrphans(t *testing.T, upgrade func(*fixture, *clusterversion.Range)) {
	const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
	versions, options := clusterversion.Supported, threeRegions
	versions.Latest = clusterversion.Version6 - 1
	options.Configure = func(_ clusterid.NodeID, config *server.Config) { config.ClusterVersions = versions }
	runWithFixture(t, options, func(f *fixture) {
		f.execute(f.publisher, `CREATE TABLE lines (order_id int PRIMARY KEY); INSERT INTO lines VALUES (1), (2);
			CREATE TABLE parts (line int PRIMARY KEY); INSERT INTO parts VALUES (1), (2)`)
		f.execute(f.subscriber, "CREATE TABLE orders (id int PRIMARY KEY, region text)"+byRow+");"+
			"CREATE TABLE lines (order_id int PRIMARY KEY REFERENCES orders, region text)"+byRow+", region_from = 'order_id');"+
			`CREATE ROLE line_owner; CREATE ROLE part_owner; ALTER TABLE lines OWNER TO line_owner;
			CREATE FUNCTION lacks_privileges() RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN current_user <> 'line_owner'; END$$;
			CREATE TABLE parts (line int PRIMARY KEY REFERENCES lines CHECK (lacks_privileges()), region text)`+byRow+", region_from = 'line');"+
			"ALTER TABLE parts OWNER TO part_owner", createSubscription)
		f.waitUntilApplied("(SELECT order_id FROM lines)")
		f.execute(f.subscriber, "DROP SUBSCRIPTION s", "INSERT INTO orders VALUES (1, 'us-west')")

		upgrade(f, &versions)
		servertest.WaitUntilTrue(f, f.subscriber, 2*time.Minute,
			"SELECT bool_and(state = 'succeeded') FROM regionsql.jobs WHERE kind IN ('subscription upgrade', 'orphan search', 'move of children')")
		f.execute(f.subscriber, "INSERT INTO orders VALUES (2, 'eu-west')")
		f.checkRows("lines", "(1,us-west) (2,eu-west)")
		f.checkRows("parts", "(1,us-west) (2,eu-west)")
		const query = "SELECT count(*) FROM orders JOIN lines ON order_id = id WHERE id IN (1, 2)"
		if rowCount := servertest.QueryValue[int](f, f.subscriber, query); rowCount != 2 {
			t.Errorf("the join returns %d rows, expected 2", rowCount)
		}
		// A foreign key without orphans keeps its fast path.
		const explain = "EXPLAIN (FORMAT JSON) INSERT INTO lines VALUES (3)"
		if plan := servertest.QueryValue[string](f, f.subscriber, explain); strings.Contains(plan, "Move of orphans") {
			t.Errorf("a new line searches for parts: %s", plan)
		}
	})
}
