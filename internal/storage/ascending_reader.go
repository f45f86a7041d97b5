package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/base/keylist"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// AscendingReader reads many rows without loading them into the page cache. Those that are not cached share
// one iterator, which for nearby keys in increasing order steps forward instead of seeking in every level.
// The group must not be written meanwhile. It is not safe for concurrent use.
type AscendingReader struct {
	store    *GroupStore
	value    []byte
	iterator *pebble.Iterator
	key      []byte
}

// NewAscendingReader returns a reader that the caller must close. It costs nothing until its first Get.
func (g *GroupStore) NewAscendingReader() *AscendingReader { return &AscendingReader{store: g} }

// Get returns the row at key, or nil if it is absent. The row is valid until the next call.
func (r *AscendingReader) Get(key []byte) (row kvrow.Row, err error) {
	if index := r.store.findIndex(key); index != nil {
		var isAbsent bool
		if r.value, isAbsent = index.appendIfCached(r.value[:0], key[kvkey.IndexPrefixLength:]); isAbsent {
			return nil, nil
		} else if len(r.value) > 0 {
			row, _ = splitValue(r.value)
			return row, nil
		}
	}
	if r.iterator == nil {
		if !r.store.view.engine.openLock.TryRLock() {
			return nil, ErrClosed
		}
		if r.iterator, err = r.store.view.newRowIterator(allIndexes); err != nil {
			r.store.view.engine.openLock.RUnlock()
			return nil, err
		}
	}
	r.key = appendKey(r.key[:0], r.store.view.group, kindRow, key)
	if !r.iterator.SeekGE(r.key) || !bytes.Equal(r.iterator.Key(), r.key) {
		return nil, r.iterator.Error()
	}
	row, _, err = decodeRow(getCheckedValue(r.iterator))
	return row, err
}

// appendIfCached appends the value of key if a page has it. That does not count as a use of the page.
func (c *cachedIndex) appendIfCached(buffer, key []byte) (_ []byte, isAbsent bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	covering := c.directory.findCovering(keylist.Position{Key: key})
	if covering == nil {
		return buffer, false
	}
	row, found := covering.search(key)
	if !found {
		return buffer, true
	}
	_, value := covering.getRow(row)
	return append(buffer, value...), false
}

// Close releases the iterator, which delays Engine.Close until then.
func (r *AscendingReader) Close() error {
	if r.iterator == nil {
		return nil
	}
	defer r.store.view.engine.openLock.RUnlock()
	return r.iterator.Close()
}
