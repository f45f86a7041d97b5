package pgwire_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// failCommits makes the next count commits of store fail with code.
func failCommits(store *kvtest.Store, count int, code string) {
	store.BeforeCommit = func() error {
		if count--; count >= 0 {
			return pgerror.New(code, "injected")
		}
		return nil
	}
}

func TestUnseenConflictsAreReplayed(t *testing.T) {
	const update = "UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v"
	for _, line := range []string{
		update,
		"INSERT INTO t VALUES (currval('s'), nextval('s')); INSERT INTO t VALUES (lastval(), nextval('s'))",
		update + "; UPDATE t SET v = v + 5 WHERE k = 2 RETURNING v",
		"BEGIN; SAVEPOINT a; " + update + "; ROLLBACK TO a; RELEASE a; SAVEPOINT b; " + update + "; SHOW lock_timeout; SET lock_timeout = 7; COMMIT",
		"Parse u UPDATE t SET v = v + $1 RETURNING v | Bind _ u 2 | Execute _ | Bind _ u 3 | Describe P _ | Execute _ | Close S u | Sync",
		"Parse _ " + update + " | Bind _ _ | Execute _ 1 | Sync",
		`COPY t FROM STDIN | CopyData "3\t3\n" | CopyDone`,
	} {
		var responses [2]string
		for conflictCount := range responses {
			store := kvtest.NewStore()
			connection := startNode(t, store).Connect(t)
			createCounters(t, connection)
			servertest.Execute(t, connection, "CREATE SEQUENCE s START 10; SELECT nextval('s')")
			failCommits(store, 2*conflictCount, "40001")
			responses[conflictCount] = exchangeMessages(t, connection, line) + exchangeMessages(t, connection, "TABLE t")
		}
		if responses[0] != responses[1] || strings.Contains(responses[0], "ERROR") {
			t.Errorf("%s\nwith conflicts %s\nwithout        %s", line, responses[1], responses[0])
		}
	}
}

func TestSeenOrUnknownOutcomesAreNotReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewStore()
		connection := startNode(t, store).Connect(t)
		createCounters(t, connection)
		servertest.Execute(t, connection, "BEGIN; UPDATE t SET v = 1")
		failCommits(store, 2, "40001")
		expectResponse(t, connection, "COMMIT", "ERROR 40001 | Ready I")
		expectResponse(t, connection, "Parse _ UPDATE t SET v = 1 | Bind _ _ | Execute _ | Flush | Sync",
			"ParseComplete | BindComplete | UPDATE 2 | ERROR 40001 | Ready I")
		failCommits(store, 1, "40003")
		expectResponse(t, connection, "UPDATE t SET v = 1 RETURNING v", "ERROR 40003 | Ready I")
		failCommits(store, 1000, "40001")
		expectResponse(t, connection, "UPDATE t SET v = 1", "ERROR 40001 | Ready I")
	})
}

func TestFirstStatementOfBlockSurvivesDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: kvtest.NewStore()}
		connection := startNode(t, store).Connect(t)
		createCounters(t, connection)
		servertest.Execute(t, connection, "TABLE t")
		servertest.Execute(t, connection, "BEGIN")
		store.failScan(1, func() error { return pgerror.New("40P01", "injected") })
		expectResponse(t, connection, "UPDATE t SET v = 1", "UPDATE 2 | Ready T")
		store.failScan(1, func() error { return pgerror.New("40P01", "injected") })
		expectResponse(t, connection, "UPDATE t SET v = 2", "ERROR 40P01 | Ready E")
		if count := store.CountLocks(); count != 0 {
			t.Errorf("the failed transaction holds %d locks", count)
		}
	})
}

// The first ROLLBACK TO ran before the portals were bound, so its replay must not close them.
func TestReplayedSavepointRollbackKeepsLaterPortals(t *testing.T) {
	store := &faultyStore{Store: kvtest.NewStore()}
	connection := startNode(t, store).Connect(t)
	createCounters(t, connection)
	servertest.Execute(t, connection, "TABLE t")
	servertest.Execute(t, connection, "BEGIN; SAVEPOINT a")
	store.failScan(2, func() error { return pgerror.New("40001", "injected") })
	expectResponse(t, connection, "Parse u UPDATE t SET v = $1 RETURNING v | Parse r ROLLBACK TO a | "+
		"Bind _ u 1 | Execute _ | Bind _ r | Execute _ | Bind _ u 2 | Bind p u 3 | Execute _ | Execute p | Sync",
		`ParseComplete | ParseComplete | BindComplete | ["1"] | ["1"] | UPDATE 2 | BindComplete | ROLLBACK | `+
			`BindComplete | BindComplete | ["2"] | ["2"] | UPDATE 2 | ["3"] | ["3"] | UPDATE 2 | Ready T`)
	if store.scansUntilFault.Load() > 0 {
		t.Error("no conflict was injected")
	}
}

// The first statement returns more bytes in each attempt, which moves the messages that follow it.
func TestSecondReplayKeepsTheMessagesBetweenSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: kvtest.NewStore()}
		node := startNode(t, store)
		connection, writer := node.Connect(t), node.Connect(t)
		createCounters(t, connection)
		servertest.Execute(t, connection, "TABLE t")
		// The client would wait forever for the rest of a corrupt message.
		defer time.AfterFunc(time.Minute, func() { _ = connection.PgConn().Conn().Close() }).Stop()
		store.failScan(2, func() error {
			servertest.Execute(t, writer, "UPDATE t SET v = 1000000")
			failCommits(store.Store, 1, "40001")
			return pgerror.New("40001", "injected")
		})
		expectResponse(t, connection, "SELECT v FROM t; UPDATE t SET v = 1; UPDATE t SET v = 2",
			`Columns[v:23] | ["1000000"] | ["1000000"] | SELECT 2 | UPDATE 2 | UPDATE 2 | Ready I`)
	})
}

// The client learns from the error that the row exists. A new transaction would not validate that read.
func TestTransactionIsNotReplayedAfterAFailedStatement(t *testing.T) {
	store := kvtest.NewStore()
	connection := startNode(t, store).Connect(t)
	createCounters(t, connection)
	servertest.Execute(t, connection, "BEGIN; SAVEPOINT a")
	expectResponse(t, connection, "INSERT INTO t VALUES (1, 0)", "ERROR 23505 | Ready E")
	failCommits(store, 1, "40001")
	expectResponse(t, connection, "ROLLBACK TO a; UPDATE t SET v = 1; COMMIT", "ROLLBACK | UPDATE 2 | ERROR 40001 | Ready I")
}

// faultyStore fails a chosen Scan, and counts the requests for kv.FixedSnapshot.
type faultyStore struct {
	*kvtest.Store
	scansUntilFault, fixCount atomic.Int64
	fault                     func() error
}

type faultyTxn struct {
	kv.Txn
	store *faultyStore
}

func (s *faultyStore) failScan(number int64, fault func() error) {
	s.fault = fault
	s.scansUntilFault.Store(number)
}

func (s *faultyStore) NewSession() kv.Session { return s }
func (s *faultyStore) Begin(options kv.TxnOptions) kv.Txn {
	return faultyTxn{s.Store.Begin(options), s}
}

func (t faultyTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	isLockRequest := options.SkipsOptionalLocks // Its own transaction would absorb the fault.
	if !isLockRequest && t.store.scansUntilFault.Add(-1) == 0 {
		return t.store.fault()
	}
	return t.Txn.Scan(ctx, scans, options)
}

func (t faultyTxn) RequireSnapshot(ctx context.Context, requirement kv.SnapshotRequirement) error {
	if requirement == kv.FixedSnapshot {
		t.store.fixCount.Add(1)
	}
	return t.Txn.RequireSnapshot(ctx, requirement)
}

func TestStatementRestartsUntilRowsAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: kvtest.NewStore()}
		store.PageRows = 1
		connection := startNode(t, store).Connect(t)
		createCounters(t, connection)
		servertest.Execute(t, connection, "TABLE t")
		restart := func() error { return kv.ErrRestartStatement }
		store.failScan(3, restart)
		expectResponse(t, connection, "SELECT k FROM t", `Columns[k:23] | ["1"] | ["2"] | SELECT 2 | Ready I`)
		if store.scansUntilFault.Load() >= 0 || store.fixCount.Load() != 0 {
			t.Error("a small result must restart, and must not fix its snapshot")
		}
		store.failScan(3, restart)
		expectCode(t, <-startStatement(t, connection, "SELECT repeat('x', 1000000) FROM t"), "40001")
		if store.fixCount.Load() == 0 {
			t.Error("rows were sent before the snapshot was fixed")
		}
	})
}

func TestPanicFailsOnlyTheTransaction(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{Store: kvtest.NewStore()}
		connection := startNode(t, store).Connect(t)
		createCounters(t, connection)
		servertest.Execute(t, connection, "BEGIN; UPDATE t SET v = 1; SAVEPOINT a")
		store.failScan(1, func() error { panic("injected") })
		expectResponse(t, connection, "TABLE t", "Columns[k:23 v:23] | ERROR XX000 | Ready E")
		expectResponse(t, connection, "ROLLBACK TO a", "ERROR 3B001 | Ready E")
		expectResponse(t, connection, "COMMIT; SELECT sum(v) FROM t", `ROLLBACK | Columns[sum:20] | ["0"] | SELECT 1 | Ready I`)
		store.BeforeCommit = func() error { panic("injected") }
		expectResponse(t, connection, "DELETE FROM t", "ERROR 40003 | Ready I")
	})
}

func TestSingleWriteIsForwardedToItsHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		gateway := home.NewGateway(2)
		local, remote := startNode(t, home).Connect(t), startNode(t, gateway).Connect(t)
		createCounters(t, local)
		servertest.Execute(t, remote, "CREATE SEQUENCE s; CREATE ROLE clerk; GRANT ALL ON t, s TO clerk; SET ROLE clerk; SET app.tenant = 'a'")
		for _, test := range []struct {
			line, expected string
			forwardCount   int64
			commitsAtHome  bool
		}{
			{"UPDATE t SET v = v + 1 WHERE k = 1", "UPDATE 1 | Ready I", 1, true},
			{"INSERT INTO t VALUES (9, nextval('s')) RETURNING v, gateway_region() || current_user || current_setting('app.tenant') AS c",
				`Columns[v:23 c:25] | ["1" "us-westclerka"] | INSERT 0 1 | Ready I`, 1, true},
			{"INSERT INTO t VALUES (1, 1)", "ERROR 23505 | Ready I", 1, false},
			{"UPDATE t SET v = v * 9 + currval('s') WHERE k = 1 RETURNING v", `Columns[v:23] | ["10"] | UPDATE 1 | Ready I`, 1, false},
			{"INSERT INTO t VALUES (10, nextval('s')) RETURNING v", `Columns[v:23] | ["2"] | INSERT 0 1 | Ready I`, 1, true},
			{"UPDATE t SET v = v + 1 WHERE k = 1; UPDATE t SET v = v + 1 WHERE k = 2", "UPDATE 1 | UPDATE 1 | Ready I", 0, false},
		} {
			synctest.Wait() // Background transactions must not count.
			gateway.Forwards.Store(0)
			home.Commits.Store(0)
			expectResponse(t, remote, test.line, test.expected)
			if forwards, commits := gateway.Forwards.Load(), home.Commits.Load() > 0; forwards != test.forwardCount || commits != test.commitsAtHome {
				t.Errorf("%s: %d forwards and commit at the home %t, expected %d and %t", test.line, forwards, commits, test.forwardCount, test.commitsAtHome)
			}
		}

		// A long lock wait returns to the gateway, where it can be cancelled, and never applies twice.
		servertest.Execute(t, local, "BEGIN; UPDATE t SET v = 0")
		done := startStatement(t, remote, "UPDATE t SET v = v + 100 WHERE k = 1")
		time.Sleep(time.Second)
		if err := remote.PgConn().CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
		expectCode(t, <-done, "57014")
		done = startStatement(t, remote, "UPDATE t SET v = v + 1 WHERE k = 1")
		time.Sleep(time.Minute)
		servertest.Execute(t, local, "COMMIT")
		expectCode(t, <-done, success)
		expectResponse(t, local, "SELECT sum(v) FROM t", `Columns[sum:20] | ["1"] | SELECT 1 | Ready I`)
	})
}

// homeContextStore runs forwarded statements under homeContext, as the home's gateway does.
type homeContextStore struct {
	kv.Store
	homeContext context.Context
}

func (s homeContextStore) Forward(_ context.Context, target *kv.ForwardError, options kv.StatementOptions, encodeRequest func() []byte) ([]byte, error) {
	return s.Store.Forward(s.homeContext, target, options, encodeRequest)
}

func TestShutdownAtTheHomeReturnsAForwardedStatement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		homeContext, shutDownHome := context.WithCancel(t.Context())
		local, remote := startNode(t, home).Connect(t), startNode(t, homeContextStore{home.NewGateway(2), homeContext}).Connect(t)
		createCounters(t, local)
		servertest.Execute(t, local, "BEGIN; UPDATE t SET v = 0")
		done := startStatement(t, remote, "UPDATE t SET v = v + 1 WHERE k = 1")
		synctest.Wait()
		shutDownHome()
		synctest.Wait()
		home.Commits.Store(0)
		servertest.Execute(t, local, "ROLLBACK")
		expectCode(t, <-done, success)
		if count := home.Commits.Load(); count != 0 {
			t.Errorf("%d commits at the home after its shutdown, expected 0", count)
		}
		expectResponse(t, remote, "SELECT sum(v) FROM t", `Columns[sum:20] | ["1"] | SELECT 1 | Ready I`)
	})
}
