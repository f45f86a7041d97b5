package backup_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// copiedRowCount rows fill more than one file, so a checkpoint has the key between two files.
const copiedRowCount = 30

// backUpAcrossPause calls duringPause once a backup has written the unreplicated table of eu-west, but not that of us-west.
func backUpAcrossPause(t *testing.T, duringPause func(*servertest.Cluster)) *jobspb.Location {
	cluster, location, slowLocation := servertest.Start(t, threeRegions), newLocation(t), newLocation(t)
	client, operator := cluster.Connect(1), cluster.Connect(1)
	servertest.Execute(t, operator, `CREATE TABLE copied (name text PRIMARY KEY, padding text) WITH (home_region = 'eu-west', read_replicas = 0);
		CREATE TABLE pending WITH (home_region = 'us-west') AS SELECT 2 AS id`)
	for index := range copiedRowCount {
		servertest.Execute(t, operator, "INSERT INTO copied VALUES ('private' || '-name' || $1::int, repeat('x', 900000))", index)
	}
	location.RegionUrls = map[string]string{"us-west": slowLocation.Url}
	delayDataFiles(slowLocation, 20*time.Second)
	var backup sync.WaitGroup
	backup.Go(func() { _ = backUpTo(t, client, location) }) // waitForJob checks the result.
	time.Sleep(10 * time.Second)
	waitForJob(t, operator, "backup", fmt.Sprintf("row_count = %d", copiedRowCount))
	servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
	duringPause(cluster)
	servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
	waitForJob(t, operator, "backup", "state = 'succeeded'")
	backup.Wait()
	return location
}

func TestBackupResumesAfterTheDropOfACopiedRegion(t *testing.T) {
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

func TestResumedBackupKeepsTheCopiedRowsOfADestroyedRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location := backUpAcrossPause(t, func(cluster *servertest.Cluster) { recoverFromLoss(t, cluster, "eu-west") })
		target := servertest.Start(t, threeRegions).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, target, location, nil))
		if rowCount := servertest.QueryValue[int](t, target, "SELECT count(*) FROM copied"); rowCount != copiedRowCount {
			t.Errorf("the backup has %d rows of eu-west, expected %d", rowCount, copiedRowCount)
		}
	})
}

func TestCheckpointOfABackupTakesNoUnreplicatedKeyToAnotherRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backUpAcrossPause(t, func(cluster *servertest.Cluster) {
			for _, node := range cluster.ListNodes("us-east", "us-west") {
				if path := cluster.FindOnDisk(t, node, []byte("private-name")); path != "" {
					t.Errorf("the file %s of node %d has a key of eu-west", path, node)
				}
			}
		})
	})
}
