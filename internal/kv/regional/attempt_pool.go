package regional

import (
	"sync"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// maxReusedListLength bounds the lists that a recycled attempt keeps.
const maxReusedListLength = 64

// attemptPool recycles attempts whose outcome is applied, with their lists. It needs no mutex.
type attemptPool struct{ pool sync.Pool }

func (p *attemptPool) newEmpty() *attempt {
	recycled := p.pool.Get()
	if recycled != nil {
		return recycled.(*attempt)
	}
	return new(attempt)
}

// newProposed copies the lists of request that an attempt keeps.
func (p *attemptPool) newProposed(request protocol.PrepareRequest, timestamp hlc.Timestamp) *attempt {
	proposed := p.newEmpty()
	request.Reads = append(proposed.Reads, request.Reads...)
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
	if released.isRetained || max(cap(released.Reads), cap(released.Writes)) > maxReusedListLength {
		return
	}
	clear(released.Reads)
	clear(released.Writes)
	lists := protocol.PrepareRequest{
		Reads: released.Reads[:0], Writes: released.Writes[:0], Participants: released.Participants[:0],
	}
	*released = attempt{PrepareRequest: lists}
	p.pool.Put(released)
}
