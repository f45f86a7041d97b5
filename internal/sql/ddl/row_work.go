package ddl

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// rowWork is what the stored rows need before a table's new descriptor holds for them.
type rowWork struct {
	rowPass
	// source is the old descriptor, with the schema.Change.
	source *schema.Table
	// lateKeys are the foreign keys that can be validated only with the new descriptor.
	lateKeys []schema.Reference
	// isOnline means that concurrent writers can apply the change to their own rows.
	isOnline bool
}

// rowPass is the part of rowWork that can be done a few rows at a time.
type rowPass struct {
	NeedsBackfill bool
	// WritesRows is false if the rows are only validated, for which a snapshot without locks suffices.
	WritesRows bool
	// EarlyKeys are the foreign keys to validate.
	EarlyKeys []schema.ForeignKey
}

// planRowWork compares the new descriptor with the original.
func (b *tableBuilder) planRowWork() {
	old, target := b.original, b.table
	work := &rowWork{isOnline: !b.needsOneTransaction && !b.table.IsTemporary()}
	// Writers evaluate these for existing rows, each under its own search path.
	for _, expressions := range []map[kvrow.ColumnID]string{b.fillDefaults, b.change.Conversions} {
		for _, text := range expressions {
			work.isOnline = work.isOnline && !b.editor.DependsOnSearchPath(old, text)
		}
	}
	work.WritesRows = len(b.change.Fill) > 0 ||
		slices.ContainsFunc(target.Indexes, func(index schema.Index) bool { return !old.HasStorage(index.StorageID) })
	work.NeedsBackfill = work.WritesRows ||
		slices.ContainsFunc(target.Columns, func(column schema.Column) bool {
			return column.NotNull && !old.ExcludesNull(&column)
		})
	for _, check := range target.Checks {
		if !check.NotValid && !old.HasValidCheck(check.OID) {
			// A job has the settings of the session, but not its other state, such as that of currval.
			condition := b.compileCondition(check.Expression, "CHECK")
			work.NeedsBackfill = true
			work.isOnline = work.isOnline && (!exec.NeedsPlan(condition) || dml.CanFillOnline(condition))
		}
	}
	for _, key := range target.ForeignKeys {
		b.planValidation(work, key)
	}
	for _, reference := range b.listReferences() {
		key := &reference.ForeignKey
		// A validation in progress has read the parents without their conversion.
		mustHold := !key.NotValid || reference.Child.IsValidating(key.OID)
		if mustHold && slices.ContainsFunc(key.ParentColumns, b.isConverted) {
			work.lateKeys = append(work.lateKeys, reference)
		}
	}
	if !work.NeedsBackfill && len(work.EarlyKeys) == 0 && len(work.lateKeys) == 0 {
		return
	}
	b.change.ID, b.change.Target = choose(b.statement, schema.NewRandomID), target
	b.change.TimeZone = pgerror.Must(b.Context.Session.GetSetting("timezone"))
	b.change.User, b.change.FloatDigitsDropped = b.user, b.Context.FloatDigitsDropped
	b.change.HasISOIntervals, b.change.IsDayFirst = b.Context.HasISOIntervals, b.Context.IsDayFirst
	b.change.StartTime = choose(b.statement, b.Context.TransactionTime.UnixMicro)
	work.source = schema.Clone(old)
	work.source.Change, work.source.NextColumnID = &b.change, target.NextColumnID
	for _, id := range b.change.Fill {
		column := target.GetColumn(id)
		work.source.Columns = append(work.source.Columns, schema.Column{
			ID: id, Name: column.Name, Type: column.Type, Default: b.fillDefaults[id], Hidden: true,
		})
	}
	b.rowWork = work
}

func (b *tableBuilder) isConverted(id kvrow.ColumnID) bool { return b.change.Conversions[id] != "" }

// planValidation adds key, a foreign key of the new descriptor, to work unless it holds already.
func (b *tableBuilder) planValidation(work *rowWork, key schema.ForeignKey) {
	old := b.original
	hasNewValues := func(id kvrow.ColumnID) bool { return b.isConverted(id) || old.GetColumn(id) == nil }
	isAllNull := func(id kvrow.ColumnID) bool {
		column := b.table.GetColumn(id)
		return old.GetColumn(id) == nil && column.Missing == nil && column.Generated == "" &&
			!slices.Contains(b.change.Fill, id)
	}
	position := slices.IndexFunc(old.ForeignKeys, func(other schema.ForeignKey) bool { return other.OID == key.OID })
	columns, parentColumns := key.ListMatchedColumns()
	hasNewIndex := old.FindUniqueIndex(key.ParentColumns) < 0 ||
		key.SharesRegion() && key.SharedRegion.ParentColumn != old.Locality.RegionColumn
	hasNewParents := key.Parent == old.OID && (hasNewIndex || slices.ContainsFunc(parentColumns, hasNewValues))
	switch {
	case key.NotValid || !key.MatchFull && slices.ContainsFunc(key.Columns, isAllNull):
	case hasNewParents || slices.ContainsFunc(columns, hasNewValues):
		work.lateKeys = append(work.lateKeys, schema.Reference{Child: b.table, ForeignKey: key})
	case position < 0:
		key.OnUpdate, key.OnDelete = schema.NoAction, schema.NoAction
		work.EarlyKeys, b.change.ForeignKeys = append(work.EarlyKeys, key), append(b.change.ForeignKeys, key)
	case old.ForeignKeys[position].NotValid:
		work.EarlyKeys = append(work.EarlyKeys, key)
	}
}

// run backfills and validates rows of source. environment has the old catalog.
func (w *rowPass) run(environment *plan.Environment, c *exec.Context, source *schema.Table, rows dml.RowReader) error {
	if w.NeedsBackfill {
		if err := dml.Backfill(environment, c, source, rows); err != nil {
			return err
		}
	}
	for _, key := range w.EarlyKeys {
		if err := dml.ValidateForeignKey(environment, c,
			schema.Reference{Child: source, ForeignKey: key}, rows); err != nil {
			return err
		}
	}
	return nil
}

// readAllRows returns a reader of the whole table in the statement's transaction. It blocks
// writers, since under load an unlocked read of every row would never still be valid at commit.
func (s *statement) readAllRows(source *schema.Table) dml.RowReader { return s.readRows(source, 0) }

// readRows is readAllRows with pages of pageRowCount rows, unless that is zero.
func (s *statement) readRows(source *schema.Table, pageRowCount int) dml.RowReader {
	return func(options kv.ReadOptions, visit func(kv.Pair) error) error {
		options.LockShared = true
		scans := table.NewScans(listRowSpans(source, s.Environment.Regions), pageRowCount)
		return table.VisitPairs(s.Context.Ctx, s.Context.Txn, scans, options, visit)
	}
}

func listRowSpans(source *schema.Table, regions []string) []kvkey.Span {
	return table.NewLayout(source, regions).Primary().ListSpans()
}

// runRowWork does all of it in the statement's transaction.
func (s *statement) runRowWork() {
	source := s.rowWork.source
	pgerror.Raise(s.rowWork.run(s.command.newEnvironment(s.base), s.Context, source, s.readAllRows(source)))
	s.validateLateKeys()
}

func (s *statement) validateLateKeys() {
	for _, reference := range s.rowWork.lateKeys {
		pgerror.Raise(dml.ValidateForeignKey(s.Environment, s.Context, reference, s.readAllRows(reference.Child)))
	}
}

var errFoundRow = errors.New("ddl: the table has a row")

// hasRows reads in a transaction of its own.
func (m *Manager) hasRows(ctx context.Context, source *schema.Table) (bool, error) {
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		spans := listRowSpans(source, m.getRegions(pgerror.Must(m.catalogs.GetCatalog(ctx, txn))))
		stop := func(kv.Pair) error { return errFoundRow }
		pgerror.Raise(table.VisitPairs(ctx, txn, table.NewScans(spans, 1), kv.ReadOptions{}, stop))
	})
	if errors.Is(err, errFoundRow) {
		return true, nil
	}
	return false, err
}
