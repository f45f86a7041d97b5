package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/testutil"
)

func TestOnlyOneOfTwoConcurrentBackupsSucceeds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		location, slow, fast := newLocation(t), servertest.Start(t, singleNode).Connect(1), servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, slow, createItems)
		delayDataFiles(location, 20*time.Second)
		var slowBackup sync.WaitGroup
		slowBackup.Go(func() { expectMessage(t, backUpTo(t, slow, location), "already has a backup") })
		time.Sleep(5 * time.Second)
		testutil.RequireNoError(t, backUpTo(t, fast, location))
		slowBackup.Wait()
		target := servertest.Start(t, singleNode).Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, target, location, nil))
		expectTrue(t, target, "SELECT to_regclass('items') IS NULL")
	})
}

func TestArchiveDeletesNoFileOfAnotherInTheLocationOfARegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		first, second, regionURLs := newLocation(t), newLocation(t), map[string]string{"us-east": newLocation(t).Url}
		first.RegionUrls, second.RegionUrls = regionURLs, regionURLs
		source := servertest.Start(t, singleNode)
		operator := source.Connect(1)
		servertest.Execute(t, operator, createItems)
		startArchive(t, operator, first, time.Hour, time.Hour)
		waitForPeriods(t, first, 1)
		state := captureState(t, source.GetStore(1))
		stopArchive(t, operator)

		// The second archive expires its own first chain.
		for range 2 {
			startArchive(t, operator, second, 20*time.Second, time.Hour)
			time.Sleep(time.Minute)
			stopArchive(t, operator)
		}
		waitForPeriods(t, second, 1)
		directory := strings.TrimPrefix(regionURLs["us-east"], "file://")
		if chains, err := os.ReadDir(filepath.Join(directory, "bases")); len(chains) != 2 {
			t.Errorf("the region's location has the chains %v and the error %v, expected one of each archive", chains, err)
		}
		expectRestoredState(t, singleNode, first, state)
	})
}

// The cluster runs for less than one round, or for many, before it is started from the copy.
func TestArchiveStartsANewChainAfterAnOlderCopyOfTheCluster(t *testing.T) {
	for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
		t.Run(duration.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source, location := servertest.Start(t, singleNode), newLocation(t)
				operator := source.Connect(1)
				servertest.Execute(t, operator, "CREATE TABLE notes (id int PRIMARY KEY)")
				startArchive(t, operator, location, time.Hour, time.Hour)
				waitForPeriods(t, location, 1)
				olderDisk := source.CopyDisk(1)
				servertest.Execute(t, operator, "INSERT INTO notes VALUES (1)")
				time.Sleep(duration)
				source.ReplaceDisk(1, olderDisk)
				source.Reboot(1)
				source.WaitUntilReady(1)
				if description := waitForPeriods(t, location, 2); !strings.Contains(description, "older copy") {
					t.Errorf("the status %q does not name the older copy", description)
				}
				operator = source.Connect(1)
				servertest.Execute(t, operator, "INSERT INTO notes VALUES (2)")
				state := captureState(t, source.GetStore(1))
				stopArchive(t, operator)
				expectRestoredState(t, singleNode, location, state)
			})
		})
	}
}

// newMountedLocation returns a location, and a function that replaces it by an empty directory or restores it.
func newMountedLocation(t *testing.T) (location *jobspb.Location, setMounted func(bool)) {
	link, targets := filepath.Join(t.TempDir(), "mount"), map[bool]string{true: t.TempDir(), false: t.TempDir()}
	setMounted = func(isMounted bool) {
		testutil.RequireNoError(t, os.Symlink(targets[isMounted], link+".new"))
		testutil.RequireNoError(t, os.Rename(link+".new", link))
	}
	setMounted(true)
	return &jobspb.Location{Url: "file://" + link}, setMounted
}

func TestUnmountedDirectoryLeavesNoGapInAnArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, singleNode)
		operator := source.Connect(1)
		location, setMounted := newMountedLocation(t)
		servertest.Execute(t, operator, createItems)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		setMounted(false)
		servertest.Execute(t, operator, "DELETE FROM items WHERE id > 10")
		time.Sleep(12 * time.Second)
		setMounted(true)
		state := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		expectRestoredState(t, singleNode, location, state)
	})
}

func TestBackupFailsIfItsDirectoryIsUnmountedForOneFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		operator := servertest.Start(t, singleNode).Connect(1)
		location, setMounted := newMountedLocation(t)
		servertest.Execute(t, operator, "CREATE TABLE notes AS SELECT 1 AS id")
		backup.StoreHooks.Store(location.Url, func(name string) error {
			if isDataFile(name) || name == "manifest" {
				setMounted(name == "manifest")
			}
			return nil
		})
		expectMessage(t, backUpTo(t, operator, location), "is missing on a node")
	})
}

func TestArchiveContinuesAndRestartsAfterTheDropOfASeparateRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location, regionURL := servertest.Start(t, threeRegions), newLocation(t), newLocation(t).Url
		location.RegionUrls = map[string]string{"eu-west": regionURL}
		operator := source.Connect(1)
		servertest.Execute(t, operator, `CREATE TABLE users (region text, id int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region'); INSERT INTO users VALUES ('eu-west', 1)`)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		servertest.Execute(t, operator, "UPDATE users SET region = 'us-east'")
		time.Sleep(20 * time.Second)
		servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'archive'")
		time.Sleep(5 * time.Second)
		beforeDrop := captureState(t, source.GetStore(1))
		servertest.Execute(t, operator, "SELECT regionsql.drop_region('eu-west')")
		var isUnreachable atomic.Bool
		isUnreachable.Store(true)
		backup.StoreHooks.Store(regionURL, func(string) error {
			if isUnreachable.Load() {
				return pgerror.New(pgerrcode.IOError, "only the region's nodes reach its location")
			}
			return nil
		})
		servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'archive'")
		servertest.Execute(t, operator, "INSERT INTO users VALUES ('us-west', 2)")
		afterDrop := captureState(t, source.GetStore(1))
		stopArchive(t, operator)

		restarted := &jobspb.Location{Url: location.Url, RegionUrls: map[string]string{"us-west": newLocation(t).Url}}
		startArchive(t, operator, restarted, time.Hour, time.Hour)
		waitForPeriods(t, restarted, 2)
		afterRestart := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		expectMessage(t, sendRequest(t, operator, &jobspb.BackupRequest{
			Action: jobspb.BackupRequest_START_ARCHIVE, Location: &jobspb.Location{Url: location.Url},
			ArchiveSettings: &jobspb.ArchiveSettings{RetentionNanoseconds: 1, BaseIntervalNanoseconds: 1},
		}), "--region-location")
		source.Kill(source.ListNodes()...)
		isUnreachable.Store(false)
		combineLocations := func() *jobspb.Location {
			return &jobspb.Location{Url: location.Url, RegionUrls: map[string]string{"eu-west": regionURL, "us-west": restarted.RegionUrls["us-west"]}}
		}
		expectRestoredState(t, threeRegions, combineLocations(), beforeDrop)
		expectRestoredState(t, twoRegions, location, afterDrop)
		expectRestoredState(t, twoRegions, combineLocations(), afterRestart)
	})
}
