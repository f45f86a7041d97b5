package pgwire

import "encoding/binary"

// PeekStatements implements sql.Client. It sees as many messages as fit in the read buffer. Waiting for them is
// safe for the same reason as in IsSyncNext.
func (c *connection) PeekStatements(yield func(name, text string) bool) {
	const headerBytes = 1 + lengthBytes
	for offset := 0; ; {
		unread, err := c.reader.input.Peek(offset + headerBytes)
		if err != nil {
			return
		}
		kind, length := unread[offset], int(binary.BigEndian.Uint32(unread[offset+1:]))
		unread, err = c.reader.input.Peek(offset + 1 + length)
		if err != nil || length < lengthBytes {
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
