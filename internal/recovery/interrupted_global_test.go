package recovery_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// restoreGlobalQuorum is a recovery of the global group through node that is interrupted before it changes the schema.
func restoreGlobalQuorum(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, destroyed ...clusterid.RegionID) {
	t.Helper()
	service := cluster.GetServer(node).GetRecoveryService()
	plan, err := service.PlanGlobal(t.Context(), destroyed)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, service.RecoverGlobal(t.Context(), plan, func() {}))
}

func TestS21SequencesAreUnavailableUntilTheyHaveSkippedLostValues(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE SEQUENCE ids; CREATE TABLE probes (id int) WITH (locality = 'global')")
		loseGlobalEntries(t, cluster, "SELECT nextval('ids') FROM generate_series(1, 100)")
		restoreGlobalQuorum(t, cluster, 3, 1, 2)
		servertest.WaitUntil(t, time.Minute, func() error {
			_, err := connection.Exec(t.Context(), "INSERT INTO probes VALUES (1)")
			return err
		})
		expectTrue(t, connection, "SELECT /*+ max_staleness(5s) */ NOT is_called FROM ids")
		expectRefusal(t, connection, "SELECT nextval('ids')", pgerror.RegionUnavailable)
		expectRefusal(t, connection, "SELECT setval('ids', 5)", pgerror.RegionUnavailable)
		for _, statement := range []string{
			"SELECT last_value FROM ids",
			"SELECT last_value FROM pg_sequences",
		} {
			expectRefusal(t, connection, statement, "sequences are unavailable")
		}
		expectRefusal(t, connection, "ALTER SEQUENCE ids INCREMENT 2; SELECT nextval('ids')", "schema changes are unavailable")
		_, err := connection.PgConn().CopyTo(t.Context(), io.Discard, "COPY regionsql.backup TO STDOUT")
		testutil.ExpectError(t, err, "sequences are unavailable")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped .*: defaultdb.public.ids")
		expectTrue(t, connection, "SELECT last_value > 100 FROM ids", "SELECT nextval('ids') > 100")
		takeBackup(t, connection, "")
	})
}

// Two followers keep the quorum of their regional group, and the rows that were written after the lost schema changes.
func TestS21UnfinishedGlobalRecoveryMisreadsNoRowOfALostSchema(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 5}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE INDEX totals ON orders (total)`)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1, 10)")
		time.Sleep(10 * time.Second)
		survivors := servertest.QueryValue[[]clusterid.NodeID](t, connection,
			"SELECT array_agg(node_id) FROM regionsql.replicas WHERE group_id > 1 AND role = 'follower'")
		lost := slices.DeleteFunc(cluster.ListNodes(), func(id clusterid.NodeID) bool { return slices.Contains(survivors, id) })
		resumeFirst, resumeSecond := stopGlobalReplica(cluster, survivors[0]), stopGlobalReplica(cluster, survivors[1])
		time.Sleep(3 * time.Second)
		connection = cluster.Connect(lost[0])
		for _, statement := range []string{"DROP INDEX totals", "ALTER TABLE orders ADD secret text", "INSERT INTO orders VALUES (2, 20, 'secret')"} {
			servertest.Execute(t, connection, statement)
		}
		cluster.Kill(lost...)
		resumeFirst()
		resumeSecond()
		restoreGlobalQuorum(t, cluster, survivors[0])

		connection = cluster.Connect(survivors[0])
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT total = 20 FROM orders WHERE id = 2")
		const lookUpTotal = "SELECT count(*) = 1 FROM orders WHERE total = 20"
		expectRefusal(t, connection, lookUpTotal, "secondary indexes are unavailable")
		expectRefusal(t, connection, "ALTER TABLE orders ADD note text", "schema changes are unavailable")
		requireOutput(t, cluster, survivors[0], acceptPartial("global"), "Index entries repaired: 1")
		servertest.Execute(t, connection, "ALTER TABLE orders ADD note text")
		expectTrue(t, connection, lookUpTotal, "SELECT count(note) = 0 FROM orders")
	})
}
