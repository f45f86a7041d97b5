package pgwire

import (
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// messageWriter buffers the server's messages. Its exported methods implement sql.Client. The
// messages that every statement sends are encoded here, without allocation; the rest by pgproto3.
type messageWriter struct {
	output       io.Writer `prefetch:"follow"`
	buffer       []byte    `prefetch:"follow"`
	flushedBytes int64
	// err is the first failure. Nothing is sent after it.
	err error
}

func (w *messageWriter) writeMessage(message pgproto3.BackendMessage) {
	if buffer, err := message.Encode(w.buffer); err != nil {
		w.err = err
	} else {
		w.buffer = buffer
	}
}

// startMessage returns the buffer with a header appended. The message counts only once it is passed
// to finishMessage, so a panic in between leaves no partial message.
func (w *messageWriter) startMessage(kind byte) []byte { return append(w.buffer, kind, 0, 0, 0, 0) }

func (w *messageWriter) finishMessage(buffer []byte) {
	start := len(w.buffer) + 1
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start))
	w.buffer = buffer
}

func getFormatCode(isBinary bool) uint16 {
	if isBinary {
		return pgproto3.BinaryFormat
	}
	return pgproto3.TextFormat
}

func (w *messageWriter) WriteRowDescription(columns []exec.Column, formats sql.Formats) {
	buffer := binary.BigEndian.AppendUint16(w.startMessage('T'), uint16(len(columns)))
	for i := range columns {
		column := &columns[i]
		buffer = append(append(buffer, column.Name...), 0)
		buffer = binary.BigEndian.AppendUint32(buffer, column.TableOID)
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(column.Number))
		buffer = binary.BigEndian.AppendUint32(buffer, column.Type.GetResultOID())
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(column.Type.Size()))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(column.Type.Modifier))
		buffer = binary.BigEndian.AppendUint16(buffer, getFormatCode(formats.IsBinary(i)))
	}
	w.finishMessage(buffer)
}

func (w *messageWriter) WriteRow(env *types.Env, columns []exec.Column, formats sql.Formats, row []types.Value) {
	w.finishMessage(sql.AppendTuple(w.startMessage('D'), env, columns, formats, row))
}

func (w *messageWriter) WriteCommandTag(command string, rowCount int64) {
	buffer := append(w.startMessage('C'), command...)
	if command == "INSERT" {
		buffer = append(buffer, " 0"...)
	}
	if rowCount != sql.NoRowCount {
		buffer = strconv.AppendInt(append(buffer, ' '), rowCount, 10)
	}
	w.finishMessage(append(buffer, 0))
}

func (w *messageWriter) WriteEmptyQuery()      { w.writeMessage(&pgproto3.EmptyQueryResponse{}) }
func (w *messageWriter) WritePortalSuspended() { w.writeMessage(&pgproto3.PortalSuspended{}) }

func (w *messageWriter) WriteParameterStatus(name, value string) {
	buffer := append(append(w.startMessage('S'), name...), 0)
	w.finishMessage(append(append(buffer, value...), 0))
}

func (w *messageWriter) WriteNotice(severity string, notice *pgerror.Error) {
	w.writeMessage((*pgproto3.NoticeResponse)(newErrorResponse(severity, notice)))
}

func (w *messageWriter) writeError(severity string, err error) {
	sqlError, ok := errors.AsType[*pgerror.Error](err)
	if !ok {
		sqlError = pgerror.New(pgerrcode.InternalError, "%v", err)
	}
	w.writeMessage(newErrorResponse(severity, sqlError))
}

// sanitizeText makes text, which may quote the client's input, fit a NUL-terminated UTF-8 field.
func sanitizeText(text string) string {
	return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", "\uFFFD"), "\uFFFD")
}

func newErrorResponse(severity string, e *pgerror.Error) *pgproto3.ErrorResponse {
	var routine string
	if e == sql.ErrResultTypeChanged {
		routine = "RevalidateCachedQuery" // JDBC and asyncpg recognize the error by this field.
	}
	return &pgproto3.ErrorResponse{
		Routine:  routine,
		Severity: severity, SeverityUnlocalized: severity, Code: e.Code, Position: int32(e.Position),
		Message: sanitizeText(e.Message), Detail: sanitizeText(e.Detail), Hint: sanitizeText(e.Hint),
		Where:      sanitizeText(e.Where),
		SchemaName: e.Schema, TableName: e.Table, ColumnName: e.Column, ConstraintName: e.Constraint, DataTypeName: e.DataType,
	}
}

func (w *messageWriter) GetOffsets() (flushed, written int64) {
	return w.flushedBytes, w.flushedBytes + int64(len(w.buffer))
}

func (w *messageWriter) Retract(offset int64) []byte {
	retracted := w.buffer[offset-w.flushedBytes:]
	w.buffer = w.buffer[:offset-w.flushedBytes]
	return retracted
}

func (w *messageWriter) Restore(messages []byte) { w.buffer = append(w.buffer, messages...) }

func (w *messageWriter) Flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		if _, err := w.output.Write(w.buffer); err != nil {
			w.err = pgerror.New(pgerrcode.ConnectionFailure, "could not send data to client: %v", err)
		}
	}
	w.flushedBytes += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return w.err
}
