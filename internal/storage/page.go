package storage

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync/atomic"
	"unsafe"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/kvkey"
)

const (
	pageBytes     = 4096
	pageDataBytes = pageBytes - 16

	// A slot is abbreviated key (2 bytes) | offset of the entry (2).
	slotBytes = 4
	// An entry is key length (1 byte) | value length (2) | key without the page's prefix | value.
	entryHeaderBytes = 3

	// An empty page has room for two rows of these sizes.
	maxCachedKeyBytes   = 200
	maxCachedValueBytes = 1536

	prefetchedSlotBytes, prefetchedEntryBytes = 368, 160
)

// page holds every stored row of one index in [start, end), so it also proves keys absent. Its keys
// omit the index prefix. A value above maxCachedValueBytes is held as an empty one.
//
//	data: start | end | slots in key order | free space | entries
//
// A page has no pointers, because it lies outside the Go heap.
type page struct {
	isReferenced atomic.Bool
	pageLayout
	data [pageDataBytes]byte
}

type pageLayout struct {
	rowCount, entriesOffset uint16
	// garbageBytes is the space among the entries that no slot refers to.
	garbageBytes uint16
	// prefixLength is the length of the prefix that start and end, and so all keys, share.
	startLength, endLength, prefixLength uint8
}

// reset makes p an empty page. start and end must not alias it.
func (p *page) reset(start, end []byte) {
	p.pageLayout = pageLayout{entriesOffset: pageDataBytes, startLength: uint8(len(start)), endLength: uint8(len(end))}
	copy(p.data[copy(p.data[:], start):], end)
	for int(p.prefixLength) < min(len(start), len(end)) && start[p.prefixLength] == end[p.prefixLength] {
		p.prefixLength++
	}
}

func (p *page) getStart() []byte { return p.data[:p.startLength] }
func (p *page) getEnd() []byte   { return p.data[p.startLength:][:p.endLength] }
func (p *page) countRows() int   { return int(p.rowCount) }

func (p *page) markReferenced() {
	if !p.isReferenced.Load() {
		p.isReferenced.Store(true)
	}
}

// prefetchSlots loads what a search reads. The layout shares its cache line with the start of data.
// Slicing data would wait for that line, to check that p is not nil.
func (p *page) prefetchSlots() {
	prefetch.Bytes(unsafe.Pointer(p), unsafe.Offsetof(p.data)+prefetchedSlotBytes)
}

// prefetchRow loads the entry that a search for key reads first. key is at or above the start.
func (p *page) prefetchRow(key []byte) {
	if bytes.Compare(key, p.getEnd()) < 0 {
		if row := p.skipLowerSlots(key); row < p.countRows() {
			entry := p.getEntry(row)
			prefetch.Slice(entry[:min(len(entry), prefetchedEntryBytes)])
		}
	}
}

func (p *page) getSlotOffset(row int) int {
	return int(p.startLength) + int(p.endLength) + row*slotBytes
}

func (p *page) getAbbreviatedKey(row int) uint16 {
	return binary.LittleEndian.Uint16(p.data[p.getSlotOffset(row):])
}

func (p *page) getEntry(row int) []byte {
	return p.data[binary.LittleEndian.Uint16(p.data[p.getSlotOffset(row)+2:]):]
}

// getRow returns a key without the page's prefix, and its value. Both alias the page.
func (p *page) getRow(row int) (suffix, value []byte) {
	entry := p.getEntry(row)
	keyEnd := entryHeaderBytes + int(entry[0])
	return entry[entryHeaderBytes:keyEnd], entry[keyEnd:][:binary.LittleEndian.Uint16(entry[1:])]
}

func (p *page) appendKey(buffer []byte, row int) []byte {
	suffix, _ := p.getRow(row)
	return append(append(buffer, p.data[:p.prefixLength]...), suffix...)
}

func abbreviateSuffix(suffix []byte) uint16 {
	var leading [2]byte
	copy(leading[:], suffix)
	return binary.BigEndian.Uint16(leading[:])
}

// skipLowerSlots returns the first row whose abbreviated key is not below that of key. The loads of
// a linear search do not depend on one another, so their cache misses overlap.
func (p *page) skipLowerSlots(key []byte) (row int) {
	abbreviated := abbreviateSuffix(key[p.prefixLength:])
	for _, stride := range [...]int{8, 1} {
		for row+stride <= p.countRows() && p.getAbbreviatedKey(row+stride-1) < abbreviated {
			row += stride
		}
	}
	return row
}

// search returns the number of rows below key, which lies in [start, end].
func (p *page) search(key []byte) (row int, found bool) {
	suffix, first := key[p.prefixLength:], p.skipLowerSlots(key)
	end, abbreviated := first, abbreviateSuffix(suffix)
	for end < p.countRows() && p.getAbbreviatedKey(end) == abbreviated {
		end++
	}
	row, found = sort.Find(end-first, func(i int) int {
		candidate, _ := p.getRow(first + i)
		return bytes.Compare(suffix, candidate)
	})
	return first + row, found
}

func (p *page) covers(key []byte) bool {
	return kvkey.Span{Start: p.getStart(), End: p.getEnd()}.Contains(key)
}

// copyValue is cachedIndex.get for a key that p covers.
func (p *page) copyValue(key []byte, memory *arena.Arena[byte]) (value []byte, isCached bool) {
	row, found := p.search(key)
	if !found {
		return nil, true
	}
	_, value = p.getRow(row)
	return memory.Clone(value), len(value) > 0
}

func (p *page) countRowsBelow(key []byte) int {
	switch {
	case bytes.Compare(key, p.getStart()) <= 0:
		return 0
	case bytes.Compare(key, p.getEnd()) >= 0:
		return p.countRows()
	}
	row, _ := p.search(key)
	return row
}

// insert adds a row at an index, and reports whether it fitted.
func (p *page) insert(row int, key, value []byte) bool {
	if len(value) > maxCachedValueBytes {
		value = nil
	}
	suffix, slotsEnd := key[p.prefixLength:], p.getSlotOffset(p.countRows())
	size := entryHeaderBytes + len(suffix) + len(value)
	if missingBytes := slotsEnd + slotBytes + size - int(p.entriesOffset); missingBytes > int(p.garbageBytes) {
		return false
	} else if missingBytes > 0 {
		p.truncate(p.countRows())
	}
	p.entriesOffset -= uint16(size)
	entry := binary.LittleEndian.AppendUint16(append(p.data[:p.entriesOffset], byte(len(suffix))), uint16(len(value)))
	copy(p.data[len(entry)+copy(p.data[len(entry):], suffix):], value)

	slots := p.data[p.getSlotOffset(row) : slotsEnd+slotBytes]
	copy(slots[slotBytes:], slots)
	binary.LittleEndian.PutUint16(slots, abbreviateSuffix(suffix))
	binary.LittleEndian.PutUint16(slots[2:], p.entriesOffset)
	p.rowCount++
	return true
}

func (p *page) remove(row int) {
	suffix, value := p.getRow(row)
	p.garbageBytes += uint16(entryHeaderBytes + len(suffix) + len(value))
	slots := p.data[p.getSlotOffset(row):p.getSlotOffset(p.countRows())]
	copy(slots, slots[slotBytes:])
	p.rowCount--
}

// copyRows makes target the part of p from the key of row first up to the key of row end, and
// reports whether it fitted. The first and the last part extend to the bounds of p.
func (p *page) copyRows(target *page, first, end int) bool {
	var buffers [2][maxCachedKeyBytes]byte
	startKey, endKey := p.getStart(), p.getEnd()
	if first > 0 {
		startKey = p.appendKey(buffers[0][:0], first)
	}
	if end < p.countRows() {
		endKey = p.appendKey(buffers[1][:0], end)
	}
	target.reset(startKey, endKey)
	for row := first; row < end; row++ {
		if _, value := p.getRow(row); !target.insert(row-first, p.appendKey(buffers[0][:0], row), value) {
			return false
		}
	}
	return true
}

// truncate keeps the first rowCount rows and reclaims the garbage. They always fit, because the
// end grows by less than the entry that it is taken from.
func (p *page) truncate(rowCount int) {
	original := page{pageLayout: p.pageLayout, data: p.data}
	original.copyRows(p, 0, rowCount)
}
