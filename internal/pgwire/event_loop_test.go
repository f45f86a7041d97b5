package pgwire_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/pgwire/pgwiretest"
)

// A node on TCP has one worker, so each of these statements would stop all others if it kept that.
func TestLongStatementsLeaveTheEventLoopAndCanBeCancelled(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{UsesTCP: true})
	observer := node.Connect(t)
	if _, err := observer.Exec(t.Context(), "SELECT pg_advisory_lock(1)"); err != nil {
		t.Fatal(err)
	}
	var clients sync.WaitGroup
	var connections []*pgconn.PgConn
	for _, statement := range []string{
		"SELECT pg_sleep(3600)",
		"SELECT pg_advisory_lock(1)",
		"SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0",
	} {
		connection := node.Connect(t).PgConn()
		connections = append(connections, connection)
		clients.Go(func() {
			err := connection.Exec(t.Context(), statement).Close()
			if failure, _ := errors.AsType[*pgconn.PgError](err); failure == nil || failure.Code != pgerrcode.QueryCanceled {
				t.Errorf("%s: error %v, expected a cancellation", statement, err)
			}
		})
	}
	for activeCount := 0; activeCount <= len(connections); time.Sleep(10 * time.Millisecond) {
		row := observer.QueryRow(t.Context(), "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'")
		if err := row.Scan(&activeCount); err != nil {
			t.Fatal(err)
		}
	}
	for _, connection := range connections {
		if err := connection.CancelRequest(t.Context()); err != nil {
			t.Error(err)
		}
	}
	clients.Wait()
}
