//go:build external

package builtin_test

import (
	"errors"
	"flag"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/tools/workload/postgres"
)

var rewrite = flag.Bool("rewrite", false, "record PostgreSQL's results in testdata/*.txt")

func TestRecordedResultsEqualPostgreSQL(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	config, err := pgconn.ParseConfig(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	connect := func() *pgconn.PgConn {
		connection, err := pgconn.ConnectConfig(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		return connection
	}
	const createDatabase = "CREATE DATABASE unicode TEMPLATE template0 ENCODING UTF8 LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'"
	if err := connect().Exec(t.Context(), createDatabase).Close(); err != nil {
		t.Fatal(err)
	}
	config.Database = "unicode"
	connection := connect()
	checkExpressions(t, *rewrite, func(expression string) string {
		result := connection.ExecParams(t.Context(), "SELECT "+expression, nil, nil, nil, nil).Read()
		if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
			return "error " + failure.Code
		}
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return formatResult(result.FieldDescriptions[0].DataTypeOID, result.Rows[0][0])
	})
}
