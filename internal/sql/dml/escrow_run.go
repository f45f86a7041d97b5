package dml

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// updateInEscrow updates one row. It returns isDone = false if that has to run under an exclusive lock.
func (m *modification) updateInEscrow(b *batch, emit func() error) (rowCount int64, isDone bool, err error) {
	e, s := m.escrow, b.state
	buffers, row := exec.GetLocal[escrowBuffers](s, e.local), b.getSlots(s, e.firstSlot)
	request := &buffers.request
	isBuilt := e.buildRequest(b, row, buffers)
	if !isBuilt {
		return 0, false, nil
	}
	if e.decoder != nil {
		matches, err := readMatchingRow(s, e.decoder, kv.ReadOptions{}, request.Key, row, e.filters)
		if !matches {
			return 0, true, err
		}
	}
	var result kv.EscrowResult
	if b.rebuild != nil && b.rebuild.rebuildsPrimaryIndex() {
		result, err = b.rebuild.addToBoth(b, row, request)
	} else {
		result, err = s.Txn.Add(s.Ctx, request)
	}
	switch {
	case err != nil || result == kv.EscrowInapplicable:
		return 0, false, err
	case result == kv.EscrowNoRow:
		return 0, true, e.checkGuardOverflow(s, request.Key, row)
	case result == kv.EscrowViolated:
		return 0, false, m.findViolation(e, b, request, row)
	}
	if b.tracksRows {
		b.writtenRows.add(request.Key)
	}
	e.storeAssignedValues(row, buffers)
	return 1, true, emit()
}

// buildRequest fills buffers.request, and reports whether escrow can apply it.
func (e *escrowUpdate) buildRequest(b *batch, row []types.Value, buffers *escrowBuffers) bool {
	s := b.state
	hasKey := e.buildKey(s, row, &buffers.request)
	if !hasKey || b.hasWritten(row) || !s.Txn.PrefersEscrow(buffers.request.Key, len(e.increments) > 0) {
		return false
	}
	hasGuards := e.buildGuards(s, buffers)
	hasChanges := e.buildChanges(s, buffers)
	hasAssignments := e.buildAssignments(b, buffers)
	return hasGuards && hasChanges && hasAssignments
}

// checkGuardOverflow follows "0 rows". A guard that is false in exact arithmetic may overflow in its own type.
func (e *escrowUpdate) checkGuardOverflow(s *exec.State, key []byte, row []types.Value) error {
	if e.fallibleGuards == nil {
		return nil
	}
	_, err := readMatchingRow(s, e.guardDecoder, kv.ReadOptions{}, key, row, e.fallibleGuards)
	return err
}

// findViolation returns the error that the update has on request.ViolatingRow. There may be none, because
// some constraints of a request are stricter than the table's.
func (m *modification) findViolation(e *escrowUpdate, b *batch, request *kv.Escrow, row []types.Value) error {
	stored := request.ViolatingRow
	request.ViolatingRow = nil
	if err := e.fullDecoder.Decode(slices.Clone(request.Key), stored, row); err != nil {
		return err
	}
	if matches, err := evaluateFilters(b.state, e.fallibleGuards); !matches {
		return err
	}
	copy(b.newRow, row)
	if err := applyAssignments(b.state, m.assignments, b.newRow); err != nil {
		return err
	}
	return b.checkRow(b.state, b.newRow, false)
}

// readMatchingRow reports whether the row exists and passes filters.
func readMatchingRow(
	s *exec.State, decoder *table.Decoder, options kv.ReadOptions, key []byte, row []types.Value, filters []exec.Expr,
) (bool, error) {
	key = slices.Clone(key) // Decoded values may alias it.
	stored := make([]kv.Row, 1)
	options.Columns = decoder.Columns
	if err := s.Txn.Get(s.Ctx, [][]byte{key}, options, stored); err != nil || stored[0] == nil {
		return false, err
	}
	if err := decoder.Decode(key, stored[0], row); err != nil {
		return false, err
	}
	return evaluateFilters(s, filters)
}

func evaluateFilters(s *exec.State, filters []exec.Expr) (bool, error) {
	for _, filter := range filters {
		if result, err := filter.Eval(s); err != nil || !result.Bool() {
			return false, err
		}
	}
	return true, nil
}
