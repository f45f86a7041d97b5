package backup_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func newLocation(t *testing.T) *jobspb.Location {
	return &jobspb.Location{Url: "file://" + t.TempDir()}
}

func sendRequest(t *testing.T, connection *pgx.Conn, request *jobspb.BackupRequest) error {
	encoded, err := proto.Marshal(request)
	return errors.Join(err, tryCopy(t, connection, "regionsql.backup_request", bytes.NewReader(encoded)))
}

func backUpTo(t *testing.T, connection *pgx.Conn, location *jobspb.Location) error {
	return sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_BACKUP, Location: location})
}

func restoreFrom(t *testing.T, connection *pgx.Conn, location *jobspb.Location, selection *jobspb.Selection) error {
	return sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_RESTORE, Location: location, Selection: selection})
}

func expectMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got the error %v, expected %q", err, expected)
	}
}

// listFiles returns the paths below url.
func listFiles(t *testing.T, url string) (paths []string) {
	testutil.RequireNoError(t, filepath.WalkDir(strings.TrimPrefix(url, "file://"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func isDataFile(name string) bool { return len(filepath.Base(name)) == 32 }

// delayDataFiles makes each read and write of a data file take delay, and counts them.
func delayDataFiles(location *jobspb.Location, delay time.Duration) *atomic.Int64 {
	count := new(atomic.Int64)
	backup.StoreHooks.Store(location.Url, func(name string) error {
		if isDataFile(name) {
			time.Sleep(delay)
			count.Add(1)
		}
		return nil
	})
	return count
}

func waitForCount(t *testing.T, count *atomic.Int64, minCount int64) {
	t.Helper()
	servertest.WaitUntil(t, 5*time.Minute, func() error {
		if count.Load() < minCount {
			return fmt.Errorf("%d files were transferred, expected %d", count.Load(), minCount)
		}
		return nil
	})
}

func waitForJob(t *testing.T, connection *pgx.Conn, kind, condition string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, 5*time.Minute, "SELECT coalesce(bool_and("+condition+"), false) FROM regionsql.jobs WHERE kind = $1", kind)
}

func findLeader(t *testing.T, connection *pgx.Conn, home string) clusterid.NodeID {
	const query = "SELECT min(node_id) FROM regionsql.replicas WHERE role = 'leader' AND home_region = $1"
	return servertest.QueryValue[clusterid.NodeID](t, connection, query, home)
}

func TestEncryptedBackupKeepsRowsInTheLocationOfTheirRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, threeRegions).Connect(2)
		servertest.Execute(t, source, `CREATE TABLE colours (name text PRIMARY KEY) WITH (locality = 'global');
			CREATE TABLE users (id serial PRIMARY KEY, region text, email text UNIQUE, secret text, colour text REFERENCES colours)
				WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0);
			CREATE USER clerk PASSWORD 'till'; INSERT INTO colours VALUES ('red');
			INSERT INTO users (region, email, colour) VALUES ('us-east', 'a@x', 'red'), ('eu-west', 'confidential@x', NULL)`)
		location, regionURL := newLocation(t), newLocation(t).Url
		location.RegionUrls, location.EncryptionKey = map[string]string{"eu-west": regionURL}, bytes.Repeat([]byte("k"), backup.EncryptionKeyBytes)
		testutil.RequireNoError(t, backUpTo(t, source, location))
		expectMessage(t, backUpTo(t, source, location), "already has a backup")
		for url, expectedCount := range map[string]int{location.Url: 3, regionURL: 2} {
			paths := listFiles(t, url)
			for _, path := range paths {
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("confidential")) || bytes.Contains(data, []byte("colour")) {
					t.Errorf("%s is not encrypted", path)
				}
			}
			if count := len(slices.DeleteFunc(paths, func(path string) bool { return !isDataFile(path) })); count != expectedCount {
				t.Errorf("%s has %d data files, expected %d", url, count, expectedCount)
			}
		}
		var stream bytes.Buffer
		testutil.RequireNoError(t, backup.StreamRegion(t.Context(), location, "eu-west", &stream))
		if summary, err := backup.Verify(&stream, func(backup.Summary) {}); err != nil || summary.RowCount != 1 {
			t.Errorf("the stream of eu-west has %d rows and the error %v, expected 1", summary.RowCount, err)
		}

		cluster := servertest.Start(t, threeRegions)
		target := cluster.Connect(3)
		for expected, edit := range map[string]func(*jobspb.Location){
			"manifest is encrypted":      func(l *jobspb.Location) { l.EncryptionKey = nil },
			"encrypted with another key": func(l *jobspb.Location) { l.EncryptionKey[0]++ },
			"for the regions [eu-west]":  func(l *jobspb.Location) { l.RegionUrls = nil },
		} {
			edited := proto.CloneOf(location)
			edit(edited)
			expectMessage(t, restoreFrom(t, target, edited, nil), expected)
		}
		testutil.RequireNoError(t, restoreFrom(t, target, location, nil))
		expectTrue(t, target, "SELECT region = 'eu-west' FROM users WHERE email = 'confidential@x'", "SELECT count(*) = 1 FROM colours",
			"INSERT INTO users (region) VALUES ('us-west') RETURNING id > 2",
			"SELECT row_count = 3 AND state = 'succeeded' FROM regionsql.jobs WHERE kind = 'restore'")
		clerk, err := cluster.TryConnectAs(t.Context(), 1, "clerk", "till")
		testutil.RequireNoError(t, err)
		defer clerk.Close(t.Context())
		testutil.ExpectError(t, backUpTo(t, clerk, newLocation(t)), pgerrcode.InsufficientPrivilege)
	})
}

func TestDamagedFileIsRefusedByNameBeforeAnythingIsVisible(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode).Connect(1), newLocation(t)
		servertest.Execute(t, source, createItems)
		testutil.RequireNoError(t, backUpTo(t, source, location))
		target := servertest.Start(t, singleNode).Connect(1)
		paths := slices.DeleteFunc(listFiles(t, location.Url), func(path string) bool { return filepath.Base(path) == "plan" })
		for i, path := range paths {
			intact, _ := os.ReadFile(path)
			other, _ := os.ReadFile(paths[(i+1)%len(paths)])
			altered := bytes.Clone(intact)
			altered[len(altered)/2]++
			for _, damaged := range [][]byte{nil, intact[:len(intact)-1], altered, other} {
				if testutil.RequireNoError(t, os.Remove(path)); damaged != nil {
					testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
				}
				_, err := backup.VerifyLocation(t.Context(), location)
				expectMessage(t, err, path)
				expectMessage(t, restoreFrom(t, target, location, nil), path)
				expectTrue(t, target, "SELECT to_regclass('items') IS NULL")
				testutil.RequireNoError(t, os.WriteFile(path, intact, 0o600))
			}
		}
		testutil.RequireNoError(t, restoreFrom(t, target, location, nil))
		expectTrue(t, target, "SELECT count(*) = 3000 FROM items")
	})
}

func TestBackupFailsIfAWorkerDoesNotShareTheDirectory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions).Connect(1), newLocation(t)
		servertest.Execute(t, source, "CREATE TABLE notes (body text) WITH (home_region = 'us-west'); INSERT INTO notes VALUES ('a')")
		location.RegionUrls = map[string]string{"us-west": newLocation(t).Url}
		var markerCount atomic.Int64
		backup.StoreHooks.Store(location.RegionUrls["us-west"], func(string) error {
			if markerCount.Add(1) > 1 {
				return pgerror.New(pgerrcode.UndefinedFile, "marker is missing")
			}
			return nil
		})
		expectMessage(t, backUpTo(t, source, location), "must be shared")
	})
}

const (
	fillerCount = 60
	// digestFillers has one value for the rows of all tables of createFillers.
	digestFillers = "SELECT count(*) || ' ' || sum(id * value) FROM fillers"
)

// createFillers gives a backup fillerCount files.
func createFillers(t *testing.T, connection *pgx.Conn) {
	var statements, selects []string
	for i := range fillerCount {
		statements = append(statements, fmt.Sprintf(`CREATE TABLE filler%d (id int PRIMARY KEY, value bigint);
			INSERT INTO filler%[1]d SELECT i, i + %[1]d FROM generate_series(1, 100) i`, i))
		selects = append(selects, fmt.Sprintf("SELECT * FROM filler%d", i))
	}
	servertest.Execute(t, connection, strings.Join(statements, ";")+"; CREATE VIEW fillers AS "+strings.Join(selects, " UNION ALL "))
}

func updateFillers(t *testing.T, connection *pgx.Conn) {
	for i := range fillerCount {
		servertest.Execute(t, connection, fmt.Sprintf("UPDATE filler%d SET value = 0", i))
	}
}

func moveRange(t *testing.T, connection *pgx.Conn, table string) {
	t.Helper()
	target := servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range($1, 50)", table)
	servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT bool_or(group_id = $1) FROM regionsql.ranges WHERE table_name = $2", target, table)
}

func TestBackupAndRestoreResumeAcrossKillsAndMoves(t *testing.T) {
	// Four workers take 2 s for a file, so this is 18 s of work. Starting over would repeat 50 files.
	const maxRepeatedCount = 36
	for _, home := range []string{"global", "us-east"} {
		t.Run("leader of "+home, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				location := newLocation(t)
				fileCount := delayDataFiles(location, 2*time.Second)
				runWithFaults := func(cluster *servertest.Cluster, kind string, start func(*pgx.Conn) error, interfere func(*pgx.Conn)) *pgx.Conn {
					victim := findLeader(t, cluster.Connect(1), "global")
					fileCount.Store(0)
					go start(cluster.Connect(victim))
					waitForCount(t, fileCount, 4)
					interfere(cluster.Connect(victim))
					waitForCount(t, fileCount, 50)
					victim = findLeader(t, cluster.Connect(1), home)
					cluster.Kill(victim)
					cluster.Restart(victim)
					observer := cluster.Connect(victim%3 + 1)
					waitForJob(t, observer, kind, fmt.Sprintf("state = 'succeeded' AND row_count >= %d", 100*fillerCount))
					if count := fileCount.Load(); count > fillerCount+maxRepeatedCount {
						t.Errorf("the %s transferred %d files, expected at most %d", kind, count, fillerCount+maxRepeatedCount)
					}
					return observer
				}
				source := servertest.Start(t, threeNodes)
				createFillers(t, source.Connect(1))
				expected := servertest.QueryValue[string](t, source.Connect(1), digestFillers)
				runWithFaults(source, "backup", func(c *pgx.Conn) error { return backUpTo(t, c, location) }, func(c *pgx.Conn) {
					updateFillers(t, c)
					servertest.Execute(t, c, "SELECT regionsql.split_range('filler20', 50)")
					moveRange(t, c, "filler20")
				})
				source.Kill(source.ListNodes()...)
				restored := runWithFaults(servertest.Start(t, threeNodes), "restore",
					func(c *pgx.Conn) error { return restoreFrom(t, c, location, nil) }, func(*pgx.Conn) {})
				servertest.WaitUntilTrue(t, restored, 0, "SELECT ("+digestFillers+") = $1", expected)
			})
		})
	}
}

func TestPausedBackupKeepsItsSnapshotUnlessAllReplicasRestart(t *testing.T) {
	for _, restartCount := range []int{2, 3} {
		t.Run(fmt.Sprint(restartCount, " restarts"), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source, location := servertest.Start(t, threeNodes), newLocation(t)
				operator := source.Connect(3)
				createFillers(t, operator)
				fileCount := delayDataFiles(location, time.Second)
				go backUpTo(t, source.Connect(1), location)
				waitForCount(t, fileCount, fillerCount/2)
				servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
				servertest.Execute(t, operator, "CREATE TABLE later (id int)")
				updateFillers(t, operator)
				time.Sleep(10 * time.Second) // The replicas flush past the snapshot.
				for _, node := range source.ListNodes()[:restartCount] {
					// Otherwise the replay of the log would restore the pinned versions.
					testutil.RequireNoError(t, source.GetServer(node).Placement().Host.Engine.Flush())
					source.Restart(node)
					source.WaitUntilReady(node)
					time.Sleep(40 * time.Second)
				}
				operator = source.Connect(1)
				servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'backup'")
				waitForJob(t, operator, "backup", "state = 'succeeded'")
				summary, err := backup.VerifyLocation(t.Context(), location)
				testutil.RequireNoError(t, err)
				hasNewSnapshot := summary.Catalog.FindTable(schema.PublicNamespaceOID, "later") != nil
				if summary.RowCount != 100*fillerCount || hasNewSnapshot != (restartCount == 3) {
					t.Errorf("the backup has %d rows, and a new snapshot: %t", summary.RowCount, hasNewSnapshot)
				}
			})
		})
	}
}

func TestBackupRetriesAnUnreachableStoreAndShowsNoSecret(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, location := servertest.Start(t, singleNode), newLocation(t)
		observer, outageEnd := cluster.Connect(1), time.Now().Add(3*time.Minute)
		servertest.Execute(t, observer, createItems)
		location.SecretAccessKey = "hunter2"
		backup.StoreHooks.Store(location.Url, func(name string) error {
			if isDataFile(name) && time.Now().Before(outageEnd) {
				return pgerror.New(pgerrcode.ConnectionFailure, "no route to the store")
			}
			return nil
		})
		outcome := make(chan error)
		go func() { outcome <- backUpTo(t, cluster.Connect(1), location) }()
		waitForJob(t, observer, "backup", "last_error = 'no route to the store' AND state = 'running'")
		expectMessage(t, backUpTo(t, observer, location), "already active")
		expectTrue(t, observer, "SELECT NOT EXISTS (SELECT FROM regionsql.jobs j WHERE j::text LIKE '%hunter' || '2%')",
			"SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE '%hunter' || '2%')")
		testutil.RequireNoError(t, <-outcome)
		testutil.ExpectError(t, tryCopy(t, observer, "regionsql.backup_request", strings.NewReader("\xff\xff")), "22P04")
	})
}
