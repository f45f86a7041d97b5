package host

import (
	"slices"
	"sync"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/router"
	"regionsql/internal/transport"
)

// remoteCall is the protocol.Responder of a request from another node.
type remoteCall struct {
	host   *Host
	caller transport.Request
	// pool, unless nil, takes back the call and its request after the response.
	pool    *sync.Pool
	request protocol.Request
	// payload is the buffer for the copy of a borrowed payload.
	payload []byte
	join    joinCall
}

func newRemoteRead() protocol.Request { return &protocol.ReadRequest{Memory: protocol.NewReadMemory()} }

// handleWithReuse serves methods whose requests, with their lists, a replica no longer uses once it has responded.
func (h *Host) handleWithReuse(newRequest func() protocol.Request, methods ...transport.Method) {
	pool := &sync.Pool{New: func() any { return &remoteCall{host: h, request: newRequest()} }}
	for _, method := range methods {
		h.handleBySize(method, func(caller transport.Request) {
			call := pool.Get().(*remoteCall)
			if err := call.decodeRequest(method, caller.Payload); err != nil {
				h.logMalformedMessage(method, caller)
				return
			}
			call.caller = caller
			if len(caller.Payload) <= maxInlineRequestBytes {
				call.pool = pool
			}
			if protocol.IsLargeScan(call.request) {
				h.scans.startScan(call.request.(*protocol.ReadRequest), func() { h.serve(call.request, call) })
			} else {
				h.serve(call.request, call)
			}
		})
	}
}

func (c *remoteCall) decodeRequest(method transport.Method, payload []byte) error {
	if !c.host.Transport.IsBorrowed(method, payload) {
		return codec.DecodeReusing(payload, c.request)
	}
	c.payload = append(c.payload[:0], payload...)
	err := codec.DecodeReusing(c.payload, c.request)
	if c.request.(*protocol.ReadRequest).TakesLocks() {
		c.payload = nil // The lock table keeps the keys.
	}
	return err
}

// Respond implements protocol.Responder. The caller must not use c afterwards.
func (c *remoteCall) Respond(response *protocol.Response) {
	hasStartedJoin := c.maybeStartJoin(response)
	if !hasStartedJoin {
		c.sendAndRelease(response)
	}
}

func (c *remoteCall) sendAndRelease(response *protocol.Response) {
	c.sendResponse(response)
	pool := c.pool
	if pool == nil {
		return
	}
	if read, isRead := c.request.(*protocol.ReadRequest); isRead {
		read.Memory.Reset()
	}
	c.caller, c.pool, c.join.scanResponse = transport.Request{}, nil, nil
	pool.Put(c)
}

// sendResponse refuses a read whose rows the connection has no room for. Sending them would close the
// connection and fail every call on it. Only reads return rows, and they can be repeated.
func (c *remoteCall) sendResponse(response *protocol.Response) {
	switch byteCount := response.CountBytes(); {
	case byteCount > protocol.MaxResponseBytes:
		response = &protocol.Response{Status: protocol.TooLarge}
	case byteCount >= router.MinBulkBytes:
		if c.caller.TryReply(codec.Append(make([]byte, 0, byteCount+byteCount/8), response)) {
			return
		}
		response = &protocol.Response{Status: protocol.NotReady}
	}
	codec.EncodeTemporarily(response, c.caller.Reply)
}

// sendReplies makes one write for the replies that go to one node, such as those of a log entry.
func (r *Replica) sendReplies(replies []replica.Reply) {
	if len(replies) == 0 {
		return
	}
	corked := make([]transport.Request, 0, 8)
	for _, pending := range replies {
		remote, isRemote := protocol.UnwrapResponder(pending.Responder).(*remoteCall)
		if !isRemote || len(replies) == 1 {
			continue
		}
		if !slices.ContainsFunc(corked, remote.caller.SharesConnection) {
			remote.caller.SetCorked(true)
			corked = append(corked, remote.caller)
		}
	}
	for _, pending := range replies {
		r.respond(pending.Responder, pending.Response)
	}
	for _, caller := range corked {
		caller.SetCorked(false)
	}
}
