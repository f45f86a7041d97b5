package pgwire_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// executeWithoutSync sends Parse, Bind and Execute, and reads the expected responses.
func executeWithoutSync(t *testing.T, connection *pgx.Conn, query string, expected ...string) {
	t.Helper()
	testutil.RequireNoError(t, connection.PgConn().Conn().SetReadDeadline(time.Now().Add(time.Minute)))
	frontend := connection.PgConn().Frontend()
	for _, text := range []string{"Parse _ " + query, "Bind _ _", "Execute _"} {
		frontend.Send(parseMessage(text))
	}
	testutil.RequireNoError(t, frontend.Flush())
	for _, response := range expected {
		message, err := frontend.Receive()
		if err != nil || !strings.HasPrefix(formatMessage(message), response) {
			t.Fatalf("%s: received %v and error %v, expected %s", query, message, err, response)
		}
	}
}

func TestExecuteRunsWithoutSyncOrFlush(t *testing.T) {
	t.Parallel()
	node := pgwiretest.Start(t, pgwiretest.Options{UsesTCP: true})
	connection, observer := node.Connect(t), node.Connect(t)
	servertest.Execute(t, connection, "CREATE TABLE t (k int PRIMARY KEY)")

	executeWithoutSync(t, connection, "COPY t FROM STDIN", "ParseComplete", "BindComplete", "CopyInResponse")
	expectResponse(t, connection, `CopyData "1\n" | CopyDone | Sync`, "COPY 1 | Ready I")

	executeWithoutSync(t, connection, "INSERT INTO t VALUES (1)", "ParseComplete", "BindComplete", "ERROR 23505")
	expectResponse(t, connection, "Sync", "Ready I")

	servertest.Execute(t, connection, "BEGIN; INSERT INTO t VALUES (2)")
	executeWithoutSync(t, connection, "COMMIT")
	servertest.WaitUntilTrue(t, observer, time.Minute, "SELECT count(*) = 2 FROM t")
	expectResponse(t, connection, "Sync", "ParseComplete | BindComplete | COMMIT | Ready I")

	// An implicit transaction still ends only at Sync.
	executeWithoutSync(t, connection, "INSERT INTO t SELECT 3 FROM pg_advisory_lock(7)")
	servertest.WaitUntilTrue(t, observer, time.Minute, "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory'")
	exchangeMessages(t, connection, "Parse _ malformed | Sync")
	expectResponse(t, observer, "DELETE FROM t", "DELETE 2 | Ready I")
}
