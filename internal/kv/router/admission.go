package router

import (
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/kv/protocol"
)

// SetAdmission makes ticket, unless nil, count the calls that follow.
func (s *Session) SetAdmission(ticket *admission.Ticket) { s.admission = ticket }

// GetDestination returns where the next attempt of c goes. Only its Group is set if that is the leader.
func (c *Call) GetDestination() admission.DestinationID {
	switch {
	case c.Follower != 0:
		return admission.DestinationID{Node: c.Follower}
	case c.Nearby != nil:
		return admission.DestinationID{Node: c.Nearby.Nodes[0]}
	}
	return admission.DestinationID{Group: c.Group}
}

// logsEntry reports whether the response to c waits for the group's log.
func (c *Call) logsEntry() bool {
	switch request := c.Request.(type) {
	case *protocol.PrepareRequest:
		return true
	case *protocol.EscrowRequest:
		return request.Attempt != 0
	}
	return false
}

// maybeCountCall precedes an attempt of c. A call counts until its last attempt, so a window outlasts a failover. The
// reads without locks that this node serves are left to the admission for its processors.
func (s *Session) maybeCountCall(c *Call) {
	if !s.countsCalls || c.destination != nil {
		return
	}
	if read, isRead := c.Request.(*protocol.ReadRequest); c.node == s.router.Node && isRead && !read.TakesLocks() {
		return
	}
	if c.destination = s.admission.BeginCall(c.GetDestination(), c.node); s.countedAt.IsZero() {
		s.countedAt = time.Now()
	}
}

// endCountedCalls measures calls together, since they are awaited together.
func (s *Session) endCountedCalls(calls []*Call) {
	if s.countsCalls = false; s.countedAt.IsZero() {
		return
	}
	result := s.measureCalls(calls, time.Since(s.countedAt))
	s.countedAt = time.Time{}
	for _, c := range calls {
		if c.destination != nil {
			result.IsDistant = s.router.Transport.RoundTrip(c.node) >= minDuplicatedRoundTrip
			c.destination.EndCall(result)
			c.destination = nil
		}
	}
}

func (s *Session) measureCalls(calls []*Call, duration time.Duration) admission.CallResult {
	result := admission.CallResult{Duration: duration, Delay: duration, Kind: admission.ServiceDelay}
	for _, c := range calls {
		response := c.Response
		if response == nil || response.Status.IsTransient() || c.slot != &c.firstSlot || response.CountBytes() > maxLookupBytes {
			return admission.CallResult{Duration: duration}
		}
		wait := response.LockWait + response.LagWait
		result.Delay = min(result.Delay, duration-s.router.Transport.RoundTrip(c.node)-wait)
		// A reported wait lasts until the response, so it includes the logging.
		if wait == 0 && c.logsEntry() && (response.Status == protocol.OK || response.Status == protocol.Committed) {
			result.Kind = admission.LogDelay
		}
	}
	return result
}
