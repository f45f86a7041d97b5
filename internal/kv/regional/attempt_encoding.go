package regional

import (
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// This file defines how attempts are stored. It is independent of the encoding of protocol.PrepareRequest.

// GetKind and Code give the encoding of an attempt in checkpoints, and in logs of format version 1.
func (*attempt) GetKind() replica.CommandKind { return replica.KindPrepareV1 }

func (a *attempt) Code(c *codec.Codec) {
	codec.Uint(c, &a.Group)
	codeIdentity(c, &a.PrepareRequest)
	codec.Int(c, &a.ValidThrough)
	codec.Slice(c, &a.Reads, codeStoredRead)
	codec.Messages(c, &a.Writes)
	codec.Int(c, &a.timestamp)
}

// These are set in the stored mode of an attempt whose Dependent or Receipt follows. Earlier releases stored neither.
const (
	hasDependentFlag protocol.PrepareMode = 1 << 7
	hasReceiptFlag   protocol.PrepareMode = 1 << 6
)

// codeIdentity codes the fields that name the attempt and say what decides it.
func codeIdentity(c *codec.Codec, r *protocol.PrepareRequest) {
	r.Txn.Code(c)
	codec.Uint(c, &r.Attempt)
	mode := r.Mode
	if r.Dependent != 0 {
		mode |= hasDependentFlag
	}
	if r.Receipt != nil {
		mode |= hasReceiptFlag
	}
	codec.Uint(c, &mode)
	if c.Decoding() {
		r.Mode, r.Dependent, r.Receipt = mode&^(hasDependentFlag|hasReceiptFlag), 0, nil
	}
	if mode&hasReceiptFlag != 0 {
		codec.Pointer(c, &r.Receipt)
	}
	if mode&hasDependentFlag != 0 {
		codec.Uint(c, &r.Dependent)
	}
	codec.Slice(c, &r.Participants, codec.Uint)
}

// codeStoredRead codes r as a read of its whole span, which is what a new leader locks.
func codeStoredRead(c *codec.Codec, r *protocol.Read) {
	r.Span.Code(c)
	columns := int64(r.Columns) // kvrow.AllColumns then takes one byte.
	if codec.Int(c, &columns); c.Decoding() {
		r.Columns = kvrow.ColumnSet(columns)
	}
	codec.Int(c, &r.Timestamp)
	codec.Bool(c, &r.Locked)
}

// prepareCommand logs an attempt. Every replica applies its changes, but only a leader uses its locks: the
// reads and escrow holds. Those come last, and stay encoded until they are needed, which is rare.
type prepareCommand attempt

func (*prepareCommand) GetKind() replica.CommandKind { return replica.KindPrepare }

func (p *prepareCommand) Code(c *codec.Codec) {
	codeIdentity(c, &p.PrepareRequest)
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
	codec.Slice(c, &l.Reads, codeStoredRead)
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
