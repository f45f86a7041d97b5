package replica

import (
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
)

// roundCommand logs a round. Every replica applies its changes, but only a leader uses its locks: the
// reads and escrow holds. Those come last, and stay encoded until they are needed, which is rare.
type roundCommand round

func (*roundCommand) getKind() commandKind { return kindRound }

func (m *roundCommand) applyLocked(r *Replica, index uint64) { (*round)(m).applyLocked(r, index) }

func (m *roundCommand) Code(c *codec.Codec) {
	m.CodeIdentity(c)
	codec.Int(c, &m.timestamp)
	codec.Slice(c, &m.Writes, protocol.CodeWithoutHold)
	// A one-phase round ends when it is applied.
	if m.Mode == protocol.OnePhase {
		return
	}
	if codec.Int(c, &m.ValidThrough); !c.Decoding() && m.encodedLocks == nil {
		codec.EncodeTemporarily((*roundLocks)(m), func(encoded []byte) { codec.Bytes(c, &encoded) })
	} else if codec.Bytes(c, &m.encodedLocks); m.encodedLocks == nil {
		c.Fail()
	}
}

// roundLocks codes the reads and holds of a round whose writes are known.
type roundLocks round

func (m *roundLocks) Code(c *codec.Codec) {
	codec.Messages(c, &m.Reads)
	for i := range m.Writes {
		if m.Writes[i].Kind == protocol.Add {
			codec.Pointer(c, &m.Writes[i].Hold)
		}
	}
}

// decodeRoundLocksLocked completes the rounds, for a leader or a checkpoint. It unloads the replica
// and returns false if one is malformed.
func (r *Replica) decodeRoundLocksLocked() bool {
	for pending := range r.listRoundsLocked {
		if pending.encodedLocks == nil {
			continue
		}
		if err := codec.Decode(pending.encodedLocks, (*roundLocks)(pending)); err != nil {
			r.isLoaded = false
			r.host.OnStorageError(fmt.Errorf("locks of a prepare in group %d: %w", r.group.ID, err))
			return false
		}
		pending.encodedLocks = nil
	}
	return true
}
