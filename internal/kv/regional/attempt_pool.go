package regional

import (
	"sync"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// maxReusedWrites bounds the list of writes that a recycled attempt keeps.
const maxReusedWrites = 64

// attemptPool recycles attempts whose outcome is applied. It needs no mutex. Attempts that were decoded from
// the log own their lists of writes and participants, whereas proposed ones share them with a request.
type attemptPool struct{ decoded, proposed sync.Pool }

func takeAttempt(pool *sync.Pool) *attempt {
	recycled := pool.Get()
	if recycled != nil {
		return recycled.(*attempt)
	}
	return new(attempt)
}

func (p *attemptPool) newDecoded() *attempt { return takeAttempt(&p.decoded) }

func (p *attemptPool) newProposed(request protocol.PrepareRequest, timestamp hlc.Timestamp) *attempt {
	proposed := takeAttempt(&p.proposed)
	proposed.PrepareRequest, proposed.timestamp = request, timestamp
	return proposed
}

// retain returns a reference that stays valid after the attempt has left the machine.
func (a *attempt) retain() *attempt {
	a.isRetained = true
	return a
}

// release recycles an attempt that has left the machine, unless it is retained.
func (p *attemptPool) release(released *attempt) {
	switch {
	case released.isRetained:
	case released.sharesLists:
		*released = attempt{}
		p.proposed.Put(released)
	case cap(released.Writes) <= maxReusedWrites:
		clear(released.Writes)
		lists := protocol.PrepareRequest{Writes: released.Writes[:0], Participants: released.Participants[:0]}
		*released = attempt{PrepareRequest: lists}
		p.decoded.Put(released)
	}
}
