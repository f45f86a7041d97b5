package dml

import (
	"bytes"
	"slices"
	"unsafe"

	"regionsql/internal/base/arena"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
)

// maxLinearSearchKeys is the size up to which a keySet has no hash table.
const maxLinearSearchKeys = 16

// keySet numbers distinct keys in the order of their addition. It reuses its memory after reset.
type keySet struct {
	keys [][]byte
	// buffer holds the bytes of keys, which the strings in positions alias.
	buffer    []byte
	positions map[string]int
	rows      []kv.Row
	// rowMemory holds the rows of a fetch without locks.
	rowMemory arena.Arena[byte]
}

func (k *keySet) reset() { k.keys, k.buffer, k.positions = k.keys[:0], k.buffer[:0], nil }

func (k *keySet) truncate(count int) { k.keys, k.positions = k.keys[:count], nil }

// find returns the position of key, or -1.
func (k *keySet) find(key []byte) int {
	if k.positions == nil {
		return slices.IndexFunc(k.keys, func(other []byte) bool { return bytes.Equal(key, other) })
	}
	if position, ok := k.positions[string(key)]; ok {
		return position
	}
	return -1
}

// add copies key unless the set has it, and returns its position.
func (k *keySet) add(key []byte) (position int, isNew bool) {
	position = k.find(key)
	if position >= 0 {
		return position, false
	}
	k.buffer = append(k.buffer, key...)
	k.keys = append(k.keys, slices.Clip(k.buffer[len(k.buffer)-len(key):]))
	if k.positions == nil && len(k.keys) > maxLinearSearchKeys {
		k.positions = make(map[string]int, min(cap(k.keys), maxBatchRows))
	}
	for k.positions != nil && len(k.positions) < len(k.keys) {
		next := k.keys[len(k.positions)]
		k.positions[unsafe.String(unsafe.SliceData(next), len(next))] = len(k.positions)
	}
	return len(k.keys) - 1, true
}

// fetch reads the keys from position first on, with the statement's own writes. The next call
// overwrites the result, and without a lock also its rows.
func (k *keySet) fetch(s *exec.State, first int, options kv.ReadOptions) ([]kv.Row, error) {
	keys := k.keys[first:]
	if len(keys) == 0 {
		return nil, nil
	}
	k.rows = slices.Grow(k.rows[:0], len(keys))[:len(keys)]
	options.SeeStatementWrites = true
	if options.Lock == kv.NoLock {
		k.rowMemory.Reset()
		options.Memory = &k.rowMemory
	}
	return k.rows, s.Txn.Get(s.Ctx, keys, options, k.rows)
}
