package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A Pebble key is group (4 bytes) | kind (1) | key of the row, if any. Values by kind:
//
//	kindFlushed     timestamp (8)
//	kindCheckpoint  log index (8) | the owner's data
//	kindRow         timestamp (8) | row, or a delta in a merge operand
const (
	kindFlushed byte = iota + 1
	kindCheckpoint
	kindRow
)

const (
	formatVersion          = 1
	groupPrefixLength      = 4
	rowPrefixLength        = groupPrefixLength + 1
	indexedRowPrefixLength = rowPrefixLength + kvkey.IndexPrefixLength
	valueHeaderLength      = 8
)

// formatVersionKey lies in the span of group 0, which does not exist.
var formatVersionKey = append(appendGroupPrefix(nil, 0), "format"...)

// ErrCorrupt reports stored data that fails a checksum or cannot be decoded.
var ErrCorrupt = errors.New("storage: corrupt data")

// IsCorruption reports whether err means that the data on disk is damaged.
func IsCorruption(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

func appendGroupPrefix(buffer []byte, group clusterid.GroupID) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(group))
}

func decodeGroup(storedKey []byte) clusterid.GroupID {
	return clusterid.GroupID(binary.BigEndian.Uint32(storedKey))
}

func appendKey(buffer []byte, group clusterid.GroupID, kind byte, key []byte) []byte {
	return append(append(appendGroupPrefix(buffer, group), kind), key...)
}

func appendValue[T ~int64 | ~uint64](buffer []byte, header T, body []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(header)), body...)
}

func checkValue(value []byte) error {
	if len(value) < valueHeaderLength {
		return fmt.Errorf("%w: a value has %d bytes, expected at least %d", ErrCorrupt, len(value), valueHeaderLength)
	}
	return nil
}

// splitValue decodes a value that passed checkValue.
func splitValue(value []byte) (kvrow.Row, hlc.Timestamp) {
	return value[valueHeaderLength:], hlc.Timestamp(binary.BigEndian.Uint64(value))
}

// mergeValues builds older + newer in buffer's capacity. older holds a row or a delta, newer a delta.
func mergeValues(buffer, older, newer []byte) []byte {
	row, rowTimestamp := splitValue(older)
	delta, deltaTimestamp := splitValue(newer)
	buffer = appendValue(slices.Grow(buffer[:0], len(older)+len(newer)), max(rowTimestamp, deltaTimestamp), nil)
	return append(buffer, kvrow.ApplyDelta(buffer[valueHeaderLength:], row, delta)...)
}

var deltaMerger = &pebble.Merger{
	Name: "regionsql.delta",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		merger := valueMergerPool.Get().(*valueMerger)
		merger.sum, merger.spare = append(merger.inline[0][:0], value...), merger.inline[1][:0]
		return merger, checkValue(value)
	},
}

var valueMergerPool = sync.Pool{New: func() any { return new(valueMerger) }}

// valueMerger sums the operands of one key in two alternating buffers.
type valueMerger struct {
	sum, spare []byte
	inline     [2][64]byte
}

func (m *valueMerger) MergeNewer(value []byte) error { return m.merge(m.sum, value) }
func (m *valueMerger) MergeOlder(value []byte) error { return m.merge(value, m.sum) }

func (m *valueMerger) merge(older, newer []byte) error {
	if err := errors.Join(checkValue(older), checkValue(newer)); err != nil {
		return err
	}
	m.sum, m.spare = mergeValues(m.spare, older, newer), m.sum
	return nil
}

func (m *valueMerger) Finish(bool) ([]byte, io.Closer, error) { return m.sum, m, nil }

// Close recycles m once Pebble no longer uses the result of Finish.
func (m *valueMerger) Close() error {
	valueMergerPool.Put(m)
	return nil
}

// pebbleFormat has columnar tables. The writer of older tables keeps channels in a package-level
// pool, which crashes a process that runs several testing/synctest bubbles.
const pebbleFormat = pebble.FormatTableFormatV6
