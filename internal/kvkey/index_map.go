package kvkey

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
)

const minIndexMapSlots = 8

// IndexMap maps the first IndexPrefixLength bytes of a key to a value. Every read and write of a row makes such a
// lookup, which takes no lock and usually touches one cache line of slots. The zero value is empty, and safe for
// concurrent use. Entries are never removed.
type IndexMap[T any] struct {
	// slots has a power-of-two length, is at most half full, and is probed linearly.
	slots atomic.Pointer[[]indexSlot[T]]
	// mutex guards count and additions.
	mutex sync.Mutex
	count int
}

// indexSlot is empty while value is nil. Its prefix is written before that is set.
type indexSlot[T any] struct {
	value  atomic.Pointer[T]
	prefix [IndexPrefixLength]byte
}

// findIndexSlot returns the slot of prefix with its value, or else an empty slot.
func findIndexSlot[T any](slots []indexSlot[T], prefix [IndexPrefixLength]byte) (*indexSlot[T], *T) {
	const fibonacciMultiplier = 0x9E3779B97F4A7C15
	partition := uint64(binary.BigEndian.Uint16(prefix[:]))
	high, low := bits.Mul64(uint64(GetIndexID(prefix[:]))^partition<<16, fibonacciMultiplier)
	for position := high ^ low>>32; ; position++ {
		slot := &slots[position&uint64(len(slots)-1)]
		if value := slot.value.Load(); value == nil || slot.prefix == prefix {
			return slot, value
		}
	}
}

// Find returns the value for the index of key, or nil.
func (m *IndexMap[T]) Find(key []byte) (value *T) {
	if slots := m.slots.Load(); slots != nil {
		_, value = findIndexSlot(*slots, [IndexPrefixLength]byte(key))
	}
	return value
}

// Add stores value for the index of key, unless that has one. It returns the stored value.
func (m *IndexMap[T]) Add(key []byte, value *T) *T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if existing := m.Find(key); existing != nil {
		return existing
	}
	m.count++
	if slots := m.slots.Load(); slots == nil || 2*m.count > len(*slots) {
		grown := make([]indexSlot[T], max(1<<bits.Len(uint(2*m.count)), minIndexMapSlots))
		for prefix, moved := range m.All {
			fillIndexSlot(grown, prefix, moved)
		}
		m.slots.Store(&grown)
	}
	fillIndexSlot(*m.slots.Load(), [IndexPrefixLength]byte(key), value)
	return value
}

func fillIndexSlot[T any](slots []indexSlot[T], prefix [IndexPrefixLength]byte, value *T) {
	slot, _ := findIndexSlot(slots, prefix)
	slot.prefix = prefix
	slot.value.Store(value)
}

// All iterates over the prefixes and their values, in no particular order.
func (m *IndexMap[T]) All(yield func([IndexPrefixLength]byte, *T) bool) {
	slots := m.slots.Load()
	for i := 0; slots != nil && i < len(*slots); i++ {
		slot := &(*slots)[i]
		if value := slot.value.Load(); value != nil && !yield(slot.prefix, value) {
			return
		}
	}
}
