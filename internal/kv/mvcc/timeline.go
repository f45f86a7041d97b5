package mvcc

import (
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// timeline lists the versions of one bucket by timestamp. With it, a flush step that ends inside the bucket, at a pin or
// an overlay, visits only the rows that it changes. It serves one Flush, and lacks the versions above through.
type timeline struct {
	through hlc.Timestamp
	// bucketIndex is zero until the first load.
	bucketIndex int64
	entries     []timelineEntry
}

type timelineEntry struct {
	timestamp hlc.Timestamp
	row       *bucketEntry
}

// loadTimeline makes versions list the bucket at bucketIndex, which has rows. The caller does not hold the mutex.
func (t *Table) loadTimeline(versions *timeline, bucketIndex int64, rows []bucketEntry) {
	if versions.bucketIndex == bucketIndex {
		return
	}
	versions.bucketIndex, versions.entries = bucketIndex, versions.entries[:0]
	after, through := getBucketEnd(bucketIndex-1), min(getBucketEnd(bucketIndex), versions.through)
	for chunk := range listChunks(rows) {
		t.store.Yield()
		t.mutex.RLock()
		for i := range chunk {
			for _, list := range chunk[i].listVersions(kvrow.AllColumns) {
				for _, listed := range list[list.countThrough(after):list.countThrough(through)] {
					versions.entries = append(versions.entries, timelineEntry{listed.timestamp, &chunk[i]})
				}
			}
		}
		t.mutex.RUnlock()
	}
	slices.SortFunc(versions.entries, func(a, b timelineEntry) int { return cmp.Compare(a.timestamp, b.timestamp) })
}

func (l *timeline) countThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(l.entries), func(i int) bool { return l.entries[i].timestamp > timestamp })
}

// appendRows appends the row of each version in (after, through].
func (l *timeline) appendRows(rows []bucketEntry, after, through hlc.Timestamp) []bucketEntry {
	for _, entry := range l.entries[l.countThrough(after):l.countThrough(through)] {
		rows = append(rows, *entry.row)
	}
	return rows
}

// findUnchangedEnd returns a timestamp in [t.flushed, versions.through] such that no row changes in (t.flushed, that].
func (t *Table) findUnchangedEnd(versions *timeline) hlc.Timestamp {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	end := versions.through
	if count := t.countOverlaysThrough(t.flushed); count < len(t.overlays) {
		end = min(end, t.overlays[count].timestamp-1)
	}
	for index := range t.buckets {
		if index != versions.bucketIndex {
			end = min(end, getBucketEnd(index-1))
		} else if count := versions.countThrough(t.flushed); count < len(versions.entries) {
			end = min(end, versions.entries[count].timestamp-1)
		}
	}
	return max(end, t.flushed)
}
