package jobs

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/keylist"
	"regionsql/internal/base/memory"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// entry is an index entry, with the key of the row from which it was derived.
type entry struct {
	// leadingBytes abbreviates the key after its index prefix, so that sorting rarely loads data.
	leadingBytes [2]uint64
	// data is key | source key | value.
	data                 []byte
	keyEnd, sourceKeyEnd uint32
}

func (e *entry) getKey() []byte       { return e.data[:e.keyEnd] }
func (e *entry) getSourceKey() []byte { return e.data[e.keyEnd:e.sourceKeyEnd] }
func (e *entry) getValue() kvrow.Row  { return e.data[e.sourceKeyEnd:] }

func compareEntries(a, b entry) int {
	for i, word := range a.leadingBytes {
		if word != b.leadingBytes[i] {
			return cmp.Compare(word, b.leadingBytes[i])
		}
	}
	return bytes.Compare(a.getKey(), b.getKey())
}

// indexEntries are entries with one index prefix.
type indexEntries struct {
	entries []entry
	// isUnique is set if another row can have the key of one of entries.
	isUnique bool
}

// EntryList collects index entries. The zero value is empty.
type EntryList struct {
	indexes []*indexEntries
	// deferredRows are the keys of the rows that an ordinary batch must process.
	deferredRows [][]byte
	memory       arena.Arena[byte]
	byteCount    int
}

// Add copies an entry of the row at sourceKey. isUnique is set if another row can have key.
func (l *EntryList) Add(sourceKey, key []byte, value kvrow.Row, isUnique bool) {
	data := append(append(append(l.memory.Make(len(key)+len(sourceKey)+len(value)), key...), sourceKey...), value...)
	added := entry{data: data, keyEnd: uint32(len(key)), sourceKeyEnd: uint32(len(key) + len(sourceKey))}
	for i := range added.leadingBytes {
		added.leadingBytes[i] = keylist.Abbreviate(key[min(kvkey.IndexPrefixLength+8*i, len(key)):])
	}
	l.appendEntries(isUnique, added)
	l.byteCount += len(data) + int(unsafe.Sizeof(added))
}

// DeferRow leaves the row at sourceKey, of which l has no entries, to an ordinary batch.
func (l *EntryList) DeferRow(sourceKey []byte) {
	l.deferredRows = append(l.deferredRows, l.memory.Clone(sourceKey))
	l.byteCount += len(sourceKey) + int(unsafe.Sizeof(sourceKey))
}

// appendEntries adds entries of one index.
func (l *EntryList) appendEntries(isUnique bool, entries ...entry) {
	position := slices.IndexFunc(l.indexes, func(index *indexEntries) bool {
		return bytes.HasPrefix(index.entries[0].data, entries[0].data[:kvkey.IndexPrefixLength])
	})
	if position < 0 {
		position, l.indexes = len(l.indexes), append(l.indexes, new(indexEntries))
	}
	index := l.indexes[position]
	index.entries = append(memory.GrowByDoubling(index.entries, len(entries)), entries...)
	index.isUnique = index.isUnique || isUnique
}

func (l *EntryList) appendList(other *EntryList) {
	for _, index := range other.indexes {
		l.appendEntries(index.isUnique, index.entries...)
	}
	l.deferredRows = append(l.deferredRows, other.deferredRows...)
	l.byteCount += other.byteCount
}
