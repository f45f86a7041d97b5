// Package keylist orders values by byte keys, for lookups that start with a cold processor cache.
//
// It has two levels of arrays, which repeat the first 8 bytes of each key. A lookup fetches one whole
// block at once and reads a key only on a tie, where a general B-tree takes six or more dependent
// cache misses. The upper array shifts once in 32 inserts, which suits up to a few million values.
package keylist

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"regionsql/internal/base/prefetch"
)

const maxBlockEntries = 64

// Position is a key, or with IsBefore the point just below it.
type Position struct {
	Key      []byte
	IsBefore bool
}

// IsAtOrAbove compares the position with a key.
func (p Position) IsAtOrAbove(key []byte) bool {
	order := bytes.Compare(p.Key, key)
	return order > 0 || order == 0 && !p.IsBefore
}

// List holds values with distinct keys. Methods that do not change it may run concurrently.
type List[T any] struct {
	getKey func(T) []byte
	// No block is empty, and firstKeys[i] repeats blocks[i][0].abbreviatedKey.
	firstKeys []uint64
	blocks    [][]entry[T]
}

type entry[T any] struct {
	abbreviatedKey uint64
	value          T
}

// New returns an empty list. The key of a value must not change while the list holds it.
func New[T any](getKey func(T) []byte) List[T] { return List[T]{getKey: getKey} }

// Abbreviate returns a number that orders keys correctly, except for ties.
func Abbreviate(key []byte) uint64 {
	var leading [8]byte
	copy(leading[:], key)
	return binary.BigEndian.Uint64(leading[:])
}

// locate returns the block in which target falls, and the number of its entries at or below target.
// That is zero only below the first value.
func (l *List[T]) locate(target Position) (block, count int) {
	if len(l.blocks) == 0 {
		return 0, 0
	}
	abbreviated := Abbreviate(target.Key)
	isAbove := func(abbreviatedKey uint64, block, offset int) bool {
		return abbreviatedKey > abbreviated || abbreviatedKey == abbreviated && !target.IsAtOrAbove(l.getKey(l.blocks[block][offset].value))
	}
	block = sort.Search(len(l.blocks)-1, func(i int) bool { return isAbove(l.firstKeys[i+1], i+1, 0) })
	entries := l.blocks[block]
	prefetch.Slice(entries)
	return block, sort.Search(len(entries), func(i int) bool { return isAbove(entries[i].abbreviatedKey, block, i) })
}

// FindFloor returns the last value at or below target.
func (l *List[T]) FindFloor(target Position) (value T, found bool) {
	if block, count := l.locate(target); count > 0 {
		return l.blocks[block][count-1].value, true
	}
	return value, false
}

// Scan calls yield for the values in [start, end) until it returns false, and reports whether it never did.
func (l *List[T]) Scan(start, end []byte, reverse bool, yield func(T) bool) bool {
	origin, limit, step := start, end, 1
	if reverse {
		origin, limit, step = end, start, -1
	}
	block, offset := l.locate(Position{Key: origin, IsBefore: true})
	abbreviatedLimit := Abbreviate(limit)
	for offset += min(step, 0); block >= 0 && block < len(l.blocks); {
		for entries := l.blocks[block]; offset >= 0 && offset < len(entries); offset += step {
			next := entries[offset]
			isBelowLimit := next.abbreviatedKey < abbreviatedLimit ||
				next.abbreviatedKey == abbreviatedLimit && bytes.Compare(l.getKey(next.value), limit) < 0
			if isBelowLimit == reverse {
				return true
			}
			if !yield(next.value) {
				return false
			}
		}
		if block, offset = block+step, 0; reverse && block >= 0 {
			offset = len(l.blocks[block]) - 1
		}
	}
	return true
}

// Insert adds a value whose key is absent.
func (l *List[T]) Insert(value T) {
	key := l.getKey(value)
	block, count := l.locate(Position{Key: key})
	if len(l.blocks) == 0 {
		l.firstKeys, l.blocks = append(l.firstKeys, 0), append(l.blocks, nil)
	}
	entries := slices.Insert(l.blocks[block], count, entry[T]{Abbreviate(key), value})
	if len(entries) == maxBlockEntries {
		upper := append(make([]entry[T], 0, maxBlockEntries), entries[maxBlockEntries/2:]...)
		entries = slices.Delete(entries, maxBlockEntries/2, maxBlockEntries)
		l.firstKeys, l.blocks = slices.Insert(l.firstKeys, block+1, upper[0].abbreviatedKey), slices.Insert(l.blocks, block+1, upper)
	}
	l.setBlock(block, entries)
}

// Remove takes out the value of key, which is present.
func (l *List[T]) Remove(key []byte) T {
	block, count := l.locate(Position{Key: key})
	removed := l.blocks[block][count-1].value
	l.setBlock(block, slices.Delete(l.blocks[block], count-1, count))
	return removed
}

func (l *List[T]) setBlock(block int, entries []entry[T]) {
	if l.blocks[block] = entries; len(entries) == 0 {
		l.firstKeys, l.blocks = slices.Delete(l.firstKeys, block, block+1), slices.Delete(l.blocks, block, block+1)
	} else if first := entries[0].abbreviatedKey; l.firstKeys[block] != first {
		l.firstKeys[block] = first // An unconditional store would evict the line from other processors' caches.
	}
}
