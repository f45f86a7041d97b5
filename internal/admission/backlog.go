package admission

import "time"

// The backlog of a stall shrinks, and that of an overload grows, or stays once all clients wait. So a backlog is
// sustained once its peak in one backlogInterval has reached minSustainedRatio times that of the interval before. That
// state ends after recoveryTime without a backlog or saturation: a saturated node could drain no burst.
const (
	backlogInterval   = 500 * time.Millisecond
	minSustainedRatio = 0.95
	recoveryTime      = time.Second

	// A backlog is also sustained once it has grown in minGrowthCount consecutive overloadWindows, and is about to be refused.
	minGrowthCount = 3
)

// backlogTracker tells a sustained overload from a burst.
type backlogTracker struct {
	isSustained bool
	// lastBacklogAt is the time of the last pass that left waiters over, and lastSaturatedAt that of the last saturated one.
	lastBacklogAt, lastSaturatedAt time.Time
	// These describe the current backlog. intervalEnd is zero if there is none.
	intervalEnd                  time.Time
	peakCount, previousPeakCount int
	// checkedCount is the size of the backlog at checkedAt, and growthCount the number of consecutive checks that found it larger.
	checkedAt                 time.Time
	checkedCount, growthCount int
}

// recordPass takes the waiters that a pass has left over. Near saturation many passes leave none, so with isSaturated
// only a gap of backlogInterval ends a backlog.
func (b *backlogTracker) recordPass(queue *fairQueue, isSaturated bool) {
	now, waiterCount := time.Now(), queue.count
	if now.Sub(b.checkedAt) >= overloadWindow {
		if b.growthCount++; waiterCount <= b.checkedCount {
			b.growthCount = 0
		}
		b.checkedAt, b.checkedCount = now, waiterCount
	}
	if isSaturated {
		b.lastSaturatedAt = now
	}
	if waiterCount == 0 {
		if !isSaturated || now.Sub(b.lastBacklogAt) >= backlogInterval {
			b.intervalEnd, b.peakCount, b.previousPeakCount = time.Time{}, 0, 0
		}
		b.isSustained = b.isSustained && min(now.Sub(b.lastBacklogAt), now.Sub(b.lastSaturatedAt)) < recoveryTime
		return
	}
	b.lastBacklogAt, b.peakCount = now, max(b.peakCount, waiterCount)
	if _, arrival := queue.findOldest(); b.growthCount >= minGrowthCount && now.Sub(arrival) >= burstTimeout/2 {
		b.isSustained = true
	}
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
