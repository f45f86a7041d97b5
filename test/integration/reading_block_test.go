package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestReadingBlockSurvivesChangesInSeveralRegions(t *testing.T) {
	runWithHotRow(t, "", 100, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		const whereRemote = " WHERE region = 'us-west' AND sku = 1"
		reader, west := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, west, "INSERT INTO stock VALUES ('us-west', 1, 1, 100)")
		servertest.Execute(t, home, "SET lock_timeout = '1s'")
		readBothRows := func(changesRemoteRow bool) (available int, err error) {
			time.Sleep(time.Second)
			defer servertest.Execute(t, reader, "ROLLBACK")
			servertest.Execute(t, reader, "BEGIN; SELECT available FROM stock"+whereFirstSKU)
			servertest.Execute(t, home, reserveWithoutGuard)
			if changesRemoteRow {
				time.Sleep(time.Millisecond)
				servertest.Execute(t, west, "UPDATE stock SET available = available - 1"+whereRemote)
			}
			err = reader.QueryRow(t.Context(), "SELECT available FROM stock"+whereRemote).Scan(&available)
			return available, err
		}
		if available, err := readBothRows(false); available != 100 || err != nil {
			t.Errorf("after a change of the first row: got %d units and error %v, expected 100", available, err)
		}
		// For all that the reader knows, only the second change was acknowledged before it began.
		if _, err := readBothRows(true); servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
			t.Errorf("after changes of both rows: got error %v, expected 40001", err)
		}
		if available, err := readBothRows(true); available != 99 || err != nil {
			t.Errorf("in the retry: got %d units and error %v, expected 99", available, err)
		}
	})
}
