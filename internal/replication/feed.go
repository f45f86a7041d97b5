package replication

import (
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

const (
	// entryOverhead approximates the memory that an entry occupies besides its data.
	entryOverhead = 128
	// maxPendingClosedCount bounds a closedQueue.
	maxPendingClosedCount = 1024
)

// feed holds the committed entries in (base, getLastIndex()]. Elements of entries are not modified
// until they are trimmed, so unapplied ones may be read without the mutex.
type feed struct {
	base       uint64
	baseOffset int
	entries    []feedEntry
}

type feedEntry struct {
	data      []byte
	endOffset int // cumulative size of the feed through this entry
}

func (f *feed) getLastIndex() uint64 { return f.base + uint64(len(f.entries)) }

// getOffset returns the cumulative size through index, which is clamped to the feed's bounds.
func (f *feed) getOffset(index uint64) int {
	index = min(index, f.getLastIndex())
	if index <= f.base {
		return f.baseOffset
	}
	return f.entries[index-f.base-1].endOffset
}

func (f *feed) getEndOffset() int { return f.getOffset(f.getLastIndex()) }

func (f *feed) getSizeAfter(index uint64) int { return f.getEndOffset() - f.getOffset(index) }

// getDataSizeAfter excludes entryOverhead. It requires base <= index <= getLastIndex().
func (f *feed) getDataSizeAfter(index uint64) int {
	return f.getSizeAfter(index) - entryOverhead*int(f.getLastIndex()-index)
}

// getBatchAfter returns the entries after index, through the first that reaches size. It
// requires base <= index <= getLastIndex().
func (f *feed) getBatchAfter(index uint64, size int) []feedEntry {
	entries, limit := f.entries[index-f.base:], f.getOffset(index)+size
	count := sort.Search(len(entries), func(i int) bool { return entries[i].endOffset >= limit })
	return entries[:min(count+1, len(entries))]
}

func (f *feed) append(data []byte) {
	f.entries = append(f.entries, feedEntry{data, f.getOffset(f.getLastIndex()) + len(data) + entryOverhead})
}

// skipEmptyEntries returns the highest index that only entries without data separate from index.
func (f *feed) skipEmptyEntries(index uint64) uint64 {
	for index >= f.base && index < f.getLastIndex() && f.entries[index-f.base].data == nil {
		index++
	}
	return index
}

// trim drops entries at or below index, except for the newest retainedSize bytes of them.
func (f *feed) trim(index uint64, retainedSize int) {
	limit := f.getOffset(index) - retainedSize
	count := sort.Search(len(f.entries), func(i int) bool { return f.getOffset(f.base+uint64(i)) >= limit })
	f.baseOffset = f.getOffset(f.base + uint64(count))
	clear(f.entries[:count])
	f.base, f.entries = f.base+uint64(count), f.entries[count:]
}

// closedTimestamp states that the entries through index hold every write at or below timestamp.
type closedTimestamp struct {
	index     uint64
	timestamp hlc.Timestamp
}

func (t *closedTimestamp) Code(c *codec.Codec) {
	codec.Uint(c, &t.index)
	codec.Int(c, &t.timestamp)
}

// closedQueue holds closed timestamps that wait for their index, in ascending order.
type closedQueue []closedTimestamp

func (q *closedQueue) push(closed closedTimestamp) {
	switch last := len(*q) - 1; {
	case last >= 0 && closed.timestamp <= (*q)[last].timestamp:
	case last >= 0 && (closed.index <= (*q)[last].index || len(*q) == maxPendingClosedCount):
		(*q)[last] = closed
	default:
		*q = append(*q, closed)
	}
}

// popThrough removes the elements whose index is at most index, and returns the last or zero.
func (q *closedQueue) popThrough(index uint64) (closed closedTimestamp) {
	count := 0
	for ; count < len(*q) && (*q)[count].index <= index; count++ {
		closed = (*q)[count]
	}
	if count > 0 {
		*q = append((*q)[:0], (*q)[count:]...)
	}
	return closed
}
