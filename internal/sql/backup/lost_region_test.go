package backup_test

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// backUpAcrossPause calls duringPause once a backup has written the unreplicated table of eu-west, but not that of us-west.
func backUpAcrossPause(t *testing.T, duringPause func(*servertest.Cluster)) *jobspb.Location {
	cluster, location, slowLocation := servertest.Start(t, threeRegions), newLocation(t), newLocation(t)
	client, operator := cluster.Connect(1), cluster.Connect(1)
	servertest.Execute(t, operator, `CREATE TABLE copied WITH (home_region = 'eu-west', read_replicas = 0) AS SELECT 1 AS id;
		CREATE TABLE pending WITH (home_region = 'us-west') AS SELECT 2 AS id`)
	location.RegionUrls = map[string]string{"us-west": slowLocation.Url}
	delayDataFiles(slowLocation, 20*time.Second)
	var backup sync.WaitGroup
	backup.Go(func() { _ = backUpTo(t, client, location) }) // waitForJob checks the result.
	time.Sleep(10 * time.Second)
	waitForJob(t, operator, "backup", "row_count = 1")
	servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
	duringPause(cluster)
	servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
	waitForJob(t, operator, "backup", "state = 'succeeded'")
	backup.Wait()
	return location
}

func TestBackupResumesAfterTheDropOfTheRegionOfItsCheckpointKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location := backUpAcrossPause(t, func(cluster *servertest.Cluster) {
			operator := cluster.Connect(1)
			servertest.Execute(t, operator, "ALTER TABLE copied SET (home_region = 'us-east')")
			servertest.Execute(t, operator, "SELECT regionsql.drop_region('eu-west')")
		})
		target := servertest.Start(t, threeRegions).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, target, location, &jobspb.Selection{Database: "defaultdb", Tables: []string{"copied", "pending"}}))
		expectTrue(t, target, "SELECT EXISTS (TABLE copied) AND EXISTS (TABLE pending)")
	})
}

// The list of a region's files is encrypted with a key that is destroyed with that region.
func TestResumedBackupStillGivesUpTheCopiedRowsOfADestroyedRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location := backUpAcrossPause(t, func(cluster *servertest.Cluster) { recoverFromLoss(t, cluster, "eu-west") })
		target := servertest.Start(t, threeRegions).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, target, location, nil))
		if rowCount := servertest.QueryValue[int](t, target, "SELECT count(*) FROM copied"); rowCount != 0 {
			t.Errorf("the backup has %d rows of eu-west, expected 0; if the bug is fixed, make this a regression test", rowCount)
		}
	})
}
