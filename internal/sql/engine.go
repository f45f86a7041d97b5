// Package sql runs the statements of client sessions.
//
// A statement takes this path. Session.RunQuery or Session.Prepare finds its syntax tree in the statementCache, after
// replacing inlined literals with parameters. Session.runStep starts the sqltxn.Transaction. Executor.Open reads the
// schema and finds the plan, which all sessions share, and Executor.Run writes its rows to the session's rowOutput.
// Session.finishStatement commits an implicit transaction and writes the command tag. While the client has seen
// nothing, Session.retrySteps hides a conflict, and a forward.Sender ships a lone statement to the region of its rows.
package sql

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/expiry"
	"regionsql/internal/sql/forward"
	"regionsql/internal/sql/logical"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/routine"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/subscription"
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
	NodeID  clusterid.NodeID
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Version is the product's version, which the setting regionsql_version shows.
	Version string
	// Cluster is passed to functions and virtual tables as builtin.Context.Cluster.
	Cluster any
	// Transport carries cancellations to the sessions of other nodes.
	Transport *transport.Transport
	// ListPeers returns the other nodes of the cluster. It requires Transport.
	ListPeers func() []clusterid.NodeID
	// Notifications gets its Transport and ListPeers from the above.
	Notifications notify.Config
	// CreateTemporaryFile lets statements spill to disk.
	CreateTemporaryFile func() (exec.TemporaryFile, error)
	// IsFollower reports whether sessions with leader_routing belong on another node.
	IsFollower func() bool
	// MeasureBusyTime is that of admission.GatewayConfig.
	MeasureBusyTime func() time.Duration
	// Jobs is closed with the engine. If it is nil, this node runs all jobs.
	Jobs *jobs.Registry
	// Feeds, unless nil, enables logical replication and archives. Dial then connects subscriptions to their publishers.
	Feeds *feed.Service
	Dial  func(ctx context.Context, address string) (net.Conn, error)
	// GetTableStatistics, which tests set, replaces the sampled statistics in each compilation.
	GetTableStatistics func(*schema.Table) *tablestats.Table
	// ClusterID identifies the cluster in its backups.
	ClusterID string
	Recover   RecoveryHandler
	KeyFile   backup.KeyFile
	// ScanStored returns the newest rows of a global span that this node has, however old.
	ScanStored func(kvkey.Span) ([]kv.Pair, error)
	// GetGlobalFenceTime is table.Sequences.GetGlobalFenceTime.
	GetGlobalFenceTime func() hlc.Timestamp
	// ConfirmGlobalLog is table.Sequences.ConfirmGlobalLog.
	ConfirmGlobalLog func(context.Context, hlc.Timestamp) bool
}

// Engine holds what the sessions of one node share. It is safe for concurrent use.
type Engine struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	node          executor.Node
	forwarding    *forward.Node
	schemaChanges *ddl.Manager
	backups       *backup.Service
	locks         *sessionlock.Manager
	logical       *logical.Node
	subscriptions *subscription.Service
	statements    statementCache
	statistics    statisticsTable
	admission     *admission.Gateway
	metrics       metrics

	temporaryNamespaces temporaryNamespaces

	mutex             sync.Mutex
	sessions          map[int32]*Session
	jobPIDs           map[int32]bool
	lastSessionNumber uint32
}

// NewEngine returns an engine that serves statements forwarded through config.Store. It must be
// closed after all of its sessions.
func NewEngine(config Config) *Engine {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Jobs == nil {
		config.Jobs = jobs.NewRegistry(jobs.Config{Store: config.Store, Logger: config.Logger})
	}
	e := &Engine{
		config: config, sessions: map[int32]*Session{}, jobPIDs: map[int32]bool{}, admission: admission.NewGateway(),
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.metrics, e.statements.trees = newMetrics(e), new(treeBudget)
	e.configureNode()
	e.schemaChanges = ddl.NewManager(ddl.Config{
		Store: config.Store, Catalogs: &e.node.Catalogs, Logger: config.Logger, Jobs: config.Jobs, Sessions: jobSessions{e},
		GetGlobalFenceTime: config.GetGlobalFenceTime,
	})
	e.locks = sessionlock.NewManager(e.ctx, sessionlock.Config{
		Store: config.Store, Logger: config.Logger, NodeID: config.NodeID,
		Transport: config.Transport, ListPeers: config.ListPeers, FindNode: getSessionNode,
	})
	e.forwarding = forward.NewNode(e.ctx, &e.node, e.locks, e.metrics.forwards)
	e.background.Go(e.runAdmission)
	e.background.Go(e.watchLeadership)
	e.background.Go(func() { e.node.TableStatistics.Run(e.ctx, e.node.ReadCatalog) })
	e.schemaChanges.RegisterJobs()
	e.backups = &backup.Service{
		Store: config.Store, Jobs: config.Jobs, Catalogs: &e.node.Catalogs, Sequences: e.node.Sequences,
		Feeds: config.Feeds, Version: config.Version, Cluster: config.ClusterID,
		Keys: backup.NewKeyring(config.KeyFile, config.Transport, config.ListPeers),
	}
	e.backups.RegisterJobs()
	e.background.Go(func() { e.backups.SynchronizeKeys(e.ctx) })
	expiry.RegisterJobs(config.Jobs, &e.node, e.openOwnerSession)
	e.enableTemporaryCleanup()
	config.Store.SetForwardHandler(e.forwarding.Serve)
	if config.Feeds != nil {
		e.enableLogicalReplication()
		e.enableSubscriptions()
	}
	if config.Transport != nil {
		config.Transport.Handle(protocol.MethodSignal, e.serveSignal)
		config.Transport.Handle(protocol.MethodListSessions, e.serveListSessions)
		config.Transport.Handle(protocol.MethodAnalyze, e.serveAnalyze)
		e.enableSequenceTransfers()
		e.background.Go(func() { config.Jobs.RunPeriodicTask("the renewal of sequence limits", e.node.Sequences.RenewLimits) })
	}
	return e
}

func (e *Engine) configureNode() {
	n, config := &e.node, &e.config
	n.Store, n.InitialRegions, n.Sequences = config.Store, config.Store.InitialRegions(), table.NewSequences(config.Store, &n.Catalogs)
	n.Sequences.GetGlobalFenceTime, n.Sequences.ConfirmGlobalLog = config.GetGlobalFenceTime, config.ConfirmGlobalLog
	notifications := config.Notifications
	notifications.Clock = cmp.Or(notifications.Clock, hlc.NewClock(0))
	notifications.Transport, notifications.ListPeers = config.Transport, config.ListPeers
	n.Notifications = notify.NewHub(notifications)
	n.RequestIndexUpgrade = config.Jobs.WakeCoordinator
	n.Commits, n.Rollbacks, n.Retries, n.Plans = e.metrics.commits, e.metrics.rollbacks, e.metrics.retries, e.metrics.plans
	n.Logger, n.Version, n.Cluster, n.Admission = config.Logger, config.Version, config.Cluster, e.admission
	n.Statements, n.TableStatistics = plannedStatements{e}, tablestats.NewCollector(config.Store, config.Logger)
	n.Routines = routine.Linker{}
	n.Options = executor.Options{
		CreateTemporaryFile: config.CreateTemporaryFile, GetTableStatistics: config.GetTableStatistics,
	}
}

// Close stops the engine's background work.
func (e *Engine) Close() {
	e.config.Jobs.Close()
	e.cancel()
	e.background.Wait()
	e.forwarding.WaitForTasks()
	e.locks.WaitForTasks()
	e.node.Sequences.Close()
	e.node.Notifications.Close()
}

// DrainNotifications hands this node's notifications to the listeners of other nodes. All sessions must have ended.
func (e *Engine) DrainNotifications() { e.node.Notifications.Drain() }

// ErrOtherRootPassword means that Bootstrap has changed nothing.
var ErrOtherRootPassword = errors.New("the role root already has another password")

// Bootstrap gives the role root of a new cluster its password, unless that is empty. It replaces no password.
func (e *Engine) Bootstrap(ctx context.Context, rootPassword string) error {
	if rootPassword == "" {
		return nil
	}
	return e.node.RunSideTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := e.node.Catalogs.LockCatalog(ctx, txn)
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

func getSessionNode(pid int32) clusterid.NodeID {
	return clusterid.NodeID(uint32(pid) >> sessionNumberBits)
}

func (e *Engine) findFreePIDLocked() (pid int32) {
	for pid == 0 || e.sessions[pid] != nil || e.jobPIDs[pid] {
		e.lastSessionNumber = (e.lastSessionNumber + 1) % (1 << sessionNumberBits)
		pid = int32((uint32(e.config.NodeID)<<sessionNumberBits | e.lastSessionNumber) & math.MaxInt32)
	}
	return pid
}

// addSession assigns session a free process ID.
func (e *Engine) addSession(session *Session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	session.pid = e.findFreePIDLocked()
	session.txn.Notifications.Listener = e.node.Notifications.NewListener(session.database.OID, session.TerminateWhenIdle)
	e.sessions[session.pid] = session
}

func (e *Engine) reserveJobPID() int32 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	pid := e.findFreePIDLocked()
	e.jobPIDs[pid] = true
	return pid
}

// releasePID undoes addSession or reserveJobPID.
func (e *Engine) releasePID(pid int32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.sessions, pid)
	delete(e.jobPIDs, pid)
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
