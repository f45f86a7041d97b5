// Package changelog stores the committed row changes of one group for the feeds that have yet to read them.
//
// While a feed exists, each voter turns its versions into changes ahead of the flush (S33), and appends them to its
// store in blocks. So the log is a part of the group's snapshots, and every voter serves the same changes. Package feed
// merges the logs of all groups.
package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Change is the net effect, on one key, of the commits at one timestamp.
type Change struct {
	Timestamp hlc.Timestamp
	Key       []byte
	// Old and New are nil for an absent row, so both are if a transaction deletes a row that it has inserted. Old is also
	// nil if the key has the mode NewRowOnly.
	Old, New kvrow.Row
}

// Compare orders changes by timestamp and key.
func (c *Change) Compare(other *Change) int {
	if c.Timestamp != other.Timestamp {
		return cmp.Compare(c.Timestamp, other.Timestamp)
	}
	return bytes.Compare(c.Key, other.Key)
}

// Append appends the encoding of c to buffer: the timestamp in 8 bytes, and three length-prefixed fields.
func (c *Change) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.Timestamp))
	for _, field := range [...][]byte{c.Key, c.Old, c.New} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
	}
	return buffer
}

// Decode is the inverse of Append. It returns the bytes after the change, whose fields alias data.
func (c *Change) Decode(data []byte) (rest []byte, err error) {
	if len(data) < 8 {
		return nil, codec.ErrMalformed
	}
	var fields [3][]byte
	rest = data[8:]
	for i := range fields {
		length, offset := binary.Uvarint(rest)
		if offset <= 0 || length > uint64(len(rest)-offset) {
			return nil, codec.ErrMalformed
		}
		if rest = rest[offset:]; length > 0 {
			fields[i], rest = rest[:length:length], rest[length:]
		}
	}
	if len(fields[0]) < kvkey.IndexPrefixLength {
		return nil, codec.ErrMalformed
	}
	*c = Change{hlc.Timestamp(binary.BigEndian.Uint64(data)), fields[0], fields[1], fields[2]}
	return rest, nil
}

// Position divides the changes, in the order of Change.Compare, into those before and after it.
type Position struct {
	Timestamp hlc.Timestamp
	// NextKey is the lowest key of the changes at Timestamp that follow the position, or nil if none does.
	NextKey []byte
}

// Code implements codec.Message.
func (p *Position) Code(c *codec.Codec) {
	codec.Int(c, &p.Timestamp)
	codec.Bytes(c, &p.NextKey)
}

// Precedes reports whether change follows p.
func (p Position) Precedes(change *Change) bool {
	return change.Timestamp > p.Timestamp ||
		change.Timestamp == p.Timestamp && p.NextKey != nil && bytes.Compare(change.Key, p.NextKey) >= 0
}

// GetResolved returns the highest timestamp whose changes all precede p.
func (p Position) GetResolved() hlc.Timestamp {
	if p.NextKey != nil {
		return p.Timestamp - 1
	}
	return p.Timestamp
}

// Compare orders positions.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.GetResolved(), other.GetResolved()), bytes.Compare(p.NextKey, other.NextKey))
}

// Mode says what the log has of the changes of one index.
type Mode uint8

// The modes.
const (
	Skipped Mode = iota
	// NewRowOnly spares the read of the stored row.
	NewRowOnly
	BothRows
)
