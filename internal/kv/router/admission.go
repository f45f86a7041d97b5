package router

import (
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/kv"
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

// getDelayKind says what response waited for. A request that is not listed tells nothing about a queue.
func (c *Call) getDelayKind(response *protocol.Response) admission.DelayKind {
	// A reported wait lasts until the response, so it includes the logging.
	isLogged := response.LockWait+response.LagWait == 0 && (response.Status == protocol.OK || response.Status == protocol.Committed)
	switch request := c.Request.(type) {
	case *protocol.ReadRequest:
		return admission.ServiceDelay
	case *protocol.PrepareRequest:
	case *protocol.EscrowRequest:
		isLogged = isLogged && request.Attempt != 0
	case *protocol.CommitRequest:
		if isLogged && len(request.Writes) == 0 { // Writes also wait for read leases.
			return admission.GlobalLogDelay
		}
		return admission.UnknownDelay
	default:
		return admission.UnknownDelay
	}
	if isLogged {
		return admission.LogDelay
	}
	return admission.ServiceDelay
}

// maybeCountCall precedes an attempt of c. A call counts until its last attempt, so a window outlasts a failover. The
// reads without locks that this node serves are left to the admission for its processors.
func (s *Session) maybeCountCall(c *Call) {
	if !s.countsCalls || c.destination != nil {
		return
	}
	read, isRead := c.Request.(*protocol.ReadRequest)
	if c.node == s.router.Node && isRead && !read.TakesLocks() {
		return
	}
	if c.Home == s.router.Region {
		c.destination = s.admission.BeginLocalCall(c.GetDestination(), c.node)
	} else {
		c.destination = s.admission.BeginCall(c.GetDestination(), c.node)
	}
	if s.countedAt.IsZero() {
		s.countedAt = time.Now()
	}
	if c.lockGeneration = 0; s.mayWaitForLocks && (!isRead || read.LockRows != kv.LockSkipLocked) {
		c.lockGeneration = c.destination.ExpectLockWait(s.router.Transport.RoundTrip(c.node))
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
			result.LockGeneration = c.lockGeneration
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
		kind := c.getDelayKind(response)
		if kind == admission.UnknownDelay {
			return admission.CallResult{Duration: duration}
		}
		result.Kind = max(result.Kind, kind)
		result.Delay = min(result.Delay, duration-s.router.Transport.RoundTrip(c.node)-response.LockWait-response.LagWait)
	}
	return result
}
