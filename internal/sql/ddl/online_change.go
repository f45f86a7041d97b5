package ddl

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// An online schema change is a job with the ID of its schema.Change. The two are created in one transaction, and
// removed in one: by the publication, by the rollback, or by saveEdits. The three kinds differ only in name.
const (
	indexBuildKind = "index build"
	rewriteKind    = "rewrite"
	validationKind = "validation"
)

var errGlobalRecovery = pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"the schema change was rolled back because the global group was recovered")

func (w *rowWork) getKind() string {
	switch change := w.source.Change; {
	case len(change.Fill) > 0 || !w.source.HasStorage(change.Target.PrimaryIndex().StorageID):
		return rewriteKind
	case w.WritesRows:
		return indexBuildKind
	}
	return validationKind
}

// readsUnreplicatedRows reports whether w visits a table with read_replicas = 0.
func (w *rowWork) readsUnreplicatedRows() bool {
	return w.source.IsUnreplicated() ||
		slices.ContainsFunc(w.lateKeys, func(key schema.Reference) bool { return key.Child.IsUnreplicated() })
}

// createJob records all that another node needs to do the row work of s, and to repeat s.
func (s *statement) createJob() {
	work := s.rowWork
	payload := &jobspb.SchemaChange{
		Table: work.source.OID, NextColumnId: uint32(s.base.GetTable(work.source.OID).NextColumnID),
		Statement: s.Environment.Source, Session: s.DescribeSession(), Choices: encodeChoices(s.choices),
		NeedsBackfill: work.NeedsBackfill, WritesRows: work.WritesRows, GlobalFenceTime: s.manager.getGlobalFenceTime(),
		LockTimeoutNanoseconds: int64(s.LockTimeout),
	}
	for _, key := range work.EarlyKeys {
		payload.ForeignKeys = append(payload.ForeignKeys, key.OID)
	}
	pgerror.Raise(s.manager.config.Jobs.Create(s.Context.Txn, jobs.Definition{
		ID: work.source.Change.ID, Kind: work.getKind(), Description: s.Environment.Source, Owner: s.user, Payload: payload,
		RedactsErrors: work.readsUnreplicatedRows(),
	}))
}

func (m *Manager) getGlobalFenceTime() int64 {
	if m.config.GetGlobalFenceTime == nil {
		return 0
	}
	return int64(m.config.GetGlobalFenceTime())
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

// removeChange rolls back the change changeID, unless it has ended.
func removeChange(editor *schema.Editor, oid schema.OID, changeID int64) {
	if current := findChange(editor.Catalog, oid, changeID); current != nil {
		editor.Put(current.CloneWithoutChange())
	}
}

func (m *Manager) loadCatalog(ctx context.Context, job *jobs.Execution) (catalog *schema.Catalog) {
	pgerror.Raise(job.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		catalog, err = m.catalogs.GetCatalog(ctx, txn)
		return err
	}))
	return catalog
}

// setStartTime gives c the result of now() that the statement of source.Change had.
func setStartTime(c *exec.Context, source *schema.Table) {
	c.TransactionTime = time.UnixMicro(source.Change.StartTime)
	c.StatementTime = c.TransactionTime
}

func drawsSequenceValues(source *schema.Table) bool {
	return slices.ContainsFunc(source.Change.Fill, func(id kvrow.ColumnID) bool {
		return source.Change.Sequences[id] != nil || len(schema.ListDefaultSequences(source.GetColumn(id).Default)) > 0
	})
}

// runOnlineChange applies the row work to every row that existed when the schema.Change committed. Writers handle the
// later rows.
func (m *Manager) runOnlineChange(ctx context.Context, job *jobs.Execution) error {
	change := new(jobspb.SchemaChange)
	pgerror.Raise(job.DecodePayload(change))
	if change.GlobalFenceTime != m.getGlobalFenceTime() {
		return errGlobalRecovery // The end of the job may be among the lost commits.
	}
	catalog := m.loadCatalog(ctx, job)
	source := requireChange(catalog, change.Table, job.GetID())
	pgerror.Must(job.ProcessSpans(ctx, jobs.Pass{
		Spans: listRowSpans(source, m.getRegions(catalog)), IsReadOnly: !change.WritesRows,
		LockTimeout: time.Duration(change.LockTimeoutNanoseconds), StartsOnGateway: drawsSequenceValues(source),
		IsSorted: len(change.ForeignKeys) == 0 && dml.CanSortEntries(source, m.getRegions(catalog)),
	}))
	return m.config.Sessions.RunRequest(ctx, change.Session, m.loadCatalog(ctx, job), change.Statement,
		func(request *Request) error {
			setStartTime(request.Context, source)
			repeated := m.newCommand(request)
			return repeated.commitEdits(ctx, func(txn kv.Txn) *statement {
				s := repeated.newLockingStatement(ctx, txn)
				s.publishChange(change, job)
				return s
			})
		})
}

// publishChange repeats the statement's edits on the current catalog. Other schema changes may have
// committed since the first run, and the second one finds every conflict with them.
func (s *statement) publishChange(change *jobspb.SchemaChange, job *jobs.Execution) {
	pgerror.Raise(job.CheckLease(s.Context.Ctx, s.Context.Txn))
	source := requireChange(s.base, change.Table, job.GetID())
	original := source.CloneWithoutChange()
	original.NextColumnID = kvrow.ColumnID(change.NextColumnId)
	s.editor.Put(original)
	s.choices = decodeChoices(change.Choices)
	s.editCatalog()
	// runQuery is set if an index that has been created meanwhile depends on the table's row type.
	if s.rowWork == nil || s.runQuery != nil || !schema.Equal(s.rowWork.source, source) {
		pgerror.Raise(errConcurrentChange)
	}
	s.requireExportedParents()
	s.validateLateKeys()
	s.recordFill()
	s.ensurePartitions()
	s.reportChangedRelations()
	pgerror.Raise(s.manager.saveAndDiscard(s.Context.Ctx, s.Context.Txn, s.base, s.editor))
	pgerror.Raise(job.Finish(s.Context.Ctx, s.Context.Txn))
}

// requireExportedParents makes the publication wait for the parent rows that the job's batches have read (X2). Those
// can be in other homes than the job's spans, and a batch that only validates has no commit that would wait for them.
func (s *statement) requireExportedParents() {
	startedAt := hlc.Timestamp(time.UnixMicro(s.rowWork.source.Change.StartTime).UnixNano())
	for _, key := range s.rowWork.EarlyKeys {
		for _, home := range table.NewLayout(s.base.GetTable(key.Parent), s.Environment.Regions).Homes {
			s.Context.Txn.RequireExport(home, startedAt)
		}
	}
}

func (m *Manager) rollBackOnlineChange(ctx context.Context, txn kv.Txn, job *jobs.Execution) error {
	var change jobspb.SchemaChange
	pgerror.Raise(job.DecodePayload(&change))
	base := pgerror.Must(m.catalogs.LockCatalog(ctx, txn))
	editor := base.Edit()
	removeChange(editor, change.Table, job.GetID())
	return m.saveAndDiscard(ctx, txn, base, editor)
}

func (m *Manager) processChangeBatch(ctx context.Context, txn kv.Txn, batch *jobs.Batch) error {
	var change jobspb.SchemaChange
	pgerror.Raise(batch.DecodePayload(&change))
	catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
	source := requireChange(catalog, change.Table, batch.GetID())
	ordered := &orderedLockTxn{Txn: txn}
	environment, execution := m.newBatchContext(ctx, ordered, change.Session, catalog)
	setStartTime(execution, source)
	if batch.Entries != nil {
		rows := pgerror.Must(batch.ReadRows(ctx, txn, kv.ReadOptions{}))
		return dml.DeriveEntries(environment, execution, source, rows, batch.Entries.Add, batch.Entries.DeferRow)
	}
	pass := rowPass{NeedsBackfill: change.NeedsBackfill}
	for _, key := range source.ListEnforcedForeignKeys() {
		if slices.Contains(change.ForeignKeys, key.OID) {
			pass.EarlyKeys = append(pass.EarlyKeys, key)
		}
	}
	return pass.run(environment, execution, source, func(options kv.ReadOptions, visit func(kv.Pair) error) error {
		pairs, err := batch.ReadRows(ctx, ordered, options)
		if batch.AdjustOptions(options).Lock == kv.NoLock {
			options.LockShared = true
			ordered.lockSource = func() error {
				_, err := batch.ReadRows(ctx, txn, options)
				return err
			}
		}
		for i := 0; i < len(pairs) && err == nil; i++ {
			err = visit(pairs[i])
		}
		return err
	})
}

// newBatchContext returns what a batch needs to evaluate stored expressions in a copy of session.
func (m *Manager) newBatchContext(
	ctx context.Context, txn kv.Txn, session *jobspb.Session, catalog *schema.Catalog,
) (*plan.Environment, *exec.Context) {
	environment, execution, err := m.config.Sessions.NewContext(ctx, session, catalog)
	pgerror.Raise(err)
	execution.Txn = txn
	return environment, execution
}

// orderedLockTxn runs lockSource, unless nil, before the next lock. Writers lock a row before its new entries,
// so a batch that left its rows to the commit would deadlock with them.
type orderedLockTxn struct {
	kv.Txn
	lockSource func() error
}

func (t *orderedLockTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	if lockSource := t.lockSource; lockSource != nil && options.Lock != kv.NoLock {
		t.lockSource = nil
		if err := lockSource(); err != nil {
			return err
		}
	}
	return t.Txn.Get(ctx, keys, options, rows)
}
