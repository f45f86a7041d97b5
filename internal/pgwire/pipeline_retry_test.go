package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func formatExecution(text string) string { return "Parse _ " + text + " | Bind _ _ | Execute _ | " }

// The Parse after the lock moves the snapshot, and finds that the first query's row has changed.
func TestConflictInParseIsReplayed(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, client, rival *pgx.Conn) {
		servertest.Execute(t, rival, "BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE t SET v = 1")
		committed := startStatement(t, rival, "SELECT pg_sleep(1); COMMIT")
		response := exchangeMessages(t, client, formatExecution("SELECT v FROM t WHERE k = 1")+
			formatExecution("SELECT pg_advisory_xact_lock(1)")+formatExecution("UPDATE t SET v = v + 1")+"Sync")
		if !strings.HasPrefix(response, `ParseComplete | BindComplete | ["1"]`) || strings.Contains(response, "ERROR") {
			t.Errorf("got %s, expected the rival's value and no error", response)
		}
		expectCode(t, <-committed, success)
		expectInteger(t, client, "SELECT sum(v) FROM t", 4)
	})
}

func TestLongPipelineAndCopyAreReplayed(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, client, _ *pgx.Conn) {
		failCommits(store.Store, 1, "40001")
		expectResponse(t, client, `COPY t FROM STDIN; UPDATE t SET v = 0 | CopyData "3\t3\n" | CopyDone`,
			"CopyInResponse | COPY 1 | UPDATE 3 | Ready I")
		var batch pgx.Batch
		batch.Queue("UPDATE t SET v = v + 1")
		for range 5000 {
			batch.Queue("SELECT 1")
		}
		failCommits(store.Store, 1, "40001")
		expectCode(t, client.SendBatch(t.Context(), &batch).Close(), success)
		expectInteger(t, client, "SELECT sum(v) FROM t", 3)
	})
}

// The request for the data of COPY delivers the query's result, so the server cannot replay it.
func TestConflictAfterAQueryAndACopyStoresNoRow(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, client, _ *pgx.Conn) {
		failCommits(store.Store, 1, "40001")
		response := exchangeMessages(t, client, `SELECT v FROM t WHERE k = 1; COPY t FROM STDIN; UPDATE t SET v = 9 | CopyData "3\t3\n" | CopyDone`)
		if !strings.HasSuffix(response, "ERROR 40001 | Ready I") {
			t.Errorf("got %s, expected 40001", response)
		}
		expectInteger(t, client, "SELECT count(*) FROM t WHERE k = 3 OR v = 9", 0)
	})
}

// The retry fails at the first statement, so the client takes the later messages for skipped.
func TestFailedReplayUndoesLaterParseAndClose(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, client, rival *pgx.Conn) {
		expectResponse(t, client, "Parse earlier SELECT 1 | Sync", "ParseComplete | Ready I")
		store.failScanAfter(t, rival, "UPDATE t SET v = 1 WHERE k = 1", errInjectedConflict)
		expectResponse(t, client, formatExecution("SELECT 1 / (1 - v) FROM t WHERE k = 1")+
			"Close S earlier | Parse later TABLE t | Bind _ later | Execute _ | Sync",
			"ParseComplete | BindComplete | ERROR 22012 | Ready I")
		expectResponse(t, client, "Parse later SELECT 1 | Bind _ earlier | Sync", "ParseComplete | BindComplete | Ready I")
	})
}

func TestFailedReplayRestoresTheUnnamedStatement(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, client, rival *pgx.Conn) {
		store.failScanAfter(t, rival, "UPDATE t SET v = 1 WHERE k = 1", errInjectedConflict)
		expectResponse(t, client, formatExecution("SELECT 1 / (1 - v) FROM t WHERE k = 1")+formatExecution("DELETE FROM t")+"Sync",
			"ParseComplete | BindComplete | ERROR 22012 | Ready I")
		expectResponse(t, client, "Bind _ _ | Execute _ | Sync", "BindComplete | ERROR 22012 | Ready I")
	})
}
