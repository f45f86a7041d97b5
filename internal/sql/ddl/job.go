package ddl

import (
	"context"
	"errors"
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

// Job is the part of a statement that runs after the client's transaction: the wait for another
// schema change of the table, and the online pass over the rows.
type Job struct {
	manager     *Manager
	request     Request
	context     exec.Context
	environment plan.Environment
	// staged is the run that saved a schema.Change, or nil.
	staged *statement
}

func (m *Manager) newJob(request *Request) *Job {
	return &Job{manager: m, request: *request, context: *request.Context, environment: *request.Environment}
}

// newContext returns the session's context for a statement of txn.
func (j *Job) newContext(ctx context.Context, txn kv.Txn) *exec.Context {
	c := j.context
	c.Ctx, c.Txn = ctx, txn
	return &c
}

func (j *Job) newEnvironment(catalog *schema.Catalog) *plan.Environment {
	environment := j.environment
	environment.Catalog, environment.Regions = catalog, j.manager.getRegions(catalog)
	return &environment
}

func (j *Job) newLockingStatement(ctx context.Context, txn kv.Txn) *statement {
	return j.newStatement(ctx, txn, pgerror.Must(j.manager.catalogs.LockCatalog(ctx, txn)))
}

func (j *Job) newStatement(ctx context.Context, txn kv.Txn, base *schema.Catalog) *statement {
	s := &statement{Request: j.request, manager: j.manager, base: base, editor: base.Edit(), user: j.environment.User}
	s.Context, s.Environment = j.newContext(ctx, txn), j.newEnvironment(s.editor.Catalog)
	s.Context.Regions = s.Environment.Regions
	s.job, s.generateOID = j, s.editor.AllocateOID
	s.resolver = s.Environment.NewResolver()
	return s
}

func (s *statement) editCatalog() {
	var edit func()
	s.result.Tag, edit = dispatchStatement(s, s.Statement)
	edit()
	s.checkNoChangeInProgress()
}

// start runs the statement in txn, either completely or up to saving its schema.Change.
func (j *Job) start(ctx context.Context, txn kv.Txn) *statement {
	j.staged = nil
	s := j.newLockingStatement(ctx, txn)
	s.editCatalog()
	pgerror.Raise(s.editor.LockChanged(ctx, txn))
	s.createSerialRecords()
	if s.runQuery != nil {
		s.runQuery()
	}
	if work := s.rowWork; work != nil {
		s.ensurePartitions()
		ctx := kv.WithUnavailableTimeout(ctx, j.context.Timeouts.UnavailableTimeout)
		if s.IsImplicit && work.isOnline && pgerror.Must(j.manager.hasRows(ctx, work.source)) {
			s.editor.Revert()
			s.editor.Put(work.source)
			s.createJob()
			j.staged = s
		} else {
			s.runRowWork()
			s.recordFill()
		}
	}
	s.save()
	return s
}

func (m *Manager) runTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn)) error {
	return kv.RunTransaction(ctx, m.store.NewSession(), options, func(txn kv.Txn) error {
		return pgerror.Catch(func() { body(txn) })
	})
}

// commitEdits runs edit in a transaction that respects the table locks of other sessions.
func (j *Job) commitEdits(ctx context.Context, edit func(kv.Txn) *statement) error {
	return j.request.RunWithTableLocks(j.request.Statement, func(lockTables TableLocker) error {
		return j.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
			txn.BeginStatement(kv.StatementOptions{LockTimeout: j.request.LockTimeout})
			pgerror.Raise(lockTables(txn, edit(txn).result.LockedRelations))
		})
	})
}

// Run completes the statement. After an error other than 40003 the schema is as it was before.
func (j *Job) Run(ctx context.Context) error {
	for waitStart := time.Now(); j.staged == nil; {
		if timeout := j.request.LockTimeout; timeout > 0 && time.Since(waitStart) >= timeout {
			return pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
		}
		if err := ctxtime.Sleep(ctx, changePollInterval); err != nil {
			return err
		}
		err := j.commitEdits(ctx, func(txn kv.Txn) *statement { return j.start(ctx, txn) })
		if !errors.Is(err, errChangeInProgress) && (err != nil || j.staged == nil) {
			return err
		}
	}
	return j.manager.config.Jobs.Await(ctx, j.staged.rowWork.source.Change.ID)
}

// rollBackChange removes the change changeID, unless it has ended, and fails its job.
func (m *Manager) rollBackChange(ctx context.Context, oid schema.OID, changeID int64) error {
	return m.commitEdits(ctx, func(_ kv.Txn, editor *schema.Editor) { removeChange(editor, oid, changeID) })
}
