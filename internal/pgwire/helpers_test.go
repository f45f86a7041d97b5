package pgwire_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
)

func startNode(t testing.TB, store kv.Store) *pgwiretest.Node {
	return pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store, NodeID: clusterid.NodeID(store.LocalRegion())}})
}

// createCounters creates the table t with the rows (1, 0) and (2, 0).
func createCounters(t testing.TB, connection *pgx.Conn) {
	servertest.Execute(t, connection, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
}

// success is the SQLSTATE that getCode gives no error.
const success = "00000"

func getCode(err error) string {
	if err == nil {
		return success
	}
	if sqlError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlError.Code
	}
	return fmt.Sprint(err)
}

func expectCode(t *testing.T, err error, expected string) {
	t.Helper()
	if getCode(err) != expected {
		t.Fatalf("got %v, expected SQLSTATE %s", err, expected)
	}
}

// expectResponse runs one line in the format of TestScripts.
func expectResponse(t *testing.T, connection *pgx.Conn, line, expected string) {
	t.Helper()
	if actual := exchangeMessages(t, connection, line); actual != expected {
		t.Errorf("%s\ngot      %s\nexpected %s", line, actual, expected)
	}
}

// startStatement runs text in the background.
func startStatement(t *testing.T, connection *pgx.Conn, text string) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := connection.Exec(t.Context(), text)
		done <- err
	}()
	return done
}

// receiveError returns the next error that arrives on an idle connection.
func receiveError(t *testing.T, connection *pgx.Conn) error {
	_, err := connection.PgConn().ReceiveMessage(t.Context())
	return err
}
