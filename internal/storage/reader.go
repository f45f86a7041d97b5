package storage

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Reader reads the rows of one group. It is safe for concurrent use.
type Reader interface {
	// Get returns the row at key, which the caller owns, or nil if it is absent.
	Get(key []byte) (kvrow.Row, hlc.Timestamp, error)
	// Scan calls visit for each row of span until it returns false. The arguments of visit are
	// valid during the call only. It must neither block nor read the store.
	Scan(span kvkey.Span, reverse bool, visit func(key []byte, row kvrow.Row, timestamp hlc.Timestamp) bool) error
}

// AllKeys contains every key, since no region has the identifier 0xFF.
var AllKeys = kvkey.Span{Start: []byte{}, End: []byte{0xFF}}

// view reads one group from the database or from a snapshot of it, bypassing the page cache.
type view struct {
	engine *Engine
	group  clusterid.GroupID
	source pebble.Reader
}

// readScratch holds the arguments of a read, which would otherwise escape to the heap.
type readScratch struct {
	options pebble.IterOptions
	keys    []byte
}

var readScratchPool = sync.Pool{New: func() any { return new(readScratch) }}

// Get implements Reader.
func (v *view) Get(key []byte) (kvrow.Row, hlc.Timestamp, error) {
	return decodeRow(v.readValue(kindRow, key, false))
}

func decodeRow(value []byte, err error) (kvrow.Row, hlc.Timestamp, error) {
	if err != nil || len(value) == 0 {
		return nil, 0, err
	}
	row, timestamp := splitValue(value)
	return row, timestamp, nil
}

// readValue returns a copy of a value, or nil.
func (v *view) readValue(kind byte, key []byte, isDurableOnly bool) ([]byte, error) {
	reader := pointReader{view: v, isDurableOnly: isDurableOnly}
	value, err := reader.readValue(kind, key)
	return value, cmp.Or(err, reader.close())
}

// pointReader reads values as of its first read. They share one iterator, which keeps its table of each level open.
// pebble.DB.Get would ignore the Bloom filters of the last level, and so read a data block for every absent key.
type pointReader struct {
	view          *view
	isDurableOnly bool
	// While iterator is set, the reader owns scratch and holds the engine's openLock.
	iterator *pebble.Iterator
	scratch  *readScratch
}

// readValue returns a copy of a value, or nil.
func (r *pointReader) readValue(kind byte, key []byte) ([]byte, error) {
	if r.iterator == nil {
		if err := r.open(); err != nil {
			return nil, err
		}
	}
	r.scratch.keys = appendKey(r.scratch.keys[:0], r.view.group, kind, key)
	if !r.iterator.SeekPrefixGE(r.scratch.keys) {
		return nil, r.iterator.Error()
	}
	value, err := getCheckedValue(r.iterator)
	return bytes.Clone(value), err
}

func (r *pointReader) open() (err error) {
	if !r.view.engine.openLock.TryRLock() {
		return ErrClosed
	}
	r.scratch = readScratchPool.Get().(*readScratch)
	r.scratch.options = pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: r.isDurableOnly}
	if r.iterator, err = r.view.source.NewIter(&r.scratch.options); err != nil {
		r.view.engine.openLock.RUnlock()
	}
	return err
}

func (r *pointReader) close() error {
	if r.iterator == nil {
		return nil
	}
	defer r.view.engine.openLock.RUnlock()
	defer readScratchPool.Put(r.scratch)
	return r.iterator.Close()
}

func getCheckedValue(iterator *pebble.Iterator) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return value, checkValue(value)
}

// Scan implements Reader.
func (v *view) Scan(span kvkey.Span, reverse bool, visit func([]byte, kvrow.Row, hlc.Timestamp) bool) error {
	if !span.IsPoint() && bytes.Compare(span.Start, span.End) >= 0 {
		return nil
	}
	if !v.engine.openLock.TryRLock() {
		return ErrClosed
	}
	defer v.engine.openLock.RUnlock()
	iterator, err := v.newRowIterator(span)
	if err != nil {
		return err
	}
	seek, step := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if reverse {
		seek, step = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for valid := seek(iterator); valid; valid = step(iterator) {
		var value []byte
		if value, err = getCheckedValue(iterator); err != nil {
			break
		}
		if row, timestamp := splitValue(value); !visit(iterator.Key()[rowPrefixLength:], row, timestamp) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

func (v *view) newRowIterator(span kvkey.Span) (*pebble.Iterator, error) {
	scratch := readScratchPool.Get().(*readScratch)
	defer readScratchPool.Put(scratch) // The iterator copies its bounds.
	keys := appendKey(scratch.keys[:0], v.group, kindRow, span.Start)
	lowerLength := len(keys)
	if span.IsPoint() {
		keys = append(appendKey(keys, v.group, kindRow, span.Start), 0)
	} else {
		keys = appendKey(keys, v.group, kindRow, span.End)
	}
	scratch.keys = keys
	scratch.options = pebble.IterOptions{LowerBound: keys[:lowerLength], UpperBound: keys[lowerLength:]}
	return v.source.NewIter(&scratch.options)
}

// State is what a group stores besides its rows.
type State struct {
	// FlushedThrough is the timestamp through which the rows reflect the log.
	FlushedThrough hlc.Timestamp
	// Index and Checkpoint are the arguments of the last Batch.SetCheckpoint.
	Index      uint64
	Checkpoint []byte
}

// LoadState returns the state, which is zero for a new group.
func (v *view) LoadState() (State, error) {
	_, flushed, flushedErr := decodeRow(v.readValue(kindFlushed, nil, false))
	checkpoint, index, err := decodeRow(v.readValue(kindCheckpoint, nil, false))
	return State{FlushedThrough: flushed, Index: uint64(index), Checkpoint: checkpoint}, errors.Join(flushedErr, err)
}

// Snapshot is a Reader of a fixed state. Later batches, imports and Destroy do not affect it.
type Snapshot struct {
	view
	store *GroupStore
}

// Close releases the snapshot. No read may be in progress.
func (s *Snapshot) Close() {
	_ = s.source.Close() // pebble.Snapshot.Close always returns nil.
	s.store.snapshotCount.Add(-1)
}
