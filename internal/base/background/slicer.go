package background

import "time"

const (
	// SliceDuration is how long background work keeps a processor.
	SliceDuration = 400 * time.Microsecond
	// MinPause lets the scheduler run out of goroutines. Only then, or every 10 ms, does it poll the network.
	MinPause = 400 * time.Microsecond
)

// Slicer divides the work of one goroutine at a time into slices. The zero value is ready to use.
type Slicer struct{ resumedAt time.Time }

// Yield sleeps for pause if the current slice has lasted SliceDuration, and reports whether it did. The
// caller holds no mutex that a request needs. Work that has fallen behind passes a pause of zero.
func (s *Slicer) Yield(pause time.Duration) bool {
	if s.resumedAt.IsZero() {
		s.resumedAt = time.Now()
	}
	if pause == 0 || time.Since(s.resumedAt) < SliceDuration {
		return false
	}
	time.Sleep(pause)
	s.resumedAt = time.Now()
	return true
}

// CountElapsedSlices returns the number of whole SliceDurations since the last pause, and at least 1.
func (s *Slicer) CountElapsedSlices() int {
	if s.resumedAt.IsZero() {
		return 1
	}
	return max(int(time.Since(s.resumedAt)/SliceDuration), 1)
}

// Schedule spreads an unknown amount of work over a period: its pauses shrink as the period runs out. Work that
// outlasts the period has fallen behind, and gets no pause. The zero value has ended.
type Schedule struct {
	deadline             time.Time
	period, initialPause time.Duration
}

// StartSchedule returns a schedule whose period begins now.
func StartSchedule(period, initialPause time.Duration) Schedule {
	return Schedule{deadline: time.Now().Add(period), period: period, initialPause: initialPause}
}

// GetPause returns the argument of Slicer.Yield at this time.
func (s Schedule) GetPause() time.Duration {
	remaining := time.Until(s.deadline)
	if remaining <= 0 {
		return 0
	}
	return max(s.initialPause*remaining/s.period, MinPause)
}
