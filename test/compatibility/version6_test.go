package compatibility

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"path"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterversion"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// readFormatVersion returns the format version of the fixture's data directories.
func readFormatVersion(t *testing.T, fixture *zip.Reader) clusterversion.Version {
	membership, err := fs.ReadFile(fixture, path.Join(servertest.GetHost(1), servertest.DataDirectory, "membership"))
	testutil.RequireNoError(t, err)
	return clusterversion.Version(membership[0])
}

const receiptJobSource = " FROM regionsql.jobs WHERE kind = 'row expiry' AND description LIKE '%.receipts in %' AND ended_at IS NULL"

// setUpVersion6State completes setup.sql.
func setUpVersion6State(t *testing.T, cluster *servertest.Cluster) {
	connection := cluster.Connect(1)
	servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(*) = 1"+receiptJobSource)
	for _, statement := range []string{
		"SELECT regionsql.pause_job(job_id)" + receiptJobSource,
		"INSERT INTO receipts VALUES ('epoch')",
		"DROP FUNCTION initcap(int)",
		// The slots skip the first key encoding, and keep the second.
		"ALTER TABLE tickets ALTER id TYPE numeric(10, 0)",
		"SET replication_slot_shard = '1/2'; SELECT pg_create_logical_replication_slot('shard_1', 'test_decoding')",
		"UPDATE tickets SET state = 'open'",
		"ALTER TABLE tickets ALTER id TYPE text",
		"CREATE DATABASE publisher",
	} {
		servertest.Execute(t, connection, statement)
	}

	config := connection.Config()
	config.Database = "publisher"
	publisher, err := pgx.ConnectConfig(t.Context(), config)
	testutil.RequireNoError(t, err)
	servertest.Execute(t, publisher, `CREATE TABLE order_lines (order_id int PRIMARY KEY); INSERT INTO order_lines VALUES (1);
		CREATE PUBLICATION lines FOR ALL TABLES`)
	testutil.RequireNoError(t, publisher.Close(t.Context()))
	servertest.Execute(t, connection, fmt.Sprintf(
		"CREATE SUBSCRIPTION lines CONNECTION 'host=%s user=root password=%s dbname=publisher sslmode=disable' PUBLICATION lines",
		servertest.GetHost(1), servertest.RootPassword))
	servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT region = 'us-east' FROM order_lines")
	servertest.Execute(t, connection, "ALTER SUBSCRIPTION lines DISABLE")
}

// loggedVersion6Changes differ from their net change, so a slot needs their operation records.
const loggedVersion6Changes = "UPDATE tickets SET state = 'paid'; UPDATE tickets SET state = 'used'"

// checkVersion6Slots checks the replication slots, which only the data directories have.
func checkVersion6Slots(t *testing.T, connection *pgx.Conn) {
	for _, query := range []string{
		"SELECT count(*) = 20 FROM pg_logical_slot_peek_changes('changes', NULL, NULL) WHERE data LIKE '%tickets: UPDATE:%paid%'",
		// The shard has the same keys before and after the rewrite.
		`SELECT count(*) BETWEEN 1 AND 19 AND bool_and(update_count = 3) FROM (
			SELECT count(*) AS update_count FROM pg_logical_slot_peek_changes('shard_1', NULL, NULL)
			WHERE data LIKE '%tickets: UPDATE:%' GROUP BY substring(data FROM '\d+')) counts`,
	} {
		servertest.WaitUntilTrue(t, connection, 0, query)
	}
}

func checkVersion6Contents(t *testing.T, cluster *servertest.Cluster) {
	connection := cluster.Connect(2)
	servertest.Execute(t, connection, `ALTER TYPE mood RENAME TO former_mood; CREATE TYPE mood AS ENUM ();
		ALTER TABLE events SET (ttl = '1 year')`)
	servertest.Execute(t, connection, "INSERT INTO orders VALUES (1, 'us-west')")
	time.Sleep(time.Minute) // Row expiry runs.
	for _, query := range []string{
		"SELECT relpersistence = 'u' AND EXISTS (TABLE sessions) FROM pg_class WHERE relname = 'sessions'",
		"SELECT type::text = 'former_mood' FROM mood_type",
		"SELECT array_agg(day) = '{1965-01-01}' FROM events",
		"SELECT array_agg(state) = '{paused}' AND EXISTS (TABLE receipts)" + receiptJobSource,
		"SELECT count(*) = 20 AND sum(id::int) = 210 AND bool_and(state = 'used') FROM tickets",
		"SELECT region = 'us-west' FROM order_lines",
		"SELECT NOT subenabled FROM pg_subscription WHERE subname = 'lines'",
	} {
		servertest.WaitUntilTrue(t, connection, 0, query)
	}
}
