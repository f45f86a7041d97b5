package admission

import (
	"hash/maphash"
	"slices"
	"time"

	"regionsql/internal/base/eventloop"
)

// Class is a kind of transaction. Each has a share of the admissions, so none starves another, and
// the others get what it does not use.
type Class int

const (
	// Block is a transaction whose BEGIN has been accepted.
	Block Class = iota
	// Write is an implicit transaction that writes.
	Write
	// Read is an implicit transaction that starts with a query.
	Read
	// hotRow replaces the class of a transaction whose row already has minHotRowWaiterCount waiters.
	hotRow
	classCount
)

// turns gives reads twice the share of writes, which cost about twice as much.
var turns = [...]Class{Block, Read, Write, Read, hotRow}

const (
	minHotRowWaiterCount = 4

	// Waiters are admitted in order and refused after burstTimeout, which lets the backlog of a stall drain. A sustained
	// backlog will not be served, so sustainedTimeout applies to it, and its newest waiters go first.
	burstTimeout     = 400 * time.Millisecond
	sustainedTimeout = 50 * time.Millisecond

	// A waiter that is not yet refused costs nothing, so beyond refusalsPerAdmission they wait until maxSustainedTimeout.
	refusalsPerAdmission = 1
	maxSustainedTimeout  = 200 * time.Millisecond

	// A refusal costs a fifth of a short transaction, so prompt refusals of a large excess would leave none for admitted
	// work. While the gateway's processors have a queue, each admission allows maxRefusalsPerAdmission, and only
	// refusalsPerAdmission once waits exceed lateRefusalTime. Other waiters stay until maxPostponedTimeout.
	maxRefusalsPerAdmission = 2
	lateRefusalTime         = 2 * burstTimeout
	maxPostponedTimeout     = 3 * time.Second
)

var keySeed = maphash.MakeSeed()

type waiter struct {
	arrival time.Time
	// keyHash is 0 for a waiter without a key.
	keyHash uint64
	// decided is notified once refusal is final.
	decided *eventloop.Signal
	refusal error
	// reservation is used if a Destination admits the waiter.
	reservation reservation
}

func (w *waiter) decide(refusal error) {
	w.refusal = refusal
	w.decided.Notify()
}

// fairQueue holds the waiters of each class in order of arrival.
type fairQueue struct {
	waiters   [classCount][]*waiter
	count     int
	turnIndex int
	// refusalCredit is the unused part of maxRefusalsPerAdmission.
	refusalCredit int
	// countsByKey counts the waiters by the hash of their key.
	countsByKey map[uint64]int
}

// push adds a waiter for key, which may be nil.
func (q *fairQueue) push(class Class, arrival time.Time, key []byte) *waiter {
	added := &waiter{arrival: arrival, decided: eventloop.NewSignal()}
	if key != nil {
		if q.countsByKey == nil {
			q.countsByKey = map[uint64]int{}
		}
		added.keyHash = maphash.Bytes(keySeed, key) | 1
		if q.countsByKey[added.keyHash]++; q.countsByKey[added.keyHash] > minHotRowWaiterCount {
			class = hotRow
		}
	}
	q.waiters[class] = append(q.waiters[class], added)
	q.count++
	return added
}

// admitWaiters admits up to maxCount waiters, and returns their number. It first calls reserve, unless nil, for each.
func (q *fairQueue) admitWaiters(maxCount int, isSustained bool, reserve func(*reservation)) (count int) {
	var backlogCutoff time.Time
	if isSustained {
		backlogCutoff = time.Now().Add(-sustainedTimeout / 2)
	}
	for ; count < maxCount && q.count > 0; count++ {
		admitted := q.popNext(backlogCutoff)
		if reserve != nil {
			reserve(&admitted.reservation)
		}
		admitted.decide(nil)
	}
	q.refusalCredit += count * maxRefusalsPerAdmission
	return count
}

// refuseWaiters refuses those that have waited too long. Up to maxEarlyCount of them have the short timeout of a sustained
// backlog. While there are waiters for hot rows, only those have it.
func (q *fairQueue) refuseWaiters(maxEarlyCount int, isSustained, isGatewayBusy bool, refusal error) {
	now, hasHotRows, maxTimeout := time.Now(), len(q.waiters[hotRow]) > 0, burstTimeout
	if isSustained {
		maxTimeout = maxSustainedTimeout
	} else {
		maxEarlyCount = 0
	}
	q.refusalCredit = min(q.refusalCredit, q.count)
	for count := 0; q.count > 0; count++ {
		class, arrival := q.findOldest()
		if isGatewayBusy && q.refusalCredit == 0 && now.Sub(arrival) <= maxPostponedTimeout {
			return
		}
		if now.Sub(arrival) <= maxTimeout {
			if hot := q.waiters[hotRow]; len(hot) > 0 {
				class, arrival = hotRow, hot[0].arrival
			}
			if count >= maxEarlyCount || now.Sub(arrival) <= sustainedTimeout || hasHotRows && class != hotRow {
				return
			}
		}
		q.popOldest(class).decide(refusal)
		cost := 1
		if now.Sub(arrival) > lateRefusalTime {
			cost = maxRefusalsPerAdmission / refusalsPerAdmission
		}
		q.refusalCredit = max(q.refusalCredit-cost, 0)
	}
}

// popNext removes the oldest waiter of the next class that has one. If that arrived before
// backlogCutoff it removes the newest instead, so that those who are served are served quickly.
// The queue must not be empty.
func (q *fairQueue) popNext(backlogCutoff time.Time) *waiter {
	for {
		q.turnIndex = (q.turnIndex + 1) % len(turns)
		class := turns[q.turnIndex]
		switch waiters := q.waiters[class]; {
		case len(waiters) == 0:
		case waiters[0].arrival.Before(backlogCutoff):
			q.waiters[class] = waiters[:len(waiters)-1]
			return q.uncount(waiters[len(waiters)-1])
		default:
			return q.popOldest(class)
		}
	}
}

// findOldest returns the class and the arrival of the oldest waiter, if there is one.
func (q *fairQueue) findOldest() (oldestClass Class, arrival time.Time) {
	for class, waiters := range q.waiters {
		if len(waiters) > 0 && (arrival.IsZero() || waiters[0].arrival.Before(arrival)) {
			oldestClass, arrival = Class(class), waiters[0].arrival
		}
	}
	return oldestClass, arrival
}

func (q *fairQueue) popOldest(class Class) *waiter {
	oldest := q.waiters[class][0]
	q.waiters[class] = q.waiters[class][1:]
	return q.uncount(oldest)
}

// remove does nothing if cancelled has already been admitted or refused.
func (q *fairQueue) remove(cancelled *waiter) {
	for class, waiters := range q.waiters {
		if index := slices.Index(waiters, cancelled); index >= 0 {
			q.waiters[class] = slices.Delete(waiters, index, index+1)
			q.uncount(cancelled)
		}
	}
}

func (q *fairQueue) uncount(removed *waiter) *waiter {
	q.count--
	if removed.keyHash != 0 {
		if q.countsByKey[removed.keyHash]--; q.countsByKey[removed.keyHash] == 0 {
			delete(q.countsByKey, removed.keyHash)
		}
	}
	return removed
}
