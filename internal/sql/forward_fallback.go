package sql

import (
	"fmt"
	"slices"
	"sync"
)

// A forwarded write that waits for a lock beyond maxForwardedDuration can fall back to its gateway, where it waits
// without a limit. But there it is a cross-region transaction, which keeps the row locked for half a second. If all
// waiters fell back, they would delay the next ones enough to fall back too. So one statement for each row and
// gateway does, and the others are forwarded again, with their age.

// errLockWaitInterrupted declines a forwarded statement that was waiting for a lock at its timeout.
var errLockWaitInterrupted = fmt.Errorf("a lock wait was interrupted: %w", errNotForwardable)

// fallbackQueues lists, by the first key of their statements, the sessions that have got errLockWaitInterrupted.
// The zero value is ready for use.
type fallbackQueues struct {
	mutex    sync.Mutex
	sessions map[string][]*Session
}

// tryFallBack reports whether the running statement is the first in the queue of key, which it joins if necessary.
func (s *Session) tryFallBack(key []byte) bool {
	queues := &s.engine.fallbackQueues
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	if s.fallbackKey == "" {
		if queues.sessions == nil {
			queues.sessions = map[string][]*Session{}
		}
		s.fallbackKey = string(key)
		queues.sessions[s.fallbackKey] = append(queues.sessions[s.fallbackKey], s)
	}
	return queues.sessions[s.fallbackKey][0] == s
}

// leaveFallbackQueue follows each statement.
func (s *Session) leaveFallbackQueue() {
	if s.fallbackKey == "" {
		return
	}
	queues, key := &s.engine.fallbackQueues, s.fallbackKey
	s.fallbackKey = ""
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	queues.sessions[key] = slices.DeleteFunc(queues.sessions[key], func(other *Session) bool { return other == s })
	if len(queues.sessions[key]) == 0 {
		delete(queues.sessions, key)
	}
}
