package dml

import "slices"

// runPostponedBefore returns emit, preceded at its first call by the statement's postponed mutations. Those share b.
func (b *batch) runPostponedBefore(emit func() error) func() error {
	s := b.state
	if s.RunPostponedSteps == nil {
		return emit
	}
	return func() error {
		if s.RunPostponedSteps == nil {
			return emit()
		}
		if err := b.flush(); err != nil {
			return err
		}
		oldRow, rowCount := slices.Clone(b.oldRow), b.rowCount
		if err := s.RunPostponedSteps(); err != nil {
			return err
		}
		copy(b.oldRow, oldRow)
		b.rowCount, b.flushedRowCount = rowCount, rowCount
		return emit()
	}
}
