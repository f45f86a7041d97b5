package pgwire

import (
	"bytes"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/pgerror"
)

func listCopyFormats(isBinary bool, columnCount int) (overall byte, columns []uint16) {
	code := getFormatCode(isBinary)
	return byte(code), slices.Repeat([]uint16{code}, columnCount)
}

func (w *messageWriter) StartCopyOut(isBinary bool, columnCount int) {
	overall, columns := listCopyFormats(isBinary, columnCount)
	w.writeMessage(&pgproto3.CopyOutResponse{OverallFormat: overall, ColumnFormatCodes: columns})
}

func (w *messageWriter) WriteCopyData(data []byte) {
	w.finishMessage(append(w.startMessage('d'), data...))
}

func (w *messageWriter) FinishCopyOut() { w.writeMessage(&pgproto3.CopyDone{}) }

func (c *connection) StartCopyIn(isBinary bool, columnCount int) (io.Reader, error) {
	overall, columns := listCopyFormats(isBinary, columnCount)
	c.writeMessage(&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: columns})
	return &copyReader{messages: &c.reader}, c.Flush()
}

func (c *connection) StartCopyBoth() (readMessage func() ([]byte, error), err error) {
	c.writeMessage(&pgproto3.CopyBothResponse{})
	reader := copyReader{messages: &c.reader}
	return func() (message []byte, err error) {
		for len(message) == 0 && err == nil {
			message, err = reader.readChunk()
		}
		return message, err
	}, c.Flush()
}

// copyReader concatenates CopyData messages. Only CopyDone yields io.EOF, so a lost connection
// never looks like the end of the data.
type copyReader struct {
	messages *messageReader
	pending  []byte
	err      error
}

func (r *copyReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 && r.err == nil {
		r.pending, r.err = r.readChunk()
	}
	length := copy(buffer, r.pending)
	r.pending = r.pending[length:]
	return length, r.err
}

func (r *copyReader) readChunk() ([]byte, error) {
	kind, body, err := r.messages.readMessage(MaxMessageBytes)
	if err != nil {
		return nil, pgerror.New(pgerrcode.ConnectionFailure, "could not receive COPY data: %v", err)
	}
	switch kind {
	case copyDataMessage:
		return body, nil
	case copyDoneMessage:
		return nil, io.EOF
	case copyFailMessage:
		return nil, pgerror.New(pgerrcode.QueryCanceled, "COPY from stdin failed: %s", bytes.TrimRight(body, "\x00"))
	case flushMessage, syncMessage:
		return nil, nil
	}
	return nil, newProtocolError("unexpected message type 0x%02X during COPY from stdin", kind)
}
