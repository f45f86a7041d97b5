package lock

import (
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
)

// A row serves its exact locks one after another. If more arrive than it serves, its queue is overloaded and stops
// growing. A queue that only waits for one long transaction is not, and neither is one of a fixed number of clients.
// journal/bugs/lock-queue-grew-without-limit.md has the alternatives.
const (
	// maxExpectedWait is the time to serve a queue from which it is overloaded.
	maxExpectedWait = 2 * time.Second
	// minOverloadedLength spares the short queues of long transactions.
	minOverloadedLength = 32
	// grantsPerSample is the number of grants from which a queue's grantInterval is computed.
	grantsPerSample = 8
	// lengthSlackDivisor leaves room for the clients whose next request arrives before the release of their last lock.
	lengthSlackDivisor = 8
)

// queueLoad measures how fast a queue serves its exact requests, for as long as it is contended.
type queueLoad struct {
	// grantInterval is the mean of the latest complete sample without its longest interval, or zero.
	grantInterval time.Duration
	// peakLength is the highest number of exact waiters while the queue was not overloaded.
	peakLength int

	// These describe the current sample.
	startedAt, lastGrantAt hlc.Timestamp
	longestInterval        time.Duration
	grantCount             int
}

func (l *queueLoad) recordGrant(now hlc.Timestamp) {
	l.longestInterval, l.lastGrantAt = max(l.longestInterval, now.Sub(l.lastGrantAt)), now
	if l.grantCount++; l.grantCount == grantsPerSample {
		l.grantInterval = (now.Sub(l.startedAt) - l.longestInterval) / (grantsPerSample - 1)
		l.startedAt, l.longestInterval, l.grantCount = now, 0, 0
	}
}

// admitWaiter reports whether a new exact waiter may join length others.
func (l *queueLoad) admitWaiter(length int) bool {
	if time.Duration(length)*l.grantInterval <= maxExpectedWait {
		l.peakLength = max(l.peakLength, length+1)
		return true
	}
	return length < max(minOverloadedLength, l.peakLength+l.peakLength/lengthSlackDivisor)
}

// admitFirstWait reports whether waiter, whose request is set, may begin to wait in q. Only a client's read of a table's
// row can be refused, unless it is an upgrade or belongs to a retry.
func (q *queue) admitFirstWait(waiter *Waiter) bool {
	if q.load == nil || waiter.mode.isEscrow() || q.load.admitWaiter(q.exactCount) {
		return true
	}
	options := &waiter.owner.LockOptions
	return !waiter.IsRead || waiter.tier == tierUpgrade || options.FirstStart != 0 || options.ProcessID == 0 ||
		kvkey.GetIndexID(q.row.key).IsInternal()
}
