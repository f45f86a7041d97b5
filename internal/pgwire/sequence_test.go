package pgwire_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// runSequenceTest gives body two connections to a node that has the table t and the sequence s.
func runSequenceTest(t *testing.T, body func(t *testing.T, store *faultyStore, first, second *pgx.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: kvtest.NewStore()}
		node := startNode(t, store)
		first := node.Connect(t)
		createCounters(t, first)
		servertest.Execute(t, first, "CREATE SEQUENCE s; TABLE t")
		body(t, store, first, node.Connect(t))
	})
}

func expectInteger(t *testing.T, connection *pgx.Conn, query string, expected int64) {
	t.Helper()
	if actual := servertest.QueryValue[int64](t, connection, query); actual != expected {
		t.Errorf("%s returned %d, expected %d", query, actual, expected)
	}
}

// failScanAfter makes the next scan run statement on connection, and then fail with err.
func (s *faultyStore) failScanAfter(t *testing.T, connection *pgx.Conn, statement string, err error) {
	s.failScan(1, func() error {
		servertest.Execute(t, connection, statement)
		return err
	})
}

var errInjectedConflict = pgerror.New("40001", "injected")

func TestRetryDrawsAgainFromARestartedSequence(t *testing.T) {
	for _, test := range []struct{ name, own, concurrent string }{
		{"own restart", "ALTER SEQUENCE s RESTART", "SELECT 1"},
		{"own creation", "DROP SEQUENCE s; CREATE SEQUENCE s", "SELECT 1"},
		{"concurrent restart", "SELECT 1", "ALTER SEQUENCE s RESTART"},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
				// The delay spares the scans that load the changed schema.
				time.AfterFunc(time.Millisecond, func() { store.failScanAfter(t, second, test.concurrent, errInjectedConflict) })
				servertest.Execute(t, first, test.own+"; INSERT INTO t VALUES (3, nextval('s')); SELECT pg_sleep(0.01); TABLE t")
				expectInteger(t, first, "SELECT v FROM t WHERE k = 3", 1)
				expectInteger(t, second, "SELECT nextval('s')", 2)
			})
		})
	}
}

func TestRetryDoesNotRepeatSetval(t *testing.T) {
	const drawAndUpdate = "SELECT nextval('s'); UPDATE t SET v = 1 WHERE k = 1"
	for _, test := range []struct {
		name, query, expectedCode string
		conflict                  error
	}{
		{"replay", "SELECT setval('s', 1000); TABLE t", success, errInjectedConflict},
		{"restart", "SELECT setval('s', 1000) UNION ALL SELECT k FROM t", success, kv.ErrRestartStatement},
		{"reused draw", "SELECT setval('s', nextval('s') + 999); TABLE t", success, errInjectedConflict},
		{"other value", "SELECT setval('s', 1000 - v) FROM t WHERE k = 1; TABLE t", "40001", errInjectedConflict},
		{"omitted", "SELECT setval('s', 1000) FROM t WHERE k = 1 AND v = 0; DELETE FROM t", "40001", errInjectedConflict},
		{"omitted in a block", "BEGIN; SELECT setval('s', 1000) FROM t WHERE k = 1 AND v = 0; TABLE t", "40001", errInjectedConflict},
		{"new earlier draw", "SELECT nextval('s') FROM t WHERE k = 1 AND v = 1; SELECT setval('s', 1000); TABLE t", "40001", errInjectedConflict},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
				store.failScanAfter(t, second, drawAndUpdate, test.conflict)
				expectCode(t, <-startStatement(t, first, test.query), test.expectedCode)
				expectInteger(t, second, "SELECT nextval('s')", 1002)
				expectInteger(t, second, "SELECT count(*) FROM t", 2)
			})
		})
	}
}

func TestRetryRepeatsSetvalOfItsOwnSequence(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, store *faultyStore, first, second *pgx.Conn) {
		time.AfterFunc(time.Millisecond, func() { store.failScan(1, func() error { return errInjectedConflict }) })
		servertest.Execute(t, first, "CREATE SEQUENCE own; SELECT setval('own', 1000); SELECT pg_sleep(0.01); TABLE t")
		expectInteger(t, second, "SELECT nextval('own')", 1001)
	})
}

// Each statement has an effect that a rollback does not undo, and that a retry could not repeat.
func TestLastingEffectsEndRetries(t *testing.T) {
	for _, statement := range []string{
		"SELECT pg_advisory_lock(2)", "SELECT pg_try_advisory_lock(2)", "SELECT pg_advisory_unlock(1)",
		"SELECT pg_advisory_unlock_all()", "PREPARE other AS SELECT 1", "DEALLOCATE one", "DEALLOCATE ALL",
		"DECLARE other CURSOR FOR SELECT 1", "FETCH held", "MOVE held", "CLOSE held", "CLOSE ALL", "DISCARD SEQUENCES",
	} {
		t.Run(statement, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, store *faultyStore, first, _ *pgx.Conn) {
				servertest.Execute(t, first,
					"SELECT pg_advisory_lock(1); PREPARE one AS SELECT 1; DECLARE held CURSOR WITH HOLD FOR SELECT 1")
				store.failScan(1, func() error { return errInjectedConflict })
				expectCode(t, <-startStatement(t, first, "UPDATE t SET v = 1 WHERE k = 1; "+statement+"; TABLE t"), "40001")
			})
		})
	}
}

func TestOpenTransactionSeesARestartOfItsSequence(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, second *pgx.Conn) {
		servertest.Execute(t, first, "BEGIN; TABLE t")
		servertest.Execute(t, second, "ALTER SEQUENCE s RESTART 1000")
		expectInteger(t, first, "SELECT last_value FROM s", 1000)
		expectInteger(t, first, "SELECT nextval('s')", 1000)
		servertest.Execute(t, first, "SELECT setval('s', 2000)")
		expectInteger(t, second, "SELECT nextval('s')", 2001)
		servertest.Execute(t, second, "DROP SEQUENCE s")
		expectCode(t, <-startStatement(t, first, "SELECT nextval('s')"), "40001")
	})
}

func TestCallsAfterAlterSequenceShareItsOutcome(t *testing.T) {
	const alter = "ALTER SEQUENCE s MAXVALUE 100 CYCLE; "
	for statements, expected := range map[string]int64{
		alter + "SELECT nextval('s'); ROLLBACK":                                                                                                     101,
		alter + "SELECT nextval('s'); COMMIT":                                                                                                       2,
		alter + "SELECT setval('s', 5); ROLLBACK":                                                                                                   101,
		alter + "SELECT setval('s', 5); COMMIT":                                                                                                     6,
		alter + "SELECT nextval('s'); SELECT setval('s', last_value) FROM s; COMMIT":                                                                2,
		alter + "SAVEPOINT a; SELECT nextval('s'); ROLLBACK TO a; COMMIT":                                                                           2,
		alter + "SELECT nextval('s'); ALTER SEQUENCE s RESTART 7; COMMIT":                                                                           7,
		alter + "SELECT nextval('s'); ALTER SEQUENCE s NO MAXVALUE NO CYCLE; COMMIT":                                                                2,
		"SAVEPOINT a; " + alter + "SELECT nextval('s'); ROLLBACK TO a; COMMIT":                                                                      101,
		"ALTER SEQUENCE s INCREMENT -1; SELECT nextval('s'); ROLLBACK":                                                                              101,
		"ALTER SEQUENCE s INCREMENT 50; SELECT nextval('s'); ALTER SEQUENCE s INCREMENT 1; COMMIT":                                                  151,
		"ALTER SEQUENCE s INCREMENT 2; SELECT nextval('s'); SAVEPOINT a; ALTER SEQUENCE s INCREMENT -9; SELECT nextval('s'); ROLLBACK TO a; COMMIT": 104,
	} {
		t.Run(statements, func(t *testing.T) {
			runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, second *pgx.Conn) {
				servertest.Execute(t, first, "SELECT setval('s', 100)")
				servertest.Execute(t, first, "BEGIN; "+statements)
				expectInteger(t, second, "SELECT nextval('s')", expected)
			})
		})
	}
}

func TestAlteredSequenceConflictsWithConcurrentDraws(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, second *pgx.Conn) {
		servertest.Execute(t, first, "BEGIN; ALTER SEQUENCE s INCREMENT 2; SELECT nextval('s')")
		expectInteger(t, second, "SELECT nextval('s')", 1)
		expectCode(t, <-startStatement(t, first, "COMMIT"), "40001")
	})
}

func TestRevertedAlterSequenceRevivesNoBlock(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, _ *pgx.Conn) {
		var previous int64
		for _, increment := range []string{"1", "50", "1"} {
			servertest.Execute(t, first, "ALTER SEQUENCE s INCREMENT "+increment)
			value := servertest.QueryValue[int64](t, first, "SELECT nextval('s')")
			if value <= previous {
				t.Errorf("nextval returned %d after %d", value, previous)
			}
			previous = value
		}
	})
}

func TestLastValueConflictsWithNoSequenceCall(t *testing.T) {
	runSequenceTest(t, func(t *testing.T, _ *faultyStore, first, _ *pgx.Conn) {
		servertest.Execute(t, first, "BEGIN; INSERT INTO t VALUES (3, 0); SELECT setval('s', last_value + 99) FROM s")
		expectInteger(t, first, "SELECT last_value FROM s", 100)
		expectInteger(t, first, "SELECT last_value FROM pg_sequences", 100)
		servertest.Execute(t, first, "SELECT nextval('s'); COMMIT")
	})
}

// The home region returns the statement to its gateway after a long lock wait.
func TestForwardedStatementCallsSetvalOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		local, remote := startNode(t, home).Connect(t), startNode(t, home.NewGateway(2)).Connect(t)
		createCounters(t, local)
		servertest.Execute(t, local, "CREATE SEQUENCE s")
		servertest.Execute(t, local, "BEGIN; DELETE FROM t")
		done := startStatement(t, remote, "INSERT INTO t VALUES (1, setval('s', 1000))")
		synctest.Wait()
		expectInteger(t, local, "SELECT nextval('s')", 1001)
		time.Sleep(3 * time.Second)
		servertest.Execute(t, local, "COMMIT")
		expectCode(t, <-done, success)
		expectInteger(t, local, "SELECT nextval('s')", 1002)
	})
}
