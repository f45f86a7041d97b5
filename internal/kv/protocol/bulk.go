package protocol

import (
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/transport"
)

// A bulk transaction sends its sorted changes ahead of its commit, in chunks. A group stores each
// chunk as one row under a staging key, which no reader sees. The commit only names them, by a Run.

// StagingSpan holds all staging keys: an index prefix that no partition uses, a TxnID and a number.
var StagingSpan = kv.PrefixSpan(kv.AppendIndexPrefix(nil, kv.Partition{Home: 0xFF}, 0, 0))

// RunDescriptorSpan holds the committed runs whose chunks are not all applied to the stored rows.
var RunDescriptorSpan = kv.PrefixSpan(kv.AppendIndexPrefix(nil, kv.Partition{Home: 0xFF}, 0, 1))

// GetStagingSpan returns the span of txn's chunks.
func GetStagingSpan(txn TxnID) kv.Span {
	prefix := binary.BigEndian.AppendUint32(StagingSpan.Start, uint32(txn.Gateway))
	return kv.PrefixSpan(binary.BigEndian.AppendUint64(prefix, uint64(txn.Start)))
}

// GetStagingKey returns the key of a chunk.
func GetStagingKey(txn TxnID, chunkNumber int) []byte {
	return binary.BigEndian.AppendUint64(GetStagingSpan(txn).Start, uint64(chunkNumber))
}

// ParseStagingKey returns the transaction of a staging key.
func ParseStagingKey(key []byte) TxnID {
	key = key[kv.IndexPrefixLength:]
	return TxnID{kv.NodeID(binary.BigEndian.Uint32(key)), hlc.Timestamp(binary.BigEndian.Uint64(key[4:]))}
}

// Run names consecutive chunks, whose keys lie in one index from Write.Key up to End.
type Run struct {
	Group            kv.GroupID
	Txn              TxnID
	FirstChunkNumber int
	// ChunkStarts holds the first key of each chunk.
	ChunkStarts [][]byte
	End         []byte
	// StagedAt is the Response.Timestamp of each of the run's StageRequests: when the leader created the lock owner
	// that keeps their chunks.
	StagedAt hlc.Timestamp
}

// Code implements codec.Message.
func (r *Run) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Int(c, &r.FirstChunkNumber)
	codec.Slice(c, &r.ChunkStarts, codec.Bytes)
	codec.Bytes(c, &r.End)
	codec.Int(c, &r.StagedAt)
}

// GetDescriptorKey returns the run's key in RunDescriptorSpan.
func (r *Run) GetDescriptorKey() []byte {
	return slices.Concat(RunDescriptorSpan.Start, GetStagingKey(r.Txn, r.FirstChunkNumber)[kv.IndexPrefixLength:])
}

// StageRequest stores consecutive chunks. It is idempotent.
type StageRequest struct {
	Group            kv.GroupID
	Txn              TxnID
	FirstChunkNumber int
	Chunks           [][]byte
}

// Route implements Request.
func (r *StageRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodStage }

// Code implements codec.Message.
func (r *StageRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Int(c, &r.FirstChunkNumber)
	codec.Slice(c, &r.Chunks, codec.Bytes)
}

// chunkEntry is one change in a chunk. Its key shares sharedLength bytes with the previous one.
type chunkEntry struct {
	sharedLength uint32
	keySuffix    []byte
	changed      kv.ColumnSet
	// fields has the changed columns only. It is nil for a deletion.
	fields kv.Row
}

func (e *chunkEntry) Code(c *codec.Codec) {
	codec.Uint(c, &e.sharedLength)
	codec.Bytes(c, &e.keySuffix)
	codeColumns(c, &e.changed)
	codec.Bytes(c, &e.fields)
}

// AppendToChunk appends a Replace to chunk. previousKey is the chunk's last key, or nil.
func AppendToChunk(chunk, previousKey []byte, write *Write) []byte {
	shared := 0
	for shared < min(len(previousKey), len(write.Key)) && previousKey[shared] == write.Key[shared] {
		shared++
	}
	entry := chunkEntry{uint32(shared), write.Key[shared:], write.Changed, write.Value}
	if write.Changed&kv.Existence == 0 {
		entry.fields = kv.ReplaceColumns(nil, nil, write.Value, write.Changed)
	}
	return codec.Append(chunk, &entry)
}

// ChunkReader iterates over the changes in a chunk.
type ChunkReader struct {
	Rest []byte
	// Key is the current key. Next overwrites it.
	Key   []byte
	entry chunkEntry
}

// Next advances to the next change. Rest is not empty after a false result if the chunk is malformed.
func (r *ChunkReader) Next() bool {
	rest, err := codec.DecodePrefix(r.Rest, &r.entry)
	if err != nil || int(r.entry.sharedLength) > len(r.Key) {
		return false
	}
	r.Rest, r.Key = rest, append(r.Key[:r.entry.sharedLength], r.entry.keySuffix...)
	return true
}

// ReplacesRow reports whether the current change is an insertion or a deletion.
func (r *ChunkReader) ReplacesRow() bool { return r.entry.changed&kv.Existence != 0 }

// Apply returns row after the current change, in buffer's capacity or in the chunk. Applying a change
// twice has no further effect.
func (r *ChunkReader) Apply(buffer []byte, row kv.Row) kv.Row {
	if r.ReplacesRow() {
		return r.entry.fields
	}
	return kv.ReplaceColumns(slices.Grow(buffer, len(row)+len(r.entry.fields)), row, r.entry.fields, r.entry.changed)
}
