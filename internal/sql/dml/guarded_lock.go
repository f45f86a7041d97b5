package dml

import (
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// An UPDATE that needs an exclusive lock still sends its guards and constraints with the lock request. A
// row that they reject is not locked, so a sold-out row answers all its buyers in parallel.

// compileGuardedLock sets m.guarded if the UPDATE names one regional row by constants and has such conditions.
func (m *modification) compileGuardedLock(scope *plan.Scope, source *plan.Source) {
	if m.table.Locality.Kind == schema.Global || source.HasProjections() {
		return
	}
	e := m.compileConstraints()
	hasKey := e.addKeyConjuncts(source.Conjuncts, false)
	if len(e.filters) > 0 {
		// The leader cannot tell whether the row matches, and so whether a constraint applies.
		e = m.newEscrowUpdate()
		hasKey = e.addKeyConjuncts(source.Conjuncts, false)
	}
	if hasKey && len(e.guards)+len(e.checks) > 0 {
		m.guarded = e.finishCompiling(scope)
	}
}

// compileConstraints returns the update's increments and CHECK constraints, or none unless all are linear.
func (m *modification) compileConstraints() escrowUpdate {
	e := m.newEscrowUpdate()
	problem := e.addSetList(m.assignments)
	if problem == "" {
		problem = e.addChecks(nil)
	}
	// A generated column would change although the SET list does not name it.
	if problem != "" || len(m.generated) > 0 {
		return m.newEscrowUpdate()
	}
	return e
}

// runGuardedLock returns isDone = false, having done nothing, if the planned source has to find the row.
func (m *modification) runGuardedLock(b *rowWriter, emit func() error) (rowCount int64, isDone bool, err error) {
	request := &exec.GetLocal[escrowBuffers](b.state, m.guarded.local).request
	row := m.getSlots(b.state, m.firstSlot)
	hasKey := m.guarded.buildKey(b.state, row, request)
	if !hasKey || b.hasWritten(row) {
		return 0, false, nil
	}
	rowCount, err = m.lockAndUpdate(m.guarded, b, emit)
	return rowCount, true, b.endMutation(err)
}

// lockAndUpdate updates, under an exclusive lock, the one row for which e.buildKey has run.
func (m *modification) lockAndUpdate(e *escrowUpdate, b *rowWriter, emit func() error) (rowCount int64, err error) {
	s := b.state
	buffers, row := exec.GetLocal[escrowBuffers](s, e.local), m.getSlots(s, m.firstSlot)
	request := &buffers.request
	options := kv.ReadOptions{Lock: kv.LockWait, Update: e.buildLockConditions(s, buffers)}
	matches, err := readMatchingRow(s, e.fullDecoder, options, request.Key, row, e.conjuncts)
	if err == nil && request.Row != nil {
		if err := m.findViolation(e, b, request, row); err != nil {
			return 0, err
		}
		options.Update = nil
		matches, err = readMatchingRow(s, e.fullDecoder, options, request.Key, row, e.conjuncts)
	}
	switch {
	case err != nil:
		return 0, err
	case !matches:
		return 0, e.checkGuardOverflow(s, request.Key, row)
	}
	copy(b.oldRow, row)
	before := b.writtenCount
	err = b.updateRow(m.assignments, m.firstSlot, false, emit)
	return b.writtenCount - before, err
}

// buildLockConditions returns kv.ReadOptions.Update, which is nil if a condition cannot be evaluated.
func (e *escrowUpdate) buildLockConditions(s *exec.State, buffers *escrowBuffers) *kv.Escrow {
	buffers.request.Row = nil
	hasGuards := e.buildGuards(s, buffers)
	hasConstraints := e.buildChanges(s, buffers)
	if !hasGuards || !hasConstraints {
		return nil
	}
	return &buffers.request
}
