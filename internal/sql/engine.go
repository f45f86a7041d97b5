// Package sql runs the statements of client sessions.
//
// A statement takes this path. Session.RunQuery or Session.Prepare finds its syntax tree in the
// statementCache, after replacing inlined literals with parameters. Session.runStep opens the
// transaction and records the statement for a possible replay. Session.openPlan reads the schema
// and finds the plan, which all sessions share. Session.sendRows pulls rows from package exec into
// the Client's buffer, and Session.finishStatement commits an implicit transaction and writes the
// command tag. While the client has seen nothing, a conflict is retried by Session.replaySteps, and
// a lone write to another region is shipped there by Session.forwardStatement, as is a long query
// by Session.maybeForwardQuery.
package sql

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/admission"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/transport"
)

// sessionNumberBits is the part of a process ID that numbers the sessions of a node. The higher
// bits hold the node ID, so process IDs are unique in the cluster.
const sessionNumberBits = 18

// MaxSessions bounds the sessions of a node, so that a free process ID is quickly found.
const MaxSessions = 1 << (sessionNumberBits - 1)

// Config configures an Engine. Only Store is required.
type Config struct {
	Store   kv.Store
	NodeID  kv.NodeID
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Version is the product's version, which the setting regionsql_version shows.
	Version string
	// Cluster is passed to functions and virtual tables as builtin.Context.Cluster.
	Cluster any
	// Transport carries cancellations to the sessions of other nodes.
	Transport *transport.Transport
	// ListPeers returns the other nodes of the cluster. It requires Transport.
	ListPeers func() []kv.NodeID
	// CreateTemporaryFile lets statements spill to disk.
	CreateTemporaryFile func() (exec.TemporaryFile, error)
	// IsFollower reports whether sessions with leader_routing belong on another node.
	IsFollower func() bool
	// Jobs is closed with the engine. If it is nil, this node runs all jobs.
	Jobs *jobs.Registry
	// GetTableStatistics, which tests set, replaces the sampled statistics in each compilation.
	GetTableStatistics func(*schema.Table) *tablestats.Table
	// ClusterID identifies the cluster in its backups.
	ClusterID string
	Recover   RecoveryHandler
	// ScanStored returns the newest rows of a global span that this node has, however old.
	ScanStored func(kv.Span) ([]kv.Pair, error)
	// GetGlobalFenceTime is table.Sequences.GetGlobalFenceTime.
	GetGlobalFenceTime func() hlc.Timestamp
}

// Engine holds what the sessions of one node share. It is safe for concurrent use.
type Engine struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	initialRegions  []string
	catalogs        schema.Cache
	schemaChanges   *ddl.Manager
	sequences       *table.Sequences
	locks           *sessionlock.Manager
	statements      statementCache
	statistics      statisticsTable
	tableStatistics *tablestats.Collector
	admission       *admission.Controller
	metrics         metrics
	// activeCount is the number of sessions that are running a request.
	activeCount atomic.Int64
	// sideSessions pools the kv.Session values of transactions that are not a client's.
	sideSessions sync.Pool
	// proxySessions pools the *Session values that run forwarded statements.
	proxySessions  sync.Pool
	combiner       updateCombiner
	fallbackQueues fallbackQueues

	mutex             sync.Mutex
	sessions          map[int32]*Session
	lastSessionNumber uint32
	// forwardedQueries holds the client's process ID for each proxy session that runs a query.
	forwardedQueries map[*Session]int32
}

// NewEngine returns an engine that serves statements forwarded through config.Store. It must be
// closed after all of its sessions.
func NewEngine(config Config) *Engine {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Jobs == nil {
		config.Jobs = jobs.NewRegistry(jobs.Config{Store: config.Store, Logger: config.Logger})
	}
	e := &Engine{config: config, sessions: map[int32]*Session{}, admission: admission.NewController()}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.initialRegions = config.Store.InitialRegions()
	e.schemaChanges = ddl.NewManager(ddl.Config{
		Store: config.Store, Catalogs: &e.catalogs, Logger: config.Logger, Jobs: config.Jobs, Sessions: jobSessions{e},
		GetGlobalFenceTime: config.GetGlobalFenceTime,
	})
	e.sequences = table.NewSequences(config.Store)
	e.sequences.GetGlobalFenceTime = config.GetGlobalFenceTime
	e.tableStatistics = tablestats.NewCollector(config.Store, config.Logger)
	e.locks = sessionlock.NewManager(e.ctx, sessionlock.Config{
		Store: config.Store, Logger: config.Logger, NodeID: config.NodeID,
		Transport: config.Transport, ListPeers: config.ListPeers, FindNode: getSessionNode,
	})
	e.metrics, e.statements.trees = newMetrics(e), new(treeBudget)
	e.forwardedQueries = map[*Session]int32{}
	e.sideSessions.New = func() any { return config.Store.NewSession() }
	e.proxySessions.New = func() any { return e.newProxySession() }
	e.background.Go(func() { e.admission.Run(e.ctx, e.measureQueueDelay) })
	e.background.Go(e.watchLeadership)
	e.background.Go(func() { e.tableStatistics.Run(e.ctx, e.readCatalog) })
	e.schemaChanges.RegisterJobs()
	backup.RegisterJobs(config.Jobs)
	config.Store.SetForwardHandler(e.serveForwarded)
	if config.Transport != nil {
		config.Transport.Handle(protocol.MethodSignal, e.serveSignal)
		config.Transport.Handle(protocol.MethodListSessions, e.serveListSessions)
		config.Transport.Handle(protocol.MethodAnalyze, e.serveAnalyze)
		e.enableSequenceTransfers()
	}
	return e
}

// Close stops the engine's background work.
func (e *Engine) Close() {
	e.config.Jobs.Close()
	e.cancel()
	e.background.Wait()
	e.locks.WaitForTasks()
	e.sequences.Close()
}

// ErrOtherRootPassword means that Bootstrap has changed nothing.
var ErrOtherRootPassword = errors.New("the role root already has another password")

// Bootstrap gives the role root of a new cluster its password, unless that is empty. It replaces no password.
func (e *Engine) Bootstrap(ctx context.Context, rootPassword string) error {
	if rootPassword == "" {
		return nil
	}
	return e.runSideTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := e.catalogs.LockCatalog(ctx, txn)
		if err != nil {
			return err
		}
		root, editor := schema.Clone(catalog.GetRole(schema.RootRoleOID)), catalog.Edit()
		if schema.MatchesVerifier(ctx, root.Verifier, rootPassword) {
			return nil
		} else if root.Verifier != "" {
			return ErrOtherRootPassword
		}
		root.Verifier = schema.NewVerifier(rootPassword)
		editor.Put(root)
		return editor.Save(txn)
	})
}

func (e *Engine) runSideTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) error {
	session := e.sideSessions.Get().(kv.Session)
	defer e.sideSessions.Put(session)
	return kv.RunTransaction(ctx, session, options, body)
}

// readCatalog returns the committed schema.
func (e *Engine) readCatalog(ctx context.Context, options kv.StatementOptions) (catalog *schema.Catalog, err error) {
	err = e.runSideTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		catalog, err = e.catalogs.GetCatalog(ctx, txn)
		return err
	})
	return catalog, err
}

func getSessionNode(pid int32) kv.NodeID { return kv.NodeID(uint32(pid) >> sessionNumberBits) }

// addSession assigns session a free process ID.
func (e *Engine) addSession(session *Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for session.pid == 0 || e.sessions[session.pid] != nil {
		e.lastSessionNumber = (e.lastSessionNumber + 1) % (1 << sessionNumberBits)
		session.pid = int32((uint32(e.config.NodeID)<<sessionNumberBits | e.lastSessionNumber) & math.MaxInt32)
	}
	e.sessions[session.pid] = session
}

func (e *Engine) removeSession(session *Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.sessions, session.pid)
}

func (e *Engine) findSession(pid int32) *Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.sessions[pid]
}

func (e *Engine) countSessions() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.sessions)
}

func (e *Engine) listSessions() []*Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Values(e.sessions))
}
