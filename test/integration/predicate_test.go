package integration

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// The tables are in the region of localNode.
const (
	localNode  clusterid.NodeID = 1
	remoteNode clusterid.NodeID = 2

	createSales = `CREATE TABLE sales (id int PRIMARY KEY, day int, units int, returns int, note text);
		CREATE TABLE totals (total bigint)`
	resetSales = "DELETE FROM sales; INSERT INTO sales VALUES (1, 1, 5, 0), (2, 2, 5, 0)"
	// sumSales matches only the first row.
	sumSales    = "SELECT sum(units) FROM sales WHERE day = 1 OR units > 7 OR units = 6 AND returns = 1"
	insertTotal = "INSERT INTO totals VALUES (0)"
)

var salesChanges = []struct {
	statement  string
	isConflict bool
}{
	{"INSERT INTO sales VALUES (3, 2, 5, 0)", false},
	{"INSERT INTO sales VALUES (3, 1, 5, 0)", true},
	{"DELETE FROM sales WHERE id = 2", false},
	{"DELETE FROM sales WHERE id = 1", true},
	{"UPDATE sales SET day = 3 WHERE id = 2", false},
	{"UPDATE sales SET day = 1 WHERE id = 2", true},
	{"UPDATE sales SET day = 2 WHERE id = 1", true},
	{"UPDATE sales SET note = 'unread' WHERE id = 1", false},
	{"UPDATE sales SET units = units + 2 WHERE id = 2", false},
	{"UPDATE sales SET units = units + 3 WHERE id = 2", true},
	{"UPDATE sales SET units = units + 1, day = 1 WHERE id = 2", true},
	{"UPDATE sales SET units = units - 1 WHERE id = 1", true},
}

// beginScan returns a new connection in a block that has scanned and written. A distinct label keeps the scan from
// learning to lock.
func beginScan(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, label int) *pgx.Conn {
	scanner := cluster.Connect(node)
	query := strings.Replace(sumSales, " FROM", fmt.Sprintf(" AS sum%d FROM", label), 1)
	servertest.Execute(t, scanner, "BEGIN;"+query+";"+insertTotal)
	return scanner
}

func getConflictCode(isConflict bool) string { return map[bool]string{true: "40001"}[isConflict] }

func TestS30ScanConflictsOnlyWithMatchingRows(t *testing.T) {
	for _, test := range []struct {
		name, locality string
		node           clusterid.NodeID
		pause          time.Duration
	}{
		{"local", "regional", localNode, 0},
		{"remote", "regional", remoteNode, 0},
		{"global", "global", localNode, 0},
		{"flushed", "regional", localNode, 4 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				writer := cluster.Connect(localNode)
				servertest.Execute(t, writer, strings.Replace(createSales, ");", ") WITH (locality = '"+test.locality+"');", 1))
				for i, change := range salesChanges {
					servertest.Execute(t, writer, resetSales)
					scanner := beginScan(t, cluster, test.node, i)
					servertest.Execute(t, writer, change.statement)
					time.Sleep(test.pause)
					expectSQLState(t, scanner, change.statement, "COMMIT", getConflictCode(change.isConflict))
				}
			})
		})
	}
}

// executeDuringCommit returns the latency of work, which starts while remote is prepared in the region of localNode.
func executeDuringCommit(t *testing.T, remote *pgx.Conn, work func()) time.Duration {
	var commit sync.WaitGroup
	defer commit.Wait()
	commit.Go(func() { expectSQLState(t, remote, "the remote transaction", "COMMIT", "") })
	time.Sleep(60 * time.Millisecond)
	start := time.Now()
	work()
	return time.Since(start)
}

func TestS30LockedScanDelaysOnlyMatchingWrites(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer := cluster.Connect(localNode)
		servertest.Execute(t, writer, createSales)
		expectDelay := func(label int, statement string, isDelayed bool) {
			scanner := beginScan(t, cluster, remoteNode, label)
			latency := executeDuringCommit(t, scanner, func() { servertest.Execute(t, writer, statement) })
			if latency > maxLocalLatency != isDelayed {
				t.Errorf("%s took %v during the commit of a scan; expected a delay: %t", statement, latency, isDelayed)
			}
		}
		for i, change := range salesChanges {
			servertest.Execute(t, writer, resetSales)
			expectDelay(i, change.statement, change.isConflict)
		}
		// The row matches only if both holds commit.
		holder := cluster.Connect(localNode)
		servertest.Execute(t, writer, resetSales)
		servertest.Execute(t, holder, "BEGIN; UPDATE sales SET returns = returns + 1 WHERE id = 2")
		expectDelay(len(salesChanges), "UPDATE sales SET units = units + 1 WHERE id = 2", true)
	})
}

func TestS30ScanWaitsOnlyForMatchingPendingWrites(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		admin, writer := cluster.Connect(localNode), cluster.Connect(remoteNode)
		servertest.Execute(t, admin, createSales)
		for i, change := range salesChanges {
			servertest.Execute(t, admin, resetSales)
			scanner := beginScan(t, cluster, localNode, i)
			servertest.Execute(t, writer, "BEGIN;"+change.statement)
			// A local transaction precedes a hold (S16).
			isConflict := change.isConflict && !strings.Contains(change.statement, "units = units")
			latency := executeDuringCommit(t, writer, func() {
				expectSQLState(t, scanner, change.statement, "COMMIT", getConflictCode(isConflict))
			})
			if latency > maxLocalLatency && !isConflict {
				t.Errorf("the commit of a scan took %v during that of %s", latency, change.statement)
			}
		}
	})
}

// A reader on a slower clock could otherwise see the scanner's commit without the update that preceded it.
func TestS30ScanWaitsUntilAChangeOutOfItsFilterIsSettled(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer, scanner := cluster.Connect(remoteNode), cluster.Connect(localNode)
		servertest.Execute(t, scanner, createSales)
		servertest.Execute(t, scanner, resetSales)
		servertest.Execute(t, writer, "BEGIN; UPDATE sales SET day = 2 WHERE id = 1")
		executeDuringCommit(t, writer, func() {
			for servertest.QueryValue[int](t, scanner, "SELECT day FROM sales WHERE id = 1") == 1 {
				time.Sleep(time.Millisecond)
			}
			start := time.Now()
			servertest.Execute(t, scanner, "INSERT INTO totals "+sumSales)
			if latency := time.Since(start); latency < maxLocalLatency {
				t.Errorf("the scan committed %v after the update took effect, expected a wait for the clock bound", latency)
			}
		})
	})
}

// The hold and the exclusive lock together have the mode that the replacement asks for.
func TestS30ReplacementAfterAHoldWaitsForALockedScan(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer := cluster.Connect(remoteNode)
		servertest.Execute(t, writer, createSales)
		servertest.Execute(t, writer, resetSales)
		// After two failures the scan locks as it reads.
		for range 2 {
			scanner := beginScan(t, cluster, localNode, 0)
			servertest.Execute(t, writer, "UPDATE sales SET units = units - 1 WHERE id = 1")
			expectSerializationFailure(t, scanner, "COMMIT")
		}
		servertest.Execute(t, writer, `BEGIN; SET LOCAL lock_timeout = '1s';
			UPDATE sales SET units = units + 1 WHERE id = 2; UPDATE sales SET units = units * 2 WHERE id = 2`)
		scanner := beginScan(t, cluster, localNode, 0)
		expectSQLState(t, writer, "the new row matches", "COMMIT", "55P03")
		servertest.Execute(t, scanner, "COMMIT")
	})
}

func TestS30FilterSeesTheOwnDeltaOfItsTransaction(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer, scanner := cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, writer, createSales)
		servertest.Execute(t, writer, resetSales)
		servertest.Execute(t, scanner, "BEGIN; UPDATE sales SET units = units + 3 WHERE id = 2;"+sumSales)
		servertest.Execute(t, writer, "UPDATE sales SET units = units - 1 WHERE id = 2")
		expectSQLState(t, scanner, "neither stored version matches", "COMMIT", "40001")
	})
}

func TestS30FilterFollowsSettings(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer, scanner := cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, writer, createSales)
		servertest.Execute(t, writer, resetSales)
		servertest.Execute(t, scanner, `BEGIN; SET LOCAL app.day = 1;
			SELECT units, set_config('app.day', '2', true) FROM sales WHERE day = current_setting('app.day')::int;`+insertTotal)
		servertest.Execute(t, writer, "UPDATE sales SET units = 0 WHERE id = 2")
		expectSQLState(t, scanner, "the second row matches the second setting", "COMMIT", "40001")
	})
}

// A check is divided into slices, of which only one has the matching row.
func TestS30ManyChangedRowsAreAllChecked(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		writer := cluster.Connect(localNode)
		servertest.Execute(t, writer, createSales)
		for i, matchingID := range []int{0, 3, 130, 131, 132, 9000} {
			servertest.Execute(t, writer, "TRUNCATE sales")
			scanner := beginScan(t, cluster, localNode, i)
			servertest.Execute(t, writer, "INSERT INTO sales SELECT id, 2 - (id = $1)::int FROM generate_series(3, 9000) id", matchingID)
			expectSQLState(t, scanner, fmt.Sprint("matching row ", matchingID), "COMMIT", getConflictCode(matchingID != 0))
		}
	})
}

// startLocalWriter repeats statement, with a new number in place of each #, until stop is called.
func startLocalWriter(t *testing.T, cluster *servertest.Cluster, statement string) (stop func()) {
	connection := cluster.Connect(localNode)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for number := 1; ctx.Err() == nil; number++ {
			start := time.Now()
			for part := range strings.SplitSeq(strings.ReplaceAll(statement, "#", fmt.Sprint(number)), ";") {
				if _, err := connection.Exec(t.Context(), part); err != nil || time.Since(start) > maxLocalLatency {
					t.Errorf("%s returned %v after %v, expected no error and no delay", part, err, time.Since(start))
					return
				}
			}
			time.Sleep(25 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		writer.Wait()
	}
}

func TestLongScanCommitsBesideInserts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 300 * time.Millisecond})
		admin, scanner := cluster.Connect(localNode), cluster.Connect(remoteNode)
		servertest.Execute(t, admin, strings.Replace(createSales, ");", ") WITH (read_replicas = 0);", 1))
		// Each row fills a page, which takes a round trip.
		const rowCount = 14
		for id := range rowCount {
			servertest.Execute(t, admin, "INSERT INTO sales VALUES (-$1::int, 1, 1, 0, repeat('x', 1 << 20))", id)
		}
		defer startLocalWriter(t, cluster, "INSERT INTO sales VALUES (#, 2, 1, 0)")()
		for _, pause := range []time.Duration{0, 4 * time.Second} {
			servertest.Execute(t, scanner, "BEGIN; INSERT INTO totals "+sumSales)
			time.Sleep(pause)
			start := time.Now()
			servertest.Execute(t, scanner, "COMMIT")
			if latency := time.Since(start); pause == 0 && latency > 3*time.Second {
				t.Errorf("the commit directly after the scan took %v, expected that it reads no row again", latency)
			}
		}
		if total := servertest.QueryValue[int](t, admin, "SELECT sum(total)::int FROM totals"); total != 2*rowCount {
			t.Errorf("the totals add up to %d, expected %d", total, 2*rowCount)
		}
	})
}
