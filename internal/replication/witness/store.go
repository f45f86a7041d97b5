// Package witness stores the committed entries and closed timestamps of many groups in one write-ahead log, so that
// they share each sync. It keeps only an index in memory, and knows neither the network nor the entries' meaning.
//
// A group's log is a list of ranges. An entry is first accepted, then synced, and finally released.
//
//   - Describe, Read and Options.OnSync expose only what is synced.
//   - An entry is released only once every standby's durable checkpoint covers it.
//   - A closed timestamp is reported only for a contiguous range, which a recovery can replay from a checkpoint.
//
// For example, a witness has [1, 40] when it stops, and its source has only [61, 90] when it returns. It then keeps
// both ranges and reports nothing. When the only standby's checkpoint reaches 70, it keeps [71, 90] and reports again.
package witness

import (
	"errors"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
)

// maxUnsyncedBytes is the size of the pending frame from which Append refuses entries.
const maxUnsyncedBytes = 64 << 20

// Options holds the dependencies of a Store.
type Options struct {
	Log wal.Options
	// OnSync is called by RunWriter after each sync, without any lock. It must not retain its argument.
	OnSync func([]Progress)
	// RecordSequence, unless nil, receives the number of each synced frame before anything exposes its content.
	RecordSequence func(uint64)
}

// Store holds the witnessed logs of one node. Only RunWriter, Read and Compact wait for the disk.
type Store struct {
	options Options
	file    *wal.Log
	wake    *eventloop.Signal

	mu         sync.Mutex
	logs       map[clusterid.GroupID]*groupLog
	quotaBytes int // zero until the first Compact
	writer
}

// Open recovers the store. It returns an error that wraps wal.ErrCorrupt if synced records are damaged or missing.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, wake: eventloop.NewSignal(), logs: map[clusterid.GroupID]*groupLog{}}
	s.urgency = Deferred
	replay := storeReplay{s, map[batchEnd]uint64{}}
	var err error
	if s.file, err = wal.Open(options.Log, replay.replayFrame); err != nil {
		return nil, err
	}
	if err := replay.finishReplay(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.syncedSequence = s.file.GetLastSequence()
	s.pendingSequence = s.syncedSequence + 1
	return s, nil
}

// Close releases the files, once RunWriter and Compact have returned.
func (s *Store) Close() error { return s.file.Close() }

func (s *Store) getOrCreateLog(group clusterid.GroupID) *groupLog {
	log := s.logs[group]
	if log == nil {
		log = &groupLog{accepted: stateRecord{group: group}}
		s.logs[group] = log
	}
	return log
}

// Update extends a log.
type Update struct {
	// Entries follow PreviousIndex. Those that the log has had are skipped. After a gap they start a new range.
	PreviousIndex uint64
	Entries       [][]byte
	// Closed, unless zero, must be valid for the end of the log after Entries.
	Closed     hlc.Timestamp
	LeaderTerm uint64
	// CommittedTerm is the term of some committed entry, or zero.
	CommittedTerm uint64
	Urgency       Urgency
}

// Urgency says when an update is synced and reported at the latest.
type Urgency uint8

const (
	// Immediate starts a sync at once.
	Immediate Urgency = iota
	// Paced starts one PacedSyncInterval after the start of the previous one, so that many logs share it.
	Paced
	// Deferred waits for ScheduleDeferredReports.
	Deferred
)

// PacedSyncInterval bounds the rate of a node's syncs and reports, however many logs it holds.
const PacedSyncInterval = 10 * time.Millisecond

// Append queues update for the next sync. It reports false if the log is fenced or full, or the disk is too far behind.
func (s *Store) Append(group clusterid.GroupID, update Update) (isAccepted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.getOrCreateLog(group)
	if log.isFenced || log.isFull || len(s.pending) >= maxUnsyncedBytes {
		return false
	}
	state := &log.accepted
	if len(state.ranges) == 0 || update.PreviousIndex > getLastRange(state.ranges).LastIndex {
		state.ranges = append(state.ranges, Range{
			FirstIndex: update.PreviousIndex + 1, LastIndex: update.PreviousIndex, IsContiguous: update.PreviousIndex == 0,
		})
		s.markDirty(log)
	}
	last := &state.ranges[len(state.ranges)-1]
	if knownCount := last.LastIndex - update.PreviousIndex; knownCount < uint64(len(update.Entries)) {
		record := entriesRecord{group, last.LastIndex, update.Entries[knownCount:], max(last.Closed, update.Closed)}
		last.LastIndex = record.getLastIndex()
		s.addEntries(log, &record)
	}
	if update.Closed > last.Closed || update.LeaderTerm > state.leaderTerm {
		last.Closed, state.leaderTerm = max(last.Closed, update.Closed), max(state.leaderTerm, update.LeaderTerm)
		s.markDirty(log)
	}
	state.committedTerm = max(state.committedTerm, update.CommittedTerm)
	switch {
	case !log.isDirty:
	case update.Urgency == Deferred:
		log.hasDeferredUpdate = true
	default:
		s.requestSync(log, update.Urgency)
	}
	return true
}

// ScheduleDeferredReports makes the next sync report the deferred updates. It starts a sync only for those that the
// previous call has scheduled, since a node that receives the global log syncs often enough.
func (s *Store) ScheduleDeferredReports() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, log := range s.logs {
		if log.isReportDue {
			s.requestSync(log, Paced)
		} else if log.hasDeferredUpdate {
			s.scheduleReport(log)
		}
	}
}

// GetAcceptedRange returns the last range of group, including what is not yet synced, or the zero value.
func (s *Store) GetAcceptedRange(group clusterid.GroupID) Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	if log := s.logs[group]; log != nil {
		return getLastRange(log.accepted.ranges)
	}
	return Range{}
}

// IsFull returns LogState.IsFull of group.
func (s *Store) IsFull(group clusterid.GroupID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.logs[group]
	return log != nil && log.isFull
}

// GetProgress returns the synced end of the log of group.
func (s *Store) GetProgress(group clusterid.GroupID) Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	if log := s.logs[group]; log != nil {
		return log.synced.getProgress()
	}
	return Progress{}
}

// SetCheckpoints takes the durable checkpoint index of every standby of group, with zero for an unknown one. It
// releases the entries that all of them cover, and marks the ranges that continue one as contiguous.
func (s *Store) SetCheckpoints(group clusterid.GroupID, indexes ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.logs[group]
	if log == nil || log.isFenced || len(log.accepted.ranges) == 0 || len(indexes) == 0 {
		return
	}
	log.newestCheckpoint = slices.Max(indexes)
	for _, index := range indexes {
		for i := range log.accepted.ranges {
			if r := &log.accepted.ranges[i]; !r.IsContiguous && r.FirstIndex <= index+1 && index <= r.LastIndex {
				r.IsContiguous = true
				s.requestSync(log, Immediate)
			}
		}
	}
	if log.accepted.release(slices.Min(indexes)) {
		s.markDirty(log)
	}
}

// Fence makes the log of group immutable until Drop or a restart.
func (s *Store) Fence(group clusterid.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.getOrCreateLog(group).isFenced = true
	s.wakeWriter(Immediate)
}

// Drop deletes the log of group, durably with the next sync.
func (s *Store) Drop(group clusterid.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.logs[group] != nil {
		delete(s.logs, group)
		s.pending = codec.Append(append(s.pending, kindState), &stateRecord{group: group})
		s.dropSequence = s.pendingSequence
		s.wakeWriter(Immediate)
	}
}

// Describe returns the state of every log.
func (s *Store) Describe() map[clusterid.GroupID]LogState {
	s.mu.Lock()
	defer s.mu.Unlock()
	totalBytes := s.sumSizes()
	states := make(map[clusterid.GroupID]LogState, len(s.logs))
	for group, log := range s.logs {
		states[group] = LogState{
			Ranges: log.synced.clone().ranges, LeaderTerm: log.synced.leaderTerm, SizeBytes: log.sizeBytes,
			IsFenced:    log.isFenced && !log.isDirty && !log.isSyncing,
			IsFull:      log.isFull,
			IsOverQuota: s.quotaBytes > 0 && totalBytes > s.quotaBytes && log.sizeBytes >= totalBytes/len(s.logs),
		}
	}
	return states
}

func (s *Store) sumSizes() (totalBytes int) {
	for _, log := range s.logs {
		totalBytes += log.sizeBytes
	}
	return totalBytes
}
