package kvkey

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// An operation record tells a change feed what the net changes of a commit do not: which operations made them, and in
// which order. A transaction writes it like any key, so it commits or rolls back with its operation. It reaches the
// change log, but is never stored (S35). The record of a row has the key
//
//	the row's key, with OperationIndex as its index | the row's index (4) | operation number (8) | Operation (1)
//
// and so lies in the row's group. Only cluster version 6 has operation records.
const (
	// OperationIndex holds the operation records of its keyspace.
	OperationIndex uint32 = math.MaxUint32 - 1
	// OperationSuffixLength is what the key of a record adds to that of its row.
	OperationSuffixLength = 13
)

// Operation is what a statement has done to one key. Unless noted otherwise, the value of its record is the row that
// the transaction had written there before, or nil if that was still the committed one.
type Operation uint8

// The operations.
const (
	// Insertion has no value.
	Insertion Operation = iota + 1
	Update
	Deletion
	// UpdateSource and UpdateTarget, which has no value, share a number. They are an update that changes the key.
	UpdateSource
	UpdateTarget
	// IdenticalUpdate has written nothing. Its value is the row.
	IdenticalUpdate
	// Backfill is the write of a schema change, which no consumer receives.
	Backfill
)

// HasOldRow reports whether o replaces or removes a row at its key.
func (o Operation) HasOldRow() bool {
	return o != Insertion && o != UpdateTarget && o != IdenticalUpdate
}

// operationCount starts at random, so that the numbers of two nodes do not meet in commits with equal timestamps.
var operationCount atomic.Uint64

func init() { operationCount.Store(rand.Uint64N(1 << 62)) }

// NewOperationNumber returns a positive number above all earlier ones of this process.
func NewOperationNumber() uint64 { return operationCount.Add(1) }

// IsOperationRecord reports whether key lies in an OperationIndex.
func IsOperationRecord(key []byte) bool {
	return len(key) >= IndexPrefixLength && uint32(GetIndexID(key)) == OperationIndex
}

// AppendOperationKey appends the key of the record of an operation on rowKey.
func AppendOperationKey(buffer, rowKey []byte, number uint64, operation Operation) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, rowKey[:KeyspacePrefixLength]...), OperationIndex)
	buffer = append(append(buffer, rowKey[IndexPrefixLength:]...), rowKey[KeyspacePrefixLength:IndexPrefixLength]...)
	return append(binary.BigEndian.AppendUint64(buffer, number), byte(operation))
}

// ParseOperationKey is the inverse of AppendOperationKey. It builds rowKey in buffer's capacity.
func ParseOperationKey(buffer, key []byte) (rowKey []byte, number uint64, operation Operation) {
	suffix := key[len(key)-OperationSuffixLength:]
	rowKey = append(slices.Grow(buffer[:0], len(key)), key[:len(key)-OperationSuffixLength]...)
	copy(rowKey[KeyspacePrefixLength:IndexPrefixLength], suffix)
	return rowKey, binary.BigEndian.Uint64(suffix[4:]), Operation(suffix[OperationSuffixLength-1])
}
