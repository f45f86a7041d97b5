package server_test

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
