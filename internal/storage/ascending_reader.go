package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/kv"
)

// AscendingReader reads many rows through one iterator, bypassing the page cache. For nearby keys in
// increasing order, a read then steps forward instead of seeking in every level.
// It sees the state at its first Get, and is not safe for concurrent use.
type AscendingReader struct {
	view     *view
	iterator *pebble.Iterator
	key      []byte
}

// NewAscendingReader returns a reader that the caller must close. It costs nothing until its first Get.
func (g *GroupStore) NewAscendingReader() *AscendingReader { return &AscendingReader{view: &g.view} }

// Get returns the row at key, or nil if it is absent. The row is valid until the next call.
func (r *AscendingReader) Get(key []byte) (row kv.Row, err error) {
	if r.iterator == nil {
		if !r.view.engine.openLock.TryRLock() {
			return nil, ErrClosed
		}
		if r.iterator, err = r.view.newRowIterator(allIndexes); err != nil {
			r.view.engine.openLock.RUnlock()
			return nil, err
		}
	}
	r.key = appendKey(r.key[:0], r.view.group, kindRow, key)
	if !r.iterator.SeekGE(r.key) || !bytes.Equal(r.iterator.Key(), r.key) {
		return nil, r.iterator.Error()
	}
	row, _, err = decodeRow(getCheckedValue(r.iterator))
	return row, err
}

// Close releases the iterator, which delays Engine.Close until then.
func (r *AscendingReader) Close() error {
	if r.iterator == nil {
		return nil
	}
	defer r.view.engine.openLock.RUnlock()
	return r.iterator.Close()
}
