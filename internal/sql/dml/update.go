package dml

import (
	"cmp"
	"fmt"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
)

// minReleaseRows is the least number of deleted rows between two calls of releaseRemovedKeys.
const minReleaseRows = 8192

// modification is a compiled UPDATE, or a DELETE if it has no assignments.
type modification struct {
	*writer
	// source yields each target row, locked, in the slots from firstSlot.
	source       rowSource
	firstSlot    int
	assignments  []assignment
	hasReturning bool
	// escrow, unless nil, is tried first. exclusiveReason, unless empty, says why that does not suffice.
	escrow          *escrowUpdate
	exclusiveReason string
	// guarded, unless nil, is tried before source. Only its key, guards and constraints are used.
	guarded *escrowUpdate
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
	m := &modification{writer: w, firstSlot: source.FirstSlot, hasReturning: len(statement.ReturningList) > 0}
	if len(statement.TargetList) == 0 {
		err = w.addReferences(scope, true, nil)
	} else {
		m.assignments, err = w.compileAssignments(scope, m.firstSlot, statement.TargetList)
	}
	if err != nil {
		return nil, err
	}
	mutation := &plan.Mutation{Operation: m}
	if mutation.Columns, mutation.Returning, err = scope.CompileTargets(statement.ReturningList); err != nil {
		return nil, err
	}
	if source.IsTargetRead() {
		scope.RequirePrivilege(w.table, "SELECT")
	}
	if len(m.assignments) > 0 {
		hasFrom := len(statement.FromClause) > 0
		if err := m.compileEscrow(scope, source, hasFrom, mutation.Returning); err != nil {
			return nil, err
		}
		if !hasFrom {
			m.compileGuardedLock(scope, source)
		}
	}
	node, err := source.Plan()
	m.source = newRowSource(scope, node)
	return mutation, err
}

// Run implements exec.Mutation.
func (m *modification) Run(s *exec.State, emit func() error) (int64, error) {
	if err := m.group.preventUselessForwarding(s); err != nil {
		return 0, err
	}
	b := m.getBatch(s)
	emit = b.runPostponedBefore(emit)
	if m.escrow != nil {
		if rowCount, isDone, err := m.runEscrow(b, emit); isDone || err != nil {
			return rowCount, err
		}
	}
	if m.guarded != nil {
		if rowCount, isDone, err := m.runGuardedLock(b, emit); isDone {
			return rowCount, err
		}
	}
	before := b.rowCount
	var nextRelease, releaseInterval int64
	err := m.source.visitRows(s, func() (err error) {
		copy(b.oldRow, m.getSlots(s, m.firstSlot))
		if b.hasWritten(b.oldRow) {
			// As in PostgreSQL, only the first of a statement's mutations changes a row.
			return nil
		}
		if len(m.assignments) > 0 {
			err = b.updateRow(m.assignments, m.firstSlot, false, emit)
		} else if err = b.write(rowChange{oldRow: b.oldRow}); err == nil {
			err = emit()
		}
		if err != nil {
			return err
		}
		if len(m.assignments) > 0 || len(m.references) == 0 || b.rowCount < nextRelease || !s.HasUsedHalfOfBudget() {
			return b.flushIfFull()
		}
		// The interval bounds the scans of child tables when other buffers fill the budget.
		releaseInterval = cmp.Or(releaseInterval, max(minReleaseRows, (b.rowCount-before)/2))
		nextRelease = b.rowCount + releaseInterval
		if err := b.flush(); err != nil {
			return err
		}
		return m.releaseRemovedKeys(s)
	})
	return b.rowCount - before, b.endMutation(err)
}

// updateRow applies assignments to oldRow, which is also in the slots from firstSlot.
// As in PostgreSQL 15, it computes all generated columns again only if isUpsert is set.
func (b *batch) updateRow(assignments []assignment, firstSlot int, isUpsert bool, emit func() error) error {
	copy(b.newRow, b.oldRow)
	if err := applyAssignments(b.state, assignments, b.newRow); err != nil {
		return err
	}
	change := rowChange{oldRow: b.oldRow, newRow: b.newRow}
	if !isUpsert {
		change.assignments = assignments
	}
	if err := b.write(change); err != nil {
		return err
	}
	err := b.emitRow(b.newRow, firstSlot, emit)
	// A join may rely on the slots of its outer row until that advances.
	copy(b.getSlots(b.state, firstSlot), b.oldRow)
	return err
}

// Describe implements exec.Mutation.
func (m *modification) Describe() exec.Description {
	description := exec.Description{
		Title: "Delete on " + m.table.Name, Inputs: []exec.Node{m.source.node}, Expressions: listValues(m.assignments),
	}
	if len(m.assignments) > 0 {
		description.Title = "Update on " + m.table.Name
		description.Details = []string{"Lock: " + m.describeLock()}
	}
	if m.escrow != nil && m.escrow.candidates != nil {
		if planned, ok := m.escrow.candidates.source.(rowSource); ok {
			description.Inputs = []exec.Node{planned.node, m.source.node}
		}
	}
	describer := checkDescriber{description: &description}
	describer.describeChange(m.writer, len(m.assignments) == 0, listOrdinals(m.assignments))
	return description
}

const noCounterReason = "the statement adds to no counter"

// describeLock says whether an UPDATE runs concurrently with others of its rows, and if not, why.
func (m *modification) describeLock() string {
	switch {
	case m.escrow == nil:
		return "exclusive, because " + m.exclusiveReason
	case m.escrow.returnedOrdinals != nil:
		return "exclusive, because " + m.exclusiveReason + "; escrow outside a transaction block"
	case len(m.escrow.increments) == 0:
		return "exclusive, because " + noCounterReason + "; escrow after an escrow update of the row"
	case m.escrow.hasKeyList():
		return fmt.Sprintf("escrow for up to %d keys, else exclusive", maxEscrowRows)
	case m.escrow.candidates != nil:
		return fmt.Sprintf("escrow for up to %d rows of the first input, else exclusive", maxEscrowRows)
	case len(m.escrow.thresholds) > 0:
		return "escrow, or exclusive if the row may enter or leave a partial index"
	}
	return "escrow"
}
