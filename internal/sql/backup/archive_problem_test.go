package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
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

// Each attempt takes a minute, and the next one starts at once.
func TestArchiveReportsThatOnlyItsBaseBackupFails(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location := newLocation(t) // It is deleted after the cluster has stopped writing.
		connection := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE notes AS SELECT 1 AS id")
		backup.StoreHooks.Store(location.Url, func(name string) error {
			if !isDataFile(name) || ctxtime.Sleep(t.Context(), time.Minute) != nil {
				return nil
			}
			return pgerror.New(pgerrcode.IOError, "access denied")
		})
		startArchive(t, connection, location, time.Hour, time.Hour)
		time.Sleep(2 * time.Minute)
		for range 12 {
			time.Sleep(10 * time.Second)
			expectTrue(t, connection, "SELECT count(*) > 0 FROM regionsql.jobs WHERE last_error LIKE '%access denied%'")
		}
	})
}

func TestArchiveStartsNoChainDuringARecovery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location, cluster := newLocation(t), servertest.Start(t, threeRegions)
		operator := cluster.Connect(1)
		servertest.Execute(t, operator, "CREATE TABLE notes WITH (home_region = 'eu-west') AS SELECT 1 AS id")
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		group := servertest.QueryValue[clusterid.GroupID](t, operator, "SELECT group_id FROM regionsql.ranges")
		cluster.Kill(3)
		time.Sleep(10 * time.Second)
		replacement := cluster.StartNode("eu-west")
		time.Sleep(10 * time.Second)
		// The loss of the replacement interrupts the first run after its fence.
		options := servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true}
		var firstRun sync.WaitGroup
		firstRun.Go(func() { _, _ = cluster.Recover(t.Context(), 1, options) })
		for !cluster.GetServer(1).Placement().Registry.Get().IsFenced(group) {
			time.Sleep(time.Millisecond)
		}
		cluster.Isolate(replacement)
		time.Sleep(20 * time.Second)
		cluster.Network.Heal()
		firstRun.Wait()
		time.Sleep(10 * time.Second)
		_, err := cluster.Recover(t.Context(), 1, options)
		testutil.RequireNoError(t, err)
		if count := strings.Count(waitForPeriods(t, location, 2), "Gap after"); count != 1 {
			t.Errorf("the archive has %d gaps, expected 1", count)
		}
	})
}
