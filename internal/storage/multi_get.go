package storage

import (
	"bytes"
	"cmp"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// MaxMultiGetKeys bounds the keys of GroupStore.MultiGet.
const MaxMultiGetKeys = 32

// cachedValue is the result of cachedIndex.get.
type cachedValue struct {
	value    []byte
	isCached bool
}

// MultiGet calls visit with the result of GetInArena for each of keys, of which there are 1 to MaxMultiGetKeys.
// It stops once visit returns false. visit must not block.
func (g *GroupStore) MultiGet(
	keys [][]byte, memory *arena.Arena[byte], visit func(kvrow.Row, hlc.Timestamp) bool,
) (err error) {
	var cached [MaxMultiGetKeys]cachedValue
	if index := g.findIndex(keys[0]); index != nil {
		index.multiGet(keys, memory, &cached)
	}
	reader := pointReader{view: &g.view}
	defer func() { err = cmp.Or(err, reader.close()) }()
	for i, key := range keys {
		value, isCached := cached[i].value, cached[i].isCached
		if !isCached {
			value, isCached = g.getCached(key, memory)
		}
		row, timestamp, err := decodeRow(value, nil)
		if !isCached {
			row, timestamp, err = decodeRow(reader.readValue(kindRow, key))
		}
		if err != nil || !visit(row, timestamp) {
			return err
		}
	}
	return nil
}

// multiGet is get for those of fullKeys that lie in a cached page of the index. Each loop takes one step of every
// lookup, so that their misses of the processor's cache overlap.
func (c *cachedIndex) multiGet(fullKeys [][]byte, memory *arena.Arena[byte], results *[MaxMultiGetKeys]cachedValue) {
	var pages [MaxMultiGetKeys]*page
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i, fullKey := range fullKeys {
		key, isInIndex := bytes.CutPrefix(fullKey, c.prefix[:])
		switch {
		case !isInIndex:
		case i > 0 && pages[i-1] != nil && areNeighbours(fullKeys[i-1], fullKey) && pages[i-1].covers(key):
			pages[i] = pages[i-1]
		default:
			pages[i] = c.directory.findFloor(keylist.Position{Key: key})
		}
	}
	for i, fullKey := range fullKeys {
		if pages[i] != nil {
			pages[i].prefetchRow(fullKey[len(c.prefix):])
		}
	}
	hitCount := 0
	for i, fullKey := range fullKeys {
		if pages[i] != nil && bytes.Compare(fullKey[len(c.prefix):], pages[i].getEnd()) < 0 {
			hitCount++
			pages[i].markReferenced()
			results[i].value, results[i].isCached = pages[i].copyValue(fullKey[len(c.prefix):], memory)
		}
	}
	c.hits.Add(int64(hitCount))
}

// areNeighbours reports whether two keys differ at most in their last byte, and so probably share a page.
func areNeighbours(a, b []byte) bool {
	return len(a) == len(b) && bytes.Equal(a[:len(a)-1], b[:len(b)-1])
}
