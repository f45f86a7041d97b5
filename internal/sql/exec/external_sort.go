package exec

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"io"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/sql/types"
)

const (
	// A run holds 1/runBudgetDivisor of the memory budget. An operator that holds less does not spill.
	runBudgetDivisor = 16
	runReadBytes     = 4 << 10
	runWriteBytes    = 256 << 10
	// recordHeaderBytes holds the lengths of the key and of the values that follow.
	recordHeaderBytes = 8
)

// shouldSpill tells an operator that holds byteCount to continue with an externalSorter.
func (s *State) shouldSpill(byteCount int) bool {
	return s.TemporaryFiles != nil && s.HasUsedHalfOfBudget() && int64(byteCount) > s.GetMemoryLimit()/runBudgetDivisor
}

// externalSorter orders rows by an encoded key, and keeps the order of equal rows. It writes sorted
// runs to one temporary file and merges them in a single pass.
type externalSorter struct {
	s       *State
	file    TemporaryFile
	slots   []int
	row     types.UntypedRow
	account memoryAccount
	// pending holds the records of the next run, which start at offsets.
	pending   []byte
	offsets   []int
	fileBytes int64
	runs      runHeap
}

type sortedRun struct {
	index  int
	reader *bufio.Reader
	record []byte
}

func newExternalSorter(s *State, slots []int) (*externalSorter, error) {
	file, err := s.TemporaryFiles.createFile(s)
	if err != nil {
		return nil, err
	}
	e := &externalSorter{s: s, file: file, slots: slots, row: types.UntypedRow{Values: make([]types.Value, len(slots))}}
	e.account.reset(s)
	return e, nil
}

// close may be called on a nil or closed sorter, and in a later execution.
func (e *externalSorter) close() {
	if e != nil {
		e.account.reset(e.s)
		e.s.TemporaryFiles.closeFiles(func(file TemporaryFile, _ *State) bool { return file == e.file })
	}
}

func getRecordKey(record []byte) []byte {
	return record[recordHeaderBytes:][:binary.LittleEndian.Uint32(record)]
}

// copyCurrentRow returns the values of the slots, which are valid until the next call.
func (e *externalSorter) copyCurrentRow() []types.Value {
	for i, slot := range e.slots {
		e.row.Values[i] = e.s.Slots[slot]
	}
	return e.row.Values
}

func (e *externalSorter) addRow(key []byte, values []types.Value) error {
	// Columns may share one large value, so the row must fit into the budget before it is encoded.
	rowBytes := types.MeasureValues(values)
	if err := cmp.Or(e.s.Reserve(rowBytes), e.s.Reserve(-rowBytes)); err != nil {
		return err
	}
	start := len(e.pending)
	copy(e.row.Values, values)
	e.pending = codec.Append(append(binary.LittleEndian.AppendUint64(e.pending, uint64(len(key))), key...), &e.row)
	e.offsets = append(e.offsets, start)
	record := e.pending[start:]
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-recordHeaderBytes-len(key)))
	if err := e.account.grow(e.s, len(record)); err != nil ||
		int64(len(e.pending)) < e.s.GetMemoryLimit()/runBudgetDivisor {
		return err
	}
	return e.writeRun()
}

func (e *externalSorter) writeRun() error {
	slices.SortFunc(e.offsets, func(a, b int) int {
		return cmp.Or(bytes.Compare(getRecordKey(e.pending[a:]), getRecordKey(e.pending[b:])), a-b)
	})
	writer := bufio.NewWriterSize(e.file, min(len(e.pending), runWriteBytes))
	for _, offset := range e.offsets {
		record := e.pending[offset:]
		_, _ = writer.Write(record[:getRecordLength(record)]) // Flush returns the error.
	}
	if err := writer.Flush(); err != nil {
		return convertFileError(err)
	}
	section := io.NewSectionReader(e.file, e.fileBytes, int64(len(e.pending)))
	e.runs = append(e.runs, &sortedRun{index: len(e.runs), reader: bufio.NewReaderSize(section, runReadBytes)})
	e.account.shrink(e.s, len(e.pending))
	e.fileBytes, e.pending, e.offsets = e.fileBytes+section.Size(), e.pending[:0], e.offsets[:0]
	return cmp.Or(e.account.grow(e.s, runReadBytes), context.Cause(e.s.Ctx))
}

func getRecordLength(header []byte) int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint32(header)) + int(binary.LittleEndian.Uint32(header[4:]))
}

// startMerge follows the last addRow.
func (e *externalSorter) startMerge() error {
	err := e.writeRun()
	e.pending, e.offsets = nil, nil
	for i := 0; err == nil && i < len(e.runs); i++ {
		err = e.readRecord(e.runs[i])
	}
	if err == nil {
		e.runs = slices.DeleteFunc(e.runs, func(run *sortedRun) bool { return run.record == nil })
		heap.Init(&e.runs)
	}
	return err
}

// readRecord sets run.record to a new buffer, which decoded values may alias, or to nil at the end.
func (e *externalSorter) readRecord(run *sortedRun) error {
	e.account.shrink(e.s, len(run.record))
	header, err := run.reader.Peek(recordHeaderBytes)
	run.record = nil
	if err == io.EOF && len(header) == 0 {
		return nil
	} else if err == nil {
		run.record = make([]byte, getRecordLength(header))
		_, err = io.ReadFull(run.reader, run.record)
	}
	return cmp.Or(convertFileError(err), e.account.grow(e.s, len(run.record)))
}

// peekKey returns the key of the next row. It stays valid.
func (e *externalSorter) peekKey() (key []byte, ok bool) {
	if len(e.runs) == 0 {
		return nil, false
	}
	return getRecordKey(e.runs[0].record), true
}

// restoreNextRow makes the next row the current one. At the end it closes the sorter.
func (e *externalSorter) restoreNextRow() (bool, error) {
	key, ok := e.peekKey()
	if !ok {
		e.close()
		return false, nil
	}
	run := e.runs[0]
	err := cmp.Or(convertFileError(codec.Decode(run.record[recordHeaderBytes+len(key):], &e.row)), e.readRecord(run))
	if err != nil {
		return false, err
	}
	for i, slot := range e.slots {
		e.s.Slots[slot] = e.row.Values[i]
	}
	if run.record == nil {
		heap.Pop(&e.runs)
	} else {
		heap.Fix(&e.runs, 0)
	}
	return yieldRow(e.s.CheckCancellation())
}

// runHeap implements heap.Interface.
type runHeap []*sortedRun

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*sortedRun)) }

func (h runHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(getRecordKey(h[i].record), getRecordKey(h[j].record)), h[i].index-h[j].index) < 0
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
