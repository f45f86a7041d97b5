package dml

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/memory"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
)

// maxLinearSearchKeys is the size up to which a keySet has no hash table.
const maxLinearSearchKeys = 16

// keySet numbers distinct keys in the order of their addition. It reuses its memory after reset.
type keySet struct {
	keys [][]byte
	// buffer holds the bytes of keys.
	buffer []byte
	// slots is empty, or a hash table with linear probing. Its size is a power of two, and it holds positions plus 1.
	slots []uint32
	rows  []kvrow.Row
	// rowMemory holds the rows of a fetch without locks.
	rowMemory arena.Arena[byte]
}

var keySetSeed = maphash.MakeSeed()

func (k *keySet) reset() { k.keys, k.buffer, k.slots = k.keys[:0], k.buffer[:0], k.slots[:0] }

func (k *keySet) truncate(count int) { k.keys, k.slots = k.keys[:count], k.slots[:0] }

// find returns the position of key, or -1.
func (k *keySet) find(key []byte) int {
	if len(k.slots) == 0 {
		return slices.IndexFunc(k.keys, func(other []byte) bool { return bytes.Equal(key, other) })
	}
	return int(*k.findSlot(key)) - 1
}

// findSlot returns the slot of key, or the free one that it would get.
func (k *keySet) findSlot(key []byte) *uint32 {
	for index := maphash.Bytes(keySetSeed, key); ; index++ {
		if slot := &k.slots[index&uint64(len(k.slots)-1)]; *slot == 0 || bytes.Equal(k.keys[*slot-1], key) {
			return slot
		}
	}
}

// add copies key unless the set has it, and returns its position.
func (k *keySet) add(key []byte) (position int, isNew bool) {
	if len(k.keys) >= maxLinearSearchKeys && 2*len(k.keys) >= len(k.slots) {
		k.growSlots()
	}
	if len(k.slots) == 0 {
		position = k.find(key)
	} else if slot := k.findSlot(key); *slot == 0 {
		position, *slot = -1, uint32(len(k.keys)+1)
	} else {
		position = int(*slot) - 1
	}
	if position >= 0 {
		return position, false
	}
	k.buffer = append(memory.GrowByDoubling(k.buffer, len(key)), key...)
	k.keys = append(memory.GrowByDoubling(k.keys, 1), slices.Clip(k.buffer[len(k.buffer)-len(key):]))
	return len(k.keys) - 1, true
}

func (k *keySet) growSlots() {
	size := 8 << bits.Len(uint(len(k.keys)-1))
	k.slots = slices.Grow(k.slots[:0], size)[:size]
	clear(k.slots)
	for position, key := range k.keys {
		*k.findSlot(key) = uint32(position + 1)
	}
}

// fetch reads the keys from position first on, with the statement's own writes. The next call
// overwrites the result, and without a lock also its rows.
func (k *keySet) fetch(s *exec.State, first int, options kv.ReadOptions) ([]kvrow.Row, error) {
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
