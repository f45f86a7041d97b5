//go:build external

package pgwire_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/tools/workload/postgres"
)

// TestScriptsMatchPostgreSQL checks the expected output of the scripts, and writes it with -rewrite.
func TestScriptsMatchPostgreSQL(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	datadriven.Walk(t, "testdata/scripts/postgres", func(t *testing.T, path string) {
		connection, err := pgx.Connect(t.Context(), server.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close(t.Context())
		exchangeMessages(t, connection, "DROP SCHEMA public CASCADE; CREATE SCHEMA public")
		runScript(t, path, connection)
	})
}

func TestTableLockConflictsMatchPostgreSQL(t *testing.T) {
	server, err := postgres.Start(t.Context(), postgres.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	var connections [2]*pgx.Conn
	for i := range connections {
		connections[i], err = pgx.Connect(t.Context(), server.URL)
		if err != nil {
			t.Fatal(err)
		}
		defer connections[i].Close(t.Context())
	}
	checkTableLockConflicts(t, connections[0], connections[1])
}
