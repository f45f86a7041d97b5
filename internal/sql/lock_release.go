package sql

import (
	"time"

	"regionsql/internal/base/pgerror"
)

const (
	// minReleaseTimeout covers a global commit on a healthy cluster, whatever unavailable_timeout is.
	minReleaseTimeout = 2 * time.Second
	// cancelledReleaseTimeout bounds how long a release delays the error of a cancelled statement.
	cancelledReleaseTimeout = time.Second
)

// WaitForRelease implements sessionlock.Session. On a healthy cluster a released lock is free once the client
// has its response.
func (s *Session) WaitForRelease(done <-chan struct{}, leaseEnd time.Time) {
	if s.isFailingAsUnavailable {
		return
	}
	timeout := time.After(min(max(s.settings.UnavailableTimeout, minReleaseTimeout), time.Until(leaseEnd)))
	for cancelled := s.execution.Ctx.Done(); ; cancelled = nil {
		select {
		case <-done:
			return
		case <-timeout:
			return
		case <-cancelled:
			// After a termination the node may stop, which would end the release.
			if termination := s.GetTermination(); termination == nil {
				timeout = time.After(cancelledReleaseTimeout)
			} else if pgerror.GetCode(termination) == pgerror.RegionUnavailable {
				return // The client must learn of a lost lease before another session gets the lock.
			}
		}
	}
}
