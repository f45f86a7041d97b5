package backup_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/testutil"
)

// unreplicatedBackup is a running backup of fillerCount tables of us-west that have read_replicas = 0.
type unreplicatedBackup struct {
	t        *testing.T
	cluster  *servertest.Cluster
	location *jobspb.Location
	versions clusterversion.Range
	// expectedDigest is that of the backup's snapshot.
	expectedDigest string
	// dataFileCount and progressReadCount count the transfers. While refusesProgress is set, those of progress files fail.
	dataFileCount, progressReadCount atomic.Int64
	refusesProgress                  atomic.Bool
	writtenProgress                  sync.Map
	client                           sync.WaitGroup
}

func isProgressFile(name string) bool { return strings.Contains(name, "/progress-") }

func startUnreplicatedBackup(t *testing.T, latestVersion clusterversion.Version) *unreplicatedBackup {
	b := &unreplicatedBackup{t: t, location: newLocation(t), versions: clusterversion.Supported}
	b.versions.Latest = latestVersion
	b.cluster = servertest.Start(t, servertest.Options{Regions: twoRegions.Regions, Configure: func(_ clusterid.NodeID, config *server.Config) {
		config.ClusterVersions = b.versions
	}})
	var statements, selects []string
	for i := range fillerCount {
		statements = append(statements, fmt.Sprintf(`CREATE TABLE filler%d (id int PRIMARY KEY, value bigint) WITH (home_region = 'us-west', read_replicas = 0);
			INSERT INTO filler%[1]d SELECT i, i + %[1]d FROM generate_series(1, 100) i`, i))
		selects = append(selects, fmt.Sprintf("TABLE filler%d", i))
	}
	connection := b.cluster.Connect(4)
	servertest.Execute(t, connection, strings.Join(statements, ";")+"; CREATE VIEW fillers AS "+strings.Join(selects, " UNION ALL "))
	backup.StoreHooks.Store(b.location.Url, func(name string) error {
		if isDataFile(name) {
			time.Sleep(10 * time.Second)
			b.dataFileCount.Add(1)
		} else if isProgressFile(name) && b.refusesProgress.Load() {
			return pgerror.New(pgerrcode.ConnectionFailure, "no route to the store")
		} else if _, isWritten := b.writtenProgress.LoadOrStore(name, true); isWritten && isProgressFile(name) {
			b.progressReadCount.Add(1)
		}
		return nil
	})
	b.client.Go(func() { _ = backUpTo(t, connection, b.location) }) // The tests check the job.
	b.waitForDataFiles(12)
	return b
}

func (b *unreplicatedBackup) waitForDataFiles(addedCount int64) {
	waitForCount(b.t, &b.dataFileCount, b.dataFileCount.Load()+addedCount)
}

// changeRows gives a backup that starts over another digest than expectedDigest.
func (b *unreplicatedBackup) changeRows() {
	connection := b.cluster.Connect(4)
	b.expectedDigest = servertest.QueryValue[string](b.t, connection, digestFillers)
	servertest.Execute(b.t, connection, "UPDATE filler0 SET value = value + 1")
}

func (b *unreplicatedBackup) restartLeader(home string) {
	leader := findLeader(b.t, b.cluster.Connect(1), home)
	b.cluster.Restart(leader)
	b.cluster.WaitUntilReady(leader)
}

func TestBackupOfUnreplicatedTablesHasEachRowOnceAfterFaults(t *testing.T) {
	for name, test := range map[string]struct {
		latestVersion clusterversion.Version
		inject        func(*unreplicatedBackup)
	}{
		"failovers": {clusterversion.Supported.Latest, func(b *unreplicatedBackup) {
			for _, home := range []string{"global", "us-west", "global"} {
				b.restartLeader(home)
				b.waitForDataFiles(8)
			}
		}},
		"outage of the location": {clusterversion.Supported.Latest, func(b *unreplicatedBackup) {
			b.refusesProgress.Store(true)
			b.waitForDataFiles(8)
			b.restartLeader("global")
			waitForJob(b.t, b.cluster.Connect(1), "backup", "last_error = 'no route to the store' AND state = 'running'")
			b.refusesProgress.Store(false)
		}},
		"upgrade": {clusterversion.Version6 - 1, func(b *unreplicatedBackup) {
			b.versions = clusterversion.Supported
			servertest.Execute(b.t, b.cluster.Connect(1), "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
			for _, node := range b.cluster.ListNodes() {
				b.cluster.Restart(node)
				b.cluster.WaitUntilReady(node)
				time.Sleep(10 * time.Second)
			}
			operator := b.cluster.Connect(1)
			servertest.Execute(b.t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
			b.waitForDataFiles(12)
			b.changeRows() // The restart of all replicas has made the backup take a new snapshot.
			if slices.ContainsFunc(listFiles(b.t, b.location.Url), isProgressFile) {
				b.t.Error("the location has a progress file before the upgrade is finalized")
			}
			servertest.Execute(b.t, operator, "SELECT regionsql.finalize_upgrade()")
			b.waitForDataFiles(12)
			b.restartLeader("global")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				b := startUnreplicatedBackup(t, test.latestVersion)
				b.changeRows()
				test.inject(b)
				waitForJob(t, b.cluster.Connect(1), "backup", "state = 'succeeded'")
				b.client.Wait()
				if b.progressReadCount.Load() == 0 {
					t.Error("the job did not resume from a progress file")
				}
				backup.StoreHooks.Delete(b.location.Url)
				if summary, err := backup.VerifyLocation(t.Context(), b.location); err != nil || summary.RowCount != 100*fillerCount {
					t.Errorf("the backup has %d rows and the error %v, expected %d rows", summary.RowCount, err, 100*fillerCount)
				}
				b.cluster.Kill(b.cluster.ListNodes()...)
				target := servertest.Start(t, twoRegions).Connect(2)
				testutil.RequireNoError(t, restoreFrom(t, target, b.location, nil))
				servertest.WaitUntilTrue(t, target, 0, "SELECT ("+digestFillers+") = $1", b.expectedDigest)
			})
		})
	}
}

func TestDamagedProgressFileFailsItsBackup(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"deleted": os.Remove,
		"flipped": func(path string) error {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			data[len(data)/2] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				b := startUnreplicatedBackup(t, clusterversion.Supported.Latest)
				operator := b.cluster.Connect(1)
				servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
				time.Sleep(20 * time.Second)
				for _, path := range listFiles(t, b.location.Url) {
					if isProgressFile(path) {
						testutil.RequireNoError(t, damageFile(path))
					}
				}
				servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
				waitForJob(t, operator, "backup", "state = 'failed' AND last_error LIKE '%/progress-%'")
				b.client.Wait()
			})
		})
	}
}
