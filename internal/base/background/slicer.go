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
