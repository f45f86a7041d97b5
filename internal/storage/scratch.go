package storage

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"regionsql/internal/base/memory"
	"regionsql/internal/kv"
)

// The memory of a Scratch is outside the Go heap. Pebble takes its memtables out of its block cache.
const (
	minScratchBytes, maxScratchBytes = 4 << 20, 64 << 20
	scratchMemTableDivisor           = 4
)

// Scratch is a temporary ordered map on disk, for one goroutine. It does not survive a restart.
type Scratch struct {
	engine      *Engine
	directory   string
	db          *pebble.DB
	memoryBytes int
}

// NewScratch returns an empty map, or 53200.
func (e *Engine) NewScratch() (*Scratch, error) {
	memoryBytes := min(max(memory.SuggestReservation(), minScratchBytes), maxScratchBytes)
	if err := memory.Reserve(memoryBytes); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		FS:         &spaceLimitedFS{FS: e.options.FS, engine: e},
		DisableWAL: true, DisableTableStats: true, Logger: pebbleLogger{e.options.Logger},
		MemTableSize: uint64(memoryBytes / scratchMemTableDivisor), CacheSize: int64(memoryBytes),
		L0StopWritesThreshold: 100, Merger: concatenatingMerger,
		EventListener: &pebble.EventListener{BackgroundError: e.fail}, FormatMajorVersion: pebbleFormat,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	options.Experimental.FileCacheShards = 1
	directory := e.allocateTemporaryPath(".scratch")
	db, err := pebble.Open(directory, options)
	if err != nil {
		memory.Release(memoryBytes)
		return nil, err
	}
	return &Scratch{e, directory, db, memoryBytes}, nil
}

// Append appends data to the value of key.
func (s *Scratch) Append(key, data []byte) error { return s.db.Merge(key, data, pebble.NoSync) }

// Scan calls visit for each entry of span until it returns false. The arguments of visit are valid
// during the call only.
func (s *Scratch) Scan(span kv.Span, reverse bool, visit func(key, value []byte) bool) error {
	if len(span.Start) == 0 {
		span.Start = nil // Race builds of Pebble panic on an empty bound that is not nil.
	}
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End, UseL6Filters: true})
	if err != nil {
		return err
	}
	switch {
	case span.IsPoint():
		if iterator.SeekPrefixGE(span.Start) {
			visit(iterator.Key(), iterator.Value())
		}
	case reverse:
		for valid := iterator.Last(); valid && visit(iterator.Key(), iterator.Value()); valid = iterator.Prev() {
		}
	default:
		for valid := iterator.First(); valid && visit(iterator.Key(), iterator.Value()); valid = iterator.Next() {
		}
	}
	return iterator.Close()
}

// Close deletes the map.
func (s *Scratch) Close() error {
	defer memory.Release(s.memoryBytes)
	return errors.Join(s.db.Close(), s.engine.options.FS.RemoveAll(s.directory))
}

// concatenatingMerger takes linear time. Pebble's default merger copies the whole value for each older operand.
var concatenatingMerger = &pebble.Merger{
	Name: "regionsql.concatenate",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		return &concatenation{newer: bytes.Clone(value)}, nil
	},
}

// concatenation implements pebble.ValueMerger.
type concatenation struct {
	// older holds the operands before newer, the oldest last.
	older [][]byte
	newer []byte
}

func (c *concatenation) MergeNewer(value []byte) error {
	c.newer = append(c.newer, value...)
	return nil
}

func (c *concatenation) MergeOlder(value []byte) error {
	c.older = append(c.older, bytes.Clone(value))
	return nil
}

func (c *concatenation) Finish(bool) ([]byte, io.Closer, error) {
	if len(c.older) == 0 {
		return c.newer, nil, nil
	}
	slices.Reverse(c.older)
	return slices.Concat(append(c.older, c.newer)...), nil, nil
}
