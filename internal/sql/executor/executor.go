// Package executor plans and runs queries and DML statements in a sqltxn.Transaction. It needs no client: a session,
// a forwarded statement and background work each have an Executor, and a Sink for its rows.
//
// The outermost statement calls Open, which begins a statement of the transaction and returns a Plan, and then Run.
// While it runs, its functions and triggers may call RunNested, to any depth up to maxDepth (nested.go).
package executor

import (
	"cmp"
	"log/slog"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/admission"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/tablestats"
)

// Node holds what the executors of one node share. It is safe for concurrent use.
type Node struct {
	sqltxn.Node
	Logger *slog.Logger
	// Version is the value of the setting regionsql_version, and Cluster that of builtin.Context.Cluster.
	Version         string
	Cluster         any
	Statements      StatementCache
	Routines        plan.RoutineLinker
	TableStatistics *tablestats.Collector
	Admission       *admission.Gateway
	// ActiveCount is the number of executors that are running a request.
	ActiveCount atomic.Int64
	Plans       prometheus.Counter
	Options
}

// Options are the optional parts of a Node.
type Options struct {
	// CreateTemporaryFile lets statements spill to disk.
	CreateTemporaryFile func() (exec.TemporaryFile, error)
	// GetTableStatistics replaces the sampled statistics in each compilation.
	GetTableStatistics func(*schema.Table) *tablestats.Table
}

// StatementCache shares parsed statements, and so their plans, between executors.
type StatementCache interface {
	// FindStatement returns the statement text, which it does not retain.
	FindStatement(text string) (*Statement, error)
	// ChargePlan accounts for a further plan of statement.
	ChargePlan(statement *Statement, byteCount int)
}

// Executor runs the statements of one session, from one goroutine at a time.
type Executor struct {
	// Context is passed to every plan, and is updated in place. The owner sets its Ctx and its times.
	Context  exec.Context
	Settings settings.State
	Txn      *sqltxn.Transaction `prefetch:"follow"`
	// OriginRegion, unless empty, is the region of the gateway on whose behalf another node runs the statements.
	OriginRegion string
	Call         Call
	// MayHaveOutdatedTypes is set if the schema may have changed since Open, so that a routine has values of earlier types.
	MayHaveOutdatedTypes bool

	node       *Node
	connection Connection
	// nestedPlanBytes is the sum over the running nested statements.
	nestedPlanBytes int
	// checkedCallDepth is the number of running calls that checkStackFrames has seen.
	checkedCallDepth int
	// outerFrames are those of the statements that enclose the running one.
	outerFrames            []exec.Frame
	stepCount, noticeCount uint
	// alteredRelations is the argument of ForbidWrites.
	alteredRelations []schema.OID
	confinement      confinement
	// executeGrants caches the successes of CheckExecutable with grantCatalog.
	executeGrants map[executeGrant]bool
	grantCatalog  *schema.Catalog
	// latestMembership is the input of the latest DropPrivilegesTo to another role, and isMember its result.
	latestMembership membership
	isMember         bool
}

// New returns an executor with the default settings, and without locks. The caller sets its database.
func New(node *Node, connection Connection) *Executor {
	x := &Executor{node: node, connection: connection}
	c := &x.Context
	x.Txn = sqltxn.New(&node.Node, connection, c, &x.Settings)
	x.Txn.Locks = sqltxn.NoLocks{}
	c.Session, c.Host = &functionSession{x, &x.Txn.Sequences, connection}, planHost{x}
	c.Cluster, c.Names = node.Cluster, pgcatalog.NewNames(&c.Context)
	if node.CreateTemporaryFile != nil {
		c.TemporaryFiles = exec.NewTemporaryFiles(node.CreateTemporaryFile)
	}
	x.Settings = settings.NewState(x.applySettings)
	return x
}

// FromContext returns the executor that runs the function which has c, or nil if there is none.
func FromContext(c *builtin.Context) *Executor {
	session := c.Session
	if wrapper, isWrapper := session.(interface{ Unwrap() builtin.Session }); isWrapper {
		session = wrapper.Unwrap()
	}
	if session, ok := session.(*functionSession); ok {
		return session.executor
	}
	return nil
}

// FindStatement returns the statement text from the node's cache.
func (x *Executor) FindStatement(text string) (*Statement, error) {
	return x.node.Statements.FindStatement(text)
}

// SetDatabase selects the database in which names are resolved.
func (x *Executor) SetDatabase(database schema.OID) { x.Txn.Schema.Resolver.Database = database }

// applySettings copies the settings that statements read to where they read them.
func (x *Executor) applySettings(current *settings.Values) {
	c, resolver := &x.Context, &x.Txn.Schema.Resolver
	c.Location, c.FloatDigitsDropped = current.Location, current.FloatDigitsDropped
	c.HasISOIntervals, c.IsDayFirst = current.HasISOIntervals, current.IsDayFirst
	c.ConstraintModes, c.MemoryLimit, c.IsReplica = current.ConstraintModes, current.MemoryLimit, current.IsReplica
	resolver.User, resolver.SearchPath = cmp.Or(x.Settings.ActingUser, current.GetUser()), current.SearchPath
	c.SettingsVersion++
}

// Admit decides on a transaction once, at its first query or DML statement, whose expected effects are given.
func (x *Executor) Admit(effects Effects) (err error) {
	t := x.Txn
	if t.IsAdmitted {
		return nil
	} else if t.IsAdmitted = true; t.HasSnapshot() || !x.Settings.HasAdmissionControl {
		return nil
	}
	class := admission.Read
	if t.GetPhase() == sqltxn.Explicit {
		class = admission.Block
	} else if effects.Has(MayWrite) {
		class = admission.Write
	}
	t.Admission, err = x.node.Admission.Admit(x.Context.Ctx, class)
	return err
}

var noDeferral = exec.ConstraintModes{exec.AllConstraints: false}

// RunDeferredWork runs the postponed triggers, and then the postponed checks, that modes does not defer.
func (x *Executor) RunDeferredWork(modes exec.ConstraintModes) error {
	if err := x.fireDeferredTriggers(modes); err != nil || len(x.Context.DeferredKeys) == 0 {
		return err
	}
	return x.Txn.RunSilentStatement(sqltxn.StatementStart{}, func() error {
		return dml.VerifyDeferredKeys(x.NewEnvironment(""), &x.Context, modes)
	})
}

// CommitTxn is sqltxn.Transaction.CommitTxn, after the checks that are left to the commit.
func (x *Executor) CommitTxn() error {
	if err := x.RunDeferredWork(noDeferral); err != nil {
		return err
	} else if x.UsesTemporaryNamespace() {
		return x.connection.CommitWithActions()
	}
	return x.Txn.CommitTxn()
}

// UsesTemporaryNamespace reports whether the session may have temporary relations.
func (x *Executor) UsesTemporaryNamespace() bool {
	return x.Txn.Schema.Resolver.TemporaryNamespace != ""
}

// ConvertPanic returns the error for value, which the statement with fingerprint has panicked with. The transaction
// cannot continue after that error.
func (x *Executor) ConvertPanic(value any, fingerprint string) error {
	x.Txn.DropSavepoints()
	err := invariant.ConvertPanic(x.node.Logger, "statement", value, "statement", fingerprint)
	if pgerror.GetRaised(value) == nil && x.Txn.IsCommitting() {
		return pgerror.New(pgerrcode.StatementCompletionUnknown, "internal error: %v", value)
	}
	return err
}
