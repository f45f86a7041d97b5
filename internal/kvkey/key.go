// Package kvkey defines the layout of keys, and spans of them.
package kvkey

import (
	"bytes"
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// Partition is a home with its replication setting. A group holds keys of one partition only.
type Partition struct {
	Home clusterid.RegionID
	// Class is the read_replicas count of a regional partition.
	Class uint8
}

// The two partitions of the global group.
var (
	LeasedGlobal   = Partition{clusterid.GlobalHome, 0}
	UnleasedGlobal = Partition{clusterid.GlobalHome, 1}
)

// A key is laid out as
//
//	home (1 byte) | class (1) | keyspace (4) | index (4) | order-preserving column values
//
// Its routing key is the same without the index. Ranges are spans of routing keys, so indexes that
// share a keyspace keep rows with equal leading columns in one group (colocate_with).
const (
	KeyspacePrefixLength = 6
	IndexPrefixLength    = 10
)

// Keyspaces below FirstUserKeyspace hold the cluster's own rows.
const (
	// TopologyKeyspace, in UnleasedGlobal, holds membership, groups and the range directory.
	TopologyKeyspace uint32 = 1
	// SchemaKeyspace holds descriptors and roles in LeasedGlobal, and sequences in UnleasedGlobal.
	SchemaKeyspace uint32 = 2
	// JobKeyspace, in UnleasedGlobal, holds the records and checkpoints of jobs. In an unreplicated partition it holds
	// the key that encrypts the checkpoints.
	JobKeyspace uint32 = 3
	// FeedKeyspace, in UnleasedGlobal, holds the change feeds.
	FeedKeyspace      uint32 = 4
	FirstUserKeyspace uint32 = 16
)

// SchemaVersionKey holds a row whose integer column 1 every schema change overwrites.
var SchemaVersionKey = AppendIndexPrefix(nil, LeasedGlobal, SchemaKeyspace, 0)

// AppendIndexPrefix appends the prefix that all keys of one index in one partition share.
func AppendIndexPrefix(buffer []byte, partition Partition, keyspace, index uint32) []byte {
	buffer = append(buffer, byte(partition.Home), partition.Class)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, keyspace), index)
}

// IndexID identifies an index in all partitions.
type IndexID uint64

// GetIndexID returns the index of key.
func GetIndexID(key []byte) IndexID {
	return IndexID(binary.BigEndian.Uint64(key[IndexPrefixLength-8 : IndexPrefixLength]))
}

// IsInternal reports whether the index holds the cluster's own rows.
func (id IndexID) IsInternal() bool { return uint32(id>>32) < FirstUserKeyspace }

// GetPartition returns the partition of a key or a routing key.
func GetPartition(key []byte) Partition { return Partition{clusterid.RegionID(key[0]), key[1]} }

// SetHome overwrites the home of key.
func SetHome(key []byte, home clusterid.RegionID) { key[0] = byte(home) }

// RoutingSpan returns the span of all routing keys of p.
func (p Partition) RoutingSpan() Span {
	return Span{Start: []byte{byte(p.Home), p.Class}, End: []byte{byte(p.Home), p.Class + 1}}
}

// AppendRoutingKey appends the routing key of key to buffer.
func AppendRoutingKey(buffer, key []byte) []byte {
	return append(append(buffer, key[:KeyspacePrefixLength]...), key[IndexPrefixLength:]...)
}

// Span is the keys in [Start, End), or the single key Start if End is nil. In a transaction both
// bounds have the same index prefix.
type Span struct{ Start, End []byte }

// PrefixSpan returns the span of the keys that extend prefix, which ends at a column boundary.
// It relies on a rule of the key encoding: no encoded column value starts with 0xFF.
func PrefixSpan(prefix []byte) Span {
	end := append(append(make([]byte, 0, len(prefix)+1), prefix...), 0xFF)
	return Span{Start: end[:len(prefix):len(prefix)], End: end}
}

// IsPoint reports whether s is a single key.
func (s Span) IsPoint() bool { return s.End == nil }

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	if s.IsPoint() {
		return bytes.Equal(s.Start, key)
	}
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool { return s.Contains(other.Start) || other.Contains(s.Start) }

// IsEmpty reports whether s, which is not a point, contains no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Cut divides s into the parts before, inside and after other. Neither is a point; parts may be empty.
func (s Span) Cut(other Span) (before, inside, after Span) {
	start, end := s.clampKey(other.Start), s.clampKey(other.End)
	return Span{s.Start, start}, Span{start, end}, Span{end, s.End}
}

func (s Span) clampKey(key []byte) []byte {
	switch {
	case bytes.Compare(key, s.Start) < 0:
		return s.Start
	case bytes.Compare(key, s.End) > 0:
		return s.End
	}
	return key
}

// GetIndexSpan returns the keys under an index prefix whose routing keys lie in routingSpan.
func GetIndexSpan(prefix []byte, routingSpan Span) (span Span, overlaps bool) {
	_, inside, _ := PrefixSpan(prefix[:KeyspacePrefixLength]).Cut(routingSpan)
	return Span{
		Start: slices.Concat(prefix, inside.Start[KeyspacePrefixLength:]),
		End:   slices.Concat(prefix, inside.End[KeyspacePrefixLength:]),
	}, !inside.IsEmpty()
}

// Code implements codec.Message.
func (s *Span) Code(c *codec.Codec) {
	codec.Bytes(c, &s.Start)
	codec.Bytes(c, &s.End)
}
