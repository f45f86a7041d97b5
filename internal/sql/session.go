package sql

import (
	"net"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/forward"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// identity does not change once a session is registered, so other sessions may read it.
type identity struct {
	pid            int32
	cancelKey      [4]byte
	database       *schema.Database
	loginRole      *schema.Role
	address        net.Addr
	startTime      time.Time
	maxConnections int
	routing        routingState
}

// Session is the state of one client connection: its prepared statements, portals, settings and advisory locks, and
// the output that it can still retract for a retry. One goroutine drives it, with a call per protocol message. It calls
// Fail after every error, and FinishRequest before every ReadyForQuery.
type Session struct {
	identity
	activity
	engine   *Engine
	client   Client
	executor *executor.Executor `prefetch:"follow"`
	// txn, settings and execution are those of executor.
	txn       *sqltxn.Transaction
	settings  *settings.State
	execution *exec.Context
	sender    *forward.Sender `prefetch:"follow"`
	locks     sessionLocks
	login     loginCheck
	replay    replayLog

	replication replicationState
	temporary   temporaryState
	exports     snapshotExports

	// reportedSettings are what the client was last told.
	reportedSettings  *settings.Values
	lastReadTimestamp hlc.Timestamp
	// hasStartTime is set in an idle session once a Bind has fixed the value of now().
	hasStartTime bool

	statements    map[string]*prepared
	recent        recentStatements
	preparedBytes int
	portals       portalSet

	// renormalizer serves keepLiterals. That can run for a replayed step or a bound portal while the literals
	// of the running statement are in normalizer.
	renormalizer parse.Normalizer

	// Scratch space for the running statement.
	normalizer      parse.Normalizer
	simpleStatement prepared
	literalValues   []types.Value
	currentStep     step
	output          rowOutput
	notices         []routineNotice
}

// connection implements executor.Connection.
type connection struct {
	*Session
	*sessionLocks
	*loginCheck
	*replayLog
}

func (e *Engine) newSession(client Client) *Session {
	s := &Session{engine: e, client: client, statements: map[string]*prepared{}}
	x := executor.New(&e.node, connection{s, &s.locks, &s.login, &s.replay})
	s.executor, s.txn, s.settings, s.execution = x, x.Txn, &x.Settings, &x.Context
	s.locks = sessionLocks{activity: &s.activity, executor: x}
	s.login = loginCheck{identity: &s.identity, activity: &s.activity, executor: x}
	s.activity.client, s.replay.client, s.output.client, s.output.execution = client, client, client, &x.Context
	s.portals.named, s.sender = map[string]*portal{}, e.forwarding.NewSender(x, &s.activity)
	s.resetContext()
	return s
}

// Close rolls back the open transaction and releases everything that the session holds.
func (s *Session) Close() {
	s.rollBackTransaction()
	s.markIdle()
	s.stopTimer()
	s.txn.Notifications.Listener.Unlisten("")
	s.replication.close()
	s.releaseTemporaryNamespace(true)
	s.locks.holder.Close()
	s.engine.releasePID(s.pid)
}

// BackendPID returns the process ID, which is unique in the cluster.
func (s *Session) BackendPID() int32 { return s.pid }

// GetCancelKey returns the secret that a cancel request must present.
func (s *Session) GetCancelKey() []byte { return s.cancelKey[:] }

// FinishRequest reports changed settings, marks the session idle, and returns the transaction
// status of ReadyForQuery.
func (s *Session) FinishRequest() byte {
	s.reportSettings()
	s.replay.recordFlush()
	s.markIdle()
	return byte(s.txn.GetPhase())
}

// GetIdleListener returns nil unless the session listens on a channel and is outside a transaction.
func (s *Session) GetIdleListener() *notify.Listener {
	if listener := s.txn.Notifications.Listener; listener.CountChannels() > 0 && s.txn.GetPhase() == sqltxn.Idle {
		return listener
	}
	return nil
}

// RecoverPanic, when deferred, turns a panic into an error that ends the transaction.
func (s *Session) RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = s.executor.ConvertPanic(value, getFingerprint(s.activity.query))
	}
}

// getCatalog returns the schema that the latest statement saw.
func (s *Session) getCatalog() *schema.Catalog { return s.txn.Schema.Catalog }

func (s *Session) isSuperuser() bool { return s.getCatalog().IsSuperuser(s.settings.GetUser()) }

// refreshCatalog reads the schema for a statement or a message that uses no data.
func (s *Session) refreshCatalog(staleness time.Duration) error {
	// The snapshot of a bounded-stale portal may exceed any bound by now.
	if s.txn.HasSuspendedQueries && !s.txn.Schema.HasOwnChanges() && s.portals.hasStaleRows() {
		return s.txn.Schema.LoadLatestCatalog(staleness)
	}
	err := s.txn.RefreshCatalog(staleness)
	if pgerror.IsRetryable(err) && !s.currentStep.isRunning && s.txn.HasSnapshot() && len(s.replay.steps) > 0 {
		return s.replayBeforeMessage(func() error { return s.refreshCatalog(staleness) }, err)
	}
	return err
}
