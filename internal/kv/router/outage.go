package router

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
)

// Thousands of statements can wait for a cut-off region. The router polls each cause once for all of them.

// maxOutageWait is how long a statement waits for an outage before it tries again anyway, as its keys may have moved.
const maxOutageWait = time.Second

// OutageKey names the cause of an outage: the voters of Group, or else the frontier of Home.
type OutageKey struct {
	Group clusterid.GroupID
	Home  clusterid.RegionID
}

type outage struct {
	isOngoing func() bool
	ended     chan struct{}
	awaitedAt time.Time
}

// outageSet holds the outages that statements wait for. The zero value is ready for use.
type outageSet struct {
	mutex   sync.Mutex
	outages map[OutageKey]*outage
}

// watchOutage returns a channel that is closed once isOngoing, or that of an earlier call with key, returns false.
func (s *outageSet) watchOutage(key OutageKey, isOngoing func() bool) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watched := s.outages[key]
	if watched == nil {
		if s.outages == nil {
			s.outages = map[OutageKey]*outage{}
		}
		watched = &outage{isOngoing: isOngoing, ended: make(chan struct{})}
		s.outages[key] = watched
	}
	watched.awaitedAt = time.Now()
	return watched.ended
}

func (s *outageSet) pollOutages() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.outages, func(_ OutageKey, polled *outage) bool {
		if time.Since(polled.awaitedAt) <= maxOutageWait && polled.isOngoing() {
			return false
		}
		close(polled.ended)
		return true
	})
}

// AwaitOutage is BackOff for a caller whose next attempt will fail while isOngoing returns true. isOngoing must not
// block, and may be called after AwaitOutage has returned.
func (s *Session) AwaitOutage(ctx context.Context, key OutageKey, isOngoing func() bool) error {
	// As in waitBeforeRetry, the last attempt needs time too.
	timeout := min(maxOutageWait, s.deadline.getRemaining()-2*maxRetryDelay)
	if timeout <= 0 {
		return s.failAsUnavailable(key.Home)
	}
	startedAt := time.Now()
	eventloop.NewSignal().WaitOrCancel(ctx, s.router.outages.watchOutage(key, isOngoing), timeout)
	s.deadline.addWait(time.Since(startedAt))
	return context.Cause(ctx)
}

// areVotersUnreachable reports whether no request can reach a voter of the group id.
func (r *Router) areVotersUnreachable(id clusterid.GroupID) bool {
	view := r.GetTopology()
	group := view.Groups[id]
	return group != nil && len(group.Voters) > 0 && !view.IsFenced(id) &&
		!slices.ContainsFunc(group.Voters, r.Transport.IsReachable)
}

// waitBeforeNextAttempt follows the failed attempt number attempt, from 0, of c.
func (s *Session) waitBeforeNextAttempt(ctx context.Context, c *Call, attempt int) error {
	r, group := s.router, c.Group
	if c.Nearby != nil || !r.IsRemote(c.Home) || !r.areVotersUnreachable(group) {
		return s.waitBeforeRetry(ctx, c.Home, attempt)
	}
	return s.AwaitOutage(ctx, OutageKey{group, c.Home}, func() bool { return r.areVotersUnreachable(group) })
}
