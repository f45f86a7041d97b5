package sql

import (
	"slices"

	"regionsql/internal/sql/sessionlock"
)

// readAheadLocks are the session-level advisory locks that a portal took for rows that the client had not asked
// for. A client cannot know of those of the rows that it never fetches, so they end with the portal.
type readAheadLocks struct {
	holder *sessionlock.Holder
	locks  []readAheadLock
	// rowCount is the length of result.buffered after the last row.
	rowCount int
}

type readAheadLock struct {
	sessionlock.Lock
	rowIndex int
}

// readAllRowsAhead is bufferAllRows for a query that PostgreSQL would run only as far as the client fetches.
func (s *Session) readAllRowsAhead(r *result) error {
	return s.recordReadAheadLocks(r, func() error { return s.bufferAllRows(r) })
}

func (s *Session) recordReadAheadLocks(r *result, bufferRows func() error) error {
	s.readAheadResult = r
	defer func() { s.readAheadResult = nil }()
	err := bufferRows()
	r.readAhead.holder, r.readAhead.rowCount = s.locks, len(r.buffered)
	return err
}

func (s *Session) maybeRecordReadAheadLock(request sessionlock.Request) {
	if r := s.readAheadResult; r != nil && !request.IsTransactional {
		r.readAhead.locks = append(r.readAhead.locks, readAheadLock{request.Lock, len(r.buffered)})
	}
}

func (s *Session) countReadAheadLocks(lock sessionlock.Lock) (count int) {
	for _, p := range s.listPortals() {
		for _, other := range p.result.readAhead.locks {
			if other.Lock == lock {
				count++
			}
		}
	}
	return count
}

// forgetReadAheadLocks follows a release by the client, which may then take the same locks for itself.
func (s *Session) forgetReadAheadLocks(isReleased func(readAheadLock) bool) {
	for _, p := range s.listPortals() {
		p.result.readAhead.locks = slices.DeleteFunc(p.result.readAhead.locks, isReleased)
	}
}

// releaseUnfetched releases the locks of the last unfetchedCount rows.
func (l *readAheadLocks) releaseUnfetched(unfetchedCount int) {
	if unfetchedCount == 0 || len(l.locks) == 0 {
		return
	}
	for _, lock := range l.locks {
		if lock.rowIndex >= l.rowCount-unfetchedCount {
			l.holder.ReleaseSessionLock(lock.Lock)
		}
	}
	l.holder.RevokeUnusedGrants()
}
