package witness

import (
	"cmp"
	"maps"
	"slices"

	"regionsql/internal/clusterid"
)

const (
	// The entries of the oldest files are written again once the files take more than maxSpaceAmplification times
	// the size of all retained entries, and number more than minCompactedFileCount.
	maxSpaceAmplification = 2
	minCompactedFileCount = 4
)

// Compact frees the files that hold only released entries, and enforces the quota. Calls must not overlap.
//
// Above the result of getQuota it only sets LogState.IsOverQuota, so that placement can replace a standby that has stopped.
// Above twice as much the largest logs are full. No entry is dropped for space, since commits may have relied on its report.
func (s *Store) Compact(getQuota func(usedBytes int) int) error {
	firstNeeded, totalBytes := s.findFirstNeededFrame()
	s.enforceQuota(getQuota(totalBytes))
	if err := s.file.Truncate(firstNeeded); err != nil {
		return err
	}
	fileCount, fileBytes := s.file.MeasureFrom(firstNeeded)
	if fileCount > minCompactedFileCount && fileBytes > maxSpaceAmplification*totalBytes {
		if err := s.rewriteOldFrames(firstNeeded); err != nil {
			return err
		}
	}
	return s.file.PrepareSpare()
}

// enforceQuota spares the global log, which this node's own checkpoints release (X4). It counts only the entries after
// the newest checkpoint: a new standby replaces the old one only once the log has continued from its checkpoint.
func (s *Store) enforceQuota(quotaBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quotaBytes = quotaBytes
	sizes, totalBytes := map[*groupLog]int{}, 0
	mayBeFull := s.sumSizes() > 2*quotaBytes
	for group, log := range s.logs {
		if log.isFull = false; mayBeFull && group != clusterid.GlobalGroup && !log.isFenced {
			sizes[log] = log.sumSizesAfter(log.newestCheckpoint)
			totalBytes += sizes[log]
		}
	}
	limitBytes := 2 * quotaBytes
	for _, log := range slices.SortedFunc(maps.Keys(sizes), func(a, b *groupLog) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		if totalBytes <= limitBytes {
			return
		}
		// The remaining logs share one quota.
		log.isFull, totalBytes, limitBytes = true, totalBytes-sizes[log], quotaBytes
	}
}

func (s *Store) findFirstNeededFrame() (sequence uint64, totalBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dropSequence > s.syncedSequence {
		return 0, s.sumSizes() // A crash would restore the dropped log, which needs all its frames.
	}
	sequence = s.syncedSequence + 1
	for _, log := range s.logs {
		if log.stateSequence != 0 {
			sequence = min(sequence, log.stateSequence)
		}
		for i := range log.batches {
			sequence = min(sequence, log.batches[i].frame.Sequence)
		}
	}
	return sequence, s.sumSizes()
}

// rewriteOldFrames queues the retained records of the oldest quarter of the frames from firstNeeded again.
func (s *Store) rewriteOldFrames(firstNeeded uint64) error {
	reader := s.file.NewReader()
	defer reader.Close()
	for _, old := range s.selectOldBatches(firstNeeded) {
		record, err := readBatch(reader, old.batch)
		if err != nil {
			return err
		}
		if !s.requeueBatch(old.log, &record) {
			break
		}
	}
	return nil
}

// selectOldBatches also queues the state records that are as old.
func (s *Store) selectOldBatches(firstNeeded uint64) (selected []pendingBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lastSequence := firstNeeded + (s.syncedSequence+1-firstNeeded)/4
	for _, log := range s.logs {
		if log.stateSequence != 0 && log.stateSequence <= lastSequence {
			s.requestSync(log, Immediate)
		}
		for _, next := range log.batches {
			if next.frame.Sequence <= lastSequence {
				selected = append(selected, pendingBatch{log, next})
			}
		}
	}
	return selected
}

// requeueBatch reports whether the pending frame is still small enough not to delay the closed timestamps in it.
func (s *Store) requeueBatch(log *groupLog, record *entriesRecord) (hasRoom bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isCurrent(log) {
		s.addEntries(log, record)
		s.wakeWriter(Immediate)
	}
	return len(s.pending) < maxRetainedFrameBytes/2
}
