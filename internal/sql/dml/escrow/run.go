package escrow

import (
	"errors"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// updateInEscrow updates one row. It returns isDone = false if that has to run under an exclusive lock.
func (p *Plan) updateInEscrow(s *exec.State, w Writer, emit func() error) (rowCount int64, isDone bool, err error) {
	e := p.escrow
	buffers, row := exec.GetLocal[requestBuffers](s, e.local), e.table.getSlots(s, e.firstSlot)
	request := &buffers.request
	isBuilt := e.buildRequest(s, w, row, buffers)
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
	result, err := e.addIfMatching(s, w, row, request)
	switch {
	case err != nil || result == kv.EscrowInapplicable:
		p.maybeForwardEscrow(s, request, err)
		return 0, false, err
	case result == kv.EscrowNoRow:
		return 0, true, e.checkGuardOverflow(s, request.Key, row)
	case result == kv.EscrowViolated:
		return 0, false, e.findViolation(s, w, request, row)
	}
	w.MarkWritten(request.Key)
	if request.CommittedRow != nil {
		e.deferReturning(s, request.Key, request.CommittedRow)
		return 1, true, nil
	}
	e.storeAssignedValues(row, buffers)
	return 1, true, emit()
}

// addIfMatching applies request. With ReadColumns it reads those into row, and undoes the update unless
// they pass the filters.
func (e *update) addIfMatching(
	s *exec.State, w Writer, row []types.Value, request *kv.Escrow,
) (result kv.EscrowResult, err error) {
	savepoint := s.Txn.Savepoint()
	result, err = w.Add(row, request)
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
func (e *update) buildRequest(s *exec.State, w Writer, row []types.Value, buffers *requestBuffers) bool {
	if e.returnedOrdinals != nil {
		if !s.AcceptsCommittedRow {
			return false
		}
		buffers.request.CommittedRow = new(kvrow.Row)
	}
	hasKey := e.buildKey(s, row, &buffers.request)
	if !hasKey || w.HasWritten(row) || !s.Txn.PrefersEscrow(buffers.request.Key, len(e.increments) > 0) {
		return false
	}
	buffers.request.ReadColumns = 0
	if e.decoder != nil && kvkey.GetPartition(buffers.request.Key).Home != s.LocalRegion {
		buffers.request.ReadColumns = e.decoder.Columns | kvrow.Existence
	}
	hasGuards := e.buildGuards(s, buffers)
	hasChanges := e.buildChanges(s, buffers)
	hasAssignments := e.buildAssignments(s, buffers)
	return hasGuards && hasChanges && hasAssignments
}

// checkGuardOverflow follows "0 rows". A guard that is false in exact arithmetic may overflow in its own type.
func (e *update) checkGuardOverflow(s *exec.State, key []byte, row []types.Value) error {
	if e.fallibleGuards == nil {
		return nil
	}
	_, err := readMatchingRow(s, e.guardDecoder, kv.ReadOptions{}, key, row, e.fallibleGuards)
	return err
}

// findViolation returns the error that the update has on request.Row. There may be none, because
// some constraints of a request are stricter than the table's.
func (e *update) findViolation(s *exec.State, w Writer, request *kv.Escrow, row []types.Value) error {
	stored := request.Row
	request.Row = nil
	matches, err := decodeMatchingRow(s, e.fullDecoder, request.Key, stored, row, e.fallibleGuards)
	if !matches {
		return err
	}
	return w.CheckUpdate(row)
}

// readMatchingRow reports whether the row exists and passes filters.
func readMatchingRow(
	s *exec.State, decoder *table.Decoder, options kv.ReadOptions, key []byte, row []types.Value, filters []exec.Expr,
) (bool, error) {
	stored := make([]kvrow.Row, 1)
	options.Columns = decoder.Columns
	if err := s.Txn.Get(s.Ctx, [][]byte{key}, options, stored); err != nil || stored[0] == nil {
		return false, err
	}
	return decodeMatchingRow(s, decoder, key, stored[0], row, filters)
}

// decodeMatchingRow decodes stored into row, and reports whether it passes filters.
func decodeMatchingRow(
	s *exec.State, decoder *table.Decoder, key []byte, stored kvrow.Row, row []types.Value, filters []exec.Expr,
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

const typicalEscrowBytes = 64

// maybeForwardEscrow adds request to err if that is a *kv.ForwardError, and if the result of request alone decides
// the outcome of the transaction. The home region then need not run the statement. The gateway's reads end with its
// transaction, so the request must depend on none.
func (p *Plan) maybeForwardEscrow(s *exec.State, request *kv.Escrow, err error) {
	target, isForwarded := errors.AsType[*kv.ForwardError](err)
	if !isForwarded || p.escrow.effects != 0 {
		return
	}
	isOnlyWrite := s.AcceptsCommittedRow && p.escrow.candidates == nil && !p.Table.IsChanging
	needsRow := len(p.Returning) > 0 || p.escrow.fallibleGuards != nil
	if isOnlyWrite && !needsRow && request.IsRepeatable() && !p.Table.IsRegionDurable {
		target.EncodedEscrow = codec.Append(make([]byte, 0, typicalEscrowBytes), request)
	}
}
