package mvcc

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/keylist"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// prefetchedRowCount is about the number of cache misses that a processor overlaps.
const prefetchedRowCount = 16

// prefetchedObjectBytes covers an object in the slab, and the small ones that were allocated with it.
const prefetchedObjectBytes = 256

type indexPrefix = [kvkey.IndexPrefixLength]byte

// index holds the histories of the keys with one indexPrefix.
type index struct {
	// threshold is the timestamp of the newest flushed change.
	threshold hlc.Timestamp
	histories historyMap
	// ordered is built by the first scan. Most replicas never scan most indexes, and maintaining
	// the order costs more than the rest of a write.
	ordered      atomic.Pointer[keylist.List[*history]]
	orderingOnce sync.Once
	// hasEmptySpans is set once Table.emptySpans has had a span of the index.
	hasEmptySpans atomic.Bool
}

func (i *index) buildOrder() {
	ordered := keylist.New((*history).getSuffix)
	for row := range i.histories.all {
		ordered.Insert(row)
	}
	i.ordered.Store(&ordered)
}

// scan yields the histories of span, whose bounds lie in the index. It reports whether it finished.
func (i *index) scan(span kvkey.Span, reverse bool, yield func(*history) bool) bool {
	if i == nil {
		return true
	}
	i.orderingOnce.Do(i.buildOrder)
	ordered, start, end := i.ordered.Load(), span.Start[kvkey.IndexPrefixLength:], span.End[kvkey.IndexPrefixLength:]
	return ordered.ScanBlocks(start, end, reverse, func(block []*history) bool {
		return visitBlock(block, reverse, yield)
	})
}

// visitBlock calls yield for each history until it returns false, and prefetches those that follow.
func visitBlock(block []*history, reverse bool, yield func(*history) bool) bool {
	getRow := func(position int) *history {
		if reverse {
			return block[len(block)-1-position]
		}
		return block[position]
	}
	prefetchedCount := 0
	for position := range block {
		for ; prefetchedCount < min(position+prefetchedRowCount, len(block)); prefetchedCount++ {
			getRow(prefetchedCount).prefetch()
		}
		if !yield(getRow(position)) {
			return false
		}
	}
	return true
}

// prefetch loads h, and the key that the slab has put after it.
func (h *history) prefetch() { prefetch.Bytes(unsafe.Pointer(h), prefetchedObjectBytes) }

func (t *Table) getOrCreateIndex(prefix indexPrefix) *index {
	if found := t.indexes.Find(prefix[:]); found != nil {
		return found
	}
	return t.indexes.Add(prefix[:], new(index))
}

func (t *Table) findHistory(key []byte) *history {
	if found := t.indexes.Find(key); found != nil {
		return found.histories.find(key)
	}
	return nil
}

func (t *Table) getOrCreateHistory(key []byte) *history {
	parent := t.getOrCreateIndex(indexPrefix(key))
	if parent.hasEmptySpans.Load() {
		t.emptySpans.removeKeys(kvkey.Span{Start: key})
	}
	row := parent.histories.find(key)
	if row == nil {
		row = arena.NewObject[history](&t.slab)
		row.key, row.hash, row.index = kvkey.ViewKey(arena.CloneSlice(&t.slab, key)), hashKey(key), parent
		parent.histories.add(row)
		if parent.ordered.Load() != nil {
			parent.ordered.Load().Insert(row)
		}
	}
	return row
}

// prefetchHistories is called before each of writes is handled, with its position. It overlaps the
// cache misses of the next few, which would otherwise add up under the exclusive mutex.
func (t *Table) prefetchHistories(writes []protocol.Write, position int) {
	if position%prefetchedRowCount != 0 {
		return
	}
	writes = writes[position:min(position+prefetchedRowCount, len(writes))]
	var keys [prefetchedRowCount][]byte
	prefetch.Slice(writes)
	for i := range writes {
		keys[i] = writes[i].Key
		prefetch.Slice(keys[i])
	}
	t.prefetchKeys(keys[:len(writes)])
}

// PrefetchBeforeGet is prefetchHistories for the keys of a read.
func (t *Table) PrefetchBeforeGet(keys [][]byte, position int) {
	if position%prefetchedRowCount == 0 && len(keys) > position+1 {
		t.prefetchKeys(keys[position:min(position+prefetchedRowCount, len(keys))])
	}
}

// prefetchKeys loads the histories of at most prefetchedRowCount keys.
func (t *Table) prefetchKeys(keys [][]byte) {
	var parents [prefetchedRowCount]*index
	var hashes [prefetchedRowCount]uint64
	for i, key := range keys {
		parents[i], hashes[i] = t.indexes.Find(key), hashKey(key)
		if parents[i] != nil {
			parents[i].histories.prefetchSlot(hashes[i])
		}
	}
	for i, parent := range parents[:len(keys)] {
		if parent != nil {
			parent.histories.prefetchHistory(hashes[i])
		}
	}
}

// prefetchVersions loads the lists of h.
func (h *history) prefetchVersions() {
	if len(h.replacements) > 0 {
		prefetch.Object(&h.replacements[len(h.replacements)-1])
	}
	if h.deltas != nil {
		prefetch.Bytes(unsafe.Pointer(h.deltas), prefetchedObjectBytes)
	}
}

// prefetchForRemoval loads what trim and maybeRemoveHistory will touch.
func (h *history) prefetchForRemoval() {
	h.prefetchVersions()
	h.index.histories.prefetchSlot(h.hash)
	if ordered := h.index.ordered.Load(); ordered != nil {
		ordered.FindFloor(keylist.Position{Key: h.getSuffix()})
	}
}

// maybeRemoveHistory frees row if nothing uses it.
func (t *Table) maybeRemoveHistory(row *history) {
	if !row.isUnused() {
		return
	}
	invariant.Assert(row.replacements == nil && row.deltas == nil, "a bucket lists each history that has versions")
	row.index.histories.remove(row)
	if ordered := row.index.ordered.Load(); ordered != nil {
		ordered.Remove(row.getSuffix())
	}
	arena.FreeSlice(&t.slab, viewAsBytes(row.key))
	arena.FreeObject(&t.slab, row)
}

// listHistories iterates over the histories in span, which may cover several indexes.
func (t *Table) listHistories(span kvkey.Span, reverse bool) iter.Seq[*history] {
	return func(yield func(*history) bool) {
		switch {
		case span.IsPoint():
			if row := t.findHistory(span.Start); row != nil {
				yield(row)
			}
		case bytes.HasPrefix(span.End, span.Start[:kvkey.IndexPrefixLength]):
			t.indexes.Find(span.Start).scan(span, reverse, yield)
		default:
			t.scanIndexes(span, reverse, yield)
		}
	}
}

func (t *Table) scanIndexes(span kvkey.Span, reverse bool, yield func(*history) bool) {
	prefixes := slices.SortedFunc(maps.Keys(maps.Collect(t.indexes.All)), func(a, b indexPrefix) int { return bytes.Compare(a[:], b[:]) })
	if reverse {
		slices.Reverse(prefixes)
	}
	for _, prefix := range prefixes {
		_, shared, _ := span.Cut(kvkey.PrefixSpan(prefix[:]))
		if !shared.IsEmpty() && !t.indexes.Find(prefix[:]).scan(shared, reverse, yield) {
			return
		}
	}
}

func viewAsBytes(key string) []byte { return unsafe.Slice(unsafe.StringData(key), len(key)) }
