package mvcc

import (
	"iter"
	"slices"
	"strings"
	"time"

	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

const (
	bucketWidth          = hlc.Timestamp(50 * time.Millisecond)
	versionOverheadBytes = 448
	// maxReusedEntries bounds the memory of a list that a flush keeps for reuse.
	maxReusedEntries = 16 << 10
)

// bucket lists the histories with a version in one bucketWidth interval, and keeps them from being freed.
type bucket struct {
	histories []bucketEntry
	// largeValues keeps the rows of those versions alive that are not in the slab.
	largeValues []kvrow.Row
	byteCount   int
}

// bucketEntry repeats the leading bytes of a history's key, so that sorting rarely loads the history.
type bucketEntry struct {
	leadingWords [3]uint64
	*history
}

func newBucketEntry(row *history, key []byte) bucketEntry {
	entry := bucketEntry{history: row}
	for i := range entry.leadingWords {
		entry.leadingWords[i] = keylist.Abbreviate(key[min(8*i, len(key)):])
	}
	return entry
}

func compareBucketEntries(a, b bucketEntry) int {
	if order := slices.Compare(a.leadingWords[:], b.leadingWords[:]); order != 0 || a.history == b.history {
		return order
	}
	return strings.Compare(a.key, b.key)
}

// listChunks iterates over rows in chunks of flushChunkSize, and prefetches the histories of the next one.
func listChunks(rows []bucketEntry) iter.Seq[[]bucketEntry] {
	return func(yield func([]bucketEntry) bool) {
		for rest := rows; len(rest) > 0; {
			chunk := rest[:min(flushChunkSize, len(rest))]
			rest = rest[len(chunk):]
			for _, row := range rest[:min(flushChunkSize, len(rest))] {
				row.prefetch()
			}
			if !yield(chunk) {
				return
			}
		}
	}
}

// getOrCreateBucket returns bucket n, which covers ((n-1)*bucketWidth, n*bucketWidth], for timestamp.
func (t *Table) getOrCreateBucket(timestamp hlc.Timestamp) (int64, *bucket) {
	index := getBucketIndex(timestamp)
	found := t.buckets[index]
	if found == nil {
		found = t.newBucket()
		t.buckets[index] = found
	}
	return index, found
}

func (t *Table) newBucket() *bucket {
	count := len(t.spareBuckets)
	if count == 0 {
		return new(bucket)
	}
	spare := t.spareBuckets[count-1]
	t.spareBuckets = slices.Delete(t.spareBuckets, count-1, count)
	return spare
}

// addToBucket records that row has a version of write at timestamp.
func (t *Table) addToBucket(row *history, write *protocol.Write, timestamp hlc.Timestamp) {
	index, target := t.getOrCreateBucket(timestamp)
	if row.lastBucket != index {
		row.lastBucket, row.newestBucket = index, max(row.newestBucket, index)
		target.histories = append(target.histories, newBucketEntry(row, write.Key))
	}
	if isLargeValue(write.Value) {
		target.largeValues = append(target.largeValues, write.Value)
	}
	size := len(write.Key) + len(write.Value) + versionOverheadBytes
	target.byteCount += size
	t.byteCount += size
}

func getBucketIndex(timestamp hlc.Timestamp) int64 {
	return int64((timestamp + bucketWidth - 1) / bucketWidth)
}

func getBucketEnd(index int64) hlc.Timestamp { return hlc.Timestamp(index) * bucketWidth }

// removeBuckets drops the buckets that end at or below through, whose histories are trimmed. It keeps one for
// reuse per bucket that remains, so an idle table keeps none.
func (t *Table) removeBuckets(through hlc.Timestamp) {
	for index, removed := range t.buckets {
		if getBucketEnd(index) > through {
			continue
		}
		t.byteCount -= removed.byteCount
		delete(t.buckets, index)
		*removed = bucket{histories: recycleSlice(removed.histories, maxReusedEntries)}
		t.spareBuckets = append(t.spareBuckets, removed)
	}
	t.spareBuckets = slices.Delete(t.spareBuckets, min(len(t.spareBuckets), len(t.buckets)), len(t.spareBuckets))
}

// AlignFlushTimestamp rounds timestamp down to one at which a flush visits only rows that it changes.
func AlignFlushTimestamp(timestamp hlc.Timestamp) hlc.Timestamp {
	return timestamp - timestamp%bucketWidth
}
