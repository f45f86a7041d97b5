package dml

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// updateInEscrow updates one row. It returns isDone = false if that has to run under an exclusive lock.
func (m *modification) updateInEscrow(b *rowWriter, emit func() error) (rowCount int64, isDone bool, err error) {
	e, s := m.escrow, b.state
	buffers, row := exec.GetLocal[escrowBuffers](s, e.local), b.getSlots(s, e.firstSlot)
	request := &buffers.request
	isBuilt := e.buildRequest(b, row, buffers)
	if !isBuilt {
		return 0, false, nil
	}
	// In another region, the hold's own request reads the columns.
	if e.decoder != nil && request.ReadColumns == 0 {
		matches, err := readMatchingRow(s, e.decoder, kv.ReadOptions{}, request.Key, row, e.filters)
		if !matches {
			return 0, true, err
		}
	}
	result, err := e.addIfMatching(b, row, request)
	switch {
	case err != nil || result == kv.EscrowInapplicable:
		m.maybeForwardEscrow(b, request, err)
		return 0, false, err
	case result == kv.EscrowNoRow:
		return 0, true, e.checkGuardOverflow(s, request.Key, row)
	case result == kv.EscrowViolated:
		return 0, false, m.findViolation(e, b, request, row)
	}
	if b.tracksRows {
		b.writtenRows.add(request.Key)
	}
	if request.CommittedRow != nil {
		e.deferReturning(s, request.Key, request.CommittedRow)
		return 1, true, nil
	}
	e.storeAssignedValues(row, buffers)
	return 1, true, emit()
}

// addIfMatching applies request. With ReadColumns it reads those into row, and undoes the update unless
// they pass the filters.
func (e *escrowUpdate) addIfMatching(
	b *rowWriter, row []types.Value, request *kv.Escrow,
) (result kv.EscrowResult, err error) {
	s := b.state
	savepoint := s.Txn.Savepoint()
	if b.rebuild != nil && b.rebuild.rebuildsPrimaryIndex() {
		result, err = b.rebuild.addToBoth(b, row, request)
	} else {
		result, err = s.Txn.Add(s.Ctx, request)
	}
	var matches bool
	switch {
	case err != nil || request.ReadColumns == 0, result == kv.EscrowNoRow || result == kv.EscrowInapplicable:
		return result, err
	case result == kv.EscrowApplied && request.Row != nil:
		matches, err = decodeMatchingRow(s, e.decoder, request.Key, request.Row, row, e.filters)
	default:
		matches, err = readMatchingRow(s, e.decoder, kv.ReadOptions{}, request.Key, row, e.filters)
	}
	if err == nil && !matches {
		s.Txn.RollbackTo(savepoint)
		return kv.EscrowNoRow, nil
	}
	return result, err
}

// buildRequest fills buffers.request, and reports whether escrow can apply it.
func (e *escrowUpdate) buildRequest(b *rowWriter, row []types.Value, buffers *escrowBuffers) bool {
	s := b.state
	if e.returnedOrdinals != nil {
		if !s.AcceptsCommittedRow {
			return false
		}
		buffers.request.CommittedRow = new(kv.Row)
	}
	hasKey := e.buildKey(s, row, &buffers.request)
	if !hasKey || b.hasWritten(row) || !s.Txn.PrefersEscrow(buffers.request.Key, len(e.increments) > 0) {
		return false
	}
	buffers.request.ReadColumns = 0
	if e.decoder != nil && kv.GetPartition(buffers.request.Key).Home != s.LocalRegion {
		buffers.request.ReadColumns = e.decoder.Columns | kv.Existence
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

// findViolation returns the error that the update has on request.Row. There may be none, because
// some constraints of a request are stricter than the table's.
func (m *modification) findViolation(e *escrowUpdate, b *rowWriter, request *kv.Escrow, row []types.Value) error {
	stored := request.Row
	request.Row = nil
	matches, err := decodeMatchingRow(b.state, e.fullDecoder, request.Key, stored, row, e.fallibleGuards)
	if !matches {
		return err
	}
	copy(b.newRow, row)
	if err := applyAssignments(b.state, m.assignments, b.newRow); err != nil {
		return err
	}
	return b.checkConstraints(b.state, b.newRow, false)
}

// readMatchingRow reports whether the row exists and passes filters.
func readMatchingRow(
	s *exec.State, decoder *table.Decoder, options kv.ReadOptions, key []byte, row []types.Value, filters []exec.Expr,
) (bool, error) {
	stored := make([]kv.Row, 1)
	options.Columns = decoder.Columns
	if err := s.Txn.Get(s.Ctx, [][]byte{key}, options, stored); err != nil || stored[0] == nil {
		return false, err
	}
	return decodeMatchingRow(s, decoder, key, stored[0], row, filters)
}

// decodeMatchingRow decodes stored into row, and reports whether it passes filters.
func decodeMatchingRow(
	s *exec.State, decoder *table.Decoder, key []byte, stored kv.Row, row []types.Value, filters []exec.Expr,
) (bool, error) {
	key = slices.Clone(key) // Decoded values may alias it.
	if err := decoder.Decode(key, stored, row); err != nil {
		return false, err
	}
	for _, filter := range filters {
		if result, err := filter.Eval(s); err != nil || !result.Bool() {
			return false, err
		}
	}
	return true, nil
}
