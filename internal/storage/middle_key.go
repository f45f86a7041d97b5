package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// minDividedBytes is the size on disk from which FindMiddleKey divides a span.
const minDividedBytes = 4 << 20

// FindMiddleKey returns the first key of the table that has the middle byte of the tables that start inside
// span in group, or nil if those are small. It reads no row.
func (e *Engine) FindMiddleKey(group clusterid.GroupID, span kvkey.Span) []byte {
	if !e.openLock.TryRLock() {
		return nil
	}
	defer e.openLock.RUnlock()
	start, end := appendKey(nil, group, kindRow, span.Start), appendKey(nil, group, kindRow, span.End)
	levels, _ := e.db.SSTables(pebble.WithKeyRangeFilter(start, end)) // Only the options that read a table can fail.
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Smallest.UserKey, start) <= 0 || bytes.Compare(table.Smallest.UserKey, end) >= 0
	})
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var totalBytes, earlierBytes uint64
	for _, table := range tables {
		totalBytes += table.Size
	}
	for _, table := range tables {
		if earlierBytes += table.Size; totalBytes >= minDividedBytes && earlierBytes > totalBytes/2 {
			return bytes.Clone(table.Smallest.UserKey[rowPrefixLength:])
		}
	}
	return nil
}
