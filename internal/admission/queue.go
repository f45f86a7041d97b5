package admission

import (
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
	classCount
)

// turns gives reads twice the share of writes, which cost about twice as much.
var turns = [...]Class{Block, Read, Write, Read}

type waiter struct {
	arrival time.Time
	// decided is notified once refusal is final.
	decided *eventloop.Signal
	refusal error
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
}

func (q *fairQueue) push(class Class, now time.Time) *waiter {
	added := &waiter{arrival: now, decided: eventloop.NewSignal()}
	q.waiters[class] = append(q.waiters[class], added)
	q.count++
	return added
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
			q.count--
			return waiters[len(waiters)-1]
		default:
			return q.popOldest(class)
		}
	}
}

// popExpired removes the oldest waiter of all if it arrived before cutoff, and otherwise returns nil.
func (q *fairQueue) popExpired(cutoff time.Time) *waiter {
	oldestClass := classCount
	for class, waiters := range q.waiters {
		if len(waiters) > 0 && waiters[0].arrival.Before(cutoff) {
			oldestClass, cutoff = Class(class), waiters[0].arrival
		}
	}
	if oldestClass == classCount {
		return nil
	}
	return q.popOldest(oldestClass)
}

func (q *fairQueue) popOldest(class Class) *waiter {
	oldest := q.waiters[class][0]
	q.waiters[class] = q.waiters[class][1:]
	q.count--
	return oldest
}
