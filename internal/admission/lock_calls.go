package admission

import "time"

// A gateway does not learn that a call waits for a lock until its response. It infers that instead. A destination that is
// only backlogged keeps ending its older calls. If it answers probes in time and ends none of those, they are no load,
// and leave the window. journal/bugs/lock-waiters-filled-windows.md has the alternatives.

// LockGeneration identifies the calls that may wait for a lock and began in the same interval. Zero stands for any other call.
type LockGeneration uint64

// lockCallTracker counts the calls of the current generation, and the older ones that have not expired.
type lockCallTracker struct {
	rotationCount            uint64
	rotatedAt                time.Time
	lastExpired              LockGeneration
	currentCount, olderCount int
	// hasOlderCallEnded covers the time since rotatedAt.
	hasOlderCallEnded bool
	roundTrip         time.Duration
	// lifetime is the least duration of a call that has expired in the latest rotation.
	lifetime time.Duration
}

func (l *lockCallTracker) getGeneration() LockGeneration { return LockGeneration(l.rotationCount + 1) }

// removeCall reports whether a call of generation has expired.
func (l *lockCallTracker) removeCall(generation LockGeneration) (isExpired bool) {
	switch {
	case generation == 0:
	case generation == l.getGeneration():
		l.currentCount--
	case generation > l.lastExpired:
		l.olderCount--
		l.hasOlderCallEnded = true
	default:
		return true
	}
	return false
}

// maybeRotate follows the endTick of w, and returns the number of calls that expire.
func (l *lockCallTracker) maybeRotate(w *window) (expiredCount int) {
	now, lifetime := w.startedAt, l.roundTrip+toleratedNearbyDelay+max(w.fastest.delay, w.service.delay, w.log.delay)
	if !w.fastest.sampledAt.Equal(now) || w.fastest.lateTickCount > 0 || now.Sub(l.rotatedAt) < lifetime {
		return 0
	}
	if !l.hasOlderCallEnded {
		expiredCount, l.olderCount, l.lastExpired, l.lifetime = l.olderCount, 0, l.getGeneration()-1, lifetime
	}
	l.olderCount, l.currentCount, l.hasOlderCallEnded = l.olderCount+l.currentCount, 0, false
	l.rotationCount, l.rotatedAt = l.rotationCount+1, now
	return expiredCount
}

// ExpectLockWait follows the BeginCall of a call that may wait for a lock. The result belongs in its CallResult.
func (d *Destination) ExpectLockWait(roundTrip time.Duration) LockGeneration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lockCalls.currentCount++
	d.lockCalls.roundTrip = roundTrip
	return d.lockCalls.getGeneration()
}
