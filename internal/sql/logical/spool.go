package logical

import (
	"encoding/binary"
	"io"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
)

const (
	// maxSpoolMemoryBytes is the size from which a rowSpool writes to a temporary file.
	maxSpoolMemoryBytes = 1 << 20
	// spoolReadBytes is the least size of a read of that file.
	spoolReadBytes = 8 << 10
	// keepaliveEntryCount is the number of visited entries between two calls of DecoderConfig.KeepAlive.
	keepaliveEntryCount = 1 << 16
)

// rowReference locates a row in a rowSpool. The zero value is an absent row.
type rowReference struct {
	offset uint64
	length uint32
}

func (r rowReference) isPresent() bool { return r.length > 0 }

// rowSpool holds the rows of one transaction. Its methods raise their errors.
type rowSpool struct {
	createFile func() (exec.TemporaryFile, error)
	// buffer continues file.
	buffer    []byte
	file      exec.TemporaryFile
	fileBytes uint64
	// window is the result of the last read of file, from windowOffset on.
	window       []byte
	windowOffset uint64
}

func (s *rowSpool) reset() {
	if s.file != nil {
		_ = s.file.Close() // The next start of the node deletes what remains.
		s.buffer = nil
	}
	*s = rowSpool{createFile: s.createFile, buffer: s.buffer[:0]}
}

func (s *rowSpool) addRow(row kvrow.Row) rowReference {
	if row == nil {
		return rowReference{}
	}
	reference := rowReference{s.fileBytes + uint64(len(s.buffer)), uint32(len(row))}
	if s.buffer = append(s.buffer, row...); len(s.buffer) >= maxSpoolMemoryBytes {
		if s.file == nil {
			s.file = pgerror.Must(s.createFile())
		}
		s.fileBytes += uint64(pgerror.Must(s.file.Write(s.buffer)))
		s.buffer = s.buffer[:0]
	}
	return reference
}

// readRow returns a row that is valid until the next addRow.
func (s *rowSpool) readRow(reference rowReference) kvrow.Row {
	start, length := reference.offset, uint64(reference.length)
	switch {
	case !reference.isPresent():
		return nil
	case start >= s.fileBytes:
		return s.buffer[start-s.fileBytes:][:length]
	case start < s.windowOffset || start+length > s.windowOffset+uint64(len(s.window)):
		s.window, s.windowOffset = make([]byte, min(max(length, spoolReadBytes), s.fileBytes-start)), start
		pgerror.Must(io.ReadFull(io.NewSectionReader(s.file, int64(start), int64(len(s.window))), s.window))
	}
	return s.window[start-s.windowOffset:][:length]
}

// entry is an operation on the row at key, or a net change if operation is zero.
type entry struct {
	number         uint64
	operation      kvkey.Operation
	oldRow, newRow rowReference
	key            []byte
}

// entrySorter orders entries by a group, their number and their operation. Its methods raise their errors.
type entrySorter struct {
	keys      exec.KeySorter
	keepAlive func() error
	encoded   []byte
}

// addEntry requires that no group is a prefix of another.
func (s *entrySorter) addEntry(group []byte, e entry) {
	encoded := append(binary.BigEndian.AppendUint64(append(s.encoded[:0], group...), e.number), byte(e.operation))
	for _, row := range [...]rowReference{e.oldRow, e.newRow} {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, row.offset), row.length)
	}
	s.encoded = binary.BigEndian.AppendUint32(append(encoded, e.key...), uint32(len(group)))
	pgerror.Raise(s.keys.Add(s.encoded))
}

// drainEntries visits each distinct entry. Groups and keys stay valid until it returns.
func (s *entrySorter) drainEntries(visit func(group []byte, e entry)) {
	var previous []byte
	count := 0
	pgerror.Raise(s.keys.Drain(func(encoded []byte) {
		if slices.Equal(encoded, previous) {
			return
		} else if previous, count = encoded, count+1; count%keepaliveEntryCount == 0 && s.keepAlive != nil {
			pgerror.Raise(s.keepAlive())
		}
		groupLength := binary.BigEndian.Uint32(encoded[len(encoded)-4:])
		fields := encoded[groupLength : len(encoded)-4]
		decodeReference := func(offset int) rowReference {
			return rowReference{binary.BigEndian.Uint64(fields[offset:]), binary.BigEndian.Uint32(fields[offset+8:])}
		}
		visit(encoded[:groupLength], entry{
			binary.BigEndian.Uint64(fields), kvkey.Operation(fields[8]), decodeReference(9), decodeReference(21), fields[33:],
		})
	}))
}
