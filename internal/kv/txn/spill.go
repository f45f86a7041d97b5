package txn

import (
	"bytes"
	"cmp"
	"iter"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
)

// spilledWrites is the writeBuffer of a bulk transaction. Each key's value lists its entries.
type spilledWrites struct {
	scratch *storage.Scratch
	// count is the next position. A rollback does not lower it, but adds to discarded,
	// which is sorted and disjoint.
	count     int
	discarded []positionRange
	// covered has every written key. It answers most lookups, as large writes tend to be ordered.
	covered kv.Cover
	// hasGrowth is set once isGrowth has held for a write.
	hasGrowth bool
	// indexes is sorted by prefix.
	indexes []*spilledIndex
	// entry and buffer are reused.
	entry  spilledEntry
	buffer []byte
	// err is the first I/O error. It fails the transaction.
	err error
}

type positionRange struct{ first, end int }

type spilledEntry struct {
	position int
	write    protocol.Write
}

func (e *spilledEntry) Code(c *codec.Codec) {
	codec.Int(c, &e.position)
	e.write.Code(c)
}

func (s *spilledWrites) add(write protocol.Write) {
	s.entry = spilledEntry{s.count, write}
	s.storeEntry(&s.entry)
	s.covered.Add(write.Key)
	s.hasGrowth = s.hasGrowth || isGrowth(&write)
	s.count++
}

func (s *spilledWrites) close() error {
	return s.scratch.Close()
}

// discard hides the entries from position on.
func (s *spilledWrites) discard(position int) {
	s.discarded = append(s.discarded[:s.countDiscardedBefore(position)], positionRange{position, s.count})
}

func (s *spilledWrites) isDiscarded(position int) bool {
	count := s.countDiscardedBefore(position + 1)
	return count > 0 && position < s.discarded[count-1].end
}

// countDiscardedBefore returns the number of discarded ranges that start below position.
func (s *spilledWrites) countDiscardedBefore(position int) int {
	return sort.Search(len(s.discarded), func(i int) bool { return s.discarded[i].first >= position })
}

func (s *spilledWrites) find(key []byte, position int) *bufferedWrite {
	for found := range s.listInSpan(kv.Span{Start: key}, false, position) {
		return found
	}
	return nil
}

// listInSpan iterates in scan order over the net effect of each key's entries before position.
func (s *spilledWrites) listInSpan(span kv.Span, reverse bool, position int) iter.Seq[*bufferedWrite] {
	return func(yield func(*bufferedWrite) bool) {
		if position == 0 || !s.covered.Overlaps(span) {
			return
		}
		for _, index := range s.indexes {
			if !index.isKeyed && kv.PrefixSpan(index.prefix).Overlaps(span) {
				s.convertToKeyed(index)
			}
		}
		err := s.scratch.Scan(span, reverse, func(_, entries []byte) bool {
			visible := s.combineEntries(bytes.Clone(entries), position)
			return visible.Key == nil || yield(visible)
		})
		s.err = cmp.Or(s.err, err)
	}
}

func (s *spilledWrites) combineEntries(entries []byte, position int) *bufferedWrite {
	combined := &bufferedWrite{previous: -1}
	for entry := new(spilledEntry); len(entries) > 0 && s.err == nil; {
		entries, s.err = codec.DecodePrefix(entries, entry)
		if s.err == nil && entry.position < position && !s.isDiscarded(entry.position) {
			entry.write.Changed |= combined.Changed
			combined.Write = entry.write
		}
	}
	return combined
}
