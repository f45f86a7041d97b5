package pgwire_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestRetryDoesNotObserveItsLaterSetval(t *testing.T) {
	for _, read := range []string{
		"INSERT INTO t SELECT 3, last_value FROM s",
		"INSERT INTO t SELECT 3, last_value FROM pg_sequences",
		`SAVEPOINT a; ALTER SEQUENCE s INCREMENT 2; SELECT nextval('s'); ROLLBACK TO a;
			INSERT INTO t VALUES (3, currval('s') - 2)`,
	} {
		t.Run(read, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, _ *pgx.Conn) {
				servertest.Execute(t, first, "SELECT setval('s', 5)")
				time.AfterFunc(time.Millisecond, func() { store.failScan(1, func() error { return errInjectedConflict }) })
				servertest.Execute(t, first, "BEGIN; "+read+"; SELECT setval('s', 1000); SELECT pg_sleep(0.01); TABLE t; COMMIT")
				expectInteger(t, first, "SELECT v FROM t WHERE k = 3", 5)
				expectInteger(t, first, "SELECT nextval('s')", 1001)
			})
		})
	}
}

func TestRetryReplacesTheValueOfSetval(t *testing.T) {
	const update = "UPDATE t SET v = 1 WHERE k = 1"
	for _, test := range []struct {
		name, calls, concurrent string
		expected                int64
	}{
		{"higher", "setval('s', 1000 + v)", update, 1001},
		{"lower", "setval('s', 1000 - v)", update, 999},
		{"relative", "setval('s', (SELECT last_value FROM s) + 100 + v)", update, 102},
		{"above a concurrent draw", "setval('s', 1000 + 1000 * v)", "SELECT nextval('s'); " + update, 2000},
		{"above its own draw", "setval('s', 1000 + 1000 * v), nextval('s')", update, 2001},
		{"within its own block", "setval('s', 1000 + v), nextval('s')", update, 1002},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
				store.failScanAfter(t, second, test.concurrent, errInjectedConflict)
				servertest.Execute(t, first, "SELECT "+test.calls+" FROM t WHERE k = 1; TABLE t")
				expectInteger(t, first, "SELECT currval('s')", test.expected)
				expectInteger(t, second, "SELECT nextval('s')", test.expected+1)
			})
		})
	}
}

func TestRetryDoesNotReuseAConcurrentDrawOfItsBlock(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
		store.failScanAfter(t, second, "SELECT nextval('s'); UPDATE t SET v = 1 WHERE k = 1", errInjectedConflict)
		query := "SELECT setval('s', 1000 + v), nextval('s') FROM t WHERE k = 1; TABLE t"
		expectCode(t, <-startStatement(t, first, query), "40001")
	})
}

func TestRetryDoesNotExtendARangeOverConcurrentDraws(t *testing.T) {
	for _, start := range []string{"(SELECT last_value FROM s)", "nextval('s')", "setval('s', 5)"} {
		t.Run(start, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
				store.failScanAfter(t, second, "SELECT nextval('s'); UPDATE t SET v = 1 WHERE k = 1", errInjectedConflict)
				query := "SELECT setval('s', " + start + " + 1000 + 1000 * v) FROM t WHERE k = 1; TABLE t"
				expectCode(t, <-startStatement(t, first, query), "40001")
			})
		})
	}
}
