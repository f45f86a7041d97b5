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

// CountBytes returns the size of the encoded changes.
func (b *Buffer) CountBytes() int { return len(b.data) }

// FindMedianTimestamp requires a change.
func (b *Buffer) FindMedianTimestamp() hlc.Timestamp {
	timestamps := make([]hlc.Timestamp, len(b.entries))
	for i, entry := range b.entries {
		timestamps[i] = entry.timestamp
	}
	slices.Sort(timestamps)
	return timestamps[len(timestamps)/2]
}

// DropAfter removes the changes above timestamp.
func (b *Buffer) DropAfter(timestamp hlc.Timestamp) {
	data, entries := b.data[:0], b.entries[:0]
	for _, entry := range b.entries {
		if entry.timestamp <= timestamp {
			start := len(data)
			data = append(data, b.data[entry.start:entry.end]...)
			entries = append(entries, bufferEntry{entry.timestamp, start, len(data)})
		}
	}
	b.data, b.entries = data, entries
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
