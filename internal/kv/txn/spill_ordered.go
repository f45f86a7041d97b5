package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
)

const spillBlockBytes = 32 << 10

// spilledIndex is the part of spilledWrites in one index. While its keys ascend and none is read
// back, which is usual, it stores blocks of entries. That costs much less than an insertion per key.
type spilledIndex struct {
	prefix, lastKey []byte
	// isKeyed is set once the entries are stored under their keys instead.
	isKeyed bool
	// block follows the blockCount stored blocks.
	block      []byte
	blockCount uint64
}

// getBlockPrefix returns a prefix outside storage.AllKeys.
func (i *spilledIndex) getBlockPrefix() []byte { return append([]byte{0xFF, 0}, i.prefix...) }

func (s *spilledWrites) getOrCreateIndex(key []byte) *spilledIndex {
	prefix := key[:kv.IndexPrefixLength]
	position, found := slices.BinarySearchFunc(s.indexes, prefix, func(index *spilledIndex, prefix []byte) int {
		return bytes.Compare(index.prefix, prefix)
	})
	if !found {
		s.indexes = slices.Insert(s.indexes, position, &spilledIndex{prefix: bytes.Clone(prefix)})
	}
	return s.indexes[position]
}

func (s *spilledWrites) storeEntry(entry *spilledEntry) {
	index := s.getOrCreateIndex(entry.write.Key)
	if index.isKeyed || bytes.Compare(entry.write.Key, index.lastKey) <= 0 {
		s.convertToKeyed(index)
		s.storeKeyedEntry(entry)
		return
	}
	index.block, index.lastKey = codec.Append(index.block, entry), entry.write.Key
	if len(index.block) >= spillBlockBytes {
		s.err = cmp.Or(s.err,
			s.scratch.Append(binary.BigEndian.AppendUint64(index.getBlockPrefix(), index.blockCount), index.block))
		index.block, index.blockCount = index.block[:0], index.blockCount+1
	}
}

func (s *spilledWrites) storeKeyedEntry(entry *spilledEntry) (isStored bool) {
	s.buffer = codec.Append(s.buffer[:0], entry)
	s.err = cmp.Or(s.err, s.scratch.Append(entry.write.Key, s.buffer))
	return s.err == nil
}

func (s *spilledWrites) convertToKeyed(index *spilledIndex) {
	if !index.isKeyed {
		s.visitBlocks(index, s.storeKeyedEntry)
		index.isKeyed, index.block = true, nil
	}
}

// visitBlocks calls visit for each entry of an index that is not keyed, until it returns false.
// visit may retain the key and the value.
func (s *spilledWrites) visitBlocks(index *spilledIndex, visit func(*spilledEntry) bool) (isFinished bool) {
	entry, isFinished := new(spilledEntry), true
	visitBlock := func(_, block []byte) bool {
		for block = bytes.Clone(block); len(block) > 0 && isFinished && s.err == nil; {
			block, s.err = codec.DecodePrefix(block, entry)
			if s.err == nil && !s.isDiscarded(entry.position) {
				isFinished = visit(entry)
			}
		}
		return isFinished && s.err == nil
	}
	err := s.scratch.Scan(kv.PrefixSpan(index.getBlockPrefix()), false, visitBlock)
	s.err = cmp.Or(s.err, err)
	return visitBlock(nil, index.block)
}

// listFinal iterates in key order over the net effect of each key's entries.
func (s *spilledWrites) listFinal(yield func(*bufferedWrite) bool) {
	for _, index := range s.indexes {
		if index.isKeyed {
			for written := range s.listInSpan(kv.PrefixSpan(index.prefix), false, s.count) {
				if !yield(written) {
					return
				}
			}
		} else if !s.visitBlocks(index, func(entry *spilledEntry) bool {
			return yield(&bufferedWrite{Write: entry.write, previous: -1})
		}) {
			return
		}
	}
}
