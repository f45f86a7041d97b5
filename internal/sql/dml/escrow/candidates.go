package escrow

import (
	"bytes"
	"errors"
	"slices"

	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// Within a region, escrow costs a call per row, and exclusive locks one per batch. An update with more
// candidates takes exclusive locks.
const maxRows = 32

// errNeedsExclusiveLocks ends the collection of candidates.
var errNeedsExclusiveLocks = errors.New("the update needs exclusive locks")

// candidateSource yields the joined rows that an escrow update may apply to, without reading the
// changed columns. Several candidates may have the same target row.
type candidateSource struct {
	// source is plannedRows or a *keyList.
	source interface {
		visitRows(s *exec.State, visit func() error) error
	}
	// slots are those that source sets.
	slots exec.SlotSet
	local int
}

// plannedRows is a plan whose iterator lives in the execution state.
type plannedRows struct {
	node  exec.Node
	local int
}

func (r plannedRows) visitRows(s *exec.State, visit func() error) error {
	iterator := s.GetIterator(r.local, r.node)
	if err := iterator.Open(); err != nil {
		return err
	}
	for {
		if ok, err := iterator.Next(); !ok {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
}

// candidateBuffers is the memory that executions reuse.
type candidateBuffers struct {
	// values has the slots of each of rowCount candidates.
	values                []types.Value
	rowCount, remoteCount int
	// updatedKeys are the primary keys of the updated rows. keyBytes holds them.
	updatedKeys [][]byte
	keyBytes    []byte
}

// planCandidates makes e, with its candidates, p.escrow. Without a suitable plan it sets p.exclusiveReason.
func (p *Plan) planCandidates(
	e *update, scope *plan.Scope, source *plan.Source, returning []exec.Expr,
) error {
	if len(e.increments) == 0 {
		p.exclusiveReason = noCounterReason
		return nil
	}
	var needed, unread exec.SlotSet
	targetSlots := exec.NewSlotRange(e.firstSlot, len(e.table.Layout.Table.Columns))
	if e.key != nil {
		unread = targetSlots
	} else {
		for ordinal := range e.table.Layout.Table.Columns {
			if e.isCounter(ordinal) || e.isAssigned(ordinal) {
				unread = append(unread, e.firstSlot+ordinal)
			}
		}
		needed = exec.CollectSlots(returning...).Intersect(targetSlots).Subtract(unread)
		needed = needed.Union(exec.ListKeySlots(e.table.Layout, e.firstSlot))
	}
	node, slots, err := source.PlanCandidates(e.conjuncts, needed, unread)
	if node == nil {
		p.exclusiveReason = "the rows are not found by their keys"
		return err
	}
	e.candidates = &candidateSource{plannedRows{node, scope.AllocateLocal()}, slots, scope.AllocateLocal()}
	p.escrow, p.exclusiveReason = e.finishCompiling(scope), ""
	return nil
}

// runEscrow returns isDone = false, having changed nothing, if the update has to run under exclusive locks.
func (p *Plan) runEscrow(s *exec.State, w Writer, emit func() error) (rowCount int64, isDone bool, err error) {
	e := p.escrow
	if e.candidates == nil {
		return p.updateInEscrow(s, w, emit)
	}
	buffers := exec.GetLocal[candidateBuffers](s, e.candidates.local)
	defer func() { clear(buffers.values) }()
	if err := e.collectCandidates(s, buffers); errors.Is(err, errNeedsExclusiveLocks) {
		return 0, false, nil
	} else if err != nil {
		return 0, true, err
	}
	if buffers.remoteCount > 1 {
		e.queueRemoteCandidates(s, w, buffers)
	}
	buffers.updatedKeys, buffers.keyBytes = buffers.updatedKeys[:0], buffers.keyBytes[:0]
	for i := 0; i < buffers.rowCount && err == nil; i++ {
		e.loadCandidate(s, buffers, i)
		err = p.updateCandidate(s, w, buffers, emit)
	}
	return int64(len(buffers.updatedKeys)), true, err
}

func (e *update) loadCandidate(s *exec.State, buffers *candidateBuffers, index int) {
	for i, slot := range e.candidates.slots {
		s.Slots[slot] = buffers.values[index*len(e.candidates.slots)+i]
	}
}

// queueRemoteCandidates lets the holds in other regions share one round trip.
func (e *update) queueRemoteCandidates(s *exec.State, w Writer, candidates *candidateBuffers) {
	buffers := exec.GetLocal[requestBuffers](s, e.local)
	for i := range candidates.rowCount {
		e.loadCandidate(s, candidates, i)
		isBuilt := e.buildRequest(s, w, e.table.getSlots(s, e.firstSlot), buffers)
		if isBuilt && kvkey.GetPartition(buffers.request.Key).Home != s.LocalRegion {
			s.Txn.QueueAdd(&buffers.request)
		}
	}
}

func (e *update) collectCandidates(s *exec.State, buffers *candidateBuffers) error {
	buffers.values, buffers.rowCount, buffers.remoteCount = buffers.values[:0], 0, 0
	request := &exec.GetLocal[requestBuffers](s, e.local).request
	return e.candidates.source.visitRows(s, func() error {
		buffers.rowCount++
		hasKey := e.buildKey(s, e.table.getSlots(s, e.firstSlot), request)
		if !hasKey || buffers.rowCount > maxRows {
			return errNeedsExclusiveLocks
		}
		if kvkey.GetPartition(request.Key).Home != s.LocalRegion {
			buffers.remoteCount++
		}
		for _, slot := range e.candidates.slots {
			buffers.values = append(buffers.values, s.Slots[slot])
		}
		return nil
	})
}

// updateCandidate applies the candidate in the slots, unless an earlier one has updated its target row.
func (p *Plan) updateCandidate(s *exec.State, w Writer, buffers *candidateBuffers, emit func() error) error {
	row := p.Table.getSlots(s, p.FirstSlot)
	if err := p.escrow.assignKey(s, row); err != nil || w.HasWritten(row) {
		return err
	}
	home, _ := p.Table.Layout.GetHome(row) // collectCandidates has checked it.
	start := len(buffers.keyBytes)
	buffers.keyBytes = p.Table.Layout.Primary().AppendKey(buffers.keyBytes, home, row)
	key := buffers.keyBytes[start:]
	if slices.ContainsFunc(buffers.updatedKeys, func(updated []byte) bool { return bytes.Equal(key, updated) }) {
		return nil
	}
	rowCount, isDone, err := p.updateInEscrow(s, w, emit)
	if !isDone && err == nil {
		rowCount, err = p.escrow.lockAndUpdate(s, w, emit)
	}
	if rowCount > 0 {
		buffers.updatedKeys = append(buffers.updatedKeys, key)
	}
	return err
}
