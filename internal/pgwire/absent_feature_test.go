package pgwire_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/pgwire/pgwiretest"
)

func TestValidStatementsDoNotFailAsMistakes(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	for _, step := range []struct{ statement, expectedCode string }{
		{"CREATE TABLE logins (token text PRIMARY KEY) WITH (OIDS = FALSE, fillfactor = 90)", ""},
		{"CREATE TABLE copies WITH (oids = off) AS SELECT 1 AS id", ""},
		{"CREATE TABLE others (id int) WITH (oids)", "0A000"},
		{"CREATE ROLE analyst", ""},
		{"GRANT pg_read_all_data TO analyst", "0A000"},
		{"GRANT pg_unknown TO analyst", "42704"},
		{"SELECT pid, wait_event_type FROM pg_stat_activity", "0A000"},
		{"SELECT a.backend_xid FROM pg_stat_activity a JOIN logins ON true", "0A000"},
		{"SELECT wait_event FROM logins", "42703"},
	} {
		_, err := connection.Exec(t.Context(), step.statement)
		code := ""
		if failure, isFailure := errors.AsType[*pgconn.PgError](err); isFailure {
			code = failure.Code
		}
		if code != step.expectedCode || code == "" && err != nil {
			t.Errorf("%s: %v, expected SQLSTATE %q", step.statement, err, step.expectedCode)
		}
	}
}
