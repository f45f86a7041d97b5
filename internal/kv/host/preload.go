package host

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv/protocol"
)

// maxPreloadingBytes bounds the payloads that a node's leaders hold while they preload them.
const maxPreloadingBytes = 128 << 20

// startPreload sends the large part of a future command to the other regions, and then calls propose. If
// too much is waiting already, it refuses the request instead. The command takes at least minByteCount
// from the WAN bucket.
func (r *Replica) startPreload(
	part codec.Message, minByteCount int, responder protocol.Responder, propose func(tag []byte),
) {
	h := r.host
	if h.preloadingByteCount.Load() > maxPreloadingBytes {
		r.refuse(responder, protocol.Throttled)
		return
	}
	payload := codec.Append(nil, part)
	h.preloadingByteCount.Add(int64(len(payload)))
	go func() {
		defer h.preloadingByteCount.Add(-int64(len(payload)))
		tag := r.getLog().Preload(payload)
		// Preloads end in bursts, which would queue full entries ahead of the closed timestamp.
		byteCount := minByteCount
		if tag != nil {
			byteCount = max(byteCount, len(payload))
		}
		_ = ctxtime.Sleep(h.ctx, h.wan.TakeTokens(byteCount)) // After Close, propose refuses.
		propose(tag)
	}()
}
