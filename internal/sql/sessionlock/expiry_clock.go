package sessionlock

import (
	"sync"
	"time"

	"regionsql/internal/hlc"
)

// maxIgnoredStep is how much of a forward step counts at once. It covers clock skew and drift.
const maxIgnoredStep = time.Second

// expiryClock is the time by which grants expire. A holder relies on its grant by the monotonic clock, so a forward
// step of the cluster's clocks counts only after leaseDuration, when every live holder has renewed.
type expiryClock struct {
	origin time.Time

	mutex sync.Mutex
	// acceptedBase and pendingBase are timestamps of origin. pendingBase is the lowest one since pendingSince.
	acceptedBase, pendingBase hlc.Timestamp
	pendingSince              time.Time
}

func newExpiryClock() *expiryClock {
	now := time.Now()
	base := hlc.Timestamp(now.UnixNano())
	return &expiryClock{origin: now, acceptedBase: base, pendingBase: base, pendingSince: now}
}

// recordRead accounts for a read of the global group at timestamp, which was chosen after start.
func (c *expiryClock) recordRead(start time.Time, timestamp hlc.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := timestamp.Add(-start.Sub(c.origin))
	c.acceptedBase, c.pendingBase = min(c.acceptedBase, base), min(c.pendingBase, base)
	if time.Since(c.pendingSince) >= leaseDuration {
		c.acceptedBase, c.pendingBase, c.pendingSince = c.pendingBase, base, time.Now()
	}
}

// removeRecentSteps returns timestamp without the forward steps that do not count yet.
func (c *expiryClock) removeRecentSteps(timestamp hlc.Timestamp) hlc.Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(timestamp, c.acceptedBase.Add(time.Since(c.origin)+maxIgnoredStep))
}
