package mvcc

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"regionsql/internal/hlc"
	"regionsql/internal/storage"
)

// maxRetainedPinsPerSweep bounds the pins that one call of retain examines without dropping them.
const maxRetainedPinsPerSweep = 256

// pin is a storage snapshot that has the rows at the timestamps of long readers. No row changes between those.
type pin struct {
	// timestamps is sorted and not empty.
	timestamps []hlc.Timestamp
	snapshot   *storage.Snapshot
	// overlays may have chunks in the snapshot.
	overlays       *overlaySet
	referenceCount atomic.Int32
}

func (p *pin) getLastTimestamp() hlc.Timestamp { return p.timestamps[len(p.timestamps)-1] }

func (p *pin) release() {
	if p.referenceCount.Add(-1) == 0 {
		p.snapshot.Close()
	}
}

// pinSet is safe for concurrent use.
type pinSet struct {
	// newest is the highest timestamp of a pin, or zero, which lets reads of the present skip the mutex.
	newest atomic.Int64
	mutex  sync.Mutex
	// pins is sorted by timestamp.
	pins []*pin
	// sweepIndex is the index in pins at which the next retain starts.
	sweepIndex int
}

// add takes a pin whose timestamps are above newest.
func (s *pinSet) add(added *pin) {
	added.referenceCount.Store(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pins = append(s.pins, added)
	s.newest.Store(int64(added.getLastTimestamp()))
}

// acquire returns the pin at timestamp, which the caller releases, or nil.
func (s *pinSet) acquire(timestamp hlc.Timestamp) *pin {
	if int64(timestamp) > s.newest.Load() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.pins), func(i int) bool { return s.pins[i].getLastTimestamp() >= timestamp })
	if index == len(s.pins) {
		return nil
	}
	found := s.pins[index]
	if _, isPinned := slices.BinarySearch(found.timestamps, timestamp); !isPinned {
		return nil
	}
	found.referenceCount.Add(1)
	return found
}

// retain drops pins that cover none of the sorted timestamps. It stops after maxRetainedPinsPerSweep others, and the
// next call continues there. Without timestamps it drops all.
func (s *pinSet) retain(timestamps []hlc.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(timestamps) == 0 {
		s.sweepIndex = 0
	}
	retainedEnd, end := s.sweepIndex, s.sweepIndex
	for ; end < len(s.pins) && retainedEnd-s.sweepIndex < maxRetainedPinsPerSweep; end++ {
		candidate := s.pins[end]
		if len(selectTimestamps(timestamps, candidate.timestamps[0], candidate.getLastTimestamp())) > 0 {
			s.pins[retainedEnd] = candidate
			retainedEnd++
		} else {
			candidate.release()
		}
	}
	if s.pins, s.sweepIndex = slices.Delete(s.pins, retainedEnd, end), retainedEnd; s.sweepIndex == len(s.pins) {
		s.sweepIndex = 0
	}
	if len(s.pins) == 0 {
		s.pins = nil
		s.newest.Store(0)
	} else {
		s.newest.Store(int64(s.pins[len(s.pins)-1].getLastTimestamp()))
	}
}

// selectTimestamps returns the part of the sorted timestamps that lies in [first, last].
func selectTimestamps(timestamps []hlc.Timestamp, first, last hlc.Timestamp) []hlc.Timestamp {
	start, _ := slices.BinarySearch(timestamps, first)
	rest := timestamps[start:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i] > last })]
}

// addPins pins those of the sorted timestamps that lie in [t.flushed, last]. No row changes in (t.flushed, last].
func (t *Table) addPins(timestamps []hlc.Timestamp, last hlc.Timestamp) {
	timestamps = selectTimestamps(timestamps, max(t.flushed, hlc.Timestamp(t.pins.newest.Load())+1), last)
	if len(timestamps) == 0 {
		return
	}
	overlays := t.publishedOverlays.Load().remove(func(o *overlay) bool { return o.timestamp > t.flushed })
	t.pins.add(&pin{timestamps: slices.Clone(timestamps), snapshot: t.store.NewSnapshot(), overlays: overlays})
	// A read that fetched before the pin existed must fetch again before the next step raises a threshold above it.
	t.epoch.Add(1)
}
