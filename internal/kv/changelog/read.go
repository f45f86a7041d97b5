package changelog

import (
	"github.com/cespare/xxhash/v2"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// Shard is one of Count disjoint sets of keys. The zero value has all keys.
type Shard struct{ Index, Count int }

// Contains hashes only the columns of key, so a row keeps its shard when it changes its home or its table is truncated.
// The operation record of a row is in that row's shard.
func (s Shard) Contains(key []byte) bool {
	if kvkey.IsOperationRecord(key) {
		key = key[:len(key)-kvkey.OperationSuffixLength]
	}
	return s.Count <= 1 || xxhash.Sum64(key[kvkey.IndexPrefixLength:])%uint64(s.Count) == uint64(s.Index)
}

// Filter selects changes by their keys. The zero value selects all but the operation records.
type Filter struct {
	Homes HomeSet
	Shard Shard
	// Indexes, if it is empty, stands for all indexes without operation records.
	Indexes IndexSet
	// SharedIndex, unless zero, is a global index that matches regardless of the other fields, as its operation records do.
	SharedIndex IndexID
}

// Matches reports whether f selects key.
func (f *Filter) Matches(key []byte) bool {
	index := GetIndexID(key)
	if f.SharedIndex != 0 && (index == f.SharedIndex || index == f.SharedIndex.GetOperationIndex()) {
		return true
	}
	isSelected := f.Indexes[index] || len(f.Indexes) == 0 && !kvkey.IsOperationRecord(key)
	return isSelected && f.Homes.Contains(kvkey.GetPartition(key).Home) && f.Shard.Contains(key)
}

// ReadRequest asks a replica for the result of Log.Read. It waits briefly for the log to pass After.
type ReadRequest struct {
	Group    clusterid.GroupID
	After    Position
	Filter   Filter
	MaxBytes int
}

// Code implements codec.Message.
func (r *ReadRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.After.Code(c)
	codec.Uint(c, &r.Filter.Homes)
	codec.Int(c, &r.Filter.Shard.Index)
	codec.Int(c, &r.Filter.Shard.Count)
	codec.Map(c, &r.Filter.Indexes, codec.Uint, codec.Bool)
	codec.Uint(c, &r.Filter.SharedIndex)
	codec.Int(c, &r.MaxBytes)
}

// ReadResponse answers a ReadRequest. Next is the request's After if the replica cannot serve it now.
type ReadResponse struct {
	IsTrimmed bool
	Next      Position
	Changes   []byte
}

// Code implements codec.Message.
func (r *ReadResponse) Code(c *codec.Codec) {
	codec.Bool(c, &r.IsTrimmed)
	r.Next.Code(c)
	codec.Bytes(c, &r.Changes)
}
