package jobs_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	batchRowCount = 512
	createIndex   = "CREATE UNIQUE INDEX by_code ON t (region, code)"
	selectJob     = "FROM regionsql.jobs WHERE kind IN ('index build', 'rewrite')"
)

var oneRegion = servertest.Options{Regions: []string{"us-east"}}

// slowCluster has the table t, and starts one batch a second on each node that has not restarted.
type slowCluster struct {
	*servertest.Cluster
	t           *testing.T
	rowCount    int
	batchCounts map[clusterid.NodeID]*atomic.Int64
}

// runOnSlowCluster gives t batchCount batches in each region.
func runOnSlowCluster(t *testing.T, options servertest.Options, batchCount int, test func(*testing.T, *slowCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &slowCluster{Cluster: servertest.Start(t, options), t: t, batchCounts: map[clusterid.NodeID]*atomic.Int64{}}
		for _, node := range c.ListNodes() {
			count, turn := new(atomic.Int64), make(chan struct{}, 1)
			c.batchCounts[node] = count
			c.GetServer(node).Jobs().SetQueueDelayProbe(func() time.Duration {
				turn <- struct{}{}
				time.Sleep(time.Second)
				count.Add(1)
				<-turn
				return 0
			})
		}
		servertest.Execute(t, c.Connect(1), `CREATE TABLE t (region text, id int, code int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region')`)
		for _, region := range c.Regions {
			servertest.Execute(t, c.Connect(c.ListNodes(region)[0]),
				"INSERT INTO t SELECT $1, n, -n FROM generate_series(1, $2::int) n", region, batchCount*batchRowCount)
			c.rowCount += batchCount * batchRowCount
		}
		test(t, c)
	})
}

// startStatement returns the channel that receives the SQLSTATE.
func startStatement(connection *pgx.Conn, statement string) <-chan string {
	code := make(chan string, 1)
	go func() {
		_, err := connection.Exec(context.Background(), statement)
		code <- servertest.GetSQLState(err)
	}()
	return code
}

func expectCode(t *testing.T, code <-chan string, expected string) {
	t.Helper()
	if actual := <-code; actual != expected {
		t.Fatalf("the statement returned %q, expected SQLSTATE %q", actual, expected)
	}
}

func (c *slowCluster) waitForJob(connection *pgx.Conn, timeout time.Duration, condition string) {
	c.t.Helper()
	servertest.WaitUntilTrue(c.t, connection, timeout, "SELECT coalesce(bool_and("+condition+"), false) "+selectJob)
}

func (c *slowCluster) checkIndex(connection *pgx.Conn) {
	c.t.Helper()
	// Each insert does nothing only if the index has the entry of its row.
	servertest.Execute(c.t, connection, "INSERT INTO t SELECT region, -id, code FROM t ON CONFLICT (region, code) DO NOTHING")
	servertest.WaitUntilTrue(c.t, connection, 0, "SELECT count(*) = $1 FROM t", c.rowCount)
}

func (c *slowCluster) countBatches() (batchCount int64) {
	for _, count := range c.batchCounts {
		batchCount += count.Load()
	}
	return batchCount
}

func (c *slowCluster) findLeader(home string) clusterid.NodeID {
	const query = "SELECT node_id FROM regionsql.replicas WHERE role = 'leader' AND home_region = $1"
	return servertest.QueryValue[clusterid.NodeID](c.t, c.Connect(1), query, home)
}

func TestJobResumesFromItsCheckpointAfterTheLossOfANode(t *testing.T) {
	// The failure follows 20 batches. A request and a checkpoint interval may be repeated, and a sample counts too.
	const batchCount, maxRepeatedCount = 26, 16
	for _, home := range []string{"global", "us-east"} {
		t.Run("leader of "+home, func(t *testing.T) {
			runOnSlowCluster(t, oneRegion, batchCount, func(t *testing.T, c *slowCluster) {
				victim := c.findLeader(home)
				observer, outcome := c.Connect(victim%3+1), startStatement(c.Connect(victim), createIndex)
				c.waitForJob(observer, time.Minute, fmt.Sprintf(
					"row_count >= %d AND percent_done BETWEEN 50 AND 99 AND rows_per_second > 0", 18*batchRowCount))
				countBefore := c.countBatches()
				c.Kill(victim)
				<-outcome
				c.waitForJob(observer, time.Minute, "state = 'succeeded' AND percent_done = 100")
				if count := c.countBatches() - countBefore; count == 0 || count > maxRepeatedCount {
					t.Errorf("%d batches followed the failure, expected 1 to %d", count, maxRepeatedCount)
				}
				c.checkIndex(observer)
			})
		})
	}
}

func TestJobFollowsAMovedRange(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 16, func(t *testing.T, c *slowCluster) {
		operator, outcome := c.Connect(2), startStatement(c.Connect(1), createIndex)
		c.waitForJob(operator, time.Minute, "state = 'running'")
		servertest.Execute(t, operator, "SELECT regionsql.split_range('t', 'us-east', 5000)")
		servertest.Execute(t, operator, "SELECT regionsql.move_range('t', 'us-east', 5000)")
		servertest.WaitUntilTrue(t, operator, time.Minute, "SELECT count(DISTINCT group_id) = 2 FROM regionsql.ranges")
		c.waitForJob(operator, 0, "state = 'running'")
		expectCode(t, outcome, "")
		c.waitForJob(operator, 0, fmt.Sprint("row_count = ", c.rowCount))
		c.checkIndex(operator)
	})
}

func TestRegionsWorkInParallelAndOutlastAnOutage(t *testing.T) {
	const batchCount = 3
	runOnSlowCluster(t, servertest.Options{NodesPerRegion: 1}, batchCount, func(t *testing.T, c *slowCluster) {
		connection, startTime := c.Connect(2), time.Now()
		servertest.Execute(t, connection, "ALTER TABLE t ADD CHECK (code < 0)")
		for node, count := range c.batchCounts {
			if duration := time.Since(startTime); count.Load() != batchCount || duration > 2*batchCount*time.Second {
				t.Errorf("node %d ran %d batches in %v, expected its own %d", node, count.Load(), duration, batchCount)
			}
		}
		observer, outcome := c.Connect(1), startStatement(connection, createIndex)
		c.waitForJob(observer, time.Minute, "state = 'running'")
		c.Kill(3)
		time.Sleep(50 * time.Second)
		c.waitForJob(observer, 0, fmt.Sprint("state = 'running' AND last_error_code = '58R01' AND row_count = ", c.rowCount*2/3))
		c.Restart(3)
		expectCode(t, outcome, "")
		c.checkIndex(observer)
	})
}

// While the change lasts, each insert checks the new index in eu-west.
func TestLongOutageRollsBackASchemaChange(t *testing.T) {
	for gateway, expectedCode := range map[clusterid.NodeID]string{2: pgerror.RegionUnavailable, 3: pgerrcode.StatementCompletionUnknown} {
		t.Run(fmt.Sprint("gateway ", gateway), func(t *testing.T) {
			runOnSlowCluster(t, servertest.Options{NodesPerRegion: 1}, 2, func(t *testing.T, c *slowCluster) {
				writer, outcome := c.Connect(1), startStatement(c.Connect(gateway), "CREATE UNIQUE INDEX ON t (code, upper(region))")
				c.waitForJob(writer, time.Minute, "state = 'running'")
				c.Isolate(3)
				const insert = "INSERT INTO t VALUES ('us-east', 0, 0)"
				expectCode(t, startStatement(writer, insert), pgerror.RegionUnavailable)
				c.waitForJob(writer, 70*time.Second, "state = 'failed' AND last_error_code = '58R01'")
				servertest.Execute(t, writer, insert)
				expectCode(t, outcome, expectedCode)
			})
		})
	}
}

func TestOnlyTheClientGetsValuesOfUnreplicatedRowsInAnError(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, c.Connect(3), `CREATE TABLE t (id int PRIMARY KEY, name text)
			WITH (home_region = 'eu-west', read_replicas = 0)`)
		servertest.Execute(t, c.Connect(3), "INSERT INTO t VALUES (1, 'private'), (2, 'private')")
		for i, change := range []string{"ALTER name TYPE int USING name::int", "ADD UNIQUE (name)", "ADD CHECK (name::int < 0)"} {
			node := clusterid.NodeID(i + 1)
			_, err := c.Connect(node).Exec(t.Context(), "ALTER TABLE t "+change)
			if !strings.Contains(fmt.Sprintf("%#v", err), "private") {
				t.Errorf("%s returned %#v, expected the value of the row", change, err)
			}
			statuses, listErr := c.GetServer(node).Jobs().ListStatuses(t.Context(), kv.StatementOptions{})
			if listErr != nil || len(statuses) <= i {
				t.Fatalf("found %d jobs and error %v, expected over %d jobs", len(statuses), listErr, i)
			}
			for _, status := range statuses {
				if strings.Contains(status.ErrorText, "private") {
					t.Errorf("the stored error %q has the value of a row", status.ErrorText)
				}
			}
		}
	})
}

func TestCheckpointTakesNoUnreplicatedKeyToAnotherRegion(t *testing.T) {
	resumeUnreplicatedJob(t, false)
}
func TestJobRepeatsItsWorkWithoutTheKeyOfItsCheckpoint(t *testing.T) { resumeUnreplicatedJob(t, true) }

func resumeUnreplicatedJob(t *testing.T, losesKey bool) {
	const batchCount, maxRepeatedCount = 26, 16
	runOnSlowCluster(t, servertest.Options{NodesPerRegion: 1}, 0, func(t *testing.T, c *slowCluster) {
		client := c.Connect(3)
		servertest.Execute(t, client, `CREATE TABLE patients (name text PRIMARY KEY, code int)
			WITH (home_region = 'eu-west', read_replicas = 0)`)
		servertest.Execute(t, client, "INSERT INTO patients SELECT 'private-name-' || n, n FROM generate_series(1, $1::int) n", batchCount*batchRowCount)
		outcome, observer := startStatement(client, "CREATE UNIQUE INDEX ON patients (code)"), c.Connect(2)
		c.waitForJob(observer, time.Minute, fmt.Sprintf("row_count >= %d AND percent_done BETWEEN 50 AND 99", 18*batchRowCount))
		id, countBefore := servertest.QueryValue[int64](t, observer, "SELECT job_id "+selectJob), c.countBatches()
		servertest.Execute(t, observer, "SELECT regionsql.pause_job($1)", id)
		time.Sleep(10 * time.Second)
		for _, node := range []clusterid.NodeID{1, 2} {
			if path := c.FindOnDisk(t, node, []byte("private-name-")); path != "" {
				t.Errorf("%s of node %d has a key of the table", path, node)
			}
		}
		if losesKey {
			const progressKeyIndex = 5
			key := kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: c.GetServer(3).Feeds().Host.Region}, kvkey.JobKeyspace, progressKeyIndex)
			testutil.RequireNoError(t, kv.RunTransaction(t.Context(), c.GetStore(3).NewSession(), kv.TxnOptions{},
				func(txn kv.Txn) error { return txn.Delete(key) }))
		}
		servertest.Execute(t, observer, "SELECT regionsql.resume_job($1)", id)
		expectCode(t, outcome, "")
		if count := c.countBatches() - countBefore; count == 0 || count > maxRepeatedCount != losesKey {
			t.Errorf("%d batches followed the checkpoint, expected over %d only without the key", count, maxRepeatedCount)
		}
		servertest.Execute(t, client, "INSERT INTO patients SELECT 'other-' || name, code FROM patients ON CONFLICT (code) DO NOTHING")
		servertest.WaitUntilTrue(t, client, 0, "SELECT count(*) = $1 FROM patients", batchCount*batchRowCount)
		// The key is no range of a table, and does not keep its region.
		servertest.Execute(t, observer, "SELECT * FROM regionsql.ranges; DROP TABLE patients")
		servertest.Execute(t, observer, "SELECT regionsql.drop_region('eu-west')")
	})
}

func TestOnlyOwnersAndSuperusersManageAJob(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 4, func(t *testing.T, c *slowCluster) {
		client, owner, other := c.Connect(1), c.Connect(2), c.Connect(3)
		servertest.Execute(t, client, "CREATE ROLE ann; CREATE ROLE bob; GRANT ALL ON SCHEMA public TO ann; ALTER TABLE t OWNER TO ann")
		for connection, role := range map[*pgx.Conn]string{client: "ann", owner: "ann", other: "bob"} {
			servertest.Execute(t, connection, "SET ROLE "+role)
		}
		outcome := startStatement(client, createIndex)
		c.waitForJob(owner, time.Minute, "owner = 'ann' AND description = '"+createIndex+"'")
		id := servertest.QueryValue[int64](t, owner, "SELECT job_id "+selectJob)
		runCommand := func(connection *pgx.Conn, command string, id int64, expectedCode string) {
			t.Helper()
			expectCode(t, startStatement(connection, fmt.Sprintf("SELECT %s(%d)", command, id)), expectedCode)
		}
		servertest.WaitUntilTrue(t, other, 0, "SELECT count(*) = 0 FROM regionsql.jobs")
		for _, command := range []string{"regionsql.pause_job", "regionsql.resume_job", "regionsql.cancel_job"} {
			runCommand(other, command, id, pgerrcode.InsufficientPrivilege)
			runCommand(owner, command, -1, pgerrcode.UndefinedObject)
		}
		runCommand(owner, "regionsql.pause_job", id, "")
		time.Sleep(20 * time.Second)
		c.waitForJob(owner, 0, "state = 'paused' AND rows_per_second = 0")
		runCommand(c.Connect(3), "regionsql.resume_job", id, "")
		expectCode(t, outcome, "")
		runCommand(owner, "regionsql.cancel_job", id, pgerrcode.ObjectNotInPrerequisiteState)
		c.checkIndex(owner)
	})
}

func TestCancelledChangeLeavesNothingBehind(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 6, func(t *testing.T, c *slowCluster) {
		operator := c.Connect(2)
		for _, test := range []struct{ setting, cancellation, expectedCode string }{
			{"statement_timeout = '4s'", "SELECT %d", pgerrcode.QueryCanceled},
			{"statement_timeout = 0", "SELECT pg_cancel_backend(%d)", pgerrcode.QueryCanceled},
			{"statement_timeout = 0", "SELECT pg_terminate_backend(%d)", pgerrcode.AdminShutdown},
			{"statement_timeout = 0", "SELECT %d, regionsql.cancel_job(job_id) " + selectJob + " AND ended_at IS NULL", pgerrcode.QueryCanceled},
		} {
			client := c.Connect(3)
			servertest.Execute(t, client, "SET "+test.setting)
			outcome := startStatement(client, createIndex)
			time.Sleep(3 * time.Second)
			servertest.Execute(t, operator, fmt.Sprintf(test.cancellation, client.PgConn().PID()))
			expectCode(t, outcome, test.expectedCode)
			c.waitForJob(operator, 0, "state = 'cancelled' AND to_regclass('by_code') IS NULL")
			servertest.Execute(t, operator, "BEGIN; ALTER TABLE t ADD unused int; ROLLBACK")
		}
		const selectCollections = " FROM regionsql.jobs WHERE kind = 'garbage collection'"
		expectCode(t, startStatement(operator, "SELECT regionsql.cancel_job(job_id)"+selectCollections), pgerrcode.ObjectNotInPrerequisiteState)
		time.Sleep(75 * time.Second)
		servertest.WaitUntilTrue(t, operator, 0, "SELECT count(*) = 4 AND bool_and(state = 'succeeded')"+selectCollections)
		if entryCount := c.CountStoredRows(1, clusterid.GlobalGroup+1); entryCount != c.rowCount {
			t.Errorf("the store has %d entries, expected %d", entryCount, c.rowCount)
		}
	})
}

func TestCancellationHoldsWhileItsRollbackIsBlocked(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 2, func(t *testing.T, c *slowCluster) {
		client, locker, observer := c.Connect(1), c.Connect(2), c.Connect(3)
		servertest.Execute(t, client, "SET statement_timeout = '5s'")
		outcome := startStatement(client, createIndex)
		c.waitForJob(observer, time.Minute, "state = 'running'")
		servertest.Execute(t, locker, "BEGIN; SELECT FROM pg_class; CREATE TABLE other ()") // This locks the catalog.
		expectCode(t, outcome, pgerrcode.QueryCanceled)
		c.waitForJob(observer, 0, "state = 'rolling back'")
		servertest.Execute(t, locker, "COMMIT")
		c.waitForJob(observer, time.Minute, "state = 'cancelled' AND to_regclass('by_code') IS NULL")
	})
}

func TestShutdownOfTheGatewayLeavesTheOutcomeUnknown(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 6, func(t *testing.T, c *slowCluster) {
		observer, outcome := c.Connect(1), startStatement(c.Connect(3), createIndex)
		c.waitForJob(observer, time.Minute, "state = 'running'")
		testutil.RequireNoError(t, c.GetServer(3).Close())
		expectCode(t, outcome, pgerrcode.StatementCompletionUnknown)
		c.waitForJob(observer, time.Minute, "state = 'succeeded'")
	})
}

func TestDeadlockThroughTheClientOfAJobIsDetected(t *testing.T) {
	runOnSlowCluster(t, oneRegion, 3, func(t *testing.T, c *slowCluster) {
		client, locker := c.Connect(2), c.Connect(3)
		// The locker begins to wait before the job does, and then after it.
		for _, delay := range []time.Duration{0, 10 * time.Second} {
			servertest.Execute(t, client, "SET statement_timeout = '30s'; SELECT pg_advisory_lock(1)")
			outcome := startStatement(client, createIndex)
			time.Sleep(time.Second)
			servertest.Execute(t, locker, "BEGIN; LOCK t")
			time.Sleep(delay)
			locked := startStatement(locker, "SELECT pg_advisory_xact_lock(1); COMMIT")
			expectCode(t, outcome, pgerrcode.DeadlockDetected)
			servertest.Execute(t, client, "SELECT pg_advisory_unlock(1)")
			expectCode(t, locked, "")
		}
	})
}

func TestJobOfALostClientKeepsItsSession(t *testing.T) {
	runOnSlowCluster(t, servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1}, 4, func(t *testing.T, c *slowCluster) {
		client, observer := c.Connect(2), c.Connect(1)
		servertest.Execute(t, client, `CREATE SCHEMA app; ALTER TABLE t SET SCHEMA app;
			SET search_path = app; SET timezone = 'Asia/Tokyo'; SET app.maximum = 0`)
		// The driver would send a cancel request when its connection fails.
		client.PgConn().Frontend().Send(&pgproto3.Query{String: `ALTER TABLE t ADD origin text DEFAULT gateway_region(),
			ADD number serial, ADD added timestamptz DEFAULT '2024-01-01 09:00',
			ADD CHECK (code < current_setting('app.maximum')::int)`})
		testutil.RequireNoError(t, client.PgConn().Frontend().Flush())
		c.waitForJob(observer, time.Minute, "state = 'running'")
		testutil.RequireNoError(t, client.PgConn().Conn().Close())
		c.waitForJob(observer, time.Minute, "state = 'succeeded'")
		servertest.WaitUntilTrue(t, observer, 0, `SELECT count(DISTINCT number) = $1 FROM app.t
			WHERE origin = 'us-west' AND added = '2024-01-01 00:00+00'`, c.rowCount)
	})
}
