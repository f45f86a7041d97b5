package protocol

import (
	"regionsql/internal/base/arena"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// ReadMemory names the arenas for the parts of a read's response. A nil arena stands for the heap.
//
// A replica uses them only on the caller's goroutine, before the call that starts the read returns: a read
// that has to wait moves to the heap. The replica keeps no reference, so the caller may reset each arena once
// it has finished with that part of its responses.
type ReadMemory struct {
	Responses *arena.Arena[Response]
	Rows      *arena.Arena[kvrow.Row]
	Pages     *arena.Arena[Page]
	Pairs     *arena.Arena[kv.Pair]
	// Bytes holds keys, rows and page boundaries.
	Bytes *arena.Arena[byte]
}

// NewReadMemory returns a ReadMemory with all its arenas.
func NewReadMemory() *ReadMemory {
	var m struct {
		ReadMemory
		responses arena.Arena[Response]
		rows      arena.Arena[kvrow.Row]
		pages     arena.Arena[Page]
		pairs     arena.Arena[kv.Pair]
		bytes     arena.Arena[byte]
	}
	m.ReadMemory = ReadMemory{&m.responses, &m.rows, &m.pages, &m.pairs, &m.bytes}
	return &m.ReadMemory
}

// Reset invalidates every response in a result of NewReadMemory.
func (m *ReadMemory) Reset() {
	m.Responses.Reset()
	m.Rows.Reset()
	m.Pages.Reset()
	m.Pairs.Reset()
	m.Bytes.Reset()
}
