package pgwire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
)

const (
	// MaxMessageBytes bounds one message from an authenticated client.
	MaxMessageBytes = 64 << 20
	// maxHandshakeBytes bounds one message before authentication.
	maxHandshakeBytes = 10000
	readBufferBytes   = 4 << 10
	lengthBytes       = 4
)

func newProtocolError(format string, arguments ...any) error {
	return pgerror.New(pgerrcode.ProtocolViolation, format, arguments...)
}

// messageReader frames the client's messages. A body is valid until the next call.
type messageReader struct {
	input *bufio.Reader `prefetch:"follow"`
	// inputMemory is the buffer of input, which is only prefetched.
	inputMemory []byte `prefetch:"follow"`
	// overflow holds a body that is larger than input's buffer.
	overflow bytes.Buffer
	// err is the first error. The framing is lost after it.
	err error
}

func (r *messageReader) readMessage(limit int) (kind byte, body []byte, err error) {
	if r.err == nil {
		kind, r.err = r.input.ReadByte()
	}
	if r.err == nil {
		body, r.err = r.readBody(limit)
	}
	return kind, body, r.err
}

func (r *messageReader) readBody(limit int) ([]byte, error) {
	header, err := r.readBytes(lengthBytes)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(header)) - lengthBytes
	if length < 0 {
		return nil, newProtocolError("invalid message length %d", length+lengthBytes)
	} else if length > limit {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded, "message of %d bytes exceeds the limit of %d bytes",
			length, limit)
	}
	return r.readBytes(length)
}

func (r *messageReader) readBytes(length int) ([]byte, error) {
	if length > r.input.Size() {
		// The buffer grows with the bytes that arrive, not with the declared length.
		r.overflow.Reset()
		var err error
		for meter := (memory.Meter{}); err == nil && r.overflow.Len() < length; {
			chunkBytes := min(length-r.overflow.Len(), memory.CheckIntervalBytes)
			err = meter.Add(chunkBytes)
			if err == nil {
				_, err = io.CopyN(&r.overflow, r.input, int64(chunkBytes))
			}
		}
		return r.overflow.Bytes(), err
	}
	data, err := r.input.Peek(length)
	_, _ = r.input.Discard(len(data)) // The bytes are buffered.
	return data, err
}

// fieldReader decodes a message body without allocating, which pgproto3's decoders do not.
type fieldReader struct {
	rest        []byte
	isMalformed bool
}

func (f *fieldReader) readBytes(length int) []byte {
	if length < 0 || length > len(f.rest) {
		f.rest, f.isMalformed = nil, true
		return nil
	}
	field := f.rest[:length:length]
	f.rest = f.rest[length:]
	return field
}

func (f *fieldReader) readUint(size int) (value uint32) {
	for _, b := range f.readBytes(size) {
		value = value<<8 | uint32(b)
	}
	return value
}

// readCount reads the length of a list whose elements take at least one byte each.
func (f *fieldReader) readCount() int { return min(int(f.readUint(2)), len(f.rest)+1) }

func (f *fieldReader) readString() []byte {
	text := f.readBytes(bytes.IndexByte(f.rest, 0))
	f.readBytes(1)
	return text
}

// readValue returns nil for NULL.
func (f *fieldReader) readValue() []byte {
	if length := int32(f.readUint(4)); length != -1 {
		return f.readBytes(int(length))
	}
	return nil
}

func (f *fieldReader) readFormats(formats sql.Formats) sql.Formats {
	formats = formats[:0]
	for range f.readCount() {
		code := f.readUint(2)
		formats, f.isMalformed = append(formats, code == 1), f.isMalformed || code > 1
	}
	return formats
}

// checkEnd fails unless the fields read so far were exactly the message.
func (f *fieldReader) checkEnd(messageName string) error {
	if f.isMalformed || len(f.rest) > 0 {
		return newProtocolError("invalid %s message format", messageName)
	}
	return nil
}
