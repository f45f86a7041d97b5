package witness

import (
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
)

// Range describes the consecutive entries in [FirstIndex, LastIndex]. An empty one has FirstIndex = LastIndex+1.
type Range struct {
	FirstIndex, LastIndex uint64
	// Closed, unless zero, is a timestamp at or below which every write has an index of at most LastIndex.
	Closed hlc.Timestamp
	// IsContiguous states that the range began at index 1, or has continued a standby's durable checkpoint, and
	// has since released only entries that the standbys' checkpoints cover.
	IsContiguous bool
}

// LogState describes the synced part of one group's log.
type LogState struct {
	// Ranges is ascending. A gap separates each from the next, and only the last grows.
	Ranges []Range
	// LeaderTerm is the latest term in which the witness knows of a leader.
	LeaderTerm uint64
	// IsFenced states that nothing is being synced, and that nothing more will be appended or released.
	IsFenced bool
	// IsOverQuota states that the store exceeds its quota, and that this log is at least of average size.
	IsOverQuota bool
	// IsFull states that the log takes no entries until a standby has a later checkpoint, or the quota rises.
	IsFull    bool
	SizeBytes int
}

// GetLastRange returns the zero value if nothing is synced.
func (s LogState) GetLastRange() Range { return getLastRange(s.Ranges) }

func getLastRange(ranges []Range) Range {
	if len(ranges) == 0 {
		return Range{}
	}
	return ranges[len(ranges)-1]
}

// Progress is the synced end of a group's log.
type Progress struct {
	Group     clusterid.GroupID
	LastIndex uint64
	// CommittedTerm is the highest Update.CommittedTerm.
	CommittedTerm uint64
	// Closed is that of the last contiguous range, or zero.
	Closed hlc.Timestamp
}

func (r *stateRecord) getProgress() Progress {
	progress := Progress{Group: r.group, LastIndex: getLastRange(r.ranges).LastIndex, CommittedTerm: r.committedTerm}
	for _, next := range r.ranges {
		if next.IsContiguous {
			progress.Closed = max(progress.Closed, next.Closed)
		}
	}
	return progress
}

// groupLog indexes the records of one group. Its fields are guarded by Store.mu.
type groupLog struct {
	// accepted includes the changes that are not yet synced.
	accepted, synced stateRecord
	// stateSequence is the frame that holds synced, or zero.
	stateSequence uint64
	// batches is ascending, and covers synced.ranges. The first may also hold released entries.
	batches   []batch
	sizeBytes int
	// isDirty states that accepted is due in the next frame, and isSyncing that it is in the current one.
	isDirty, isSyncing bool
	isReportDue        bool
	// hasDeferredUpdate is set until a report that includes that update is being synced.
	hasDeferredUpdate bool
	isFenced, isFull  bool
	// newestCheckpoint is the highest index of the last SetCheckpoints.
	newestCheckpoint uint64
}

// batch locates one entriesRecord.
type batch struct {
	lastIndex uint64
	frame     wal.Position
	// offset and size bound the record in the frame's payload, without its kind.
	offset, size uint32
}

// findBatch returns the position in batches of the first that ends at or after index.
func (l *groupLog) findBatch(index uint64) (position int, endsAtIndex bool) {
	return slices.BinarySearchFunc(l.batches, index, func(b batch, index uint64) int { return cmp.Compare(b.lastIndex, index) })
}

func (l *groupLog) sumSizesAfter(index uint64) (sizeBytes int) {
	position, _ := l.findBatch(index + 1)
	for _, next := range l.batches[position:] {
		sizeBytes += int(next.size)
	}
	return sizeBytes
}

// putBatch appends a new batch, or updates the location of one that compaction has written again.
func (l *groupLog) putBatch(added batch) {
	if position, exists := l.findBatch(added.lastIndex); exists {
		l.batches[position] = added
	} else if position == len(l.batches) {
		l.batches = append(l.batches, added)
		l.sizeBytes += int(added.size)
	}
}

func (l *groupLog) dropReleasedBatches() {
	count, _ := l.findBatch(l.synced.getFirstIndex())
	for _, released := range l.batches[:count] {
		l.sizeBytes -= int(released.size)
	}
	l.batches = l.batches[count:]
}

// release removes the entries through index, and reports whether that changed the state. The last range stays even if
// it is empty. So does the one with the reported timestamp, from which a recovery may have to compute T.
func (r *stateRecord) release(index uint64) (isChanged bool) {
	reported, lastIndex := r.getProgress().Closed, getLastRange(r.ranges).LastIndex
	kept := r.ranges[:0]
	for _, next := range r.ranges {
		firstIndex := max(next.FirstIndex, min(index, next.LastIndex)+1)
		isReported := next.IsContiguous && next.Closed == reported
		isKept := next.LastIndex >= min(index, lastIndex) || isReported
		isChanged = isChanged || !isKept || firstIndex != next.FirstIndex
		if next.FirstIndex = firstIndex; isKept {
			kept = append(kept, next)
		}
	}
	r.ranges = kept
	return isChanged
}

// getFirstIndex returns the first retained entry, or the next one if there is none.
func (r *stateRecord) getFirstIndex() uint64 {
	for _, next := range r.ranges {
		if next.FirstIndex <= next.LastIndex {
			return next.FirstIndex
		}
	}
	return getLastRange(r.ranges).FirstIndex
}
