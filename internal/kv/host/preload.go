package host

import (
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv/protocol"
)

const (
	// maxPreloadingBytes bounds the payloads that a node's leaders hold while they preload them.
	maxPreloadingBytes = 128 << 20
	// Preloads end in bursts, which would queue full entries ahead of the closed timestamp. So their
	// commands are proposed at half of the rate that the global log takes.
	pacePerPreloadedByte = 20 * time.Nanosecond
)

// preloadLimiter is shared by a node's replicas.
type preloadLimiter struct {
	mutex        sync.Mutex
	byteCount    int
	pacedThrough time.Time
}

func (l *preloadLimiter) tryReserve(byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byteCount > maxPreloadingBytes {
		return false
	}
	l.byteCount += byteCount
	return true
}

func (l *preloadLimiter) release(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byteCount -= byteCount
}

func (l *preloadLimiter) takeProposalDelay(byteCount int) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := max(time.Until(l.pacedThrough), 0)
	l.pacedThrough = time.Now().Add(delay + time.Duration(byteCount)*pacePerPreloadedByte)
	return delay
}

// startPreload sends the large part of a future command to the other regions, and then calls
// propose. If too much is waiting already, it refuses the request instead.
func (r *Replica) startPreload(part codec.Message, responder protocol.Responder, propose func(tag []byte)) {
	payload, limiter := codec.Append(nil, part), &r.host.preloads
	if !limiter.tryReserve(len(payload)) {
		r.refuse(responder, protocol.Throttled)
		return
	}
	go func() {
		defer limiter.release(len(payload))
		tag := (*r.log.Load()).Preload(payload)
		if tag != nil {
			_ = ctxtime.Sleep(r.host.ctx, limiter.takeProposalDelay(len(payload))) // After Close, propose refuses.
		}
		propose(tag)
	}()
}
