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
		return len(request.Writes) > 0
	case *protocol.EscrowRequest:
		return request.Attempt != 0
	}
	return false
}

// beginCountedCalls follows the first attempts of calls. A call counts until its last attempt, so a window outlasts a
// failover. The reads that this node serves wait only for its processors, which have their own admission.
func (s *Session) beginCountedCalls(calls []*Call, startedAt time.Time) {
	s.countedAt = startedAt
	for _, c := range calls {
		if c.isInFlight && (c.node != s.router.Node || c.logsEntry()) {
			c.destination = s.admission.BeginCall(c.GetDestination(), c.node)
		}
	}
}

// endCountedCalls measures calls together, since they are awaited together.
func (s *Session) endCountedCalls(calls []*Call) {
	if s.countedAt.IsZero() {
		return
	}
	result := admission.CallResult{Duration: time.Since(s.countedAt), HasDelay: true}
	s.countedAt = time.Time{}
	var expectedDuration, reportedWait time.Duration
	for _, c := range calls {
		if c.Response == nil || c.Response.Status.IsTransient() || c.slot != &c.firstSlot {
			result.HasDelay = false
			break
		}
		wait := c.Response.LockWait + c.Response.LagWait
		expectedDuration, reportedWait = max(expectedDuration, s.router.Transport.RoundTrip(c.node)+wait), max(reportedWait, wait)
	}
	result.Delay = result.Duration - expectedDuration
	for _, c := range calls {
		if c.destination != nil {
			// A reported wait lasts until the response, so it includes the logging.
			result.IncludesLog = result.HasDelay && reportedWait == 0 && c.logsEntry() &&
				(c.Response.Status == protocol.OK || c.Response.Status == protocol.Committed)
			result.IsDistant = s.router.Transport.RoundTrip(c.node) >= minDuplicatedRoundTrip
			c.destination.EndCall(result)
			c.destination = nil
		}
	}
}
