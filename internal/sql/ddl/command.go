package ddl

import (
	"context"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// changePollInterval is how often a statement that waits for another schema change tries again.
const changePollInterval = 500 * time.Millisecond

// Command is a Request with a copy of its session's state, from which its statement can run again. Its Run is the part
// that follows the client's transaction: the wait for another schema change of the table, and for the job of this one.
type Command struct {
	manager     *Manager
	request     Request
	context     exec.Context
	environment plan.Environment
	// staged is the run that saved a schema.Change, or nil.
	staged *statement
	// unavailableTable is set once probeRows has timed out on it.
	unavailableTable *schema.Table
}

func (m *Manager) newCommand(request *Request) *Command {
	return &Command{manager: m, request: *request, context: *request.Context, environment: *request.Environment}
}

// newContext returns the session's context for a statement of txn.
func (c *Command) newContext(ctx context.Context, txn kv.Txn) *exec.Context {
	execution := c.context
	execution.Ctx, execution.Txn = ctx, txn
	return &execution
}

func (c *Command) newEnvironment(catalog *schema.Catalog) *plan.Environment {
	environment := c.environment
	environment.Catalog, environment.Regions = catalog, c.manager.getRegions(catalog)
	return &environment
}

func (c *Command) newLockingStatement(ctx context.Context, txn kv.Txn) *statement {
	return c.newStatement(ctx, txn, pgerror.Must(c.manager.catalogs.LockCatalog(ctx, txn)))
}

func (c *Command) newStatement(ctx context.Context, txn kv.Txn, base *schema.Catalog) *statement {
	pgerror.Raise(base.CheckRecoveryFinished(c.manager.getGlobalFenceTime(), "schema changes"))
	s := &statement{Request: c.request, manager: c.manager, base: base, editor: base.Edit(), user: c.environment.User}
	s.Context, s.Environment = c.newContext(ctx, txn), c.newEnvironment(s.editor.Catalog)
	s.Context.Regions = s.Environment.Regions
	s.command, s.generateOID = c, s.editor.AllocateOID
	s.resolver = s.Environment.NewResolver()
	return s
}

func (s *statement) editCatalog() {
	var edit func()
	s.result.Tag, edit = dispatchStatement(s, s.Statement)
	edit()
	s.dropRoutineDependents()
	s.propagateToPartitions()
	s.propagateTypeChanges()
	s.revalidateAfterTypeChanges()
	s.removeReachedDependentCounts()
	s.checkNoChangeInProgress()
	s.checkStoredResults()
	s.recordFormerOverloads()
	s.checkTemporaryDependencies()
}

// start runs the statement in txn, either completely or up to saving its schema.Change.
func (c *Command) start(ctx context.Context, txn kv.Txn) *statement {
	c.staged = nil
	s := c.newLockingStatement(ctx, txn)
	s.editCatalog()
	pgerror.Raise(s.editor.LockChanged(ctx, txn))
	work, needsJob := s.rowWork, false
	if work != nil {
		s.ensurePartitions()
		// This precedes the writes below, because txn commits after errProbeTimeout.
		needsJob = s.IsImplicit && work.isOnline && pgerror.Must(c.probeRows(ctx, work.source))
	}
	if !needsJob {
		s.recordCatalogChange()
	}
	s.createSerialRecords()
	defer s.forbidWrites(s.editor.ListChanged())()
	if s.runQuery != nil {
		s.runQuery()
	}
	if needsJob {
		s.editor.Revert()
		s.editor.Put(work.source)
		s.createJob()
		c.staged = s
	} else if work != nil {
		s.runRowWork()
		s.recordFill()
	}
	s.runPartitionWork()
	s.save()
	return s
}

// forbidWrites is exec.Host.ForbidWrites. No routine can run without a host.
func (s *statement) forbidWrites(relations []schema.OID) (restore func()) {
	if s.Context.Host == nil {
		return func() {}
	}
	return s.Context.Host.ForbidWrites(relations)
}

func (m *Manager) runTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn)) error {
	return kv.RunTransaction(ctx, m.store.NewSession(), options, func(txn kv.Txn) error {
		return pgerror.Catch(func() { body(txn) })
	})
}

// commitEdits runs edit in a transaction that respects the table locks of other sessions.
func (c *Command) commitEdits(ctx context.Context, edit func(kv.Txn) *statement) error {
	return c.request.RunWithTableLocks(c.request.Statement, func(lockTables TableLocker) error {
		return c.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
			txn.BeginStatement(kv.StatementOptions{LockTimeout: c.request.LockTimeout, UnavailableTimeout: c.context.Timeouts.UnavailableTimeout})
			pgerror.Raise(lockTables(txn, edit(txn).result.LockedRelations))
		})
	})
}

// NeedsClientTransaction reports whether the statement is waiting to run a query, or before further statements. Only its
// session can run those. Instead of calling Run, the session then rolls back, calls WaitForRetry and repeats the statement.
func (c *Command) NeedsClientTransaction() bool {
	node := c.request.Statement
	return c.staged == nil && (!c.request.IsImplicit || node.GetRefreshMatViewStmt() != nil || node.GetCreateTableAsStmt() != nil)
}

// WaitForRetry precedes each repetition of a statement that has waited since waitStart.
func (c *Command) WaitForRetry(ctx context.Context, waitStart time.Time) error {
	if timeout := c.request.LockTimeout; timeout > 0 && time.Since(waitStart) >= timeout {
		return pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
	}
	if err := ctxtime.Sleep(ctx, changePollInterval); err != nil {
		return err
	}
	return c.waitForRegions(ctx)
}

// Run completes the statement. After an error other than 40003 the schema is as it was before.
func (c *Command) Run(ctx context.Context) error {
	for waitStart := time.Now(); c.staged == nil; {
		if err := c.WaitForRetry(ctx, waitStart); err != nil {
			return err
		}
		err := c.commitEdits(ctx, func(txn kv.Txn) *statement { return c.start(ctx, txn) })
		if !needsUnlockedWait(err) && (err != nil || c.staged == nil) {
			return err
		}
	}
	return c.manager.config.Jobs.Await(ctx, c.staged.rowWork.source.Change.ID)
}
