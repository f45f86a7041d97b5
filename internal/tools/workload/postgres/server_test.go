//go:build external

package postgres

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
)

func TestCommitIsAcknowledgedByStandbyAndStopDeletesData(t *testing.T) {
	server, err := Start(t.Context(), Config{StandbyCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Stop()
	connection, err := pgx.Connect(t.Context(), server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close(t.Context())
	if _, err := connection.Exec(t.Context(), "CREATE TABLE example (id int)"); err != nil {
		t.Fatal(err)
	}
	var state string
	err = connection.QueryRow(t.Context(), "SELECT sync_state FROM pg_stat_replication WHERE state = 'streaming'").Scan(&state)
	if err != nil || state != "quorum" {
		t.Errorf("sync_state = %q, error %v; expected quorum", state, err)
	}
	if err := server.Stop(); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(server.directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat of the data directory after Stop returned %v, expected ErrNotExist", err)
	}
}
