package calls

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/sql/types"
)

// outcome is what a client observes of a query. Error messages are shown, but not compared.
type outcome struct{ result, message string }

func runQuery(t testing.TB, connection *pgconn.PgConn, query string) outcome {
	results, err := connection.Exec(t.Context(), query).ReadAll()
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return outcome{"error " + failure.Code, failure.Message}
	}
	if err != nil {
		t.Fatalf("%s: %v", query, err)
	}
	last := results[len(results)-1]
	var parts []string
	for _, field := range last.FieldDescriptions {
		columnType, isBuiltIn := types.FromOID(field.DataTypeOID)
		if isBuiltIn && !columnType.Is(types.Hstore) && !columnType.Element().Is(types.Hstore) { // PostgreSQL has no fixed OID for it.
			parts = append(parts, columnType.Name())
		}
	}
	for _, row := range last.Rows {
		for _, value := range row {
			if value == nil {
				parts = append(parts, "NULL")
			} else {
				parts = append(parts, quote(string(value)))
			}
		}
	}
	return outcome{result: strings.Join(parts, " ")}
}

func createTypes(t testing.TB, connection *pgconn.PgConn) {
	if err := connection.Exec(t.Context(), setupStatement).Close(); err != nil {
		t.Fatal(err)
	}
}

func startEngine(t *testing.T) *pgconn.PgConn {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t).PgConn()
	createTypes(t, connection)
	return connection
}

// Each line of testdata/*.txt is a query, resultSeparator, and PostgreSQL's result.
// newlineSymbol stands for a line feed in either.
const (
	resultSeparator = " ==> "
	newlineSymbol   = "␤"
)

// checkRecordedResults compares the results of connection with the recorded ones, or rewrites those.
func checkRecordedResults(t *testing.T, connection *pgconn.PgConn, rewrite bool) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no recorded results: %v", err)
	}
	for _, path := range paths {
		var rewritten []byte
		for line := range strings.Lines(readFile(t, path)) {
			line = strings.ReplaceAll(strings.TrimSuffix(line, "\n"), newlineSymbol, "\n")
			query, expected, _ := strings.Cut(line, resultSeparator)
			actual := runQuery(t, connection, query)
			rewritten = append(rewritten, formatCase(query, actual)...)
			if actual.result != expected && !rewrite {
				t.Errorf("%s\n  expected: %.300s\n  actual:   %.300s %s",
					query, expected, actual.result, actual.message)
			}
		}
		if rewrite {
			if err := os.WriteFile(path, rewritten, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func formatCase(query string, expected outcome) string {
	return strings.ReplaceAll(query+resultSeparator+expected.result, "\n", newlineSymbol) + "\n"
}

func TestCallsReturnRecordedResults(t *testing.T) { checkRecordedResults(t, startEngine(t), false) }
