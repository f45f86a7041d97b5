package dml

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/dml/escrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// modification is a compiled UPDATE, or a DELETE if it has no assignments.
type modification struct {
	*writer
	// source yields each target row, locked, in the slots from firstSlot. An action of MERGE has none.
	source      rowSource
	firstSlot   int
	assignments []assignment
	// triggers may be nil.
	triggers *triggerSet
	// escrow, unless nil, is tried before source.
	escrow *escrow.Plan
	// runLocal holds the modificationRun.
	runLocal int
}

func compileUpdate(scope *plan.Scope, statement *pg_query.UpdateStmt) (*plan.Mutation, error) {
	return compileModification(scope, "UPDATE", statement)
}

func compileDelete(scope *plan.Scope, statement *pg_query.DeleteStmt) (*plan.Mutation, error) {
	return compileModification(scope, "DELETE", &pg_query.UpdateStmt{Relation: statement.Relation,
		FromClause: statement.UsingClause, WhereClause: statement.WhereClause, ReturningList: statement.ReturningList})
}

func compileModification(scope *plan.Scope, command string, statement *pg_query.UpdateStmt) (*plan.Mutation, error) {
	w, err := resolveTarget(scope, statement.Relation, command)
	if err != nil {
		return nil, err
	}
	source, err := scope.BindSource(w.table, statement.Relation, statement.FromClause, statement.WhereClause)
	if err != nil {
		return nil, err
	}
	m, err := newModification(scope, w, source.FirstSlot, statement.TargetList)
	if err != nil {
		return nil, err
	}
	if m.triggers, err = w.compileTriggers(scope, m.getEvent(), listOrdinals(m.assignments)); err != nil {
		return nil, err
	}
	var runner exec.Mutation = m
	if source.Partition != nil {
		if runner, err = m.compileRouting(scope, *source.Partition, listOrdinals(m.assignments)); err != nil {
			return nil, err
		}
	}
	mutation := &plan.Mutation{Operation: addStatementTriggers(runner, m.triggers)}
	if mutation.Columns, mutation.Returning, err = scope.CompileTargets(statement.ReturningList); err != nil {
		return nil, err
	}
	if source.IsTargetRead() {
		scope.RequirePrivilege(w.table, "SELECT")
	}
	if len(m.assignments) > 0 && !m.triggers.needsExactRows() && source.Partition == nil && !scope.IsDeniedByRowSecurity(w.table) {
		if err := m.compileEscrow(scope, source, len(statement.FromClause) > 0, mutation.Returning); err != nil {
			return nil, err
		}
	}
	node, err := source.Plan()
	m.source = newRowSource(scope, node)
	return mutation, err
}

// newModification compiles the SET list targets, which is empty for a DELETE, for the row at firstSlot.
func newModification(scope *plan.Scope, w *writer, firstSlot int, targets []*pg_query.Node) (m *modification, err error) {
	m = &modification{writer: w, firstSlot: firstSlot, runLocal: scope.AllocateLocal()}
	if len(targets) == 0 {
		err = w.addReferences(scope, true, nil)
	} else {
		m.assignments, err = w.compileAssignments(scope, w.table, firstSlot, targets)
	}
	if err != nil {
		return nil, err
	}
	return m, checkStatementIdentity(scope, w.table, m.getEvent())
}

func (m *modification) getCommand() string {
	if len(m.assignments) == 0 {
		return "DELETE"
	}
	return "UPDATE"
}

func (m *modification) getEvent() schema.Privileges { return schema.ParsePrivilege(m.getCommand()) }

// modificationRun is the state of a modification in one execution.
type modificationRun struct {
	rowWriter
	modification *modification
	// emitWrites is set if RETURNING can make another mutation or a nested statement write.
	emitWrites bool
	// source is nil until it is open.
	source exec.Iterator
}

// Start implements exec.Mutation.
func (m *modification) Start(s *exec.State, step *exec.MutationStep) error {
	if err := m.group.preventUselessForwarding(s); err != nil {
		return err
	}
	run := exec.GetLocal[modificationRun](s, m.runLocal)
	run.attach(m.getBatch(s))
	run.applyDurability()
	run.modification, run.source, run.emitWrites = m, nil, step.ReturningWrites || m.group.runsStatements
	return nil
}

// Advance implements exec.Mutation.
func (m *modification) Advance(s *exec.State, emit func() error) (rowCount int64, isDone bool, err error) {
	run := exec.GetLocal[modificationRun](s, m.runLocal)
	if run.source == nil {
		if rowCount, isDone, err := m.updateByKey(run, emit); isDone || err != nil {
			return rowCount, true, err
		}
		run.source = m.source.getIterator(s)
		if err := run.source.Open(); err != nil {
			return 0, true, err
		}
	}
	before := run.writtenCount
	hasRow, err := run.source.Next()
	if hasRow {
		err = m.changeRow(&run.rowWriter, emit)
	}
	if !hasRow || err != nil {
		return 0, true, run.endMutation(err)
	}
	return run.writtenCount - before, false, run.flushIfFull()
}

// updateByKey returns isDone = false, having changed nothing, if the planned source has to find the rows.
func (m *modification) updateByKey(run *modificationRun, emit func() error) (rowCount int64, isDone bool, err error) {
	if m.escrow == nil || !run.allowsEscrow() {
		return 0, false, nil
	}
	before := run.writtenCount
	if rowCount, isDone, err = m.escrow.Run(run.state, run, emit, run.emitWrites); run.writtenCount > before {
		err = run.endMutation(err)
	}
	return rowCount, isDone, err
}

// changeRow updates or deletes the row in the slots. As in PostgreSQL, only the first of a statement's mutations
// changes a row.
func (m *modification) changeRow(w *rowWriter, emit func() error) error {
	copy(w.oldRow, m.getSlots(w.state, m.firstSlot))
	if w.hasWritten(w.oldRow) {
		return nil
	} else if len(m.assignments) > 0 {
		return w.updateRow(m.assignments, m.triggers, m.firstSlot, false, emit)
	}
	if err := w.write(rowChange{oldRow: w.oldRow, triggers: m.triggers}); err != nil || w.isRowSkipped {
		return err
	}
	return emit()
}

// updateRow applies assignments to oldRow, which is also in the slots from firstSlot.
// As in PostgreSQL 15, it computes all generated columns again only if isUpsert is set.
func (w *rowWriter) updateRow(assignments []assignment, triggers *triggerSet, firstSlot int, isUpsert bool, emit func() error) error {
	copy(w.newRow, w.oldRow)
	// An assignment may read, and so advance, another mutation of the row.
	if err := applyAssignments(w.state, assignments, w.newRow); err != nil || w.mutationCount > 1 && w.hasWritten(w.oldRow) {
		return err
	}
	change := rowChange{oldRow: w.oldRow, newRow: w.newRow, triggers: triggers}
	if !isUpsert {
		change.assignments = assignments
	}
	if err := w.write(change); err != nil {
		return err
	}
	err := w.emitRow(w.newRow, firstSlot, emit)
	// A join may rely on the slots of its outer row until that advances.
	copy(w.getSlots(w.state, firstSlot), w.oldRow)
	return err
}

// Describe implements exec.Mutation.
func (m *modification) Describe() exec.Description {
	description := exec.Description{
		Title: "Delete on " + m.table.Name, Inputs: []exec.Node{m.source.node}, Expressions: listValues(m.assignments),
	}
	if len(m.assignments) > 0 {
		description.Title = "Update on " + m.table.Name
		lock := "exclusive, because the table has a trigger"
		if m.source.node == nil {
			lock = "exclusive, because the statement is a MERGE"
		} else if m.table.PartitionKey != nil {
			lock = "exclusive, because the table is partitioned"
		} else if m.escrow != nil {
			lock, description.Inputs = m.escrow.DescribeLock(), append(m.escrow.ListInputs(), m.source.node)
		}
		description.Details = []string{"Lock: " + lock}
	}
	describer := checkDescriber{description: &description}
	describer.describeChange(m.writer, len(m.assignments) == 0, listOrdinals(m.assignments))
	return description
}
