package host

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/router"
	"regionsql/internal/transport"
)

// maxInlineRequestBytes is the size beyond which a request gets a goroutine, so that it does not delay
// its connection.
const maxInlineRequestBytes = 4 << 10

func (h *Host) registerHandlers() {
	serveRead := func(caller transport.Request, read *protocol.ReadRequest) { h.serve(read, &remoteResponder{caller}) }
	for _, method := range []transport.Method{protocol.MethodRead, protocol.MethodContendedRead} {
		h.handleBySize(method, h.handleSmallRead, newDecodingHandler(h, method, serveRead))
	}
	handleRequest[protocol.EscrowRequest](h)
	handleRequest[protocol.PrepareRequest](h)
	handleRequest[protocol.DependencyRequest](h)
	handleRequest[protocol.QueryRequest](h)
	handleRequest[protocol.CommitRequest](h)
	handleRequest[protocol.FenceRequest](h)
	handleRequest[protocol.ClearRequest](h)
	handleRequest[protocol.MoveRequest](h)
	handleRequest[protocol.StageRequest](h)
	handleMessage(h, protocol.MethodFinish, func(_ transport.Request, notice *protocol.Finish) { h.finish(notice) })
	handleMessage(h, protocol.MethodCollect, func(_ transport.Request, batch *leaderBatch) { h.collectBatch(batch) })
	handleMessage(h, protocol.MethodAcknowledge, func(request transport.Request, batch *leaderBatch) {
		h.receiveBatch(batch)
		request.Reply(nil)
	})
	handleMessage(h, protocol.MethodFindEnded, func(request transport.Request, transactions *protocol.TxnList) {
		if registry := h.registry.Load(); registry != nil {
			*transactions = (*registry).FilterEnded(*transactions)
		}
		codec.EncodeTemporarily(transactions, request.Reply)
	})
	handleMessage(h, protocol.MethodDetectDeadlocks, func(request transport.Request, waits *waitReport) {
		victims := h.deadlocks[waits.scope].detector.Update(request.From, waits.edges, time.Now())
		codec.EncodeTemporarily(&victims, request.Reply)
	})
}

func handleMessage[T any, P interface {
	*T
	codec.Message
}](h *Host, method transport.Method, handle func(transport.Request, P)) {
	decodeAndHandle := newDecodingHandler(h, method, handle)
	h.handleBySize(method, decodeAndHandle, decodeAndHandle)
}

func newDecodingHandler[T any, P interface {
	*T
	codec.Message
}](h *Host, method transport.Method, handle func(transport.Request, P)) func(transport.Request) {
	return func(request transport.Request) {
		message := P(new(T))
		if err := codec.Decode(request.Payload, message); err != nil {
			h.logMalformedMessage(method, request)
			return
		}
		handle(request, message)
	}
}

func (h *Host) logMalformedMessage(method transport.Method, request transport.Request) {
	h.Logger.Error("dropping a malformed message", "method", method, "from", request.From)
}

func (h *Host) handleBySize(method transport.Method, handleSmall, handleLarge func(transport.Request)) {
	h.Transport.Handle(method, func(request transport.Request) {
		if len(request.Payload) > maxInlineRequestBytes {
			go handleLarge(request)
		} else {
			handleSmall(request)
		}
	})
}

// handleRequest serves the method of T, and otherMethods.
func handleRequest[T any, P interface {
	*T
	protocol.Request
}](h *Host) {
	_, method := P(new(T)).Route()
	handleMessage(h, method, func(caller transport.Request, request P) {
		h.serve(request, &remoteResponder{caller})
	})
}

type remoteResponder struct{ caller transport.Request }

// Respond refuses a read whose rows the connection has no room for. Sending them would close the
// connection and fail every call on it. Only reads return rows, and they can be repeated.
func (r *remoteResponder) Respond(response *protocol.Response) {
	switch byteCount := response.CountBytes(); {
	case byteCount > protocol.MaxResponseBytes:
		response = &protocol.Response{Status: protocol.TooLarge}
	case byteCount >= router.MinBulkBytes:
		if r.caller.TryReply(codec.Append(make([]byte, 0, byteCount+byteCount/8), response)) {
			return
		}
		response = &protocol.Response{Status: protocol.NotReady}
	}
	codec.EncodeTemporarily(response, r.caller.Reply)
}

// sendReplies makes one write for the replies that go to one node, such as those of a log entry.
func (r *Replica) sendReplies(replies []replica.Reply) {
	setCorked := func(corked bool) {
		for _, pending := range replies {
			if remote, isRemote := protocol.UnwrapResponder(pending.Responder).(*remoteResponder); isRemote {
				remote.caller.SetCorked(corked)
			}
		}
	}
	if len(replies) > 1 {
		setCorked(true)
		defer setCorked(false)
	}
	for _, pending := range replies {
		r.respond(pending.Responder, pending.Response)
	}
}
