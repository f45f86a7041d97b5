package regional

import (
	"sync"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// maxReusedWrites bounds the list of writes that a recycled attempt keeps.
const maxReusedWrites = 64

// attemptPool recycles attempts whose outcome is applied, with their lists of writes and participants. It needs
// no mutex.
type attemptPool struct{ pool sync.Pool }

func (p *attemptPool) newEmpty() *attempt {
	recycled := p.pool.Get()
	if recycled != nil {
		return recycled.(*attempt)
	}
	return new(attempt)
}

// newProposed copies the lists of request that an attempt keeps, except Reads.
func (p *attemptPool) newProposed(request protocol.PrepareRequest, timestamp hlc.Timestamp) *attempt {
	proposed := p.newEmpty()
	request.Writes = append(proposed.Writes, request.Writes...)
	request.Participants = append(proposed.Participants, request.Participants...)
	request.AbsentKeys = nil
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
	if released.isRetained || cap(released.Writes) > maxReusedWrites {
		return
	}
	clear(released.Writes)
	lists := protocol.PrepareRequest{Writes: released.Writes[:0], Participants: released.Participants[:0]}
	*released = attempt{PrepareRequest: lists}
	p.pool.Put(released)
}
