package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	bloomBitsPerKey = 10
	// maxFilteredKeys gives a filter of 500 KB.
	maxFilteredKeys = 400_000
)

// boundedFilterPolicy gives a table of more than maxFilteredKeys a small Bloom filter that matches every
// key. Pebble reads a filter as one block, and one of several megabytes does not stay in its shard of the
// block cache: each lookup would read it again, to save one block of 4 KiB.
type boundedFilterPolicy struct{ bloom.FilterPolicy }

// NewWriter implements pebble.FilterPolicy.
func (p boundedFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &boundedFilterWriter{writer: p.FilterPolicy.NewWriter(filterType)}
}

type boundedFilterWriter struct {
	writer   pebble.FilterWriter
	keyCount int
}

func (w *boundedFilterWriter) AddKey(key []byte) {
	w.keyCount++
	if w.keyCount <= maxFilteredKeys {
		w.writer.AddKey(key)
	}
}

func (w *boundedFilterWriter) Finish(buffer []byte) []byte {
	isComplete := w.keyCount <= maxFilteredKeys
	w.keyCount = 0
	if isComplete {
		return w.writer.Finish(buffer)
	}
	w.writer.Finish(nil) // It resets the writer for reuse.
	// A stored filter is lines of 64 bytes | probe count (1) | line count (4).
	return binary.LittleEndian.AppendUint32(append(append(buffer, bytes.Repeat([]byte{0xFF}, 64)...), 1), 1)
}
