package admission

import "time"

// The backlog of a stall shrinks, and that of an overload grows, or stays once all clients wait. So a backlog is
// sustained if it has grown by minBacklogGrowth between two checks, or at check maxBacklogCheckCount. That state
// ends after recoveryTime without a backlog: near saturation half of the passes leave none, but no burst could drain.
const (
	backlogCheckInterval = 500 * time.Millisecond
	minBacklogGrowth     = 1.25
	maxBacklogCheckCount = 4
	recoveryTime         = time.Second
)

// backlogTracker tells a sustained overload from a burst.
type backlogTracker struct {
	isSustained bool
	// lastBacklogAt is the time of the last pass that left waiters over.
	lastBacklogAt time.Time
	// These describe the current backlog. nextCheckAt is zero if there is none.
	nextCheckAt                    time.Time
	checkCount, checkedWaiterCount int
}

// recordPass takes the number of waiters that a pass has left over.
func (b *backlogTracker) recordPass(waiterCount int) {
	now := time.Now()
	if waiterCount == 0 {
		*b = backlogTracker{isSustained: b.isSustained && now.Sub(b.lastBacklogAt) < recoveryTime, lastBacklogAt: b.lastBacklogAt}
		return
	}
	b.lastBacklogAt = now
	if b.nextCheckAt.IsZero() {
		b.nextCheckAt = now.Add(backlogCheckInterval)
	} else if !now.Before(b.nextCheckAt) {
		hasGrown := b.checkCount > 0 && float64(waiterCount) >= minBacklogGrowth*float64(b.checkedWaiterCount)
		b.nextCheckAt, b.checkCount, b.checkedWaiterCount = now.Add(backlogCheckInterval), b.checkCount+1, waiterCount
		b.isSustained = b.isSustained || hasGrown || b.checkCount >= maxBacklogCheckCount
	}
}

// isCalm reports whether there has been no backlog for long enough to end the overload.
func (b *backlogTracker) isCalm() bool {
	return !b.isSustained && time.Since(b.lastBacklogAt) >= overloadWindow
}
