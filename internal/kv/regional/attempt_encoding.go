package regional

import (
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// GetKind and Code give the encoding of an attempt in checkpoints, and in logs of format version 1.
func (*attempt) GetKind() replica.CommandKind { return replica.KindPrepareV1 }

func (a *attempt) Code(c *codec.Codec) {
	a.CodeStored(c)
	codec.Int(c, &a.timestamp)
}

// prepareCommand logs an attempt. Every replica applies its changes, but only a leader uses its locks: the
// reads and escrow holds. Those come last, and stay encoded until they are needed, which is rare.
type prepareCommand attempt

func (*prepareCommand) GetKind() replica.CommandKind { return replica.KindPrepare }

func (p *prepareCommand) Code(c *codec.Codec) {
	p.CodeIdentity(c)
	codec.Int(c, &p.timestamp)
	codec.Slice(c, &p.Writes, protocol.CodeWithoutHold)
	// A one-phase attempt ends when it is applied.
	if p.Mode == protocol.OnePhase {
		return
	}
	codec.Int(c, &p.ValidThrough)
	if !c.Decoding() && p.encodedLocks == nil {
		codec.EncodeTemporarily((*attemptLocks)(p), func(encoded []byte) { codec.Bytes(c, &encoded) })
		return
	}
	codec.Bytes(c, &p.encodedLocks)
	if p.encodedLocks == nil {
		c.Fail()
	}
}

// attemptLocks codes the reads and holds of an attempt whose writes are known.
type attemptLocks attempt

func (l *attemptLocks) Code(c *codec.Codec) {
	codec.Slice(c, &l.Reads, protocol.CodeStoredRead)
	for i := range l.Writes {
		if l.Writes[i].Kind == protocol.Add {
			codec.Pointer(c, &l.Writes[i].Hold)
		}
	}
}

// decodeLocks completes the attempts, for a leader or a checkpoint.
func (m *Machine) decodeLocks() error {
	for pending := range m.listAttempts {
		if pending.encodedLocks == nil {
			continue
		}
		if err := codec.Decode(pending.encodedLocks, (*attemptLocks)(pending)); err != nil {
			return fmt.Errorf("locks of a prepare in group %d: %w", m.Group.ID, err)
		}
		pending.encodedLocks = nil
	}
	return nil
}

// resolveCommand logs the outcome of an attempt. commitTimestamp is zero for an abort.
type resolveCommand struct {
	txn             protocol.TxnID
	attempt         protocol.AttemptNumber
	commitTimestamp hlc.Timestamp
}

func (*resolveCommand) GetKind() replica.CommandKind { return replica.KindResolve }

func (r *resolveCommand) Code(c *codec.Codec) {
	r.txn.Code(c)
	codec.Uint(c, &r.attempt)
	codec.Int(c, &r.commitTimestamp)
}
