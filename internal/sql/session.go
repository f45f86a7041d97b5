package sql

import (
	"net"
	"runtime/debug"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/settings"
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

// Session is the state of one client connection. One goroutine drives it, with a call per protocol
// message. It calls Fail after every error, and FinishRequest before every ReadyForQuery.
type Session struct {
	identity
	engine   *Engine
	client   Client
	store    kv.Session
	activity activity
	// execution is passed to every plan, and is updated in place.
	execution exec.Context
	// catalog is the schema that the latest statement saw.
	catalog *schema.Catalog
	// resolver follows catalog and settings.
	resolver          schema.Resolver
	isLoginUnverified bool
	// isLimitedToRecovery is set while the login relies on StoredRolesParameter.
	isLimitedToRecovery bool
	// usedObjects belongs to execution.Txn.
	usedObjects schema.UsedObjects

	settings settings.State
	// reportedSettings are what the client was last told.
	reportedSettings *settings.Values

	transaction transaction
	replay      replayLog
	// deadlockCount counts the deadlocks reported to the client since its last commit.
	deadlockCount int
	// firstVictimStart is the start of the transaction that the first of those ended.
	firstVictimStart time.Time
	// isFailingAsUnavailable is set while Fail handles a 58R01, which has used up unavailable_timeout.
	isFailingAsUnavailable bool
	// work accumulates the statistics of the running statement.
	work statementWork
	// unavailableTime spans the attempts of a statement, and the Parse before it.
	unavailableTime kv.UnavailableTime
	// interruptedWait spans the attempts of a forwarded statement, and fallbackKey names its queue, if any.
	interruptedWait kv.InterruptedWait
	fallbackKey     string

	statements    map[string]*prepared
	preparedBytes int
	// portals holds the named portals and the cursors.
	portals       map[string]*portal
	unnamedPortal portal

	lastReadTimestamp hlc.Timestamp
	sequences         sessionSequences
	// locks stays empty in a session that runs forwarded statements.
	locks     *sessionlock.Holder
	lockBatch lockBatch
	// proxy is set in a session that runs forwarded statements.
	proxy *proxy

	// renormalizer serves keepLiterals. That can run for a replayed step or a bound portal while the literals
	// of the running statement are in normalizer.
	renormalizer parse.Normalizer

	// Scratch space for the running statement.
	normalizer      parse.Normalizer
	simpleStatement prepared
	literalValues   []types.Value
	currentStep     step
	forwardable     forwardableQuery
}

func (e *Engine) newSession(client Client) *Session {
	store := e.config.Store
	s := &Session{
		engine: e, client: client, store: store.NewSession(), statements: map[string]*prepared{},
		portals: map[string]*portal{},
	}
	s.execution = exec.Context{LocalRegion: store.LocalRegion(), Sequences: e.sequences}
	s.execution.Session, s.execution.Cluster, s.execution.BeforeRemoteRead = s, e.config.Cluster, s.maybeForwardQuery
	s.execution.GuessHome, s.execution.FinishAnalysis = s.guessHome, s.finishAnalysis
	s.execution.ReadSequence, s.execution.SetActingUser = s.readSequence, s.setActingUser
	s.resetContext()
	s.execution.Catalog, s.execution.Names = &s.resolver, pgcatalog.NewNames(&s.execution.Context)
	if create := e.config.CreateTemporaryFile; create != nil {
		s.execution.TemporaryFiles = exec.NewTemporaryFiles(create)
	}
	s.resolver.Used = &s.usedObjects
	s.transaction.phase = phaseIdle
	s.settings = settings.NewState(s.applySettings)
	return s
}

// Close rolls back the open transaction and releases everything that the session holds.
func (s *Session) Close() {
	s.rollBackTransaction()
	s.markIdle()
	s.stopTimer()
	s.locks.Close()
	s.engine.removeSession(s)
}

// GetCancelKey returns the secret that a cancel request must present.
func (s *Session) GetCancelKey() []byte { return s.cancelKey[:] }

// FinishRequest reports changed settings, marks the session idle, and returns the transaction
// status of ReadyForQuery.
func (s *Session) FinishRequest() byte {
	s.reportSettings()
	s.replay.recordFlush()
	s.markIdle()
	return byte(s.transaction.phase)
}

// RecoverPanic, when deferred, turns a panic into an error that ends the transaction.
func (s *Session) RecoverPanic(err *error) {
	value := recover()
	if value == nil {
		return
	}
	*err = pgerror.GetRaised(value)
	if *err != nil {
		s.transaction.savepoints = nil
		return
	}
	s.engine.config.Logger.Error("statement panicked", "panic", value, "statement", getFingerprint(s.activity.query),
		"stack", string(debug.Stack()))
	code := pgerrcode.InternalError
	if s.transaction.isCommitting {
		code = pgerrcode.StatementCompletionUnknown
	}
	*err = pgerror.New(code, "internal error: %v", value)
	s.transaction.savepoints = nil
}

func (s *Session) setCatalog(catalog *schema.Catalog) {
	s.catalog, s.resolver.Catalog, s.resolver.Database = catalog, catalog, s.database.OID
	s.execution.Regions = catalog.GetRegions(s.engine.initialRegions)
	if s.execution.Txn != nil && catalog.HasUnrepairedTables() {
		s.execution.AddKeyChecker(catalog)
	}
}

func (s *Session) getRoleName(oid schema.OID) string {
	if role := s.catalog.GetRole(oid); role != nil {
		return role.Name
	}
	return ""
}

// CurrentDatabase implements builtin.Session.
func (s *Session) CurrentDatabase() string {
	if database := s.catalog.GetDatabase(s.database.OID); database != nil {
		return database.Name
	}
	return ""
}

// CurrentUser implements builtin.Session.
func (s *Session) CurrentUser() string { return s.getRoleName(s.settings.GetUser()) }

// SessionUser implements builtin.Session.
func (s *Session) SessionUser() string { return s.getRoleName(s.settings.SessionRole) }

// SearchPath implements builtin.Session.
func (s *Session) SearchPath() (names []string) {
	searched := s.resolver.ListSearchedNamespaces()
	for _, name := range s.settings.SearchPath {
		isSystem := schema.IsSystemNamespace(name)
		if name == "$user" {
			name = s.CurrentUser()
		}
		isUsable := isSystem || slices.Contains(searched, s.catalog.FindNamespace(s.database.OID, name))
		if isUsable && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// BackendPID implements builtin.Session.
func (s *Session) BackendPID() int32 { return s.pid }

// GatewayRegion implements builtin.Session.
func (s *Session) GatewayRegion() string {
	if s.proxy != nil {
		return s.engine.config.Store.GetRegionName(s.proxy.request.gatewayRegion)
	}
	return s.engine.config.Store.GetRegionName(s.execution.LocalRegion)
}

// ReadTimestamp implements builtin.Session.
func (s *Session) ReadTimestamp() time.Time {
	s.transaction.hasReturnedTimestamp = true
	return s.execution.Txn.ReadTimestamp().Time()
}
