package integration

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const budgetedLimitBytes = 16 << 20

// runWithBudgets gives the nodes of one region the budgets of a memory limit of budgetedLimitBytes.
func runWithBudgets(t *testing.T, test func(*testing.T, *servertest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, servertest.Start(t, servertest.Options{
			Regions: []string{"east"}, NodesPerRegion: 3,
			Configure: func(_ clusterid.NodeID, config *server.Config) { config.MemoryLimitBytes = budgetedLimitBytes },
		}))
	})
}

func TestLargestLockOwnerIsRefusedFirst(t *testing.T) {
	runWithBudgets(t, func(t *testing.T, cluster *servertest.Cluster) {
		large, small := cluster.Connect(1), cluster.Connect(2)
		const lockRows = "SELECT FROM t WHERE id BETWEEN %d AND %d FOR UPDATE"
		servertest.Execute(t, large, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000)")
		// Each round needs the memory that the previous one has released.
		for range 3 {
			servertest.Execute(t, large, fmt.Sprintf("BEGIN; "+lockRows+"; SAVEPOINT locked", 1, 7000))
			if _, err := large.Exec(t.Context(), fmt.Sprintf(lockRows, 7001, 19000)); servertest.GetSQLState(err) != pgerrcode.OutOfMemory {
				t.Fatalf("locking 19,000 rows returned %v, expected 53200", err)
			}
			servertest.Execute(t, small, fmt.Sprintf(lockRows, 19001, 20000))
			servertest.Execute(t, large, "ROLLBACK TO locked; COMMIT")
		}
	})
}

func TestUnflushedVersionsStayWithinTheirBudget(t *testing.T) {
	runWithBudgets(t, func(t *testing.T, cluster *servertest.Cluster) {
		large, small := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, large, "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, ''), (2, '')")
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for i := range 80 {
				servertest.Execute(t, large, fmt.Sprintf("UPDATE t SET body = repeat('x', 200000) || %d WHERE id = 1", i))
			}
		})
		servertest.Execute(t, small, "SET statement_timeout = '500ms'")
		for i := range 50 {
			time.Sleep(100 * time.Millisecond)
			servertest.Execute(t, small, fmt.Sprintf("UPDATE t SET body = '%d' WHERE id = 2", i))
			// A follower may flush later than its leader, and then has up to twice as much.
			for _, node := range cluster.ListNodes() {
				if byteCount := cluster.GetServer(node).Feeds().Host.CountUnflushedBytes(); byteCount > budgetedLimitBytes/2 {
					t.Fatalf("node %d has %d unflushed bytes, expected at most half of %d", node, byteCount, budgetedLimitBytes)
				}
			}
		}
	})
}

func TestStreamsShareTheirReadAhead(t *testing.T) {
	runWithBudgets(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection, service := cluster.Connect(1), cluster.GetServer(1).Feeds()
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, body text)")
		start, err := service.Create(t.Context(), feed.Feed{Name: "test"})
		testutil.RequireNoError(t, err)
		servertest.Execute(t, connection, "INSERT INTO t SELECT i, repeat('x', 1000) FROM generate_series(1, 3000) i")
		time.Sleep(5 * time.Second)
		// readBatches returns the size of the largest batch of a new stream, which stays open.
		readBatches := func() (stream *feed.Stream, maxCount int) {
			stream = service.Open(feed.Options{After: start})
			for count := 0; count < 3000; time.Sleep(100 * time.Millisecond) {
				batch, err := stream.Next(t.Context())
				testutil.RequireNoError(t, err)
				count, maxCount = count+len(batch.Changes), max(maxCount, len(batch.Changes))
			}
			return stream, maxCount
		}
		first, countAlone := readBatches()
		second, countBeside := readBatches()
		first.Close()
		second.Close()
		third, countAfter := readBatches()
		third.Close()
		if countAlone > 1000 || countBeside >= countAlone || countAfter != countAlone {
			t.Errorf("batches have up to %d changes alone, %d beside another stream and %d after that", countAlone, countBeside, countAfter)
		}
	})
}

func TestExportedSnapshotsAreLimited(t *testing.T) {
	runWithBudgets(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		const export = "SELECT count(pg_export_snapshot()) FROM generate_series(1, %d)"
		if _, err := connection.Exec(t.Context(), fmt.Sprintf(export, 100_001)); servertest.GetSQLState(err) != pgerrcode.ProgramLimitExceeded {
			t.Errorf("got %v, expected 54000", err)
		}
		servertest.Execute(t, connection, fmt.Sprintf(export, 100_000))
	})
}

func TestDeletionOnAFullDiskInvalidatesItsFeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(1 << 40)
		disk.totalBytes.Store(1 << 40)
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"east"}, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) { disk.FS, config.FS = config.FS, disk },
		})
		connection, service := cluster.Connect(1), cluster.GetServer(1).Feeds()
		servertest.Execute(t, connection, "CREATE TABLE t AS SELECT repeat('x', 100000) AS body FROM generate_series(1, 200)")
		time.Sleep(10 * time.Second)
		start, err := service.Create(t.Context(), feed.Feed{Name: "test"})
		testutil.RequireNoError(t, err)
		servertest.Execute(t, connection, "DELETE FROM t")
		disk.freeBytes.Store(1 << 20)
		time.Sleep(10 * time.Second)
		invalid, err := service.Find(t.Context(), "test")
		if err != nil || !strings.Contains(invalid.InvalidReason, "no space") {
			t.Errorf("the feed is %+v with the error %v, expected one that is invalid for lack of space", invalid, err)
		}
		retainedBytes, _ := service.Host.CountRetainedBytes(start, 0)
		if unflushedBytes := service.Host.CountUnflushedBytes(); retainedBytes > 0 || unflushedBytes > 10<<10 {
			t.Errorf("the node retains %d bytes and has %d unflushed ones, expected a flushed deletion", retainedBytes, unflushedBytes)
		}
	})
}

// runWithSmallTransactions is runWithBudgets for limitBytes, in which a transaction of over 256 KiB is a bulk one.
func runWithSmallTransactions(t *testing.T, limitBytes int64, test func(*testing.T, *servertest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, servertest.Start(t, servertest.Options{Regions: []string{"east"}, Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.MemoryLimitBytes, config.TransactionMemoryBytes = limitBytes, 256<<10
		}}))
	})
}

func TestSteadyWritesStarveNoBulkTransaction(t *testing.T) {
	runWithSmallTransactions(t, budgetedLimitBytes, func(t *testing.T, cluster *servertest.Cluster) {
		steady, bulk := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, steady, "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (0, '')")
		var isDone atomic.Bool
		var writer sync.WaitGroup
		defer writer.Wait()
		defer isDone.Store(true)
		writer.Go(func() {
			for i := 0; !isDone.Load(); i++ {
				servertest.Execute(t, steady, "UPDATE t SET body = repeat('x', 15000) || $1::int WHERE id = 0", i)
				time.Sleep(16 * time.Millisecond)
			}
		})
		time.Sleep(10 * time.Second)
		servertest.Execute(t, bulk, "SET statement_timeout = '30s'")
		servertest.Execute(t, bulk, "INSERT INTO t SELECT generate_series(1, 10000), 'small'")
	})
}

func TestLoadLocksSpansOnceItsKeysExceedTheirBudget(t *testing.T) {
	runWithSmallTransactions(t, 64<<20, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)")
		leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT min(leader_node_id) FROM regionsql.ranges")
		servertest.Execute(t, cluster.Connect(leader%3+1), "INSERT INTO t SELECT i, i::bigint * 7919 % 3600011 FROM generate_series(1, 500000) i")
	})
}
