package protocol

import (
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
)

// A bulk transaction sends its sorted changes ahead of its commit, in chunks. A group stores each
// chunk as one row under a staging key, which no reader sees. The commit only names them, by a Run.

// StagingSpan holds all staging keys: an index prefix that no partition uses, a TxnID and a number.
var StagingSpan = kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 0xFF}, 0, 0))

// RunDescriptorSpan holds the committed runs whose chunks are not all applied to the stored rows.
var RunDescriptorSpan = kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 0xFF}, 0, 1))

// GetStagingSpan returns the span of txn's chunks.
func GetStagingSpan(txn TxnID) kvkey.Span { return kvkey.PrefixSpan(getStagingPrefix(txn)) }

// getStagingPrefix returns a prefix with the capacity of a whole key.
func getStagingPrefix(txn TxnID) []byte {
	prefix := append(make([]byte, 0, kvkey.IndexPrefixLength+4+8+8), StagingSpan.Start...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(prefix, uint32(txn.Gateway)), uint64(txn.Start))
}

// GetStagingKey returns the key of a chunk.
func GetStagingKey(txn TxnID, chunkNumber int) []byte {
	return binary.BigEndian.AppendUint64(getStagingPrefix(txn), uint64(chunkNumber))
}

// ParseStagingKey returns the transaction of a staging key.
func ParseStagingKey(key []byte) TxnID {
	key = key[kvkey.IndexPrefixLength:]
	return TxnID{clusterid.NodeID(binary.BigEndian.Uint32(key)), hlc.Timestamp(binary.BigEndian.Uint64(key[4:]))}
}

// Run names consecutive chunks, whose keys lie in one index from Write.Key up to End.
type Run struct {
	Group            clusterid.GroupID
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
	return slices.Concat(RunDescriptorSpan.Start, GetStagingKey(r.Txn, r.FirstChunkNumber)[kvkey.IndexPrefixLength:])
}

// StageRequest stores consecutive chunks. It is idempotent.
type StageRequest struct {
	Group            clusterid.GroupID
	Txn              TxnID
	FirstChunkNumber int
	Chunks           [][]byte
}

// GetSpan returns the span from the first key of the first chunk to that of the last one.
func (r *StageRequest) GetSpan() kvkey.Span {
	if len(r.Chunks) == 0 {
		return kvkey.Span{}
	}
	first, last := ChunkReader{Rest: r.Chunks[0]}, ChunkReader{Rest: r.Chunks[len(r.Chunks)-1]}
	first.Next()
	last.Next()
	return kvkey.Span{Start: first.Key, End: append(last.Key, 0)}
}

// Route implements Request.
func (r *StageRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodStage }

// Code implements codec.Message.
func (r *StageRequest) Code(c *codec.Codec) {
	byteCount := 0
	for _, chunk := range r.Chunks {
		byteCount += len(chunk) + binary.MaxVarintLen32
	}
	c.Grow(byteCount)
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Int(c, &r.FirstChunkNumber)
	codec.Slice(c, &r.Chunks, codec.Bytes)
}
