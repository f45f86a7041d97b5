// Package ddl executes schema changes, role management and privilege changes.
//
// A statement edits a copy of the catalog and saves it in the client's transaction. If it has to
// visit the rows of a table, it does so in that transaction too, unless it is the only statement and
// the table has rows. Then it commits only a schema.Change, and a job (online_change.go) visits the rows and
// runs the statement a second time to publish the result. A block that the client keeps open saves its edits
// only when it commits (pending.go).
//
// Within the package an invalid statement is reported by pgerror.Raise.
package ddl

import (
	"context"
	"log/slog"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Config configures a Manager.
type Config struct {
	Store    kv.Store
	Catalogs *schema.Cache
	Logger   *slog.Logger
	Jobs     *jobs.Registry
	Sessions Sessions
	// GetGlobalFenceTime, unless nil, identifies the last recovery of the global group.
	GetGlobalFenceTime func() hlc.Timestamp
}

// Sessions restores, for a job on any node, the session that Request.DescribeSession has described.
type Sessions interface {
	// NewContext returns what evaluates stored expressions. The caller sets its Txn.
	NewContext(ctx context.Context, state *jobspb.Session, catalog *schema.Catalog) (*plan.Environment, *exec.Context, error)
	// RunRequest calls run with the request for the statement text.
	RunRequest(ctx context.Context, state *jobspb.Session, catalog *schema.Catalog, text string, run func(*Request) error) error
}

// Manager executes a node's schema changes. It is safe for concurrent use.
type Manager struct {
	store    kv.Store
	catalogs *schema.Cache
	config   Config
}

// NewManager returns a manager whose jobs this node does not run until RegisterJobs.
func NewManager(config Config) *Manager {
	return &Manager{store: config.Store, catalogs: config.Catalogs, config: config}
}

// RegisterJobs adds the kinds of this package to Config.Jobs.
func (m *Manager) RegisterJobs() {
	for _, name := range []string{indexBuildKind, rewriteKind, validationKind} {
		m.config.Jobs.Register(jobs.Kind{
			Name: name, Run: m.runOnlineChange, RollBack: m.rollBackOnlineChange, ProcessBatch: m.processChangeBatch,
			FailsAfterOutage: true,
		})
	}
	m.config.Jobs.Register(jobs.Kind{
		Name: garbageKind, Run: m.collectGarbage, Discover: m.convertCleanupRows,
		Slots: semaphore.NewWeighted(maxConcurrentCollections),
	})
	m.config.Jobs.Register(jobs.Kind{
		Name: indexUpgradeKind, Run: m.runIndexUpgrade, Discover: m.discoverIndexUpgrades, ProcessBatch: m.processUpgradeBatch,
	})
	m.registerOrphanJobs()
}

// Request is a statement for which GetTag is not empty.
type Request struct {
	// Context.Txn has begun the statement, and is not Forwardable.
	Context     *exec.Context
	Environment *plan.Environment
	Statement   *pg_query.Node
	// ParameterTypes are those of the query of CREATE TABLE AS. RunQuery has the values.
	ParameterTypes []types.Type
	// IsImplicit marks the only statement of an implicit transaction.
	IsImplicit bool
	// CanDiscardTxn marks the first statement of an implicit transaction, before which that has used no data and no lock.
	CanDiscardTxn bool
	// CommittedCatalog is nil unless the transaction has earlier schema changes, which it lacks.
	CommittedCatalog *schema.Catalog
	// Pending, unless nil, receives the change, which is then not saved.
	Pending     *Pending
	LockTimeout time.Duration
	// SkipsBodyChecks stands for check_function_bodies = off.
	SkipsBodyChecks bool
	// CheckSetting validates the value of ALTER ROLE or ALTER DATABASE ... SET.
	CheckSetting func(name, value string) error
	// CheckSettingReset returns 42501 if the user may not remove the stored setting name.
	CheckSettingReset func(name string) error
	// ReserveTemporaryNamespace returns the name of the session's temporary namespace.
	ReserveTemporaryNamespace func() (string, error)
	// IsCommitAction limits DISCARD TEMP to the tables with ON COMMIT DROP.
	IsCommitAction bool
	// UseQueryTables takes the table locks of a query within the statement.
	UseQueryTables func(query *exec.Statement) error
	// RunQuery runs such a query as a nested statement, and calls visit for each row.
	RunQuery func(query *exec.Statement, visit func(row []types.Value) error) error
	// DescribeSession returns what Sessions needs. It is called only if IsImplicit is set.
	DescribeSession func() *jobspb.Session
	// RunWithTableLocks calls run, which commits a transaction of a Command, until its TableLocker finds no conflict.
	RunWithTableLocks func(statement *pg_query.Node, run func(TableLocker) error) error
}

// TableLocker takes the table locks for the changes of relations that txn is about to commit. It does not wait.
type TableLocker func(txn kv.Txn, relations []schema.OID) error

// Result is the outcome of Execute.
type Result struct {
	Tag string
	// RowCount is the number in the Tag of CREATE TABLE AS.
	RowCount int64
	Notices  []*pgerror.Error
	// ChangedRelations existed before the statement, which altered or dropped them.
	ChangedRelations []schema.OID
	// LockedRelations adds the existing parents of the foreign keys that it added or dropped.
	LockedRelations []schema.OID
	// Unfinished, unless nil, completes the statement. The caller commits and then runs it.
	Unfinished *Command
}

// Execute runs request in its transaction.
func (m *Manager) Execute(request *Request) (*Result, error) {
	command := m.newCommand(request)
	var s *statement
	err := pgerror.Catch(func() {
		if request.Pending != nil {
			s = command.startPending(request.Context.Ctx, request.Context.Txn, request.Pending)
		} else {
			s = command.start(request.Context.Ctx, request.Context.Txn)
		}
		s.checkDeferredRegionKeys()
		s.checkDeferredTriggers()
	})
	if needsUnlockedWait(err) && (request.IsImplicit || request.CanDiscardTxn) {
		return &Result{Tag: GetTag(request.Statement), Unfinished: command}, nil
	}
	if err != nil {
		return nil, err
	}
	if command.staged != nil {
		s.result.Unfinished = command
	}
	return &s.result, nil
}

func (m *Manager) getRegions(catalog *schema.Catalog) []string {
	return catalog.GetRegions(m.store.InitialRegions())
}
