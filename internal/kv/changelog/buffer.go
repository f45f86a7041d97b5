package changelog

import (
	"cmp"
	"slices"

	"regionsql/internal/hlc"
)

// maxReusedBufferBytes bounds the memory that a Buffer keeps.
const maxReusedBufferBytes = 1 << 20

// Buffer collects changes in key order, for a Log to store in timestamp order.
type Buffer struct {
	data    []byte
	entries []bufferEntry
}

type bufferEntry struct {
	timestamp  hlc.Timestamp
	start, end int
}

// Add copies change, whose key is at or above all earlier ones.
func (b *Buffer) Add(change *Change) {
	start := len(b.data)
	b.data = change.Append(b.data)
	b.entries = append(b.entries, bufferEntry{change.Timestamp, start, len(b.data)})
}

func (b *Buffer) reset() {
	if cap(b.data) > maxReusedBufferBytes {
		*b = Buffer{}
	}
	b.data, b.entries = b.data[:0], b.entries[:0]
}

func (b *Buffer) sortEntries() []bufferEntry {
	slices.SortFunc(b.entries, func(x, y bufferEntry) int {
		if x.timestamp != y.timestamp {
			return cmp.Compare(x.timestamp, y.timestamp)
		}
		return x.start - y.start
	})
	return b.entries
}
