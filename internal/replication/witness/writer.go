package witness

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
)

// maxRetainedFrameBytes bounds the buffers that are reused.
const maxRetainedFrameBytes = 4 << 20

// writer collects the records that arrive during one sync into the next frame. Its fields are guarded by Store.mu.
type writer struct {
	// pending holds the records of frame pendingSequence, except for the states of dirtyLogs.
	pending         []byte
	pendingBatches  []pendingBatch
	dirtyLogs       []*groupLog
	waiters         []chan struct{}
	pendingSequence uint64
	syncedSequence  uint64
	// dropSequence is the frame that holds the last Drop.
	dropSequence  uint64
	syncStartedAt time.Time // zero between syncs
	// urgency is the highest that was requested for the pending frame. A paced one waits until pacedSyncAt.
	urgency     Urgency
	pacedSyncAt time.Time
	isStopped   bool
	statistics  Statistics
}

// Statistics counts the work since Open.
type Statistics struct{ SyncCount, WrittenBytes uint64 }

type pendingBatch struct {
	log *groupLog
	batch
}

type pendingState struct {
	log *groupLog
	stateRecord
	isReportDue bool
}

// frame is the content of one sync.
type frame struct {
	payload  []byte
	batches  []pendingBatch
	states   []pendingState
	waiters  []chan struct{}
	progress []Progress
}

// markDirty adds the state of log to the next frame, whenever that is written.
func (s *Store) markDirty(log *groupLog) {
	if !log.isDirty {
		log.isDirty, s.dirtyLogs = true, append(s.dirtyLogs, log)
	}
}

// scheduleReport has the progress of log reported after the next frame, whenever that is written.
func (s *Store) scheduleReport(log *groupLog) {
	s.markDirty(log)
	log.isReportDue = true
}

// requestSync has the next frame written, and the progress of log reported.
func (s *Store) requestSync(log *groupLog, urgency Urgency) {
	s.scheduleReport(log)
	s.wakeWriter(urgency)
}

func (s *Store) wakeWriter(urgency Urgency) {
	if urgency < s.urgency {
		s.urgency = urgency
		s.wake.Notify()
	}
}

// getSyncDelay returns the time until the pending frame is due.
func (s *Store) getSyncDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.urgency == Immediate || s.isStopped:
		return 0
	case s.urgency == Paced:
		return time.Until(s.pacedSyncAt)
	}
	return eventloop.NoTimeout
}

func (s *Store) addEntries(log *groupLog, record *entriesRecord) {
	offset := len(s.pending) + 1
	s.pending = codec.Append(append(s.pending, kindEntries), record)
	s.pendingBatches = append(s.pendingBatches, pendingBatch{
		log, batch{lastIndex: record.getLastIndex(), offset: uint32(offset), size: uint32(len(s.pending) - offset)},
	})
	s.markDirty(log)
}

// isCurrent reports whether log has not been dropped.
func (s *Store) isCurrent(log *groupLog) bool { return s.logs[log.accepted.group] == log }

// StartSync returns a channel that is closed once every earlier change is durable, unless the writer stops first.
func (s *Store) StartSync() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	done := make(chan struct{})
	s.waiters = append(s.waiters, done)
	s.wakeWriter(Immediate)
	return done
}

// Stop makes RunWriter return, without syncing the pending records.
func (s *Store) Stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isStopped = true
	s.wake.Notify()
}

// MeasureStall returns the duration of the sync in progress, or zero.
func (s *Store) MeasureStall() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.syncStartedAt.IsZero() {
		return 0
	}
	return time.Since(s.syncStartedAt)
}

// GetSyncedSequence returns the number of the last synced frame.
func (s *Store) GetSyncedSequence() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.syncedSequence
}

// GetStatistics returns the current counters.
func (s *Store) GetStatistics() Statistics {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.statistics
}

// RunWriter syncs the accepted changes until Stop or an error of the disk.
func (s *Store) RunWriter() error {
	var f frame
	for {
		for delay := s.getSyncDelay(); delay > 0; delay = s.getSyncDelay() {
			s.wake.Wait(delay)
		}
		eventloop.YieldOutsideLoop()
		hasWork, isStopped := s.takeFrame(&f)
		if isStopped {
			return nil
		}
		if !hasWork {
			continue
		}
		if err := s.file.Append(f.payload); err != nil {
			return err
		}
		if s.options.RecordSequence != nil {
			s.options.RecordSequence(s.file.GetLastSequence())
		}
		if s.finishFrame(&f); len(f.progress) > 0 {
			s.options.OnSync(f.progress)
		}
	}
}

// takeFrame exchanges the buffers of f with the pending ones.
func (s *Store) takeFrame(f *frame) (hasWork, isStopped bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.states, s.urgency = f.states[:0], Deferred
	for _, log := range s.dirtyLogs {
		if s.isCurrent(log) {
			log.isDirty, log.isSyncing = false, true
			s.pending = codec.Append(append(s.pending, kindState), &log.accepted)
			f.states = append(f.states, pendingState{log, log.accepted.clone(), log.isReportDue})
			log.hasDeferredUpdate = log.hasDeferredUpdate && !log.isReportDue
			log.isReportDue = false
		}
	}
	s.dirtyLogs = s.dirtyLogs[:0]
	if s.isStopped || len(s.pending) == 0 && len(s.waiters) == 0 {
		return false, s.isStopped
	}
	f.payload, s.pending = s.pending, f.payload[:0]
	f.batches, s.pendingBatches = s.pendingBatches, f.batches[:0]
	f.waiters, s.waiters = s.waiters, nil
	s.pendingSequence++
	s.syncStartedAt = time.Now()
	s.pacedSyncAt = s.syncStartedAt.Add(PacedSyncInterval)
	return true, false
}

// finishFrame publishes the synced frame f, and fills f.progress.
func (s *Store) finishFrame(f *frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.progress = f.progress[:0]; s.isStopped {
		return
	}
	position := s.file.GetLastPosition()
	s.syncedSequence, s.syncStartedAt = position.Sequence, time.Time{}
	s.statistics.SyncCount++
	s.statistics.WrittenBytes += uint64(len(f.payload))
	for _, written := range f.batches {
		written.frame = position
		written.log.putBatch(written.batch)
	}
	for _, written := range f.states {
		log := written.log
		log.synced, log.stateSequence, log.isSyncing = written.stateRecord, position.Sequence, false
		if log.dropReleasedBatches(); written.isReportDue && s.isCurrent(log) {
			f.progress = append(f.progress, log.synced.getProgress())
		}
	}
	for _, waiter := range f.waiters {
		close(waiter)
	}
	if cap(f.payload) > maxRetainedFrameBytes {
		f.payload = nil
	}
}
