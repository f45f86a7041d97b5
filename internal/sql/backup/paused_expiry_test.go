package backup_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestRestoreKeepsThePausesOfExpiry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, archive, location := servertest.Start(t, singleNode).Connect(1), newLocation(t), newLocation(t)
		changeJob := func(connection *pgx.Conn, verb, table string) {
			job := fmt.Sprintf(" FROM regionsql.jobs WHERE kind = 'row expiry' AND description LIKE '%%.%s in %%'", table)
			servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(*) = 1"+job)
			servertest.Execute(t, connection, "SELECT regionsql."+verb+"_job(job_id)"+job)
		}
		for _, table := range []string{"early", "late", "resumed"} {
			servertest.Execute(t, source, "CREATE TABLE "+table+" (at date DEFAULT 'epoch') WITH (ttl_column = 'at', ttl = '1 day')")
		}
		changeJob(source, "pause", "early")
		changeJob(source, "pause", "resumed")
		startArchive(t, source, archive, time.Hour, time.Hour)
		waitForPeriods(t, archive, 1)
		changeJob(source, "pause", "late")
		changeJob(source, "resume", "resumed")
		servertest.Execute(t, source, "INSERT INTO early DEFAULT VALUES; INSERT INTO late DEFAULT VALUES")
		stopArchive(t, source)
		testutil.RequireNoError(t, backUpTo(t, source, location))
		stream, selection := takeBackup(t, source), &jobspb.Selection{Database: "defaultdb", Tables: []string{"late", "early", "resumed"}}
		for _, restore := range []func(*pgx.Conn){
			func(target *pgx.Conn) { restoreBackup(t, target, stream) },
			func(target *pgx.Conn) { testutil.RequireNoError(t, restoreFrom(t, target, location, nil)) },
			func(target *pgx.Conn) { testutil.RequireNoError(t, restoreFrom(t, target, location, selection)) },
			func(target *pgx.Conn) { testutil.RequireNoError(t, restoreAsOf(t, target, archive, hlc.MaxTimestamp)) },
		} {
			cluster := servertest.Start(t, singleNode)
			target := cluster.Connect(1)
			restore(target)
			servertest.Execute(t, target, "INSERT INTO resumed DEFAULT VALUES")
			time.Sleep(time.Minute)
			expectTrue(t, target, "SELECT EXISTS (TABLE early) AND EXISTS (TABLE late)", "SELECT NOT EXISTS (TABLE resumed)")
			changeJob(target, "resume", "late")
			servertest.WaitUntilTrue(t, target, time.Minute, "SELECT NOT EXISTS (TABLE late)")
			cluster.Kill(cluster.ListNodes()...)
		}
	})
}

// The files of release 0.4.0 have no pauses. test/upgrade restores such an archive.
func TestArchiveTakesOneBaseBackupAfterFinalization(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		versions, options := clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.First}, singleNode
		options.Configure = func(_ clusterid.NodeID, config *server.Config) { config.ClusterVersions = versions }
		cluster, archive := servertest.Start(t, options), newLocation(t)
		expectBaseCount := func(expected int) {
			t.Helper()
			time.Sleep(time.Minute)
			isOtherFile := func(path string) bool { return filepath.Base(path) != "manifest" }
			if count := len(slices.DeleteFunc(listFiles(t, archive.Url), isOtherFile)); count != expected {
				t.Fatalf("the archive has %d base backups, expected %d", count, expected)
			}
		}
		restartNode := func() {
			cluster.Restart(1)
			cluster.WaitUntilReady(1)
		}
		startArchive(t, cluster.Connect(1), archive, time.Hour, time.Hour)
		expectBaseCount(1)
		versions = clusterversion.Supported
		restartNode()
		expectBaseCount(1)
		servertest.Execute(t, cluster.Connect(1), "SELECT regionsql.finalize_upgrade()")
		expectBaseCount(2)
		restartNode()
		expectBaseCount(2)
	})
}
