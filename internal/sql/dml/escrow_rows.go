package dml

import (
	"errors"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// Within a region, escrow costs a call per row, and exclusive locks one per batch. An update with more
// candidates takes exclusive locks.
const maxEscrowRows = 32

// errNeedsExclusiveLocks ends the collection of candidates.
var errNeedsExclusiveLocks = errors.New("the update needs exclusive locks")

// escrowCandidates yields the joined rows that an escrow update may apply to, without reading the
// changed columns. Several candidates may have the same target row.
type escrowCandidates struct {
	// source is a rowSource or a *keyList.
	source interface {
		visitRows(s *exec.State, visit func() error) error
	}
	// slots are those that source sets.
	slots exec.SlotSet
	local int
}

// candidateBuffers is the memory that executions reuse.
type candidateBuffers struct {
	// values has the slots of each of rowCount candidates.
	values                []types.Value
	rowCount, remoteCount int
	updatedKeys           keySet
}

// planCandidates makes e, with its candidates, m.escrow. Without a suitable plan it sets m.exclusiveReason.
func (m *modification) planCandidates(
	e *escrowUpdate, scope *plan.Scope, source *plan.Source, returning []exec.Expr,
) error {
	if len(e.increments) == 0 {
		m.exclusiveReason = noCounterReason
		return nil
	}
	var needed, unread exec.SlotSet
	targetSlots := exec.NewSlotRange(e.firstSlot, len(e.rules.table.Columns))
	if e.key != nil {
		unread = targetSlots
	} else {
		for ordinal := range e.rules.table.Columns {
			if e.isCounter(ordinal) || e.isAssigned(ordinal) {
				unread = append(unread, e.firstSlot+ordinal)
			}
		}
		needed = exec.CollectSlots(returning...).Intersect(targetSlots).Subtract(unread)
		needed = needed.Union(exec.ListKeySlots(e.rules.layout, e.firstSlot))
	}
	node, slots, err := source.PlanCandidates(e.conjuncts, needed, unread)
	if node == nil {
		m.exclusiveReason = "the rows are not found by their keys"
		return err
	}
	e.candidates = &escrowCandidates{newRowSource(scope, node), slots, scope.AllocateLocal()}
	m.escrow, m.exclusiveReason = e.finishCompiling(scope), ""
	return nil
}

// runEscrow returns isDone = false, having changed nothing, if the update has to run under exclusive locks.
func (m *modification) runEscrow(b *rowWriter, emit func() error) (rowCount int64, isDone bool, err error) {
	e, s := m.escrow, b.state
	if e.candidates == nil {
		return m.updateInEscrow(b, emit)
	}
	buffers := exec.GetLocal[candidateBuffers](s, e.candidates.local)
	defer func() { clear(buffers.values) }()
	if err := e.collectCandidates(s, buffers); errors.Is(err, errNeedsExclusiveLocks) {
		return 0, false, nil
	} else if err != nil {
		return 0, true, err
	}
	if buffers.remoteCount > 1 {
		e.queueRemoteCandidates(b, buffers)
	}
	buffers.updatedKeys.reset()
	for i := 0; i < buffers.rowCount && err == nil; i++ {
		e.loadCandidate(s, buffers, i)
		err = m.updateCandidate(b, &buffers.updatedKeys, emit)
	}
	return int64(len(buffers.updatedKeys.keys)), true, b.endMutation(err)
}

func (e *escrowUpdate) loadCandidate(s *exec.State, buffers *candidateBuffers, index int) {
	for i, slot := range e.candidates.slots {
		s.Slots[slot] = buffers.values[index*len(e.candidates.slots)+i]
	}
}

// queueRemoteCandidates lets the holds in other regions share one round trip.
func (e *escrowUpdate) queueRemoteCandidates(b *rowWriter, candidates *candidateBuffers) {
	s := b.state
	buffers := exec.GetLocal[escrowBuffers](s, e.local)
	for i := range candidates.rowCount {
		e.loadCandidate(s, candidates, i)
		isBuilt := e.buildRequest(b, b.getSlots(s, e.firstSlot), buffers)
		if isBuilt && kv.GetPartition(buffers.request.Key).Home != s.LocalRegion {
			s.Txn.QueueAdd(&buffers.request)
		}
	}
}

func (e *escrowUpdate) collectCandidates(s *exec.State, buffers *candidateBuffers) error {
	buffers.values, buffers.rowCount, buffers.remoteCount = buffers.values[:0], 0, 0
	request := &exec.GetLocal[escrowBuffers](s, e.local).request
	return e.candidates.source.visitRows(s, func() error {
		buffers.rowCount++
		hasKey := e.buildKey(s, e.rules.getSlots(s, e.firstSlot), request)
		if !hasKey || buffers.rowCount > maxEscrowRows {
			return errNeedsExclusiveLocks
		}
		if kv.GetPartition(request.Key).Home != s.LocalRegion {
			buffers.remoteCount++
		}
		for _, slot := range e.candidates.slots {
			buffers.values = append(buffers.values, s.Slots[slot])
		}
		return nil
	})
}

// updateCandidate applies the candidate in the slots, unless its target row is in updatedKeys.
func (m *modification) updateCandidate(b *rowWriter, updatedKeys *keySet, emit func() error) error {
	row := m.getSlots(b.state, m.firstSlot)
	if err := applyAssignments(b.state, m.escrow.key, row); err != nil ||
		updatedKeys.find(b.getPrimaryKey(row)) >= 0 || b.hasWritten(row) {
		return err
	}
	rowCount, isDone, err := m.updateInEscrow(b, emit)
	if !isDone && err == nil {
		rowCount, err = m.lockAndUpdate(m.escrow, b, emit)
	}
	if rowCount > 0 {
		updatedKeys.add(b.getPrimaryKey(row))
	}
	return err
}
