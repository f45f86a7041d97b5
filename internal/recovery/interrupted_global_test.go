package recovery_test

import (
	"io"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// restoreGlobalQuorum is a recovery of the global group through node 3 that is interrupted before it changes the schema.
func restoreGlobalQuorum(t *testing.T, cluster *servertest.Cluster) {
	t.Helper()
	service := cluster.GetServer(3).GetRecoveryService()
	plan, err := service.PlanGlobal(t.Context(), []clusterid.RegionID{1, 2})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, service.RecoverGlobal(t.Context(), plan, func() {}))
}

func TestS21SequencesAreUnavailableUntilTheyHaveSkippedLostValues(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE SEQUENCE ids")
		loseGlobalEntries(t, cluster, "SELECT nextval('ids') FROM generate_series(1, 100)")
		restoreGlobalQuorum(t, cluster)
		servertest.WaitUntil(t, time.Minute, func() error {
			_, err := connection.Exec(t.Context(), "CREATE TABLE IF NOT EXISTS quorum_probe (id int) WITH (locality = 'global')")
			return err
		})
		expectTrue(t, connection, "SELECT /*+ max_staleness(5s) */ NOT is_called FROM ids")
		expectRefusal(t, connection, "SELECT nextval('ids')", pgerror.RegionUnavailable)
		expectRefusal(t, connection, "SELECT setval('ids', 5)", pgerror.RegionUnavailable)
		for _, statement := range []string{
			"SELECT last_value FROM ids",
			"SELECT last_value FROM pg_sequences",
			"ALTER SEQUENCE ids INCREMENT 2; SELECT nextval('ids')",
		} {
			expectRefusal(t, connection, statement, "sequences are unavailable")
		}
		_, err := connection.PgConn().CopyTo(t.Context(), io.Discard, "COPY regionsql.backup TO STDOUT")
		testutil.ExpectError(t, err, "sequences are unavailable")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "have skipped .*: defaultdb.public.ids")
		expectTrue(t, connection, "SELECT last_value > 100 FROM ids", "SELECT nextval('ids') > 100")
		takeBackup(t, connection, "")
	})
}
