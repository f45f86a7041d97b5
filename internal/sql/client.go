package sql

import (
	"encoding/binary"
	"io"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

const (
	// FlushThresholdBytes is how much output is held back, and so can be retracted for a retry.
	FlushThresholdBytes = 512 << 10
	// NoRowCount is the rowCount of a command tag that has none.
	NoRowCount = -1
)

// Client is the other end of a Session. Its output is a buffered stream of messages.
type Client interface {
	WriteRowDescription(columns []exec.Column, formats Formats)
	WriteRow(env *types.Env, columns []exec.Column, formats Formats, row []types.Value)
	WriteCommandTag(command string, rowCount int64)
	WriteEmptyQuery()
	WritePortalSuspended()
	WriteNotice(severity string, notice *pgerror.Error)
	WriteParameterStatus(name, value string)

	// StartCopyIn flushes the output and returns the data that the client then sends.
	StartCopyIn(isBinary bool, columnCount int) (io.Reader, error)
	// IsSyncNext waits for the next message, and reports whether it is Sync.
	IsSyncNext() (bool, error)
	// PeekStatements iterates over the statements that the client's unread messages parse or bind before it
	// waits for a response. It yields the name and no text for a Bind message. It may end early.
	PeekStatements(yield func(name, text string) bool)
	StartCopyOut(isBinary bool, columnCount int)
	WriteCopyData(data []byte)
	FinishCopyOut()
	// StartCopyBoth is that of logical.Connection. FinishCopyOut ends it.
	StartCopyBoth() (readMessage func() ([]byte, error), err error)

	// GetOffsets returns the bytes of the output stream that were sent, and those that were written.
	GetOffsets() (flushed, written int64)
	// Retract removes the output from offset on, which must not be flushed yet. The returned
	// messages are valid until the next write.
	Retract(offset int64) []byte
	// Restore writes messages that Retract returned.
	Restore(messages []byte)
	Flush() error

	// Interrupt makes blocked and future reads fail, and writes soon after. It is the only method
	// that other goroutines call.
	Interrupt()
}

// Formats says which values are binary: none if it is empty, all alike if it has one element.
type Formats []bool

// IsBinary reports whether the value at index is in binary format.
func (f Formats) IsBinary(index int) bool { return len(f) > 0 && f[min(index, len(f)-1)] }

// AppendTuple appends row as DataRow and binary COPY lay it out: the column count, then each value
// after its length, which is -1 for NULL.
func AppendTuple(buffer []byte, env *types.Env, columns []exec.Column, formats Formats, row []types.Value) []byte {
	rowStart := len(buffer)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(row)))
	for i, value := range row {
		buffer = append(buffer, 0xFF, 0xFF, 0xFF, 0xFF)
		if value.IsNull() {
			continue
		}
		start := len(buffer)
		if formats.IsBinary(i) {
			buffer = types.AppendBinary(buffer, columns[i].Type, value)
		} else {
			buffer = types.AppendText(buffer, env, columns[i].Type, value)
		}
		binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
		checkResultRowSize(len(buffer) - rowStart)
	}
	return buffer
}

// maxResultRowBytes bounds an encoded row, which can be far larger than its values if they share memory.
const maxResultRowBytes = 256 << 20

// checkResultRowSize raises an error if a row that has reached byteCount may not grow further.
func checkResultRowSize(byteCount int) {
	if byteCount > maxResultRowBytes {
		pgerror.Raise(pgerror.New(pgerrcode.ProgramLimitExceeded, "result row exceeds the maximum of %d bytes",
			maxResultRowBytes))
	}
	pgerror.Raise(new(memory.Meter).Add(byteCount))
}

func getWrittenOffset(client Client) int64 {
	_, written := client.GetOffsets()
	return written
}

// isUnflushed reports whether the client has received none of the output from offset on.
func isUnflushed(client Client, offset int64) bool {
	flushed, _ := client.GetOffsets()
	return flushed <= offset
}

func (s *Session) writeNotice(severity string, notice *pgerror.Error) {
	writeNotice(s.client, s.settings.Values, severity, notice)
}

// writeNotice sends notice unless client_min_messages suppresses its severity.
func writeNotice(client Client, values *settings.Values, severity string, notice *pgerror.Error) {
	if values.ShowsMessage(severity) {
		client.WriteNotice(severity, notice)
	}
}
