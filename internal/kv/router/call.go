package router

import (
	"sync/atomic"

	"regionsql/internal/admission"
	"regionsql/internal/base/arena"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Call is one request to one group.
type Call struct {
	Request protocol.Request
	Group   clusterid.GroupID
	Home    clusterid.RegionID
	// IsLocalOnly sends the request to this node rather than to the leader.
	IsLocalOnly bool
	// IsForwarded marks a forwarded statement. Once it is sent, only its receiver enforces the deadline.
	IsForwarded bool
	// Nearby, if set, lists replicas to ask in turn before the leader.
	Nearby *NearbyReplicas
	// Follower, if set, gets the first attempt instead of the leader.
	Follower clusterid.NodeID
	// Builder, if set, fills Request and Group before each attempt. The call then follows a range that moves.
	Builder RequestBuilder
	// Response is nil until an attempt has ended.
	Response *protocol.Response
	// ResponseBuffer, if set, is an empty response that the first attempt may decode into.
	ResponseBuffer *protocol.Response
	// ReplyMemory, if set, may hold the keys and rows of ResponseBuffer.
	ReplyMemory *arena.Arena[byte]

	node       clusterid.NodeID
	isInFlight bool
	// destination, unless nil, counts the call.
	destination    *admission.Destination
	lockGeneration admission.LockGeneration
	// path is that of the latest attempt that left this node.
	path transport.Path
	// slot belongs to the latest attempt. An abandoned attempt keeps its own.
	slot      *responseSlot
	firstSlot responseSlot
}

// RequestBuilder makes a new request for each attempt of a call.
type RequestBuilder interface{ BuildRequest() protocol.Request }

// IsUnanswered reports whether the request may or may not have taken effect.
func (c *Call) IsUnanswered() bool { return c.Response.Status == protocol.Unknown }

// IsReusable reports whether no abandoned attempt may still use the call or its request.
func (c *Call) IsReusable() bool {
	isAnswered := c.Response != nil && !c.IsUnanswered()
	return c.slot == nil || (c.slot == &c.firstSlot && isAnswered)
}

// waitsForLocks excludes the calls of a batch that go to replicas other than leaders.
func (c *Call) waitsForLocks(options CallOptions) bool {
	return options.WaitsForLocks && !c.IsLocalOnly && c.Nearby == nil && c.Follower == 0
}

// isPending collects the response of the attempt in flight, and reports whether there is none yet.
func (c *Call) isPending() bool {
	if c.isInFlight {
		c.Response = c.slot.response.Load()
		c.isInFlight = c.Response == nil
	}
	return c.isInFlight
}

func (c *Call) abandonAttempt() {
	if c.isPending() {
		c.Response, c.isInFlight = &protocol.Response{Status: protocol.Unknown}, false
	}
}

// RetryPolicy selects the transient failures after which a call is sent again.
type RetryPolicy uint8

const (
	// RetryAlways is for an idempotent request.
	RetryAlways RetryPolicy = iota
	// RetryIfRefused returns protocol.Unknown, so the request takes effect at most once.
	RetryIfRefused
	// RetryNever returns every failure, and a timeout as protocol.Unknown.
	RetryNever
)

// needsRetry reports whether c's response calls for another attempt under policy.
func (c *Call) needsRetry(policy RetryPolicy) bool {
	switch status := c.Response.Status; {
	case !status.IsTransient() || policy == RetryNever || c.Nearby.isExhausted():
		return false
	case status == protocol.NotOwner:
		return c.Builder != nil // Any other caller must divide its keys among the groups again.
	case status == protocol.Unknown:
		return policy == RetryAlways
	}
	return true
}

type responseSlot struct {
	buffer      *protocol.Response
	replyMemory *arena.Arena[byte]

	response  atomic.Pointer[protocol.Response]
	responded *eventloop.Signal
}

// newResponse returns the empty response that a reply to responder is decoded into.
func newResponse(responder protocol.Responder) *protocol.Response {
	slot, isSlot := responder.(*responseSlot)
	if isSlot && slot.buffer != nil {
		return slot.buffer
	}
	return new(protocol.Response)
}

// getReplyMemory returns the memory for a reply to responder, or nil for the heap.
func getReplyMemory(responder protocol.Responder) *arena.Arena[byte] {
	slot, isSlot := responder.(*responseSlot)
	if !isSlot {
		return nil
	}
	return slot.replyMemory
}

func (s *responseSlot) Respond(response *protocol.Response) {
	// The slot may be reused as soon as it has the response.
	responded := s.responded
	s.response.Store(response)
	responded.Notify()
}
