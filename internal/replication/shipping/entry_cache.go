package shipping

import (
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

const (
	// EntryOverhead approximates the memory that an entry occupies besides its data.
	EntryOverhead = 128
	// closedSampleSpacing is the size of the entries between two closed timestamps that an EntryCache keeps.
	closedSampleSpacing = 256 << 10
	// maxPendingClosedCount bounds a ClosedQueue.
	maxPendingClosedCount = 1024
)

// EntryCache holds the committed entries in (base, GetLastIndex()]. Elements of entries are not modified
// until they are trimmed, so unapplied ones may be read without the mutex.
type EntryCache struct {
	base       uint64
	baseOffset int
	entries    []Entry
	// closedSamples is ascending, and has indexes above base.
	closedSamples ClosedQueue
}

// Entry has nil Data if it is one of Raft's own.
type Entry struct {
	Data      []byte
	endOffset int // cumulative size of the entry cache through this entry
}

// NewEntryCache returns an empty entry cache that continues after base.
func NewEntryCache(base uint64) EntryCache { return EntryCache{base: base} }

// GetBase returns the index before the first entry.
func (f *EntryCache) GetBase() uint64 { return f.base }

// GetLastIndex returns the base if the entry cache is empty.
func (f *EntryCache) GetLastIndex() uint64 { return f.base + uint64(len(f.entries)) }

// GetOffset returns the cumulative size through index, which is clamped to the entry cache's bounds.
func (f *EntryCache) GetOffset(index uint64) int {
	index = min(index, f.GetLastIndex())
	if index <= f.base {
		return f.baseOffset
	}
	return f.entries[index-f.base-1].endOffset
}

func (f *EntryCache) getEndOffset() int { return f.GetOffset(f.GetLastIndex()) }

// GetSizeAfter includes EntryOverhead.
func (f *EntryCache) GetSizeAfter(index uint64) int { return f.getEndOffset() - f.GetOffset(index) }

// getDataSizeAfter excludes EntryOverhead. It requires base <= index <= GetLastIndex().
func (f *EntryCache) getDataSizeAfter(index uint64) int {
	return f.GetSizeAfter(index) - EntryOverhead*int(f.GetLastIndex()-index)
}

// GetBatchAfter returns the entries after index, through the first that reaches size. It
// requires base <= index <= GetLastIndex().
func (f *EntryCache) GetBatchAfter(index uint64, size int) []Entry {
	entries, limit := f.entries[index-f.base:], f.GetOffset(index)+size
	count := sort.Search(len(entries), func(i int) bool { return entries[i].endOffset >= limit })
	return entries[:min(count+1, len(entries))]
}

// ListDataAfter returns the data of the entries of GetBatchAfter.
func (f *EntryCache) ListDataAfter(index uint64, size int) [][]byte {
	entries := f.GetBatchAfter(index, size)
	data := make([][]byte, len(entries))
	for i, entry := range entries {
		data[i] = entry.Data
	}
	return data
}

// Append adds the next entry, and retains data.
func (f *EntryCache) Append(data []byte) {
	f.entries = append(f.entries, Entry{data, f.GetOffset(f.GetLastIndex()) + len(data) + EntryOverhead})
}

// SkipEmptyEntries returns the highest index that only entries without data separate from index.
func (f *EntryCache) SkipEmptyEntries(index uint64) uint64 {
	for index >= f.base && index < f.GetLastIndex() && f.entries[index-f.base].Data == nil {
		index++
	}
	return index
}

// Trim drops entries at or below index, except for the newest retainedSize bytes of them.
func (f *EntryCache) Trim(index uint64, retainedSize int) {
	limit := f.GetOffset(index) - retainedSize
	count := sort.Search(len(f.entries), func(i int) bool { return f.GetOffset(f.base+uint64(i)) >= limit })
	f.baseOffset = f.GetOffset(f.base + uint64(count))
	clear(f.entries[:count])
	f.base, f.entries = f.base+uint64(count), f.entries[count:]
	f.closedSamples.PopThrough(f.base)
}

// SampleClosed keeps some of the closed timestamps whose indexes the entry cache has. Without them, a replica could flush
// nothing until it had applied its whole backlog.
func (f *EntryCache) SampleClosed(closed ClosedTimestamp) {
	if f.GetOffset(closed.Index)-f.GetOffset(f.FindClosed(closed.Index).Index) >= closedSampleSpacing {
		f.closedSamples.Push(closed)
	}
}

// FindClosed returns the last sample at or below index, or zero.
func (f *EntryCache) FindClosed(index uint64) ClosedTimestamp {
	count := sort.Search(len(f.closedSamples), func(i int) bool { return f.closedSamples[i].Index > index })
	if count == 0 {
		return ClosedTimestamp{}
	}
	return f.closedSamples[count-1]
}

// ClosedTimestamp states that the entries through Index hold every write at or below Timestamp.
type ClosedTimestamp struct {
	Index     uint64
	Timestamp hlc.Timestamp
}

func (t *ClosedTimestamp) Code(c *codec.Codec) {
	codec.Uint(c, &t.Index)
	codec.Int(c, &t.Timestamp)
}

// ClosedQueue holds closed timestamps that wait for their index, in ascending order.
type ClosedQueue []ClosedTimestamp

// Push ignores a timestamp that is not above the last.
func (q *ClosedQueue) Push(closed ClosedTimestamp) {
	switch last := len(*q) - 1; {
	case last >= 0 && closed.Timestamp <= (*q)[last].Timestamp:
	case last >= 0 && (closed.Index <= (*q)[last].Index || len(*q) == maxPendingClosedCount):
		(*q)[last] = closed
	default:
		*q = append(*q, closed)
	}
}

// PopThrough removes the elements whose index is at most index, and returns the last or zero.
func (q *ClosedQueue) PopThrough(index uint64) (closed ClosedTimestamp) {
	count := 0
	for ; count < len(*q) && (*q)[count].Index <= index; count++ {
		closed = (*q)[count]
	}
	if count > 0 {
		*q = append((*q)[:0], (*q)[count:]...)
	}
	return closed
}
