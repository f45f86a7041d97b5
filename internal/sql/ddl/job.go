package ddl

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

const (
	// changePollInterval is how often a statement that waits for another schema change tries again.
	changePollInterval = 500 * time.Millisecond
	// rollbackTimeout bounds the rollback of a failed job. After it the collector takes over.
	rollbackTimeout = 10 * time.Second
)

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
		if s.IsImplicit && work.isOnline && len(pgerror.Must(j.manager.listOccupiedSpans(ctx, work.source))) > 0 {
			s.editor.Revert()
			s.editor.Put(work.source)
			pgerror.Raise(writeHeartbeat(txn, work.source))
			j.staged = s
		} else {
			s.runRowWork()
			s.recordRewrite()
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
	source, startTime := j.staged.rowWork.source, time.Now()
	err := j.runChange(ctx)
	j.manager.logger.Info("online schema change ended", "table", source.Name, "duration", time.Since(startTime),
		"sqlstate", pgerror.GetCode(err))
	if err != nil {
		rollbackContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
		defer cancel()
		if err := j.manager.rollBackChange(rollbackContext, source.OID, source.Change.ID); err != nil {
			j.manager.logger.Warn("rollback of a schema change is left to the collector",
				"table", source.Name, "error", err)
		}
	}
	return err
}

func (j *Job) runChange(ctx context.Context) error {
	var heartbeat sync.WaitGroup
	defer heartbeat.Wait()
	heartbeatContext, cancel := context.WithCancel(ctx)
	defer cancel()
	heartbeat.Go(func() { j.manager.runHeartbeat(heartbeatContext, j.staged.rowWork.source) })
	if err := j.runBatches(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return pgerror.New(pgerror.RegionUnavailable,
			"the schema change was rolled back because a batch of its backfill was not confirmed")
	} else if err != nil {
		return err
	}
	return j.commitEdits(ctx, func(txn kv.Txn) *statement {
		s := j.newLockingStatement(ctx, txn)
		j.publish(s)
		return s
	})
}

// findChange returns the table oid if its change in progress is changeID, or else nil.
func findChange(catalog *schema.Catalog, oid schema.OID, changeID int64) *schema.Table {
	if current := catalog.GetTable(oid); current != nil && current.Change != nil && current.Change.ID == changeID {
		return current
	}
	return nil
}

// requireChange is findChange, but raises an error if the change was rolled back or its table was dropped.
func requireChange(catalog *schema.Catalog, oid schema.OID, changeID int64) *schema.Table {
	current := findChange(catalog, oid, changeID)
	if current == nil {
		pgerror.Raise(errConcurrentChange)
	}
	return current
}

// publish repeats the statement's edits on the current catalog. Other schema changes may have
// committed since the first run, and the second one finds every conflict with them.
func (j *Job) publish(s *statement) {
	source := j.staged.rowWork.source
	requireChange(s.base, source.OID, source.Change.ID)
	s.editor.Put(j.staged.base.GetTable(source.OID))
	s.choices = j.staged.choices
	s.editCatalog()
	if s.rowWork == nil || !schema.Equal(s.rowWork.source, source) {
		pgerror.Raise(errConcurrentChange)
	}
	s.validateLateKeys()
	s.recordRewrite()
	pgerror.Raise(s.Context.Txn.Delete(getHeartbeatKey(source.Change.ID)))
	s.save()
}

// rollBackChange removes the change changeID, unless it has ended, and its heartbeat.
func (m *Manager) rollBackChange(ctx context.Context, oid schema.OID, changeID int64) error {
	return kv.RunTransaction(ctx, m.store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		base, err := m.catalogs.LockCatalog(ctx, txn)
		if err != nil {
			return err
		}
		editor := base.Edit()
		if current := findChange(base, oid, changeID); current != nil {
			editor.Put(current.CloneWithoutChange())
		}
		if err := txn.Delete(getHeartbeatKey(changeID)); err != nil {
			return err
		}
		return m.saveEdits(txn, base, editor)
	})
}
