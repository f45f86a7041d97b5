package integration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

const (
	decrementStock = "UPDATE stock SET n = n - 1 WHERE id = 1 AND n >= 1"
	refillStock    = "INSERT INTO stock VALUES (1, 1000000) ON CONFLICT (id) DO UPDATE SET n = 1000000"
)

// runSingleRegionTest runs test with one connection to each of three nodes, after the statements of schema.
func runSingleRegionTest(t *testing.T, schema string, test func(*testing.T, []*pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		connections := []*pgx.Conn{c.Connect(1), c.Connect(2), c.Connect(3)}
		servertest.Execute(t, connections[0], schema)
		test(t, connections)
	})
}

// decrementInBlock commits a block with decrementStock, and returns that statement's row count.
func decrementInBlock(t *testing.T, connection *pgx.Conn, isPipelined bool) (rowCount int64) {
	t.Helper()
	batch := new(pgx.Batch)
	if isPipelined {
		batch.Queue("BEGIN")
	} else {
		servertest.Execute(t, connection, "BEGIN")
	}
	batch.Queue(decrementStock).Fn = func(results pgx.BatchResults) error {
		tag, err := results.Exec()
		rowCount = tag.RowsAffected()
		return err
	}
	if err := connection.SendBatch(t.Context(), batch).Close(); err != nil {
		t.Fatal(err)
	}
	servertest.Execute(t, connection, "COMMIT")
	return rowCount
}

// trainDeferral refills the row, and runs decrementStock until connection's gateway defers it or is the row's leader.
func trainDeferral(t *testing.T, connection *pgx.Conn) (isDeferred bool) {
	t.Helper()
	servertest.Execute(t, connection, refillStock)
	for range 2 * kv.MinPredictorHits {
		decrementInBlock(t, connection, false)
		time.Sleep(5 * time.Millisecond)
	}
	// A follower refuses the row until its closed timestamp has passed the last commit.
	for attempt := 0; attempt < 50 && !isDeferred; attempt++ {
		time.Sleep(time.Duration(attempt) * time.Millisecond)
		servertest.Execute(t, connection, "BEGIN")
		startedAt := time.Now()
		servertest.Execute(t, connection, decrementStock)
		isDeferred = time.Since(startedAt) == 0
		servertest.Execute(t, connection, "ROLLBACK")
	}
	return isDeferred
}

func TestGuardedDecrementSeesEveryAcknowledgedCommit(t *testing.T) {
	runSingleRegionTest(t, "CREATE TABLE stock (id int PRIMARY KEY, n int)", func(t *testing.T, connections []*pgx.Conn) {
		for index, buyer := range connections {
			if !trainDeferral(t, buyer) {
				t.Fatalf("the decrement on node %d made a call to another node, expected none", index+1)
			}
			writer := connections[(index+1)%len(connections)]
			for statement, remainingCount := range map[string]int64{
				"UPDATE stock SET n = 0 WHERE id = 1":           0,
				"DELETE FROM stock WHERE id = 1":                0,
				"UPDATE stock SET n = 2 WHERE id = 1":           2,
				"UPDATE stock SET n = n - 999997 WHERE id = 1":  3,
				"UPDATE stock SET n = n - 1000000 WHERE id = 1": 0,
			} {
				for _, isPipelined := range []bool{false, true} {
					servertest.Execute(t, writer, refillStock)
					for range 20 { // The follower keeps its lease.
						servertest.Execute(t, buyer, "SELECT n FROM stock WHERE id = 1")
						time.Sleep(5 * time.Millisecond)
					}
					servertest.Execute(t, writer, statement)
					for attempt := range remainingCount + 1 {
						expected := min(remainingCount-attempt, 1)
						if rowCount := decrementInBlock(t, buyer, isPipelined); rowCount != expected {
							t.Fatalf("decrement %d after %q changed %d rows, expected %d", attempt, statement, rowCount, expected)
						}
					}
				}
			}
		}
	})
}

func TestPlainScanThatBlocksUsuallyDeleteTakesNoLock(t *testing.T) {
	const schema, scanCart = "CREATE TABLE cart (id int, line int, PRIMARY KEY (id, line))", "SELECT line FROM cart WHERE id = 1"
	runSingleRegionTest(t, schema, func(t *testing.T, connections []*pgx.Conn) {
		shopper, other := connections[0], connections[1]
		for range 2 * kv.MinPredictorHits {
			for _, statement := range []string{"INSERT INTO cart VALUES (1, 1)", "BEGIN", scanCart, "DELETE FROM cart WHERE id = 1", "COMMIT"} {
				servertest.Execute(t, shopper, statement)
			}
		}
		for _, statement := range []string{"INSERT INTO cart VALUES (1, 1)", "BEGIN", scanCart} {
			servertest.Execute(t, shopper, statement)
		}
		servertest.Execute(t, other, "SET lock_timeout = '100ms'")
		for _, policy := range []string{"NOWAIT", "SKIP LOCKED"} {
			if line := servertest.QueryValue[int](t, other, fmt.Sprint(scanCart, " FOR UPDATE ", policy)); line != 1 {
				t.Errorf("%s returned line %d, expected 1", policy, line)
			}
		}
		servertest.Execute(t, other, "DELETE FROM cart WHERE id = 1")
		servertest.Execute(t, shopper, "COMMIT")
	})
}
