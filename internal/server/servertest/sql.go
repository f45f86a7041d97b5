package servertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Execute runs statements that must succeed.
func Execute(t testing.TB, connection *pgx.Conn, statements string, arguments ...any) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), statements, arguments...); err != nil {
		t.Fatalf("%s: %v", statements, err)
	}
}

// QueryValue returns the single value of a query that must succeed.
func QueryValue[T any](t testing.TB, connection *pgx.Conn, query string, arguments ...any) (value T) {
	t.Helper()
	if err := connection.QueryRow(t.Context(), query, arguments...).Scan(&value); err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	return value
}

// WaitUntilTrue fails the test unless query returns true within timeout, which may be zero.
func WaitUntilTrue(t testing.TB, connection *pgx.Conn, timeout time.Duration, query string, arguments ...any) {
	t.Helper()
	WaitUntil(t, timeout, func() error {
		var isTrue bool
		if err := connection.QueryRow(t.Context(), query, arguments...).Scan(&isTrue); err != nil || !isTrue {
			return fmt.Errorf("%s with %v returned %t and the error %v", query, arguments, isTrue, err)
		}
		return nil
	})
}

// CopyIn runs a COPY FROM STDIN statement with input. It replaces PgConn.CopyFrom, which can wait for the response on a
// mutex. Such a wait stops virtual time, so the response never arrives.
func CopyIn(ctx context.Context, connection *pgconn.PgConn, input io.Reader, statement string) (tag pgconn.CommandTag, err error) {
	results, frontend := connection.Exec(ctx, statement), connection.Frontend()
	var lastMessage pgproto3.FrontendMessage = &pgproto3.CopyDone{}
	if _, err := io.Copy(copyDataWriter{frontend}, input); err != nil {
		lastMessage = &pgproto3.CopyFail{Message: err.Error()}
	}
	frontend.Send(lastMessage)
	flushErr := frontend.Flush()
	for results.NextResult() {
		tag, _ = results.ResultReader().Close() // results.Close returns the error again.
	}
	return tag, cmp.Or(results.Close(), flushErr)
}

type copyDataWriter struct{ frontend *pgproto3.Frontend }

func (w copyDataWriter) Write(data []byte) (int, error) {
	w.frontend.Send(&pgproto3.CopyData{Data: data})
	return len(data), w.frontend.Flush()
}

// GetSQLState returns the SQLSTATE of err, or "" if the server did not send err.
func GetSQLState(err error) string {
	if sqlError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sqlError.Code
	}
	return ""
}
