package txn

import (
	"bufio"
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/storage"
)

const (
	spillBlockBytes       = 8 << 10
	spillWriteBufferBytes = 128 << 10
	spillFilterPolicy     = bloom.FilterPolicy(12)
)

// spilledEntry is an entry of a writeBuffer in a file. It has no previous entry.
type spilledEntry struct {
	position int
	bufferedWrite
}

func (e *spilledEntry) Code(c *codec.Codec) {
	codec.Int(c, &e.position)
	e.Write.Code(c)
}

// spilledEntries codes a known number of entries.
type spilledEntries []spilledEntry

func (e *spilledEntries) Code(c *codec.Codec) {
	for i := range *e {
		(*e)[i].Code(c)
		(*e)[i].previous = -1
	}
}

// spillFile holds entries in key order. Those of one key are in one block.
type spillFile struct {
	*storage.TemporaryFile
	// level counts the merges that its entries have passed.
	level   int
	blocks  []spillBlock
	covered kvkey.Cover
	filter  []byte
	// decoded has the entries of the block at decodedIndex, or is nil. They are never overwritten.
	decoded      spilledEntries
	decodedIndex int
}

type spillBlock struct {
	firstKey              []byte
	offset                int64
	byteCount, entryCount int
}

func (f *spillFile) writeEntries(entries iter.Seq[*spilledEntry]) error {
	eventloop.Detach()
	output, filter := bufio.NewWriterSize(f, spillWriteBufferBytes), spillFilterPolicy.NewWriter(pebble.TableFilter)
	var covered kvkey.Cover
	var encoded, lastKey []byte
	block := &spillBlock{offset: -spillBlockBytes, byteCount: spillBlockBytes}
	for entry := range entries {
		if block.byteCount >= spillBlockBytes && !bytes.Equal(entry.Key, lastKey) {
			f.blocks = append(f.blocks, spillBlock{firstKey: bytes.Clone(entry.Key), offset: block.offset + int64(block.byteCount)})
			block = &f.blocks[len(f.blocks)-1]
		}
		encoded, lastKey = codec.Append(encoded[:0], entry), entry.Key
		block.byteCount, block.entryCount = block.byteCount+len(encoded), block.entryCount+1
		covered.Add(entry.Key)
		filter.AddKey(entry.Key)
		if _, err := output.Write(encoded); err != nil {
			return err
		}
	}
	// The spans keep no decoded block alive.
	for _, span := range covered.ListSpans() {
		f.covered.Add(span.Start)
		f.covered.Add(span.End)
	}
	f.filter = filter.Finish(nil)
	return output.Flush()
}

func (f *spillFile) mayOverlap(span kvkey.Span) bool {
	return f.covered.Overlaps(span) && (!span.IsPoint() || spillFilterPolicy.MayContain(pebble.TableFilter, f.filter, span.Start))
}

func (f *spillFile) loadBlock(index int) (spilledEntries, error) {
	if f.decoded == nil || f.decodedIndex != index {
		block := f.blocks[index]
		data, entries := make([]byte, block.byteCount), make(spilledEntries, block.entryCount)
		if length, err := f.ReadAt(data, block.offset); length < len(data) {
			return nil, err
		}
		if err := codec.Decode(data, &entries); err != nil {
			return nil, err
		}
		f.decoded, f.decodedIndex = entries, index
	}
	return f.decoded, nil
}

// spillCursor iterates over the entries of a file in a span.
type spillCursor struct {
	// entry is nil at the end, and after an error.
	entry *spilledEntry
	err   *error
	file  *spillFile
	span  kvkey.Span
	// step is 1 or -1.
	step, blockIndex, entryIndex int
	entries                      spilledEntries
}

// openCursor returns a cursor at the first entry in scan order. It records a failure in err, unless that is set.
func (f *spillFile) openCursor(span kvkey.Span, reverse bool, err *error) spillCursor {
	c, bound := spillCursor{err: err, file: f, span: span, step: 1}, span.Start
	if reverse && !span.IsPoint() {
		c.step, bound = -1, span.End
	}
	c.blockIndex = max(sort.Search(len(f.blocks), func(i int) bool { return bytes.Compare(f.blocks[i].firstKey, bound) > 0 })-1, 0)
	if c.tryLoadBlock() {
		c.entryIndex = sort.Search(len(c.entries), func(i int) bool { return bytes.Compare(c.entries[i].Key, bound) >= 0 })
		c.entryIndex -= max(c.step, 0)
		c.advance()
	}
	return c
}

func (c *spillCursor) tryLoadBlock() bool {
	if c.blockIndex < 0 || c.blockIndex >= len(c.file.blocks) {
		return false
	}
	entries, err := c.file.loadBlock(c.blockIndex)
	c.entries, *c.err = entries, cmp.Or(*c.err, err)
	return err == nil
}

func (c *spillCursor) advance() {
	c.entry, c.entryIndex = nil, c.entryIndex+c.step
	if c.entryIndex < 0 || c.entryIndex >= len(c.entries) {
		if c.blockIndex += c.step; !c.tryLoadBlock() {
			return
		}
		if c.entryIndex = 0; c.step < 0 {
			c.entryIndex = len(c.entries) - 1
		}
	}
	if next := &c.entries[c.entryIndex]; c.span.Contains(next.Key) {
		c.entry = next
	}
}

// fileMerger iterates over the entries of several cursors in scan order.
type fileMerger struct {
	// entry is that of the first cursor, or nil at the end.
	entry *spilledEntry
	// cursors are sorted by their entries.
	cursors []*spillCursor
	order   protocol.Cursor
}

func newFileMerger(cursors []*spillCursor, reverse bool) *fileMerger {
	m := &fileMerger{order: protocol.Cursor{Reverse: reverse}}
	for _, cursor := range cursors {
		m.cursors = slices.Insert(m.cursors, 0, cursor)
		m.restoreOrder()
	}
	return m
}

func (m *fileMerger) advance() {
	m.cursors[0].advance()
	m.restoreOrder()
}

// restoreOrder follows a change of the first cursor.
func (m *fileMerger) restoreOrder() {
	if m.cursors[0].entry == nil {
		m.cursors = m.cursors[1:]
	}
	for c := m.cursors; len(c) > 1 && m.order.Precedes(c[1].entry.Key, c[0].entry.Key); c = c[1:] {
		c[0], c[1] = c[1], c[0]
	}
	if m.entry = nil; len(m.cursors) > 0 {
		m.entry = m.cursors[0].entry
	}
}

func (m *fileMerger) listEntries(yield func(*spilledEntry) bool) {
	for ; m.entry != nil && yield(m.entry); m.advance() {
	}
}
