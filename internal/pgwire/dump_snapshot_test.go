package pgwire_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const beginDump = `SET application_name = pg_dump; BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
	SELECT count(*) FROM pg_class`

func TestDumpKeepsItsSnapshotAfterWaitingForAMigration(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, dumper, migrator *pgx.Conn) {
		for _, statement := range []string{"LOCK t IN ACCESS SHARE MODE", "TABLE t"} {
			servertest.Execute(t, migrator, "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 v")
			servertest.Execute(t, migrator, "BEGIN; LOCK t; ALTER TABLE t ALTER v TYPE text; UPDATE t SET v = 2")
			servertest.Execute(t, dumper, beginDump)
			done := startWaiting(t, dumper, statement)
			servertest.Execute(t, migrator, "COMMIT")
			testutil.RequireNoError(t, <-done)
			expectValue(t, dumper, "TABLE t", 1)
			servertest.Execute(t, dumper, "COMMIT")
		}
	})
}

func TestDumpReadsRowsOfAMigrationThatCommitsAsItBegins(t *testing.T) {
	runOnTwoNodes(t, func(t *testing.T, dumper, migrator *pgx.Conn) {
		servertest.Execute(t, migrator, "CREATE TABLE t AS SELECT 1 v; CREATE TABLE u ()")
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			done := startStatement(t, migrator, "TRUNCATE u; UPDATE t SET v = v + 1")
			time.Sleep(delay)
			servertest.Execute(t, dumper, beginDump)
			testutil.RequireNoError(t, <-done)
			servertest.Execute(t, dumper, "TABLE t; COMMIT")
		}
	})
}
