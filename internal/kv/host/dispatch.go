package host

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// maxInlineRequestBytes is the size beyond which a request gets a goroutine, so that it does not delay
// its connection.
const maxInlineRequestBytes = transport.MaxBorrowedBytes

func (h *Host) registerHandlers() {
	h.handleWithReuse(newRemoteRead, protocol.MethodRead, protocol.MethodContendedRead)
	h.handleWithReuse(func() protocol.Request { return new(protocol.EscrowRequest) }, protocol.MethodEscrow)
	h.handleWithReuse(func() protocol.Request { return new(protocol.PrepareRequest) }, protocol.MethodPrepare)
	handleRequest[protocol.DependencyRequest](h)
	handleRequest[protocol.QueryRequest](h)
	handleRequest[protocol.ReceiptRequest](h)
	handleRequest[protocol.CommitRequest](h)
	handleRequest[protocol.AbortRecordRequest](h)
	handleRequest[protocol.ClearRequest](h)
	handleRequest[protocol.MoveRequest](h)
	handleRequest[protocol.StageRequest](h)
	handleMessage(h, protocol.MethodFinish, func(_ transport.Request, notice *protocol.Finish) { h.finish(notice) })
	handleMessage(h, protocol.MethodCollect, func(_ transport.Request, batch *leaderBatch) { h.collectBatch(batch) })
	handleMessage(h, protocol.MethodAcknowledge, func(request transport.Request, batch *leaderBatch) {
		h.receiveBatch(batch)
		request.Reply(nil)
	})
	handleMessage(h, protocol.MethodSubscribeToReports, func(request transport.Request, received *subscription) {
		h.receiveSubscription(request.From, received.region)
	})
	handleMessage(h, protocol.MethodPublishReports, func(_ transport.Request, reports *regionReports) {
		h.receiveSubscribedReports(reports)
	})
	handleMessage(h, protocol.MethodLimitVersions, h.receiveVersionLimit)
	handleMessage(h, protocol.MethodProbeScan, h.scans.serveProbe)
	handleMessage(h, protocol.MethodReadChanges, h.serveChanges)
	h.Transport.Handle(protocol.MethodConfirmGlobalLog, h.handleGlobalLogConfirmation)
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
	h.handleBySize(method, func(request transport.Request) {
		message := P(new(T))
		if err := codec.Decode(request.Payload, message); err != nil {
			h.logMalformedMessage(method, request)
			return
		}
		handle(request, message)
	})
}

func (h *Host) logMalformedMessage(method transport.Method, request transport.Request) {
	h.Logger.Error("dropping a malformed message", "method", method, "from", request.From)
}

func (h *Host) handleBySize(method transport.Method, handle func(transport.Request)) {
	register := h.Transport.Handle
	if method == protocol.MethodRead {
		register = h.Transport.HandleBorrowed
	}
	register(method, func(request transport.Request) {
		if len(request.Payload) > maxInlineRequestBytes {
			go handle(request)
		} else {
			handle(request)
		}
	})
}

// handleRequest serves the method of T.
func handleRequest[T any, P interface {
	*T
	protocol.Request
}](h *Host) {
	_, method := P(new(T)).Route()
	handleMessage(h, method, func(caller transport.Request, request P) {
		h.serve(request, &remoteCall{caller: caller})
	})
}
