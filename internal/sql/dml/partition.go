package dml

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// A mutation of a partitioned table evaluates its expressions on a row of that table, and writes through the writer of
// the row's partition. It fires the statement-level triggers of the former, and the row-level ones of the latter.

// router holds the partitions that one mutation can write.
type router struct {
	parent *writer
	leaves []*leaf
	byOID  map[schema.OID]*leaf
	search *partitionSearch
	// rowSlot is where keys, conditions and insertions read the new row of parent.
	rowSlot int
	// local holds the routerRun.
	local int
}

// leaf is a partition that stores rows.
type leaf struct {
	*writer
	// ordinals has the partition's ordinal of each column of the parent, or -1.
	ordinals []int
	// condition is true for the rows that belong here.
	condition exec.Expr
	// insertion is nil unless the mutation can add a row. It has one row, which it reads from rowSlot.
	insertion *insertion
	decoder   *table.Decoder
	// assignments have only the ordinals of those of an UPDATE.
	assignments                    []assignment
	updateTriggers, deleteTriggers *triggerSet
	// changeLocal holds the rowWriter of updates and deletes.
	changeLocal int
}

// routerRun is the state of a router in one execution.
type routerRun struct {
	// latest has got the previous row.
	latest *leaf
	// isUsed is the set of used.
	used   []*leaf
	isUsed map[*leaf]bool
	// insertedCount counts the calls of insertRow.
	insertedCount int64
}

func newRouter(scope *plan.Scope, parent *writer, command string) (r *router, err error) {
	scope = scope.NewSibling()
	r = &router{parent: parent, byOID: map[schema.OID]*leaf{}, rowSlot: scope.AddRow(parent.table, parent.table.Name), local: scope.AllocateLocal()}
	for _, partition := range scope.Environment.Catalog.ListDescendants(parent.table) {
		if scope.UsePartition(partition, command); partition.PartitionKey != nil {
			continue
		}
		l := &leaf{ordinals: parent.table.MapColumns(partition), changeLocal: scope.AllocateLocal()}
		if l.writer, err = addMutation(scope, partition, command); err != nil {
			return nil, err
		}
		if l.condition, err = scope.CompileStoredCondition(partition.FindPartitionCheck().Expression); err != nil {
			return nil, err
		}
		r.leaves, r.byOID[partition.OID] = append(r.leaves, l), l
	}
	if command != "DELETE" {
		r.search, err = r.compileSearch(scope, parent.table)
	}
	return r, err
}

// mapRow returns the row of l whose columns are those of parentRow. getOther supplies the hidden ones.
func mapRow[T any](l *leaf, parentRow []T, getOther func(column *schema.Column) T) []T {
	row := make([]T, len(l.table.Columns))
	for ordinal := range row {
		if source := slices.Index(l.ordinals, ordinal); source >= 0 {
			row[ordinal] = parentRow[source]
		} else {
			row[ordinal] = getOther(&l.table.Columns[ordinal])
		}
	}
	return row
}

func (l *leaf) copyFromParent(row, parentRow []types.Value) {
	for source, ordinal := range l.ordinals {
		if ordinal >= 0 {
			row[ordinal] = parentRow[source]
		}
	}
}

func (l *leaf) copyToParent(parentRow, row []types.Value) {
	for target, ordinal := range l.ordinals {
		if ordinal >= 0 {
			parentRow[target] = row[ordinal]
		}
	}
}

// compileInsertions lets r insert rows. source is nil for those that an UPDATE moves, and clause may be nil.
func (r *router) compileInsertions(scope *plan.Scope, source *insertion, alias string, clause *pg_query.OnConflictClause) (err error) {
	newNull := func(column *schema.Column) exec.Expr { return exec.NewConstant(column.Type, types.Null) }
	var columns []exec.Expr
	for ordinal, column := range r.parent.table.Columns {
		columns = append(columns, exec.NewColumnRef(column.Type, r.rowSlot+ordinal))
	}
	for _, l := range r.leaves {
		n, leafScope := newInsertion(l.writer, 0), scope.NewPartitionScope(l.table)
		if source != nil {
			for _, row := range source.rows {
				n.rows = append(n.rows, mapRow(l, row, newNull))
			}
			n.findFreshKeys()
			n.tracksRows = n.tracksRows || source.tracksRows
		}
		l.insertion, n.rows = n, [][]exec.Expr{mapRow(l, columns, newNull)}
		n.runLocal, n.writesNewRows = scope.AllocateLocal(), true
		n.firstSlot, n.xmaxSlot = leafScope.AddRow(l.table, alias), scope.AllocateSlots(1)
		if n.triggers, err = l.compileTriggers(scope, schema.Insert, nil); err != nil {
			return err
		}
		if clause != nil {
			if n.conflict, err = n.compileConflict(leafScope, r.parent.table, alias, r.translateConflict(scope.Environment.Catalog, l, clause)); err != nil {
				return err
			}
		}
	}
	return nil
}

// translateConflict replaces the name of a constraint of the parent by that of l.
func (r *router) translateConflict(catalog *schema.Catalog, l *leaf, clause *pg_query.OnConflictClause) *pg_query.OnConflictClause {
	named := r.parent.table.FindIndex(clause.GetInfer().GetConname())
	for _, index := range l.table.Indexes {
		for model := &index; named != nil && model != nil; _, model = catalog.GetIndex(model.Inherited) {
			if model.OID == named.OID {
				return &pg_query.OnConflictClause{Action: clause.Action, TargetList: clause.TargetList, WhereClause: clause.WhereClause,
					Infer: &pg_query.InferClause{Conname: index.Name}}
			}
		}
	}
	return clause
}

func (r *router) getRun(s *exec.State) *routerRun { return exec.GetLocal[routerRun](s, r.local) }

// start precedes the first row of an execution.
func (r *router) start(s *exec.State) {
	run := r.getRun(s)
	run.latest, run.used, run.insertedCount = nil, run.used[:0], 0
	clear(run.isUsed)
}

// useLeaf returns the batch of l, which endMutation will flush.
func (r *router) useLeaf(s *exec.State, l *leaf) *batch {
	if run := r.getRun(s); run.latest != l {
		if run.isUsed == nil {
			run.isUsed = map[*leaf]bool{}
		}
		if run.latest = l; !run.isUsed[l] {
			run.used, run.isUsed[l] = append(run.used, l), true
		}
	}
	b := l.getBatch(s)
	b.applyDurability()
	return b
}

// endMutation is that of the batch of each partition that has been used. Of several duplicate keys it reports the
// earliest, whose row becomes the failedRow of the parent's batch.
func (r *router) endMutation(s *exec.State, err error) error {
	result, parent := err, r.parent.getBatch(s)
	for _, l := range r.getRun(s).used {
		b := l.getBatch(s)
		if own := b.endMutation(err); b.failedRow == 0 && own != err {
			return own
		} else if b.failedRow != 0 && (parent.failedRow == 0 || b.failedRow < parent.failedRow) {
			result, parent.failedRow = own, b.failedRow
		}
	}
	return result
}

func (l *leaf) containsRow(s *exec.State) (bool, error) {
	if restore := confineToTable(s, l.table); restore != nil {
		defer restore()
	}
	result, err := l.condition.Eval(s)
	return result.Bool(), err
}

// findLeaf returns the partition of the row at rowSlot.
func (r *router) findLeaf(s *exec.State) (*leaf, error) {
	if l, err := r.search.findLeaf(s); l != nil || err != nil {
		return l, err
	}
	var detail string
	if parent := r.parent; parent.isReadable {
		var values []string
		for _, key := range r.search.keys {
			value, _ := key.Eval(s) // An error leaves NULL, and the row has no partition anyway.
			values = append(values, formatValue(s, key.Type(), value))
		}
		detail = fmt.Sprintf("Partition key of the failing row contains (%s) = (%s).",
			schema.OmitRoutineQualifiers(strings.Join(parent.table.PartitionKey.Expressions, ", ")), strings.Join(values, ", "))
	}
	return nil, r.parent.newViolation(pgerrcode.CheckViolation, "", fmt.Sprintf(`no partition of relation "%s" found for row`, r.parent.table.Name), detail)
}

// insertRow writes the row at rowSlot. Unless it is skipped, it stores the result there and calls emit with its xmax.
func (r *router) insertRow(s *exec.State, emit func(xmax types.Value) error) error {
	l, err := r.findLeaf(s)
	if err != nil {
		return err
	}
	n := l.insertion
	run := n.getRun(s)
	run.attach(r.useLeaf(s, l))
	run.resetRows()
	run.rowNumberOffset = r.getRun(s).insertedCount - run.rowCount
	r.getRun(s).insertedCount++
	emitRow := func() error {
		l.copyToParent(r.parent.getSlots(s, r.rowSlot), l.getSlots(s, n.firstSlot))
		return emit(s.Slots[n.xmaxSlot])
	}
	if n.conflict == nil {
		origins, err := n.evaluateRow(run, n.rows[0])
		if err != nil {
			return err
		}
		return n.insertRow(run, run.newRow, origins, emitRow)
	}
	if _, err := n.advanceInBatches(run, emitRow); err != nil {
		return err
	}
	return run.flush()
}

// routedInsertion is an INSERT into a partitioned table.
type routedInsertion struct {
	*insertion
}

// compileRouting sets n.router. clause may be nil.
func (n *insertion) compileRouting(scope *plan.Scope, alias string, clause *pg_query.OnConflictClause) (err error) {
	if n.router, err = newRouter(scope, n.writer, "INSERT"); err != nil {
		return err
	}
	n.serialKeys = nil
	return n.router.compileInsertions(scope, n, alias, clause)
}

// Start implements exec.Mutation.
func (n routedInsertion) Start(s *exec.State, step *exec.MutationStep) error {
	n.router.start(s)
	return n.insertion.Start(s, step)
}

// Advance implements exec.Mutation.
func (n routedInsertion) Advance(s *exec.State, emit func() error) (rowCount int64, isDone bool, err error) {
	run := n.getRun(s)
	if _, err = n.evaluateNextRow(run); err == nil && !run.isExhausted {
		copy(n.getSlots(s, n.router.rowSlot), run.newRow)
		err = n.router.insertRow(s, func(xmax types.Value) error {
			copy(n.getSlots(s, n.firstSlot), n.getSlots(s, n.router.rowSlot))
			rowCount, s.Slots[n.xmaxSlot] = 1, xmax
			s.Slots[n.xmaxSlot+1] = types.NewInt(int64(n.router.getRun(s).latest.table.OID))
			return emit()
		})
	}
	if run.isExhausted || err != nil {
		return rowCount, true, n.router.endMutation(s, err)
	}
	return rowCount, false, nil
}

// routedModification is an UPDATE or DELETE of a partitioned table.
type routedModification struct {
	*modification
	router *router
	slots  plan.PartitionSlots
}

// compileRouting takes the ordinals of the columns whose UPDATE OF triggers fire.
func (m *modification) compileRouting(scope *plan.Scope, slots plan.PartitionSlots, assignedOrdinals []int) (routed routedModification, err error) {
	r, err := newRouter(scope, m.writer, m.getCommand())
	if err != nil {
		return routed, err
	}
	isUpdate, mayMove := len(m.assignments) > 0, false
	for _, l := range r.leaves {
		l.decoder = l.layout.Primary().NewFullDecoder()
		for _, a := range m.assignments {
			l.assignments = append(l.assignments, assignment{ordinal: l.ordinals[a.ordinal]})
			mayMove = mayMove || l.hasBeforeRowTriggers(schema.Update) || slices.Contains(m.listReadOrdinals(r.rowSlot, l.condition), a.ordinal)
		}
	}
	for _, l := range r.leaves {
		var triggerOrdinals []int
		for _, ordinal := range assignedOrdinals {
			triggerOrdinals = append(triggerOrdinals, l.ordinals[ordinal])
		}
		if err = checkStatementIdentity(scope, l.table, m.getEvent()); err == nil && isUpdate {
			if l.updateTriggers, err = l.compileTriggers(scope, schema.Update, triggerOrdinals); err == nil {
				err = l.addReferences(scope, false, listOrdinals(l.assignments))
			}
		}
		if err == nil && (!isUpdate || mayMove) {
			if l.deleteTriggers, err = l.compileTriggers(scope, schema.Delete, nil); err == nil {
				err = l.addReferences(scope, true, nil)
			}
		}
		if err != nil {
			return routed, err
		}
	}
	if mayMove {
		err = r.compileInsertions(scope, nil, m.table.Name, nil)
	}
	return routedModification{m, r, slots}, err
}

// Start implements exec.Mutation.
func (m routedModification) Start(s *exec.State, step *exec.MutationStep) error {
	m.router.start(s)
	if err := m.modification.Start(s, step); err != nil || m.source.node == nil {
		return err
	}
	return m.source.getIterator(s).Open()
}

// Advance implements exec.Mutation.
func (m routedModification) Advance(s *exec.State, emit func() error) (rowCount int64, isDone bool, err error) {
	hasRow, err := m.source.getIterator(s).Next()
	if hasRow {
		var w *rowWriter
		var l *leaf
		if w, l, err = m.readRow(s); err == nil && !w.hasWritten(w.oldRow) {
			err = m.changeRow(w, l, func() error {
				rowCount = 1
				return emit()
			})
		}
	}
	if !hasRow || err != nil {
		return 0, true, m.router.endMutation(s, err)
	}
	return rowCount, false, nil
}

// readRow returns the partition of the source's row, and its writer, whose oldRow is that row.
func (m routedModification) readRow(s *exec.State) (*rowWriter, *leaf, error) {
	l := m.router.byOID[schema.OID(s.Slots[m.slots.Table].Int())]
	w := exec.GetLocal[rowWriter](s, l.changeLocal).attach(m.router.useLeaf(s, l))
	return w, l, l.decoder.Decode(s.Slots[m.slots.Key].Bytes(), s.Slots[m.slots.Row].Bytes(), w.oldRow)
}

func (m routedModification) changeRow(w *rowWriter, l *leaf, emit func() error) error {
	s := w.state
	tableOID, target := s.Slots[m.slots.Table], m.getSlots(s, m.firstSlot)
	l.copyToParent(target, w.oldRow)
	var err error
	if len(m.assignments) > 0 {
		err = m.updateRow(w, l, func() error {
			copy(target, m.getSlots(s, m.router.rowSlot))
			s.Slots[m.slots.Table] = types.NewInt(int64(m.router.getRun(s).latest.table.OID))
			return emit()
		})
		l.copyToParent(target, w.oldRow) // A join may rely on the slots of its outer row until that advances.
		s.Slots[m.slots.Table] = tableOID
	} else if err = w.write(rowChange{oldRow: w.oldRow, triggers: l.deleteTriggers}); err == nil && !w.isRowSkipped {
		err = emit()
	}
	if err != nil {
		return err
	}
	return w.flushIfFull()
}

// updateRow calls emit with the new row at rowSlot. As in PostgreSQL, a move to another partition follows the BEFORE
// UPDATE triggers, and is a delete and an insert.
func (m routedModification) updateRow(w *rowWriter, l *leaf, emit func() error) error {
	s, parentRow := w.state, m.getSlots(w.state, m.router.rowSlot)
	copy(parentRow, m.getSlots(s, m.firstSlot))
	if err := applyAssignments(s, m.assignments, parentRow); err != nil || w.hasWritten(w.oldRow) {
		return err
	}
	copy(w.newRow, w.oldRow)
	l.copyFromParent(w.newRow, parentRow)
	change := rowChange{oldRow: w.oldRow, newRow: w.newRow, assignments: l.assignments, triggers: l.updateTriggers}
	if change.triggers != nil {
		if err := w.runBeforeTriggers(&change); err != nil || w.isRowSkipped {
			return err
		}
		l.copyToParent(parentRow, w.newRow)
	}
	if stays, err := l.containsRow(s); err != nil {
		return err
	} else if !stays {
		if err := w.write(rowChange{oldRow: w.oldRow, triggers: l.deleteTriggers}); err != nil || w.isRowSkipped {
			return err
		}
		return m.router.insertMovedRow(s, m.getSlots(s, m.firstSlot), emit)
	}
	if err := w.completeRow(&change); err != nil {
		return err
	} else if err := w.writeCompleted(change); err != nil {
		return err
	}
	l.copyToParent(parentRow, w.newRow)
	return emit()
}

// insertMovedRow inserts the row at rowSlot, whose old version is oldRow. Unless the update has changed its region,
// a partition with region_from derives that as for an INSERT that omits it.
func (r *router) insertMovedRow(s *exec.State, oldRow []types.Value, emit func() error) error {
	l, err := r.findLeaf(s)
	if err != nil {
		return err
	}
	if p, newRow := l.parentRegion, r.parent.getSlots(s, r.rowSlot); p != nil {
		region := slices.Index(l.ordinals, p.getRegionOrdinal())
		isNull := func(ordinal int) bool { return newRow[slices.Index(l.ordinals, ordinal)].IsNull() }
		if region >= 0 && newRow[region].Text() == oldRow[region].Text() && !slices.ContainsFunc(p.listDeclaredOrdinals(), isNull) {
			newRow[region] = types.Null
		}
	}
	return r.insertRow(s, func(types.Value) error { return emit() })
}
