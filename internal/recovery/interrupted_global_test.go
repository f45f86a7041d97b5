package recovery_test

import (
	"io"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// restoreGlobalQuorum is a recovery of the global group through node 3 that is interrupted before it changes the schema.
func restoreGlobalQuorum(t *testing.T, cluster *servertest.Cluster) {
	t.Helper()
	service := cluster.GetServer(3).GetRecoveryService()
	plan, err := service.PlanGlobal(t.Context())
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
		requireOutput(t, cluster, 3, acceptLoss("global"))
		expectTrue(t, connection, "SELECT last_value > 100 FROM ids", "SELECT nextval('ids') > 100")
		takeBackup(t, connection, "")
	})
}

func TestS21BackupAdvancesTheRightSequencesAfterAnInterruptedGlobalRecovery(t *testing.T) {
	for name, repeatsGlobal := range map[string]bool{"global first": true, "region first": false} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(3)
				servertest.Execute(t, connection, `CREATE TABLE east (id int); CREATE TABLE west (id int) WITH (home_region = 'us-west');
					CREATE SEQUENCE assigned MAXVALUE 9999; CREATE SEQUENCE restarted MAXVALUE 9999; CREATE SEQUENCE lost MAXVALUE 9999`)
				servertest.Execute(t, connection, "SELECT setval('assigned', 9999), setval('restarted', 9999)")
				oldBackup := takeBackup(t, cluster.Connect(1), "")
				servertest.Execute(t, connection, "SELECT setval('assigned', 1)")
				servertest.Execute(t, connection, "ALTER SEQUENCE restarted RESTART")
				time.Sleep(3 * time.Second)
				resumeGlobalReplica := stopGlobalReplica(cluster, 3)
				servertest.Execute(t, cluster.Connect(1), "SELECT setval('lost', 5000)")
				newBackup := takeBackup(t, cluster.Connect(1), "")
				cluster.Kill(1, 2)
				resumeGlobalReplica()
				restoreGlobalQuorum(t, cluster)
				if repeatsGlobal {
					requireOutput(t, cluster, 3, acceptLoss("global"))
				}
				wipeAndRestart(t, cluster, 1, 2)
				requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true, Backup: oldBackup})
				requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-west", AcceptsDataLoss: true, Backup: newBackup})
				requireOutput(t, cluster, 3, acceptLoss("global"))
				expectTrue(t, connection,
					"SELECT nextval('assigned') < 1000", "SELECT nextval('restarted') < 1000", "SELECT nextval('lost') > 5000")
			})
		})
	}
}
