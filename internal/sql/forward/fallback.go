package forward

import (
	"fmt"
	"slices"
	"sync"
)

// A forwarded write that waits for a lock beyond maxWriteDuration can fall back to its gateway, where it waits
// without a limit. But there it is a cross-region transaction, which keeps the row locked for half a second. If all
// waiters fell back, they would delay the next ones enough to fall back too. So one statement for each row and
// gateway does, and the others are forwarded again, with their age.

// errLockWaitInterrupted declines a forwarded statement that was waiting for a lock at its timeout.
var errLockWaitInterrupted = fmt.Errorf("a lock wait was interrupted: %w", ErrDeclined)

// fallbackQueues lists, by the first key of their statements, the sessions that have got errLockWaitInterrupted.
// The zero value is ready for use.
type fallbackQueues struct {
	mutex   sync.Mutex
	senders map[string][]*Sender
}

// tryFallBack reports whether the running statement is the first in the queue of key, which it joins if necessary.
func (s *Sender) tryFallBack(key []byte) bool {
	queues := &s.node.fallbackQueues
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	if s.fallbackKey == "" {
		if queues.senders == nil {
			queues.senders = map[string][]*Sender{}
		}
		s.fallbackKey = string(key)
		queues.senders[s.fallbackKey] = append(queues.senders[s.fallbackKey], s)
	}
	return queues.senders[s.fallbackKey][0] == s
}

// EndStatement follows the last attempt of each statement.
func (s *Sender) EndStatement() {
	if s.query.plan, s.query.values = nil, nil; s.fallbackKey != "" {
		s.leaveFallbackQueue()
	}
}

func (s *Sender) leaveFallbackQueue() {
	queues, key := &s.node.fallbackQueues, s.fallbackKey
	s.fallbackKey = ""
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	queues.senders[key] = slices.DeleteFunc(queues.senders[key], func(other *Sender) bool { return other == s })
	if len(queues.senders[key]) == 0 {
		delete(queues.senders, key)
	}
}
