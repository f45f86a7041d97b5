package mvcc

import (
	"hash/maphash"

	"regionsql/internal/base/prefetch"
)

const minHashSlots = 16

var hashSeed = maphash.MakeSeed()

// historyMap is a hash table with linear probing. Most lookups are for absent keys and cost one
// cache miss here, against three in a built-in map, and a removal needs no key comparison.
type historyMap struct {
	// slots has a power-of-two length and is at most half full.
	slots []hashSlot
	count int
}

type hashSlot struct {
	hash    uint64
	history *history
}

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

func (m *historyMap) getMask() uint64 { return uint64(len(m.slots) - 1) }

func (m *historyMap) find(key []byte) *history {
	if m.count == 0 {
		return nil
	}
	hash := hashKey(key)
	for position := hash; ; position++ {
		slot := m.slots[position&m.getMask()]
		if slot.history == nil || (slot.hash == hash && slot.history.key == string(key)) {
			return slot.history
		}
	}
}

func (m *historyMap) prefetchSlot(hash uint64) {
	if m.count > 0 {
		slots := m.slots[hash&m.getMask():]
		prefetch.Slice(slots[:min(len(slots), 3)])
	}
}

func (m *historyMap) prefetchHistory(hash uint64) {
	for position := hash; m.count > 0; position++ {
		if slot := m.slots[position&m.getMask()]; slot.history == nil || slot.hash == hash {
			prefetch.Object(slot.history)
			return
		}
	}
}

// add inserts a history whose key is absent.
func (m *historyMap) add(row *history) {
	m.count++
	if 2*m.count > len(m.slots) {
		m.resize(max(2*len(m.slots), minHashSlots))
	}
	m.insertSlot(hashSlot{row.hash, row})
}

func (m *historyMap) insertSlot(slot hashSlot) {
	position := slot.hash
	for m.slots[position&m.getMask()].history != nil {
		position++
	}
	m.slots[position&m.getMask()] = slot
}

func (m *historyMap) resize(slotCount int) {
	previous := m.slots
	m.slots = make([]hashSlot, slotCount)
	// A fresh page that is read before it is written faults twice, and the second fault interrupts every
	// processor. For a large table that stopped the replica for half a second.
	clear(m.slots)
	for _, slot := range previous {
		if slot.history != nil {
			m.insertSlot(slot)
		}
	}
}

// remove deletes a history that is present, and moves later slots of its probe sequence back.
func (m *historyMap) remove(row *history) {
	mask := m.getMask()
	emptyPosition := row.hash
	for m.slots[emptyPosition&mask].history != row {
		emptyPosition++
	}
	for position := emptyPosition + 1; m.slots[position&mask].history != nil; position++ {
		if slot := m.slots[position&mask]; (position-slot.hash)&mask >= position-emptyPosition {
			m.slots[emptyPosition&mask], emptyPosition = slot, position
		}
	}
	m.slots[emptyPosition&mask] = hashSlot{}
	m.count--
	if len(m.slots) > max(16*m.count, minHashSlots) {
		m.resize(len(m.slots) / 2)
	}
}

func (m *historyMap) all(yield func(*history) bool) {
	for _, slot := range m.slots {
		if slot.history != nil && !yield(slot.history) {
			return
		}
	}
}
