package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"regionsql/internal/hlc"
	"regionsql/internal/storage"
)

// pin is a storage snapshot taken when the flush timestamp equalled a long reader's timestamp.
type pin struct {
	snapshot *storage.Snapshot
	// overlays may have chunks in the snapshot.
	overlays       *overlaySet
	referenceCount atomic.Int32
}

func (p *pin) release() {
	if p.referenceCount.Add(-1) == 0 {
		p.snapshot.Close()
	}
}

// pinSet is safe for concurrent use.
type pinSet struct {
	// newest is at or above every pin, which lets reads of the present skip the mutex.
	newest atomic.Int64
	mutex  sync.Mutex
	pins   map[hlc.Timestamp]*pin
}

func (s *pinSet) add(timestamp hlc.Timestamp, snapshot *storage.Snapshot, overlays *overlaySet) {
	added := &pin{snapshot: snapshot, overlays: overlays}
	added.referenceCount.Store(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pins == nil {
		s.pins = map[hlc.Timestamp]*pin{}
	}
	s.pins[timestamp] = added
	s.newest.Store(int64(timestamp))
}

// acquire returns the pin at timestamp, which the caller releases, or nil.
func (s *pinSet) acquire(timestamp hlc.Timestamp) *pin {
	if int64(timestamp) > s.newest.Load() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.pins[timestamp]
	if found != nil {
		found.referenceCount.Add(1)
	}
	return found
}

// retain drops every pin that is not in the sorted timestamps.
func (s *pinSet) retain(timestamps []hlc.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for timestamp, candidate := range s.pins {
		if _, found := slices.BinarySearch(timestamps, timestamp); !found {
			delete(s.pins, timestamp)
			s.newest.CompareAndSwap(int64(timestamp), int64(timestamp-1))
			candidate.release()
		}
	}
}
