package exec

import "slices"

// RowPosition identifies a row that a mutation has written.
type RowPosition struct {
	Step *MutationStep
	// Number counts the rows that all steps of the execution have emitted before this one.
	Number int
	// ReadCount counts the reads of common tables that precede the row. A mutation that buffers its input restores it.
	ReadCount int
}

// outputReader is a step that reads the Output of another.
type outputReader struct {
	step *MutationStep
	// readCounts has, for each row that step has read, the RowPosition.ReadCount after its first read.
	readCounts []int
}

// recordRead notes that the running step has read the row of table at rowIndex.
func (s *State) recordRead(table *commonTableState, rowIndex int) {
	index := slices.IndexFunc(table.readers, func(r outputReader) bool { return r.step == s.Position.Step })
	if index < 0 {
		index, table.readers = len(table.readers), append(table.readers, outputReader{step: s.Position.Step})
	}
	for reader := &table.readers[index]; len(reader.readCounts) <= rowIndex; {
		s.readCount++
		s.Position.ReadCount, reader.readCounts = s.readCount, append(reader.readCounts, s.readCount)
	}
}

// IsWrittenBefore reports whether PostgreSQL, which writes a row of a WITH query when that is first read, writes
// first before second. It is false if that is unknown. TracksReads must be set.
func (s *State) IsWrittenBefore(first, second RowPosition) bool {
	switch {
	case first.Step == second.Step:
		return first.Number < second.Number
	case first.Step.EventRank == 0 && second.Step.IsReadByReturning:
		return first.Number == GetLocal[commonTableState](s.root, first.Step.Output.Local).firstRowNumber
	case first.Step.EventRank > second.Step.EventRank:
		return s.isWrittenBeforeRead(first, second)
	case first.Step.Output == nil || !first.Step.IsPartlyRead && first.Step.EventRank <= 0 && second.Step.EventRank > 0:
		return true
	}
	output := GetLocal[commonTableState](s.root, first.Step.Output.Local)
	rowIndex, isReadBySecond := first.Number-output.firstRowNumber, false
	for _, reader := range output.readers {
		isReadBySecond = isReadBySecond || reader.step == second.Step
		if rowIndex >= len(reader.readCounts) || rowIndex > 0 && first.Step.IsReadAhead {
			continue
		}
		if reader.step == second.Step && reader.readCounts[rowIndex] <= second.ReadCount ||
			reader.step.EventRank < second.Step.EventRank && !reader.step.IsPartlyRead {
			return true
		}
	}
	return !isReadBySecond && !first.Step.IsPartlyRead
}

// isWrittenBeforeRead reports whether the statement's own mutation alone reads the rows of second's, and wrote first before it
// read second.
func (s *State) isWrittenBeforeRead(first, second RowPosition) bool {
	// The reads of a main SELECT are not recorded, so a WITH query's mutation may not be the only reader.
	if second.Step.Output == nil || first.Step.EventRank != 0 {
		return false
	}
	output := GetLocal[commonTableState](s.root, second.Step.Output.Local)
	if len(output.readers) != 1 || output.readers[0].step != first.Step {
		return false
	}
	rowIndex, readCounts := second.Number-output.firstRowNumber, output.readers[0].readCounts
	return rowIndex >= 0 && rowIndex < len(readCounts) && readCounts[rowIndex] > first.ReadCount
}
