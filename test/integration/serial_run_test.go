package integration

import (
	"fmt"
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
