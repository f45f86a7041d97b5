package pgwire

import (
	"encoding/binary"
	"time"
)

// lookAheadTimeout bounds the wait for the messages after an Execute. Drivers send them at once, but the protocol lets
// a client wait first, for an error or a CopyInResponse. It exceeds the delay of Nagle's algorithm between regions.
// A Sync that comes later only costs the statement its optimizations (journal/bugs/protocol-and-grammar-mismatches.md).
const lookAheadTimeout = 300 * time.Millisecond

// peekInput returns the next byteCount bytes. It leaves an error of the socket to the next read, because PostgreSQL
// runs the messages before it.
func (c *connection) peekInput(byteCount int) (data []byte, ok bool) {
	if c.reader.input.Buffered() < byteCount {
		c.setReadDeadline(time.Now().Add(lookAheadTimeout))
		defer c.setReadDeadline(time.Time{})
	}
	data, err := c.reader.input.Peek(byteCount)
	return data, err == nil
}

// setReadDeadline does not undo a concurrent Interrupt.
func (c *connection) setReadDeadline(deadline time.Time) {
	_ = c.socket.SetReadDeadline(deadline) // It fails only on a closed socket.
	if c.session.GetTermination() != nil {
		c.Interrupt()
	}
}

// IsSyncNext implements sql.Client.
func (c *connection) IsSyncNext() (bool, error) {
	if next, ok := c.peekInput(1); ok {
		return next[0] == syncMessage, nil
	}
	return false, c.session.GetTermination()
}

// PeekStatements implements sql.Client. It sees as many messages as fit in the read buffer.
func (c *connection) PeekStatements(yield func(name, text string) bool) {
	const headerBytes = 1 + lengthBytes
	for offset := 0; ; {
		unread, ok := c.peekInput(offset + headerBytes)
		if !ok {
			return
		}
		kind, length := unread[offset], int(binary.BigEndian.Uint32(unread[offset+1:]))
		unread, ok = c.peekInput(offset + 1 + length)
		if !ok || length < lengthBytes {
			return
		}
		fields := fieldReader{rest: unread[offset+headerBytes:]}
		offset = len(unread)
		var name, text []byte
		switch kind {
		case describeMessage, executeMessage, closeMessage:
			continue
		case parseMessage:
			name = fields.readString()
			text = fields.readString()
		case bindMessage:
			fields.readString() // The portal.
			name = fields.readString()
		default:
			return
		}
		if !yield(string(name), string(text)) {
			return
		}
	}
}
