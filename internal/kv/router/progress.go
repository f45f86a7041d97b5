package router

import (
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A gateway cannot tell work from an outage by elapsed time. So time counts against the deadline unless there is evidence
// of progress, which it looks for only once an attempt is late or refused. journal/design/statement-deadline.md has the reasons.

const (
	// A scan is probed after the time until its abandonment divided by probeDelayDivisor, within these limits.
	probeDelayDivisor, minProbeDelay, maxProbeDelay = 8, hedgeDelay / 2, 200 * time.Millisecond
	// maxTransferDuration bounds the refusals that a statement attributes to a transfer of the global leadership.
	maxTransferDuration = 2 * time.Second
)

// attemptProgress is the evidence of progress in the current attempt of a session's calls.
type attemptProgress struct {
	// scanDuration is the time from the attempt's start to the latest confirmation that a replica runs one of its scans.
	scanDuration time.Duration
	// replyBacklog is how long the large replies ahead of the attempt's have waited for the link.
	replyBacklog time.Duration
	// isScanDenied is set if the latest result of a probe was no confirmation.
	isScanDenied bool
	// hasLateProbe is set if a probe has stalled, in which case scanDuration may include a stall of the request.
	hasLateProbe bool
	// probe is nil unless one has been sent and its result has not been taken.
	probe *scanProbe
}

func (p *attemptProgress) getDuration() time.Duration { return p.scanDuration + p.replyBacklog }

type scanProbe struct {
	call   *Call
	sentAt time.Time
	// isAnswered publishes isRunning.
	isAnswered atomic.Bool
	isRunning  bool
}

// shouldProbe reports whether c's attempt is a large scan for which no probe is in flight.
func (s *Session) shouldProbe(c *Call) bool {
	probe := s.progress.probe
	return protocol.IsLargeScan(c.Request) && (probe == nil || probe.call != c) &&
		s.router.GetTopology().IsVersionActive(clusterversion.Version6)
}

func (s *Session) sendProbe(c *Call) {
	probe, responded := &scanProbe{call: c, sentAt: time.Now()}, s.responded
	s.progress.probe = probe
	payload := codec.Append(nil, &protocol.ScanProbe{Timestamp: c.Request.(*protocol.ReadRequest).Timestamp})
	s.router.Transport.Start(c.node, transport.Control, protocol.MethodProbeScan, payload, func(reply []byte, err error) {
		probe.isRunning = err == nil && len(reply) > 0
		probe.isAnswered.Store(true)
		responded.Notify()
	})
}

// collectProbe restarts the timeouts of the attempt that began at startedAt, if a probe has confirmed its scan.
func (s *Session) collectProbe(startedAt time.Time) {
	probe := s.progress.probe
	if probe == nil || !probe.isAnswered.Load() {
		return
	}
	s.progress.probe, s.progress.isScanDenied = nil, !probe.isRunning
	if time.Since(probe.sentAt)-s.router.Transport.RoundTrip(probe.call.node) >= minStallDelay/2 {
		s.progress.hasLateProbe = true
	}
	if elapsed := time.Since(startedAt); probe.isRunning && elapsed < maxThrottleDuration {
		s.progress.scanDuration = elapsed
		if nearby := probe.call.Nearby; nearby != nil {
			if hedgeAt := time.Now().Add(max(elapsed, hedgeDelay)); hedgeAt.After(nearby.hedgeAt) {
				nearby.hedgeAt = hedgeAt
			}
		}
	}
}

// updateReplyBacklog reports whether the backlog of c's node has grown, which postpones the attempt's deadline.
func (s *Session) updateReplyBacklog(c *Call, startedAt time.Time) (hasGrown bool) {
	backlog := s.router.Transport.GetReplyBacklog(c.node, startedAt)
	hasGrown = backlog > s.progress.replyBacklog
	s.progress.replyBacklog = max(s.progress.replyBacklog, backlog)
	return hasGrown
}

// measureTimeWithoutProgress returns the rest of the duration of an attempt of calls that has ended.
func (s *Session) measureTimeWithoutProgress(calls []*Call, startedAt time.Time) time.Duration {
	duration := time.Since(startedAt)
	for i := 0; i < len(calls) && duration >= minStallDelay; i++ {
		s.updateReplyBacklog(calls[i], startedAt)
	}
	return duration - s.progress.getDuration()
}

// isRefusedByTransfer reports whether c's attempt met a planned change of the global leader: a live node has refused it
// while the log is still closed ahead of the present. After a failure the log lags long before a voter refuses.
func (s *Session) isRefusedByTransfer(c *Call) bool {
	if c.Group != clusterid.GlobalGroup || c.IsLocalOnly || c.Nearby != nil {
		return false
	}
	// The successor grants no lock until its clock has passed the timestamps that its predecessor has closed.
	_, isRead := c.Request.(*protocol.ReadRequest)
	isRefused := c.Response.Status == protocol.NotLeader || c.Response.Status == protocol.NotReady && isRead
	return isRefused && s.router.Transport.IsReachable(c.node) && s.router.getGlobalLogLag() <= 0
}
