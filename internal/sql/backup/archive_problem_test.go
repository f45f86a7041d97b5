package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The header of the status page is green unless regionsql.problems has a row.
func TestFailingArchiveIsAProblemUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const isHealthy = "SELECT count(*) = 0 FROM regionsql.problems"
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}}).Connect(1)
		directory := filepath.Join(t.TempDir(), "archive")
		servertest.Execute(t, connection, "CREATE TABLE notes (id int)")
		startArchive(t, connection, &jobspb.Location{Url: "file://" + directory}, time.Hour, time.Hour)
		time.Sleep(90 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, isHealthy)
		synctest.Wait() // No write of the archive may create the directory again between the next two calls.
		testutil.RequireNoError(t, os.Rename(directory, directory+".moved"))
		testutil.RequireNoError(t, os.WriteFile(directory, nil, 0o600))
		servertest.Execute(t, connection, "INSERT INTO notes VALUES (1)")
		time.Sleep(65 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(kind) = '{archive_stalled}' FROM regionsql.problems")
		synctest.Wait()
		testutil.RequireNoError(t, os.Remove(directory))
		testutil.RequireNoError(t, os.Rename(directory+".moved", directory))
		servertest.WaitUntilTrue(t, connection, 2*time.Minute, isHealthy)
	})
}

func TestArchiveReportsThatOnlyItsBaseBackupFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection, directory := servertest.Start(t, singleNode).Connect(1), t.TempDir()
		servertest.Execute(t, connection, "CREATE TABLE notes AS SELECT 1 AS id")
		location := &jobspb.Location{Url: "file://" + directory}
		startArchive(t, connection, location, time.Hour, time.Minute)
		waitForPeriods(t, location, 1)
		chains, err := filepath.Glob(filepath.Join(directory, "bases", "*"))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(chains[0], "1"), nil, 0o600))
		time.Sleep(2 * time.Minute)
		for range 30 {
			time.Sleep(time.Second)
			expectTrue(t, connection, `SELECT bool_or(last_error IS NOT NULL) FROM regionsql.jobs WHERE kind IN ('archive', 'backup')`)
		}
	})
}
