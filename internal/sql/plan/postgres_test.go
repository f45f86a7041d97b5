//go:build external

package plan_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/sql/types"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/postgres"
)

// TestSemanticsOnPostgres checks the expected output of TestSemantics, and records it with -rewrite.
func TestSemanticsOnPostgres(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{})
	testutil.RequireNoError(t, err)
	defer server.Stop()
	connection, err := pgconn.Connect(t.Context(), server.URL)
	testutil.RequireNoError(t, err)
	defer connection.Close(t.Context())
	datadriven.Walk(t, "testdata/semantics", func(t *testing.T, path string) {
		testutil.RequireNoError(t, connection.Exec(t.Context(), "DROP SCHEMA public CASCADE; CREATE SCHEMA public;"+readScript(t, "company.sql")).Close())
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			var output result
			reader := connection.ExecParams(t.Context(), data.Input, nil, nil, nil, nil)
			for _, field := range reader.FieldDescriptions() {
				output.header = append(output.header, formatColumn(field.Name, types.Type{OID: field.DataTypeOID, Modifier: field.TypeModifier}))
			}
			for reader.NextRow() {
				output.addRow(reader.Values())
			}
			_, err := reader.Close()
			if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
				return "error " + serverError.Code
			}
			testutil.RequireNoError(t, err)
			return output.format(data.HasArg("ordered"))
		})
	})
}
