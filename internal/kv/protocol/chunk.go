package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A chunk is a list of changes in key order. Each is four fields of package codec:
//
//	length that its key shares with the previous one | rest of the key | changed columns | their values
//
// A deletion has no values.

// chunkBytes bounds what a read decodes to find one change, and keeps most chunks in the page cache.
const chunkBytes = 1280

// A commit lists the first key of each chunk in one log entry. So a chunk grows until its keys and values have changesPerStart
// times the size of that key. The first chunks of a run of short keys are exempt, so that they fit in the page cache.
const (
	changesPerStart    = 48
	shortKeyBytes      = 128
	maxShortStartBytes = 8 << 20
)

// AppendToChunk appends a Replace to chunk. previousKey is the chunk's last key, or nil.
func AppendToChunk(chunk, previousKey []byte, write *Write) []byte {
	shared, fields := 0, write.Value
	for shared < min(len(previousKey), len(write.Key)) && previousKey[shared] == write.Key[shared] {
		shared++
	}
	if write.Changed&kvrow.Existence == 0 {
		fields = kvrow.ReplaceColumns(nil, nil, write.Value, write.Changed)
	}
	chunk = appendField(binary.AppendUvarint(chunk, uint64(shared)), write.Key[shared:])
	return appendField(binary.AppendVarint(chunk, int64(write.Changed)), fields)
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cutField is the inverse of appendField. An empty field is nil.
func cutField(data []byte) (field, rest []byte, isValid bool) {
	length, offset := binary.Uvarint(data)
	if offset <= 0 || length > uint64(len(data)-offset) {
		return nil, nil, false
	}
	if rest = data[offset:]; length > 0 {
		field = rest[:length:length]
	}
	return field, rest[length:], true
}

// ChunkReader iterates over the changes in a chunk.
type ChunkReader struct {
	Rest []byte
	// Key is the current key. Next overwrites it.
	Key     []byte
	changed kvrow.ColumnSet
	fields  kvrow.Row
}

// Next advances to the next change. Rest is not empty after a false result if the chunk is malformed.
func (r *ChunkReader) Next() bool {
	shared, offset := binary.Uvarint(r.Rest)
	if offset <= 0 || shared > uint64(len(r.Key)) {
		return false
	}
	suffix, rest, _ := cutField(r.Rest[offset:])
	changed, offset := binary.Varint(rest)
	if offset <= 0 {
		return false
	}
	fields, rest, isValid := cutField(rest[offset:])
	if isValid {
		r.Rest, r.Key, r.changed, r.fields = rest, append(r.Key[:shared], suffix...), kvrow.ColumnSet(changed), fields
	}
	return isValid
}

// ReplacesRow reports whether the current change is an insertion or a deletion.
func (r *ChunkReader) ReplacesRow() bool { return r.changed&kvrow.Existence != 0 }

// Apply returns row after the current change, in buffer's capacity or in the chunk. Applying a change
// twice has no further effect.
func (r *ChunkReader) Apply(buffer []byte, row kvrow.Row) kvrow.Row {
	if r.ReplacesRow() {
		return r.fields
	}
	return kvrow.ReplaceColumns(slices.Grow(buffer, len(row)+len(r.fields)), row, r.fields, r.changed)
}

// RunBuilder divides replacements in one index, in increasing key order, into the chunks of a Run.
type RunBuilder struct {
	// Chunks holds the complete chunks that the caller has not removed.
	Chunks [][]byte
	// ByteCount is the size of all changes so far.
	ByteCount int

	chunkStarts    [][]byte
	changed        kvrow.ColumnSet
	chunk, lastKey []byte
	// startBytes is the size of chunkStarts. missingBytes is what the keys and values of chunk lack before it may end.
	startBytes, missingBytes int
}

// Add copies write.
func (b *RunBuilder) Add(write *Write) {
	if b.chunk == nil {
		b.chunkStarts = append(b.chunkStarts, bytes.Clone(write.Key))
		b.chunk, b.lastKey = make([]byte, 0, chunkBytes+chunkBytes/10), b.lastKey[:0]
		b.startBytes, b.missingBytes = b.startBytes+len(write.Key), 0
		if len(write.Key) > shortKeyBytes || b.startBytes > maxShortStartBytes {
			b.missingBytes = changesPerStart * len(write.Key)
		}
	}
	b.missingBytes -= len(write.Key) + len(write.Value)
	b.ByteCount -= len(b.chunk)
	b.chunk = AppendToChunk(b.chunk, b.lastKey, write)
	b.ByteCount += len(b.chunk)
	b.lastKey, b.changed = append(b.lastKey[:0], write.Key...), b.changed|write.Changed
	if len(b.chunk) >= chunkBytes && b.missingBytes <= 0 {
		b.closeChunk()
	}
}

func (b *RunBuilder) closeChunk() {
	if b.chunk != nil {
		b.Chunks, b.chunk = append(b.Chunks, b.chunk), nil
	}
}

// Finish completes the last chunk of a builder that is not empty, and returns the write that stands for the chunks.
// run has all fields but ChunkStarts and End.
func (b *RunBuilder) Finish(run Run) Write {
	b.closeChunk()
	run.ChunkStarts, run.End = b.chunkStarts, append(bytes.Clone(b.lastKey), 0)
	return Write{Key: b.chunkStarts[0], Kind: Bulk, Changed: b.changed, Run: &run}
}

// FinishInline is Finish for a write that carries its chunks, so that none is staged.
func (b *RunBuilder) FinishInline(run Run) Write {
	write := b.Finish(run)
	write.Value = make([]byte, 0, b.ByteCount+len(b.Chunks)*binary.MaxVarintLen32)
	for _, chunk := range b.Chunks {
		write.Value = appendField(write.Value, chunk)
	}
	return write
}

// IsStagedRun reports whether w names chunks of earlier StageRequests.
func (w *Write) IsStagedRun() bool { return w.Kind == Bulk && len(w.Value) == 0 }

// ListInlineChunks iterates over the writes that store the chunks which a Bulk write carries.
func (w *Write) ListInlineChunks(yield func(Write) bool) {
	for number, rest := w.Run.FirstChunkNumber, []byte(w.Value); len(rest) > 0; number++ {
		chunk, next, isValid := cutField(rest)
		invariant.Assert(isValid, "an inline run is a list of chunks")
		if rest = next; !yield(Write{Key: GetStagingKey(w.Run.Txn, number), Changed: kvrow.AllColumns, Value: chunk}) {
			return
		}
	}
}

// NewClear returns the write that deletes all rows of span, which lies in one index: a run without chunks.
func NewClear(span kvkey.Span) Write {
	return Write{Key: span.Start, Kind: Bulk, Changed: kvrow.AllColumns, Run: &Run{End: span.End}}
}
