package host

import (
	"context"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv/protocol"
)

// maxPreloadingBytes bounds the payloads that a node's leaders hold while they preload them.
const maxPreloadingBytes = 128 << 20

// preloadRequest describes the large part of a future command.
type preloadRequest struct {
	txn  protocol.TxnID
	part codec.Message
	// minByteCount is what the command takes from the WAN bucket, at least.
	minByteCount int
	// isCommit bounds the delay by protocol.MaxCommitPacingDelay.
	isCommit bool
}

// startPreload sends request.part to the other regions, and then calls propose. If too much is waiting already, it
// refuses the request instead.
func (r *Replica) startPreload(request preloadRequest, responder protocol.Responder, propose func(tag []byte)) {
	h := r.host
	if h.preloadingByteCount.Load() > maxPreloadingBytes {
		r.refuse(responder, protocol.Throttled)
		return
	}
	payload := codec.Append(nil, request.part)
	h.preloadingByteCount.Add(int64(len(payload)))
	go func() {
		defer h.preloadingByteCount.Add(-int64(len(payload)))
		if status := r.waitForReplicas(request, len(payload)); status != protocol.OK {
			r.refuse(responder, status)
			return
		}
		tag := r.getLog().Preload(payload)
		// Preloads end in bursts, which would queue full entries ahead of the closed timestamp.
		byteCount := request.minByteCount
		if tag != nil {
			byteCount = max(byteCount, len(payload))
		}
		_ = ctxtime.Sleep(h.ctx, h.wan.TakeTokens(byteCount)) // After Close, propose refuses.
		propose(tag)
	}()
}

// waitForReplicas delays a write to the global log until the other nodes can follow it.
func (r *Replica) waitForReplicas(request preloadRequest, byteCount int) protocol.Status {
	h := r.host
	if r.global == nil || len(h.GetTopology().Nodes) == 1 {
		return protocol.OK
	}
	ctx := h.ctx
	if request.isCommit {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(protocol.MaxCommitPacingDelay-h.wan.GetBacklog(), throttledRefusalDelay))
		defer cancel()
	}
	isLeading := r.getLog().HasLease
	switch {
	case h.bulkPacer.waitForTurn(ctx, request.txn, byteCount, isLeading):
		return protocol.OK
	case isLeading():
		return protocol.Throttled
	}
	return protocol.NotLeader
}
