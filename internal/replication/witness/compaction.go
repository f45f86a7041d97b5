package witness

import "regionsql/internal/kv"

const (
	// The entries of the oldest files are written again once the files take more than maxSpaceAmplification times
	// the size of all retained entries, and number more than minCompactedFileCount.
	maxSpaceAmplification = 2
	minCompactedFileCount = 4
)

// Compact frees the files that hold only released entries, and enforces the quota. Calls must not overlap.
//
// Above the result of getQuota it only sets LogState.IsOverQuota, so that placement can replace a standby that has stopped.
// Above twice as much it releases the older half of the largest log, which then is not contiguous.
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

// enforceQuota spares the global log, which this node's own checkpoints release (X4).
func (s *Store) enforceQuota(quotaBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quotaBytes = quotaBytes
	var largest *groupLog
	totalBytes := 0
	for group, log := range s.logs {
		if group == kv.GlobalGroup || log.isFenced {
			continue
		}
		if totalBytes += log.sizeBytes; largest == nil || log.sizeBytes > largest.sizeBytes {
			largest = log
		}
	}
	if totalBytes <= 2*quotaBytes {
		return
	}
	index, state := largest.batches[len(largest.batches)/2].lastIndex, &largest.accepted
	for i := range state.ranges {
		state.ranges[i].IsContiguous = state.ranges[i].IsContiguous && state.ranges[i].FirstIndex > index
	}
	state.release(index)
	s.requestSync(largest)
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
			s.requestSync(log)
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
		s.wake.Notify()
	}
	return len(s.pending) < maxRetainedFrameBytes/2
}
