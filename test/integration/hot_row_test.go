package integration

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const (
	createHotRow = `CREATE TABLE stock (region text, sku int, warehouse int, available int CHECK (available >= 0),
			note text, updated_at timestamptz, PRIMARY KEY (region, sku))
			WITH (locality = 'regional_by_row', region_column = 'region');
		CREATE TABLE orders (region text, id uuid DEFAULT gen_random_uuid(), sku int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region');`
	createInStockIndex  = "CREATE INDEX ON stock (warehouse) WHERE available > 0"
	reserveWithoutGuard = "UPDATE stock SET available = available - 1" + whereFirstSKU
	reserveWithTime     = "UPDATE stock SET available = available - 1, updated_at = now()" + whereFirstSKU +
		" AND available >= 1"
)

// runWithHotRow runs test with a stock row of unitCount units in us-east, and a connection to that region.
func runWithHotRow(t *testing.T, setup string, unitCount int, test func(*testing.T, *servertest.Cluster, *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home := cluster.Connect(1)
		servertest.Execute(t, home, createHotRow+setup)
		servertest.Execute(t, home, "INSERT INTO stock VALUES ('us-east', 1, 1, $1)", unitCount)
		test(t, cluster, home)
	})
}

// buyRemotely runs one checkout for each of buyerCount buyers in the other regions, all at once.
func buyRemotely(t *testing.T, cluster *servertest.Cluster, buyerCount int, reserve string) (int64, time.Duration) {
	var soldCount atomic.Int64
	var buyers sync.WaitGroup
	start := make(chan struct{})
	for i := range buyerCount {
		region := cluster.Regions[1+i%2]
		buyer := cluster.Connect(cluster.ListNodes(region)[0])
		buyers.Go(func() {
			<-start
			tag, err := buyer.Exec(t.Context(), "BEGIN; "+reserve)
			if err == nil && tag.RowsAffected() == 1 {
				_, err = buyer.Exec(t.Context(), fmt.Sprintf("INSERT INTO orders VALUES ('%s'); COMMIT", region))
				soldCount.Add(1)
			}
			if err != nil && servertest.GetSQLState(err) != pgerrcode.CheckViolation {
				t.Error(err)
			}
		})
	}
	startedAt := time.Now()
	close(start)
	buyers.Wait()
	return soldCount.Load(), time.Since(startedAt)
}

// The buyers that get no unit leave their transactions open, so none of them may hold a lock.
func TestSellOutAnswersEveryRemoteBuyer(t *testing.T) {
	for name, shape := range map[string]struct {
		setup, reserve string
		unitCount      int
	}{
		"guard":               {"", reserveFirstSKU, 10},
		"check":               {"", "SAVEPOINT s; " + reserveWithoutGuard, 10},
		"assignment":          {"", reserveWithTime, 10},
		"separate update":     {"", reserveWithoutGuard + "; " + setFirstSKUNote, 10},
		"partial index":       {createInStockIndex, reserveFirstSKU, 10},
		"index and check":     {createInStockIndex, reserveWithoutGuard, 10},
		"returning":           {"", reserveFirstSKU + " RETURNING available", 1},
		"returning and check": {"", reserveWithoutGuard + " RETURNING available", 1},
	} {
		t.Run(name, func(t *testing.T) {
			unitCount := shape.unitCount
			runWithHotRow(t, shape.setup, unitCount, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
				const maxDuration = 1500 * time.Millisecond
				soldCount, elapsed := buyRemotely(t, cluster, 60, "SET LOCAL lock_timeout = '5s'; "+shape.reserve)
				if soldCount != int64(unitCount) || elapsed > maxDuration {
					t.Errorf("sold %d units in %v, expected %d within %v", soldCount, elapsed, unitCount, maxDuration)
				}
				servertest.WaitUntilTrue(t, home, 0,
					"SELECT count(*) = 0 FROM stock WHERE warehouse = 1 AND available > 0")
			})
		})
	}
}

func TestAssignmentsSurviveRestartsInCommitOrder(t *testing.T) {
	runWithHotRow(t, "", 10, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		const reserve = "UPDATE stock SET available = available - 1, note = '%s'" + whereFirstSKU
		remote := cluster.Connect(2)
		servertest.Execute(t, remote, fmt.Sprintf("BEGIN; "+reserve+"; "+reserve, "first", "last"))
		servertest.Execute(t, home, fmt.Sprintf(reserve, "granted later, committed earlier"))
		servertest.Execute(t, remote, "COMMIT")
		// The first restart replays the log, and the second follows a flush.
		for _, delay := range []time.Duration{0, 10 * time.Second, 0} {
			for _, node := range cluster.ListNodes() {
				servertest.WaitUntilTrue(t, cluster.Connect(node), 0,
					"SELECT note = 'last' AND available = 7 FROM stock")
			}
			time.Sleep(delay)
			cluster.Restart(cluster.ListNodes()...)
			cluster.WaitUntilReady(cluster.ListNodes()...)
		}
	})
}

func TestAssignmentConflictsWithAReadOfItsColumn(t *testing.T) {
	runWithHotRow(t, "", 10, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, "BEGIN; SELECT updated_at FROM stock"+whereFirstSKU)
		servertest.Execute(t, home, reserveWithTime)
		expectSerializationFailure(t, reader, "INSERT INTO orders VALUES ('us-east'); COMMIT")
	})
}

// The second update waits until the leader drops the first one's hold, which could then empty the row.
func TestThresholdOfADroppedHoldIsValidated(t *testing.T) {
	runWithHotRow(t, createInStockIndex, 2, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		first := cluster.Connect(1)
		servertest.Execute(t, first, "BEGIN; "+reserveFirstSKU)
		servertest.Execute(t, home, reserveFirstSKU)
		expectSerializationFailure(t, first, "COMMIT")
	})
}

func TestForUpdateOfOtherColumnsDoesNotWaitForHolds(t *testing.T) {
	const lockWarehouse = "SELECT warehouse FROM stock" + whereFirstSKU + " FOR UPDATE"
	runWithHotRow(t, "SET lock_timeout = '1s'", 10, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		expectLockWait := func(statement string) {
			t.Helper()
			if _, err := home.Exec(t.Context(), statement); servertest.GetSQLState(err) != pgerrcode.LockNotAvailable {
				t.Errorf("%s returned %v, expected a lock timeout", statement, err)
			}
		}
		for _, node := range cluster.ListNodes("us-east", "eu-west") {
			buyer, locker := cluster.Connect(1), cluster.Connect(node)
			servertest.Execute(t, buyer, "UPDATE stock SET available = 10")
			servertest.Execute(t, buyer, "BEGIN; "+reserveFirstSKU)
			expectLockWait("SELECT available FROM stock" + whereFirstSKU + " FOR UPDATE")
			servertest.Execute(t, locker, "SET lock_timeout = '1s'; BEGIN; "+lockWarehouse)
			expectLockWait(lockWarehouse)
			servertest.Execute(t, buyer, "COMMIT")
			servertest.Execute(t, home, reserveFirstSKU)
			expectLockWait(setFirstSKUNote)
			servertest.Execute(t, locker, "UPDATE stock SET warehouse = available"+whereFirstSKU)
			servertest.Execute(t, locker, "COMMIT")
			servertest.WaitUntilTrue(t, home, 0, "SELECT warehouse = 8 AND available = 8 FROM stock")
		}
	})
}

// An open transaction has a hold on the row throughout, so an exclusive lock would time out.
func TestSingleStatementsReturnEachValueOnceWithoutALock(t *testing.T) {
	const buyerCount = 30
	runWithHotRow(t, "", 100, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		servertest.Execute(t, home, "BEGIN; "+reserveFirstSKU)
		values := make([]int, buyerCount)
		var buyers sync.WaitGroup
		start := make(chan struct{})
		for i := range buyerCount {
			buyer := cluster.Connect(cluster.ListNodes()[i%3])
			servertest.Execute(t, buyer, "SET lock_timeout = '1s'")
			reserve := []string{reserveFirstSKU, reserveWithTime}[i%2] + " RETURNING available"
			buyers.Go(func() {
				<-start
				if err := buyer.QueryRow(t.Context(), reserve).Scan(&values[i]); err != nil {
					t.Error(err)
				}
			})
		}
		close(start)
		buyers.Wait()
		slices.Sort(values)
		for i, value := range values {
			if value != 100-buyerCount+i {
				t.Fatalf("got the values %v, expected each from %d to 99", values, 100-buyerCount)
			}
		}
	})
}
