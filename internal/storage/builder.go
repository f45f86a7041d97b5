package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/base/keylist"
	"regionsql/internal/kvkey"
)

// maxLoadBytes bounds a load of values that are too large to cache.
const maxLoadBytes = 256 << 10

// pageBuilder fills adjacent pages that no directory lists yet.
type pageBuilder struct {
	pool         *pagePool
	maxPageCount int
	pages        []pageID
	last         *page
}

// readRows builds pages for the part of gap around target. prefix precedes their keys in Pebble.
func (b *pageBuilder) readRows(iterator *pebble.Iterator, prefix []byte, gap kvkey.Span, target keylist.Position) {
	iterator.SeekLT(slices.Concat(prefix, target.Key))
	gap.Start = rewindIterator(iterator, gap.Start, target.Key, b.maxPageCount*pageBytes/3)
	if gap.IsEmpty() || !b.addPage() {
		return
	}
	b.last.reset(gap.Start, gap.End)
	// Next would change direction, which steps through a large unflushed batch from its first entry.
	for byteCount, isValid := 0, iterator.SeekGE(slices.Concat(prefix, gap.Start)); isValid; isValid = iterator.Next() {
		value, err := getCheckedValue(iterator)
		byteCount += len(value)
		if err != nil || byteCount > maxLoadBytes || !b.addRow(iterator.Key()[indexedRowPrefixLength:], value) {
			b.endAtLastRow()
			return
		}
	}
}

// rewindIterator moves back over at most byteCount bytes of rows from key, and returns a bound
// between the iterator's row and the next one.
func rewindIterator(iterator *pebble.Iterator, lowerBound, key []byte, byteCount int) (bound []byte) {
	for bound = bytes.Clone(key); iterator.Valid(); iterator.Prev() {
		previous, value := iterator.Key()[indexedRowPrefixLength:], iterator.LazyValue()
		byteCount -= slotBytes + entryHeaderBytes + len(previous) + value.Len()
		if byteCount < 0 || len(previous) > maxCachedKeyBytes {
			return bound
		}
		bound = append(bound[:0], previous...)
	}
	return lowerBound
}

func (b *pageBuilder) addPage() bool {
	if len(b.pages) == b.maxPageCount {
		return false
	}
	id, ok := b.pool.allocate()
	if ok {
		b.pages, b.last = append(b.pages, id), b.pool.getPage(id)
	}
	return ok
}

func (b *pageBuilder) addRow(key, value []byte) bool {
	if len(key) > maxCachedKeyBytes {
		return false
	}
	for full := b.last; !b.last.insert(b.last.countRows(), key, value); {
		if !b.addPage() {
			return false
		}
		full.copyRows(b.last, full.countRows()-1, full.countRows())
		full.truncate(full.countRows() - 1)
	}
	return true
}

// endAtLastRow shortens the last page, which so far extends to the end of the gap.
func (b *pageBuilder) endAtLastRow() {
	if lastIndex := len(b.pages) - 1; b.last.countRows() < 2 {
		b.pool.release(b.pages[lastIndex])
		b.pages = b.pages[:lastIndex]
	} else {
		b.last.truncate(b.last.countRows() - 1)
	}
}
