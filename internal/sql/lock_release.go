package sql

import (
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/executor"
)

const (
	// minReleaseTimeout covers a global commit on a healthy cluster, whatever unavailable_timeout is.
	minReleaseTimeout = 2 * time.Second
	// cancelledReleaseTimeout bounds how long a release delays the error of a cancelled statement.
	cancelledReleaseTimeout = time.Second
)

// WaitForRelease implements sessionlock.Session. On a healthy cluster a released lock is free once the client
// has its response.
func (l *sessionLocks) WaitForRelease(done <-chan struct{}, leaseEnd time.Time) {
	if !l.skipsReleaseWait {
		waitForRelease(l.executor, done, leaseEnd, l.activity.GetTermination)
	}
}

func waitForRelease(x *executor.Executor, done <-chan struct{}, leaseEnd time.Time, getTermination func() error) {
	timeout := time.After(min(max(x.Settings.UnavailableTimeout, minReleaseTimeout), time.Until(leaseEnd)))
	for cancelled := x.Context.Ctx.Done(); ; cancelled = nil {
		select {
		case <-done:
			return
		case <-timeout:
			return
		case <-cancelled:
			// After a termination the node may stop, which would end the release.
			if termination := getTermination(); termination == nil {
				timeout = time.After(cancelledReleaseTimeout)
			} else if pgerror.GetCode(termination) == pgerror.RegionUnavailable {
				return // The client must learn of a lost lease before another session gets the lock.
			}
		}
	}
}
