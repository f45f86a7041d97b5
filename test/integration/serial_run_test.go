package integration

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const insertSerialOrder = "INSERT INTO orders DEFAULT VALUES"

func expectLocalInsert(t *testing.T, connection *pgx.Conn) {
	t.Helper()
	time.Sleep(time.Second) // Earlier global commits settle.
	startTime := time.Now()
	servertest.Execute(t, connection, insertSerialOrder)
	if elapsed := time.Since(startTime); elapsed > maxLocalLatency {
		t.Errorf("the insert took %v, expected at most %v", elapsed, maxLocalLatency)
	}
}

// The explicit key makes each block write the serial record by itself, after it has read it.
func TestInsertLearnsNoLockOnTheSerialRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		loser, winner := cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, loser, conventionalSchema)
		for round := range 3 {
			servertest.Execute(t, winner, fmt.Sprintf("SELECT setval('orders_id_seq', %d)", (1+round)*1000))
			servertest.Execute(t, loser, "BEGIN; INSERT INTO orders (id) VALUES (0)")
			servertest.Execute(t, loser, insertSerialOrder)
			servertest.Execute(t, winner, "BEGIN;"+insertSerialOrder+"; ROLLBACK")
			_, err := loser.Exec(t.Context(), "COMMIT")
			if servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
				t.Errorf("COMMIT of round %d returned %v, expected 40001", round, err)
			}
			expectLocalInsert(t, loser)
		}
	})
}

// The first attempt of the slow insert conflicts with the new record, and the second reuses its draw.
func TestDrawFromBeforeSetvalStartsNoRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		slow, other := cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, slow, conventionalSchema)
		servertest.Execute(t, slow, insertSerialOrder)
		result := make(chan error, 1)
		go func() {
			_, err := slow.Exec(t.Context(), insertSerialOrder+"; SELECT pg_sleep(10)")
			result <- err
		}()
		time.Sleep(time.Second)
		servertest.Execute(t, other, "SELECT setval('orders_id_seq', 1000)")
		servertest.Execute(t, other, insertSerialOrder)
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		expectLocalInsert(t, other)
	})
}

const createSerialOrders = "CREATE TABLE orders (id serial PRIMARY KEY, region text DEFAULT gateway_region())" + byRowLocality

func TestFirstDrawOfAnEmptyTableNeedsNoOtherRegion(t *testing.T) {
	for name, statements := range map[string][]string{
		"new":          {createSerialOrders},
		"in a block":   {"BEGIN", createSerialOrders, "COMMIT"},
		"after setval": {createSerialOrders, "SELECT setval('orders_id_seq', 1000)"},
		"truncated":    {createSerialOrders, insertSerialOrder, "TRUNCATE orders RESTART IDENTITY"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(2)
				for _, statement := range statements {
					servertest.Execute(t, connection, statement)
				}
				cluster.Isolate(3)
				time.Sleep(5 * time.Second)
				expectSQLState(t, connection, "first insert during a partition", insertSerialOrder, "")
			})
		})
	}
}

func TestS23FirstDrawFindsAnExplicitKey(t *testing.T) {
	const insertExplicitKey = "INSERT INTO orders VALUES (1, 'eu-west')"
	for name, statements := range map[string][]string{
		"committed":              {createSerialOrders, insertExplicitKey},
		"in the creating block":  {"BEGIN", createSerialOrders, insertExplicitKey, "COMMIT"},
		"uncommitted":            {"BEGIN", createSerialOrders, insertExplicitKey},
		"in a truncating block":  {createSerialOrders, "BEGIN", "TRUNCATE orders", insertExplicitKey, "COMMIT"},
		"truncation rolled back": {createSerialOrders, insertExplicitKey, "BEGIN", "TRUNCATE orders", "ROLLBACK"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(2)
				for _, statement := range statements {
					servertest.Execute(t, connection, statement)
				}
				expectSQLState(t, connection, "first draw", insertSerialOrder, pgerrcode.UniqueViolation)
			})
		})
	}
}

func TestS23FirstDrawRacesWithAnExplicitKey(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		drawer, other := cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, drawer, createSerialOrders)
		for delay := time.Duration(0); delay < 2*time.Second; delay += 50 * time.Millisecond {
			servertest.Execute(t, drawer, "TRUNCATE orders RESTART IDENTITY")
			servertest.Execute(t, other, "BEGIN; INSERT INTO orders VALUES (1, 'eu-west')")
			result := make(chan error, 1)
			go func() {
				time.Sleep(delay)
				_, err := other.Exec(t.Context(), "COMMIT")
				result <- err
			}()
			time.Sleep(500 * time.Millisecond)
			_, drawErr := drawer.Exec(t.Context(), insertSerialOrder)
			if commitErr := <-result; (drawErr == nil) == (commitErr == nil) {
				t.Errorf("delay %v: the draw returned %v and the commit %v, expected one success", delay, drawErr, commitErr)
			}
		}
	})
}

const insertExplicitOrder = "INSERT INTO orders (id) VALUES ($1)"

func TestExplicitKeysDoNotStarveTheFirstDraw(t *testing.T) {
	const maxFirstDrawLatency = 6 * time.Second
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		drawer := cluster.Connect(1)
		servertest.Execute(t, drawer, createSerialOrders)
		servertest.Execute(t, drawer, "SET unavailable_timeout = '2s'; SET statement_timeout = '12s'")
		var writers sync.WaitGroup
		var isStopped atomic.Bool
		defer writers.Wait()
		defer isStopped.Store(true)
		for index := range 6 {
			writer := cluster.Connect(cluster.ListNodes()[index%3])
			writers.Go(func() {
				for key := 1_000_000 + index; !isStopped.Load(); key += 10 {
					if _, err := writer.Exec(t.Context(), insertExplicitOrder, key); err != nil {
						t.Errorf("the insert of key %d failed: %v", key, err)
						return
					}
				}
			})
		}
		for round := range 3 {
			time.Sleep(2 * time.Second)
			servertest.Execute(t, drawer, "SELECT setval('orders_id_seq', $1)", 1+1000*round)
			startTime := time.Now()
			servertest.Execute(t, drawer, insertSerialOrder)
			if elapsed := time.Since(startTime); elapsed > maxFirstDrawLatency {
				t.Errorf("the first draw of round %d took %v, expected at most %v", round, elapsed, maxFirstDrawLatency)
			}
		}
	})
}

// commitIncompleteRecord starts a run at firstKey in a block, each attempt of which overlaps an explicit key of other.
// The third attempt skips the scan, and so commits. It returns the next value of the sequence, whose increment is 100.
func commitIncompleteRecord(t *testing.T, drawer, other *pgx.Conn, firstKey int) (nextKey int) {
	t.Helper()
	servertest.Execute(t, drawer, "SELECT setval('orders_id_seq', $1, false)", firstKey)
	for attempt, code := range []string{pgerrcode.SerializationFailure, pgerrcode.SerializationFailure, ""} {
		servertest.Execute(t, drawer, "BEGIN")
		servertest.Execute(t, drawer, insertExplicitOrder, -firstKey)
		nextKey = servertest.QueryValue[int](t, drawer, insertSerialOrder+" RETURNING id + 100")
		servertest.Execute(t, other, insertExplicitOrder, firstKey-1000+attempt)
		expectSQLState(t, drawer, fmt.Sprint("attempt ", attempt), "COMMIT", code)
	}
	return nextKey
}

func TestS23IncompleteRecordMissesNoKey(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		drawer, other := cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, drawer, createSerialOrders+"; ALTER SEQUENCE orders_id_seq INCREMENT 100")
		// No record covers these keys. The three attempts of commitIncompleteRecord draw the values before them.
		servertest.Execute(t, other, "INSERT INTO orders (id) VALUES (10300), (10400)")
		firstKey := 10000
		commitIncompleteRecord(t, drawer, other, firstKey)
		// A block that has read the record does not complete it.
		servertest.Execute(t, drawer, "BEGIN; INSERT INTO orders (id) VALUES (0)")
		expectSQLState(t, drawer, "draw under the incomplete record", insertSerialOrder, pgerrcode.UniqueViolation)
		servertest.Execute(t, drawer, "ROLLBACK")
		expectSQLState(t, drawer, "draw that completes the record", insertSerialOrder, pgerrcode.UniqueViolation)
		expectLocalInsert(t, drawer)

		for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
			firstKey += 10000
			explicitKey := commitIncompleteRecord(t, drawer, other, firstKey) + 100
			result := make(chan error, 1)
			go func() {
				time.Sleep(delay)
				_, err := other.Exec(t.Context(), insertExplicitOrder, explicitKey)
				result <- err
			}()
			time.Sleep(500 * time.Millisecond)
			servertest.Execute(t, drawer, insertSerialOrder)
			if err := <-result; err != nil {
				t.Fatalf("delay %v: the insert of key %d failed: %v", delay, explicitKey, err)
			}
			expectSQLState(t, drawer, fmt.Sprint("draw of a concurrent key, delay ", delay), insertSerialOrder, pgerrcode.UniqueViolation)
		}
	})
}
