package pgwire_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

func TestRestartDoesNotReuseDrawsOfCursor(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, first, _ *pgx.Conn) {
		servertest.Execute(t, first, `BEGIN;
			DECLARE c CURSOR FOR SELECT nextval('s'), repeat('x', 100) FROM generate_series(1, 3000); FETCH c`)
		store.failScan(1, func() error { return kv.ErrRestartStatement })
		expectInteger(t, first, "INSERT INTO t SELECT 3, nextval('s') FROM t LIMIT 1 RETURNING v", 2)
		servertest.Execute(t, first, "FETCH c")
		expectInteger(t, first, "SELECT currval('s')", 3)
	})
}

func TestCurrvalEndsWithRolledBackSequence(t *testing.T) {
	const create = "CREATE SEQUENCE undone START 500; SELECT nextval('undone'); "
	for _, statements := range []string{
		create + "SELECT 1 / 0",
		"BEGIN; " + create + "ROLLBACK",
		"BEGIN; SAVEPOINT a; " + create + "ROLLBACK TO a",
	} {
		runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, _ *pgx.Conn) {
			servertest.Execute(t, first, "SELECT nextval('s')")
			<-startStatement(t, first, statements)
			servertest.Execute(t, first, "CREATE SEQUENCE unused")
			expectInteger(t, first, "SELECT currval('s')", 1)
			expectCode(t, <-startStatement(t, first, "SELECT currval('unused')"), "55000")
		})
	}
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, _ *pgx.Conn) {
		servertest.Execute(t, first,
			"BEGIN; "+create+"SAVEPOINT a; DROP SEQUENCE undone; SAVEPOINT b; ROLLBACK TO b; ROLLBACK TO a")
		expectInteger(t, first, "SELECT currval('undone')", 500)
	})
}
