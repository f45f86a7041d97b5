package admission

import "time"

// The backlog of a stall shrinks, and that of an overload grows, or stays once all clients wait. So a backlog is
// sustained once its peak in one backlogInterval has reached minSustainedRatio times that of the interval before. That
// state ends after recoveryTime without a backlog: near saturation half of the passes leave none, but no burst could drain.
const (
	backlogInterval   = 500 * time.Millisecond
	minSustainedRatio = 0.95
	recoveryTime      = time.Second
)

// backlogTracker tells a sustained overload from a burst.
type backlogTracker struct {
	isSustained bool
	// lastBacklogAt is the time of the last pass that left waiters over.
	lastBacklogAt time.Time
	// These describe the current backlog. intervalEnd is zero if there is none.
	intervalEnd                  time.Time
	peakCount, previousPeakCount int
}

// recordPass takes the number of waiters that a pass has left over.
func (b *backlogTracker) recordPass(waiterCount int) {
	now := time.Now()
	if waiterCount == 0 {
		*b = backlogTracker{isSustained: b.isSustained && now.Sub(b.lastBacklogAt) < recoveryTime, lastBacklogAt: b.lastBacklogAt}
		return
	}
	b.lastBacklogAt, b.peakCount = now, max(b.peakCount, waiterCount)
	if !now.Before(b.intervalEnd) {
		if b.previousPeakCount > 0 && float64(b.peakCount) >= minSustainedRatio*float64(b.previousPeakCount) {
			b.isSustained = true
		}
		if !b.intervalEnd.IsZero() {
			b.previousPeakCount, b.peakCount = b.peakCount, 0
		}
		b.intervalEnd = now.Add(backlogInterval)
	}
}

// isCalm reports whether there has been no backlog for long enough to end the overload.
func (b *backlogTracker) isCalm() bool {
	return !b.isSustained && time.Since(b.lastBacklogAt) >= overloadWindow
}
