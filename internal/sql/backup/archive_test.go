package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/testutil"
)

var archiveSeed = flag.Uint64("archive-seed", 1, "seed of the faults and the moments of TestArchiveRestoresRandomMomentsExactly")

// clusterState describes one snapshot, independently of any identifier of storage.
type clusterState struct {
	timestamp hlc.Timestamp
	// digests has the entries of each index, and the position of each sequence.
	digests map[string]string
}

func readState(ctx context.Context, store kv.Store) (state clusterState, err error) {
	err = kv.RunTransaction(ctx, store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		defer pgerror.RecoverRaised(&err)
		pgerror.Raise(txn.RequireSnapshot(ctx, kv.FixedSnapshot))
		catalog := pgerror.Must(new(schema.Cache).GetCatalog(ctx, txn))
		state = clusterState{txn.ReadTimestamp(), map[string]string{}}
		for _, relation := range catalog.FilterTables(nil) {
			if relation.Change != nil {
				relation = relation.CloneWithoutChange()
			}
			if relation.Sequence != nil {
				lastValue, _, err := table.ReadSequenceState(ctx, txn, relation.Sequence, kv.NoLock)
				state.digests[relation.Name] = fmt.Sprint(pgerror.Must(lastValue, err))
			}
			for _, index := range table.NewLayout(relation, catalog.GetRegions(store.InitialRegions())).Indexes {
				var count, sum int64
				pgerror.Raise(table.VisitPairs(ctx, txn, table.NewScans(index.ListSpans(), 0), kv.ReadOptions{Columns: kvrow.AllColumns}, func(pair kv.Pair) error {
					row := pair.Row.RetainColumns(func(id kvrow.ColumnID) bool { return relation.GetColumn(id) != nil })
					count, sum = count+1, sum+int64(crc32.ChecksumIEEE(slices.Concat(pair.Key[:1], pair.Key[kvkey.IndexPrefixLength:], row)))
					return nil
				}))
				state.digests[index.Name] = fmt.Sprint(count, " entries with the sum ", sum)
			}
		}
		return nil
	})
	return state, err
}

func captureState(t *testing.T, store kv.Store) clusterState {
	t.Helper()
	state, err := readState(t.Context(), store)
	testutil.RequireNoError(t, err)
	return state
}

func startArchive(t *testing.T, connection *pgx.Conn, location *jobspb.Location, retention, baseInterval time.Duration) {
	t.Helper()
	testutil.RequireNoError(t, sendRequest(t, connection, &jobspb.BackupRequest{
		Action: jobspb.BackupRequest_START_ARCHIVE, Location: location,
		ArchiveSettings: &jobspb.ArchiveSettings{RetentionNanoseconds: int64(retention), BaseIntervalNanoseconds: int64(baseInterval)},
	}))
}

func stopArchive(t *testing.T, connection *pgx.Conn) {
	t.Helper()
	testutil.RequireNoError(t, sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_STOP_ARCHIVE}))
}

// waitForPeriods waits until the archive has count restorable periods, and returns their description.
func waitForPeriods(t *testing.T, location *jobspb.Location, count int) (description string) {
	t.Helper()
	servertest.WaitUntil(t, 3*time.Minute, func() error {
		err := backup.DescribeArchive(t.Context(), location, func(lines string) { description = lines })
		if err == nil && strings.Count(description, "Restorable from") != count {
			err = errors.New(description)
		}
		return err
	})
	return description
}

func restoreAsOf(t *testing.T, connection *pgx.Conn, location *jobspb.Location, timestamp hlc.Timestamp) error {
	return sendRequest(t, connection, &jobspb.BackupRequest{Action: jobspb.BackupRequest_RESTORE, Location: location, AsOf: int64(timestamp)})
}

func compareStates(t *testing.T, store kv.Store, expected clusterState) {
	t.Helper()
	if actual := captureState(t, store); !maps.Equal(actual.digests, expected.digests) {
		t.Errorf("the restore to %v has\n%v, expected\n%v", expected.timestamp.Time(), actual.digests, expected.digests)
	}
}

func expectRestoredState(t *testing.T, options servertest.Options, location *jobspb.Location, expected clusterState) {
	t.Helper()
	cluster := servertest.Start(t, options)
	defer cluster.Kill(cluster.ListNodes()...)
	testutil.RequireNoError(t, restoreAsOf(t, cluster.Connect(1), location, expected.timestamp))
	compareStates(t, cluster.GetStore(1), expected)
}

// The clocks are skewed, so a commit can follow a snapshot in real time and still lie below it.
func TestArchiveRestoresRandomMomentsExactly(t *testing.T) {
	const momentCount, duration = 20, 40 * time.Second
	runInVirtualTime(t, func(t *testing.T) {
		options := servertest.Options{Regions: twoRegions.Regions, ClockSkew: 20 * time.Millisecond, Seed: *archiveSeed}
		source, location, random := servertest.Start(t, options), newLocation(t), rand.New(rand.NewPCG(*archiveSeed, 0))
		location.RegionUrls = map[string]string{"us-west": newLocation(t).Url}
		operator, ledger := source.Connect(2), source.StartLedger()
		servertest.Execute(t, operator, `CREATE TABLE prices (id serial PRIMARY KEY, price int) WITH (locality = 'global');
			INSERT INTO prices (price) SELECT generate_series(1, 500); CREATE TABLE items (id int PRIMARY KEY, name text, size int)`)
		startArchive(t, operator, location, time.Hour, 15*time.Second)
		waitForPeriods(t, location, 1)

		var tasks sync.WaitGroup
		tasks.Go(func() {
			for _, statement := range []string{
				"INSERT INTO items SELECT i, repeat(md5(i::text), 60), i FROM generate_series(1, 2500) i",
				"UPDATE prices SET price = price + 1", "CREATE INDEX by_size ON items (size)",
				"SELECT regionsql.split_range('items', 1000), regionsql.move_range('accounts', 'us-east', 0)",
				"UPDATE items SET size = -size WHERE id % 3 = 0", "ALTER TABLE items DROP name, ADD token float8 DEFAULT random()",
				"DELETE FROM items WHERE id % 2 = 0", "INSERT INTO prices (price) SELECT generate_series(1, 500)", "TRUNCATE items",
				"INSERT INTO items (id) VALUES (1)", "CREATE TABLE later AS SELECT * FROM prices", "DROP TABLE items",
			} {
				time.Sleep(duration / 20)
				if _, err := operator.Exec(t.Context(), statement); err != nil {
					t.Log(statement, err)
				}
			}
		})
		victims := []clusterid.NodeID{1, 3, 4, 5, 6}
		random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		tasks.Go(func() {
			for i, victim := range victims {
				if time.Sleep(duration / 10); i%2 == 0 {
					source.Kill(victim)
					time.Sleep(duration / 20)
					source.Restart(victim)
				} else {
					source.Isolate(victim)
					time.Sleep(duration / 20)
					source.Network.Heal()
				}
			}
		})
		var states []clusterState
		for len(states) < momentCount {
			time.Sleep(time.Duration(random.Int64N(int64(2 * duration / momentCount))))
			if state, err := readState(t.Context(), source.GetStore(2)); err == nil {
				states = append(states, state)
			}
		}
		tasks.Wait()
		ledger.StopAndCheck(2)
		stopArchive(t, operator)
		waitForPeriods(t, location, 1)
		source.Kill(source.ListNodes()...)
		for _, state := range states {
			expectRestoredState(t, twoRegions, location, state)
		}
	})
}

// Each of these loads rows before the base backup, which the schema refers to only after it.
func TestArchiveHasAnIndexBuildAndARestoreThatSpanABase(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, earlier, location := servertest.Start(t, threeRegions), newLocation(t), newLocation(t)
		operator, blocker := source.Connect(1), source.Connect(1)
		servertest.Execute(t, operator, createItems+`; CREATE SCHEMA rescue;
			CREATE TABLE users (region text, id int, PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region');
			INSERT INTO users SELECT region, i FROM unnest('{us-east,eu-west}'::text[]) region, generate_series(1, 100) i`)
		testutil.RequireNoError(t, backUpTo(t, operator, earlier))
		var readCount atomic.Int64
		backup.StoreHooks.Store(earlier.Url, func(name string) error {
			if isDataFile(name) && readCount.Add(1) == 1 {
				time.Sleep(30 * time.Second)
			}
			return nil
		})
		servertest.Execute(t, blocker, "BEGIN; SELECT * FROM users WHERE region = 'eu-west' AND id = 1 FOR UPDATE")
		var tasks sync.WaitGroup
		for _, run := range []func(*pgx.Conn) error{
			func(c *pgx.Conn) error {
				return restoreFrom(t, c, earlier, &jobspb.Selection{Database: "defaultdb", Tables: []string{"items"}, Into: "rescue"})
			},
			func(c *pgx.Conn) error {
				_, err := c.Exec(t.Context(), "ALTER TABLE users ADD token uuid UNIQUE DEFAULT gen_random_uuid()")
				return err
			},
		} {
			connection := source.Connect(1)
			tasks.Go(func() {
				if err := run(connection); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(10 * time.Second)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		waitForJob(t, operator, "rewrite", "state = 'running' AND row_count > 0")
		servertest.Execute(t, blocker, "COMMIT")
		tasks.Wait()
		servertest.Execute(t, operator, "DROP TABLE items")
		state := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		source.Kill(source.ListNodes()...)
		expectRestoredState(t, threeRegions, location, state)
	})
}

func TestUnreachableStoreDelaysNoCommitAndItsGapIsNeverRestoredOver(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode), newLocation(t)
		operator := source.Connect(1)
		var isUnreachable atomic.Bool
		backup.StoreHooks.Store(location.Url, func(string) error {
			if isUnreachable.Load() {
				return pgerror.New(pgerrcode.IOError, "access denied")
			}
			return nil
		})
		writeAndCapture := func() clusterState {
			time.Sleep(time.Minute)
			startTime := time.Now()
			if servertest.Execute(t, operator, "UPDATE items SET name = name || 'x' WHERE id = 1"); time.Since(startTime) > 20*time.Millisecond {
				t.Errorf("a commit took %v", time.Since(startTime))
			}
			defer time.Sleep(10 * time.Second) // That is the greatest lag.
			return captureState(t, source.GetStore(1))
		}
		servertest.Execute(t, operator, createItems)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		isUnreachable.Store(true)
		duringOutage := writeAndCapture()
		waitForJob(t, operator, "archive", "state = 'running' AND last_error = 'access denied'")
		isUnreachable.Store(false)
		afterOutage := writeAndCapture()

		isUnreachable.Store(true)
		inGap := writeAndCapture()
		feeds, err := source.GetServer(1).Feeds().List(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, source.GetServer(1).Feeds().Update(t.Context(), feeds[0].Name, func(f *feed.Feed) (*feed.Feed, error) {
			f.QuotaBytes = 1
			return f, nil
		}))
		writeAndCapture()
		isUnreachable.Store(false)
		if description := waitForPeriods(t, location, 2); !strings.Contains(description, "Gap after") {
			t.Errorf("the status %q lacks the gap", description)
		}
		afterGap := writeAndCapture()
		source.Kill(1)
		for _, state := range []clusterState{duringOutage, afterOutage, afterGap} {
			expectRestoredState(t, singleNode, location, state)
		}
		target := servertest.Start(t, singleNode).Connect(1)
		expectMessage(t, restoreAsOf(t, target, location, inGap.timestamp), "Gap after")
		paths := slices.DeleteFunc(listFiles(t, location.Url), func(path string) bool { return !strings.Contains(path, "/1-0/") })
		testutil.RequireNoError(t, os.Remove(paths[len(paths)-5]))
		expectMessage(t, restoreAsOf(t, target, location, hlc.MaxTimestamp), "the archive has a gap")
		expectTrue(t, target, "SELECT to_regclass('items') IS NULL")
	})
}

func TestLaggingArchiveHasARegionThatWasAddedAndDroppedMeanwhile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions), newLocation(t)
		operator := source.Connect(1)
		servertest.Execute(t, operator, `CREATE TABLE users (region text, id int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region'); INSERT INTO users VALUES ('us-east', 1), ('us-east', 2)`)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		servertest.Execute(t, operator, "SELECT regionsql.pause_job(job_id) FROM regionsql.jobs WHERE kind = 'archive'")
		servertest.Execute(t, operator, "SELECT regionsql.add_region('eu-west')")
		source.AddNode("eu-west")
		servertest.WaitUntilTrue(t, operator, time.Minute, "SELECT state = 'open' FROM regionsql.regions WHERE region = 'eu-west'")
		servertest.Execute(t, operator, "UPDATE users SET region = 'eu-west' WHERE id = 1")
		beforeDrop := captureState(t, source.GetStore(1))
		servertest.Execute(t, operator, "UPDATE users SET region = 'us-east'")
		dropped, dropper := make(chan error, 1), source.Connect(1)
		go func() {
			_, err := dropper.Exec(t.Context(), "SELECT regionsql.drop_region('eu-west')")
			dropped <- err
		}()
		servertest.WaitUntilTrue(t, operator, time.Minute, "SELECT state = 'dropped' FROM regionsql.regions WHERE region = 'eu-west'")
		servertest.Execute(t, operator, "SELECT regionsql.resume_job(job_id) FROM regionsql.jobs WHERE kind = 'archive'")
		if err := <-dropped; err != nil {
			t.Fatal(err)
		}
		afterDrop := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		source.Kill(source.ListNodes()...)
		expectRestoredState(t, threeRegions, location, beforeDrop)
		expectRestoredState(t, twoRegions, location, afterDrop)
	})
}

func TestArchiveHasNoTemporaryRows(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode), newLocation(t)
		operator := source.Connect(1)
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		const insertDraft = "INSERT INTO drafts VALUES ('private' || '-draft')"
		for _, statement := range []string{
			"CREATE TEMP TABLE drafts (content text PRIMARY KEY)", insertDraft, "CREATE INDEX ON drafts (lower(content))",
			"ALTER TABLE drafts ALTER content TYPE varchar(50)", "TRUNCATE drafts", insertDraft, "DROP TABLE drafts",
			"CREATE TEMP TABLE drafts AS SELECT 'private' || '-draft' AS content", "CREATE TABLE letters AS SELECT 'public' || '-letter' AS content",
		} {
			servertest.Execute(t, operator, statement)
		}
		time.Sleep(10 * time.Second)
		stopArchive(t, operator)
		var content []byte
		for _, path := range listFiles(t, location.Url) {
			content = append(content, backup.DecompressFile(t, path)...)
		}
		if hasLetter, hasDraft := strings.Contains(string(content), "public-letter"), strings.Contains(string(content), "private-draft"); !hasLetter || hasDraft {
			t.Errorf("the archive has the permanent row: %t, and the temporary row: %t; expected only the former", hasLetter, hasDraft)
		}
	})
}

func TestArchiveExpiresOldFilesAndHasNoSecret(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode), newLocation(t)
		location.SecretAccessKey = "hunter2"
		operator := source.Connect(1)
		servertest.Execute(t, operator, "CREATE TABLE ticks (id serial PRIMARY KEY)")
		startArchive(t, operator, location, time.Minute, 30*time.Second)
		var states []clusterState
		for range 24 {
			time.Sleep(10 * time.Second)
			servertest.Execute(t, operator, "INSERT INTO ticks DEFAULT VALUES")
			states = append(states, captureState(t, source.GetStore(1)))
		}
		stopArchive(t, operator)
		if feeds, err := source.GetServer(1).Feeds().List(t.Context()); len(feeds) > 0 || err != nil {
			t.Errorf("%d feeds remain after the stop, with the error %v", len(feeds), err)
		}
		// Two streams write 40 files a minute, and up to 100 s are kept.
		paths := listFiles(t, location.Url)
		if len(paths) > 90 {
			t.Errorf("the archive has %d files, expected at most 90", len(paths))
		}
		for _, path := range paths {
			payload := string(backup.DecompressFile(t, path))
			if strings.Contains(payload, "hunter2") {
				t.Errorf("%s has the secret", path)
			}
			// Only the job's record has the URL. Its secrets are sealed, but not before cluster version 6.
			if strings.Contains(payload, location.Url) {
				t.Errorf("%s has the record of the job, with the URL %s", path, location.Url)
			}
		}
		expectRestoredState(t, singleNode, location, states[len(states)-6])
		target := servertest.Start(t, singleNode).Connect(1)
		expectMessage(t, restoreAsOf(t, target, location, states[10].timestamp), "cannot restore that time")
		expectMessage(t, sendRequest(t, target, &jobspb.BackupRequest{
			Action: jobspb.BackupRequest_START_ARCHIVE, Location: location, ArchiveSettings: &jobspb.ArchiveSettings{RetentionNanoseconds: 1, BaseIntervalNanoseconds: 1},
		}), "another cluster")
	})
}

func TestReplacedWorkerOverwritesNoLaterChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, twoRegions), newLocation(t)
		operator := source.Connect(2)
		servertest.Execute(t, operator, `CREATE TABLE prices (id int) WITH (locality = 'global');
			CREATE TABLE counter (value int) WITH (home_region = 'us-west'); INSERT INTO counter VALUES (0)`)
		startArchive(t, operator, location, time.Hour, time.Hour)
		for range 40 {
			time.Sleep(time.Second)
			servertest.Execute(t, operator, "UPDATE counter SET value = value + 1")
		}
		state := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		source.Kill(source.ListNodes()...)

		target := servertest.Start(t, servertest.Options{Regions: twoRegions.Regions})
		var isBaseRead, isWorkerReplaced, hasWorkerResumed atomic.Bool
		backup.StoreHooks.Store(location.Url, func(name string) error {
			switch {
			case strings.HasPrefix(name, "bases/") && isDataFile(name):
				isBaseRead.Store(true)
			case strings.Contains(name, "/0-0/") && isBaseRead.Load():
				time.Sleep(time.Minute) // The job outlasts the replaced worker.
			case strings.Contains(name, "/2-0/") && !isWorkerReplaced.Swap(true):
				target.Network.ResetConnections(servertest.GetHost(target.ListNodes("us-west")[0]))
				time.Sleep(20 * time.Second)
				hasWorkerResumed.Store(true)
			case strings.Contains(name, "/2-0/") && hasWorkerResumed.Load():
				return pgerror.New(pgerrcode.IOError, "the replaced worker applies only its first files")
			}
			return nil
		})
		testutil.RequireNoError(t, restoreAsOf(t, target.Connect(1), location, state.timestamp))
		compareStates(t, target.GetStore(1), state)
	})
}

// recoverFromLoss destroys eu-west, and for the name "global" also us-west.
func recoverFromLoss(t *testing.T, cluster *servertest.Cluster, name string) {
	lost, steps := []string{"eu-west"}, []servertest.RecoverOptions{{Name: "eu-west"}}
	if name == "global" {
		lost = append(lost, "us-west")
		steps = []servertest.RecoverOptions{{Name: name, DestroyedRegions: lost}, {Name: "eu-west"}, {Name: "us-west"}}
	}
	cluster.Kill(cluster.ListNodes(lost...)...)
	for _, step := range steps {
		if time.Sleep(10 * time.Second); step.Name != "global" {
			cluster.StartNode(step.Name)
			time.Sleep(10 * time.Second)
		}
		step.AcceptsDataLoss, step.AcceptsPartialTransactions = true, true
		if output, err := cluster.Recover(t.Context(), 1, step); err != nil {
			t.Fatal(output, err)
		}
	}
}

func TestRecoveryStartsANewChain(t *testing.T) {
	for _, name := range []string{"eu-west", "global"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source, location := servertest.Start(t, threeRegions), newLocation(t)
				operator := source.Connect(1)
				servertest.Execute(t, operator, `CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'eu-west');
					CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')`)
				startArchive(t, operator, location, time.Hour, time.Hour)
				waitForPeriods(t, location, 1)
				servertest.Execute(t, operator, "INSERT INTO notes VALUES (1); INSERT INTO prices VALUES (1)")
				before := captureState(t, source.GetStore(1))
				time.Sleep(15 * time.Second)
				recoverFromLoss(t, source, name)
				description := waitForPeriods(t, location, 2)
				if !strings.Contains(description, "recovered") {
					t.Errorf("the status %q does not name the recovery", description)
				}
				servertest.Execute(t, source.Connect(1), "INSERT INTO notes VALUES (2); INSERT INTO prices VALUES (2)")
				after := captureState(t, source.GetStore(1))
				stopArchive(t, source.Connect(1))
				source.Kill(source.ListNodes()...)
				expectRestoredState(t, threeRegions, location, before)
				expectRestoredState(t, threeRegions, location, after)
			})
		})
	}
}

func TestArchiveOfASchemaAboveTheRowLimitIsRestored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, singleNode), newLocation(t)
		operator := source.Connect(1)
		for i := range 20 {
			servertest.Execute(t, operator, fmt.Sprintf("CREATE TABLE t%d (); COMMENT ON TABLE t%[1]d IS '%s'", i, strings.Repeat("a", 900_000)))
		}
		startArchive(t, operator, location, time.Hour, time.Hour)
		waitForPeriods(t, location, 1)
		state := captureState(t, source.GetStore(1))
		stopArchive(t, operator)
		expectRestoredState(t, singleNode, location, state)
	})
}
