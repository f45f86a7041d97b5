package escrow

import (
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// An UPDATE that needs an exclusive lock still sends its guards and constraints with the lock request. A
// row that they reject is not locked, so a sold-out row answers all its buyers in parallel.

// compileGuardedLock sets p.guarded if the UPDATE names one regional row by constants and has such conditions.
func (p *Plan) compileGuardedLock(scope *plan.Scope, source *plan.Source) {
	if p.Table.Layout.Table.Locality.Kind == schema.Global || source.HasProjections() {
		return
	}
	e := p.compileConstraints()
	hasKey := e.addKeyConjuncts(source.Conjuncts, false)
	if len(e.filters) > 0 {
		// The leader cannot tell whether the row matches, and so whether a constraint applies.
		e = p.newUpdate()
		hasKey = e.addKeyConjuncts(source.Conjuncts, false)
	}
	if hasKey && len(e.guards)+len(e.checks) > 0 {
		p.guarded = e.finishCompiling(scope)
	}
}

// compileConstraints returns the update's increments and CHECK constraints, or none unless all are linear.
func (p *Plan) compileConstraints() update {
	e := p.newUpdate()
	problem := e.addSetList(p.Assignments)
	if problem == "" {
		problem = e.addChecks()
	}
	// A generated column would change although the SET list does not name it.
	if problem != "" || p.Table.HasGeneratedColumns {
		return p.newUpdate()
	}
	return e
}

// runGuardedLock returns isDone = false, having done nothing, if the planned source has to find the row.
func (p *Plan) runGuardedLock(s *exec.State, w Writer, emit func() error) (rowCount int64, isDone bool, err error) {
	request := &exec.GetLocal[requestBuffers](s, p.guarded.local).request
	row := p.Table.getSlots(s, p.FirstSlot)
	hasKey := p.guarded.buildKey(s, row, request)
	if !hasKey || w.HasWritten(row) {
		return 0, false, nil
	}
	rowCount, err = p.guarded.lockAndUpdate(s, w, emit)
	return rowCount, true, err
}

// lockAndUpdate updates, under an exclusive lock, the one row for which e.buildKey has run.
func (e *update) lockAndUpdate(s *exec.State, w Writer, emit func() error) (rowCount int64, err error) {
	buffers, row := exec.GetLocal[requestBuffers](s, e.local), e.table.getSlots(s, e.firstSlot)
	request := &buffers.request
	options := kv.ReadOptions{Lock: kv.LockWait, Update: e.buildLockConditions(s, buffers)}
	matches, err := readMatchingRow(s, e.fullDecoder, options, request.Key, row, e.conjuncts)
	if err == nil && request.Row != nil {
		if err := e.findViolation(s, w, request, row); err != nil {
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
	return w.UpdateRow(row, emit)
}

// buildLockConditions returns kv.ReadOptions.Update, which is nil if a condition cannot be evaluated.
func (e *update) buildLockConditions(s *exec.State, buffers *requestBuffers) *kv.Escrow {
	buffers.request.Row = nil
	hasGuards := e.buildGuards(s, buffers)
	hasConstraints := e.buildChanges(s, buffers)
	if !hasGuards || !hasConstraints {
		return nil
	}
	return &buffers.request
}
