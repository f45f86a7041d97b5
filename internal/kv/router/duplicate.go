package router

import (
	"cmp"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A lost packet stalls its connection, with everything behind it, for a round trip or more. So the
// small requests of a commit cross regions twice, on two connections, and the first copy counts.
const (
	minDuplicatedRoundTrip = 20 * time.Millisecond
	maxDuplicatedBytes     = 1200
	// duplicateGenerationInterval is how long, at least, a request is remembered.
	duplicateGenerationInterval = 2 * time.Second
)

// duplicatedRequest is one of the two copies of a request.
type duplicatedRequest struct {
	// sentAt is a reading of the sender's clock, which makes it unique.
	sentAt  hlc.Timestamp
	method  transport.Method
	payload []byte
}

func (m *duplicatedRequest) Code(c *codec.Codec) {
	codec.Int(c, &m.sentAt)
	codec.Uint(c, &m.method)
	codec.Bytes(c, &m.payload)
}

var duplicableRequests = map[transport.Method]func() protocol.Request{
	protocol.MethodEscrow:  func() protocol.Request { return new(protocol.EscrowRequest) },
	protocol.MethodPrepare: func() protocol.Request { return new(protocol.PrepareRequest) },
	protocol.MethodCommit:  func() protocol.Request { return new(protocol.CommitRequest) },
}

// maybeStartTwice sends a request as two copies if it is small and node is distant, and reports whether it did.
func (r *Router) maybeStartTwice(
	node clusterid.NodeID, method transport.Method, payload []byte, responder protocol.Responder,
) bool {
	if len(payload) > maxDuplicatedBytes || duplicableRequests[method] == nil ||
		r.Transport.RoundTrip(node) < minDuplicatedRoundTrip {
		return false
	}
	payload = codec.Append(nil, &duplicatedRequest{r.Clock.Now(), method, payload})
	first := &firstResponder{responder: responder}
	for range 2 {
		r.startEncoded(node, protocol.MethodDuplicated, payload, first)
	}
	return true
}

// firstResponder passes on the first of two responses, or the second if the first is a failure to deliver.
type firstResponder struct {
	mutex     sync.Mutex
	responder protocol.Responder
	failure   *protocol.Response
}

func (f *firstResponder) Respond(response *protocol.Response) {
	isFailure := response.Status == protocol.Unknown || response.Status == protocol.NotLeader
	f.mutex.Lock()
	responder, earlier := f.responder, f.failure
	if isFailure && earlier == nil {
		responder, f.failure = nil, response
	} else {
		f.responder = nil
	}
	f.mutex.Unlock()
	if responder == nil {
		return
	}
	if isFailure && earlier.Status == protocol.Unknown {
		response = earlier
	}
	responder.Respond(response)
}

type requestID struct {
	from   clusterid.NodeID
	sentAt hlc.Timestamp
}

// duplicateFilter runs each duplicated request at most once.
type duplicateFilter struct {
	mutex             sync.Mutex
	current, previous map[requestID]*sharedResponder
	// Every request received after evictedThrough is in one of the maps. A request is received
	// after its sentAt, so one sent earlier is refused. rotatedAt is when current was started.
	evictedThrough, rotatedAt hlc.Timestamp
}

func (f *duplicateFilter) rotate(clock *hlc.Clock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.previous, f.current = f.current, map[requestID]*sharedResponder{}
	f.evictedThrough, f.rotatedAt = max(f.evictedThrough, f.rotatedAt), clock.Now()
}

// admit returns the responder of a request, or nil if an earlier copy may have been evicted.
func (f *duplicateFilter) admit(from clusterid.NodeID, sentAt hlc.Timestamp) (shared *sharedResponder, isFirst bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := requestID{from, sentAt}
	if shared = cmp.Or(f.current[id], f.previous[id]); shared != nil || sentAt <= f.evictedThrough {
		return shared, false
	}
	shared = new(sharedResponder)
	f.current[id] = shared
	return shared, true
}

// sharedResponder answers every copy of a request.
type sharedResponder struct {
	mutex   sync.Mutex
	callers []transport.Request
	reply   []byte
}

func (s *sharedResponder) Respond(response *protocol.Response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reply = codec.Append(nil, response)
	s.answerCallersLocked()
}

func (s *sharedResponder) addCaller(caller transport.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callers = append(s.callers, caller); s.reply != nil {
		s.answerCallersLocked()
	}
}

func (s *sharedResponder) answerCallersLocked() {
	for _, caller := range s.callers {
		caller.Reply(s.reply)
	}
	s.callers = nil
}

func (r *Router) serveDuplicated(caller transport.Request) {
	var message duplicatedRequest
	if err := codec.Decode(caller.Payload, &message); err != nil {
		codec.EncodeTemporarily(&protocol.Response{Status: protocol.Unknown}, caller.Reply)
		return
	}
	shared, isFirst := r.duplicates.admit(caller.From, message.sentAt)
	if shared == nil {
		codec.EncodeTemporarily(&protocol.Response{Status: protocol.Unknown}, caller.Reply)
		return
	}
	if shared.addCaller(caller); !isFirst {
		return
	}
	if newRequest := duplicableRequests[message.method]; newRequest != nil {
		if request := newRequest(); codec.Decode(message.payload, request) == nil {
			r.ServeLocally(request, shared)
			return
		}
	}
	shared.Respond(&protocol.Response{Status: protocol.Unknown})
}
