package replica

import (
	"regionsql/internal/codec"
	"regionsql/internal/replica/protocol"
)

// maxPreloadingBytes bounds the payloads that a node's leaders hold while they preload them.
const maxPreloadingBytes = 128 << 20

// tagCommand precedes a command that was preloaded. It has no effect on the state.
type tagCommand struct{ tag []byte }

func (*tagCommand) getKind() commandKind         { return kindTag }
func (m *tagCommand) Code(c *codec.Codec)        { codec.Bytes(c, &m.tag) }
func (*tagCommand) applyLocked(*Replica, uint64) {}

func (r *Replica) maybeProposeTagLocked(tag []byte) {
	if tag != nil {
		r.proposeLocked(proposal{command: &tagCommand{tag}})
	}
}

// startPreload sends the large part of a future command to the other regions, and then calls
// propose. If too much is waiting already, it refuses the request instead.
func (r *Replica) startPreload(part codec.Message, responder Responder, propose func(tag []byte)) {
	payload := codec.Append(nil, part)
	byteCount := int64(len(payload))
	if r.host.preloadingBytes.Add(byteCount)-byteCount > maxPreloadingBytes {
		r.host.preloadingBytes.Add(-byteCount)
		responder.Respond(r.newRefusal(protocol.Throttled))
		return
	}
	go func() {
		tag := (*r.log.Load()).Preload(payload)
		r.host.preloadingBytes.Add(-byteCount)
		propose(tag)
	}()
}
