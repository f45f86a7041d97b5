package replica

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A log entry is a sequence of commands, each a kind byte followed by the command's fields.
type commandKind uint8

// The values are part of the disk format.
const (
	kindPrepare commandKind = iota + 1
	kindResolve
	kindClear
	kindClose
	kindCommit
	kindFence
	kindReport
	kindLease
	kindAnnounce
	kindWithdraw
	kindMove
	kindStage
	kindTag
	kindRound
)

var commandConstructors = [...]func() command{
	kindPrepare:  func() command { return new(round) },
	kindResolve:  func() command { return new(resolveCommand) },
	kindClear:    func() command { return new(clearCommand) },
	kindClose:    func() command { return new(closeCommand) },
	kindCommit:   func() command { return new(commitCommand) },
	kindFence:    func() command { return new(fenceCommand) },
	kindReport:   func() command { return new(report) },
	kindLease:    func() command { return new(leaseCommand) },
	kindAnnounce: func() command { return new(announcement) },
	kindWithdraw: func() command { return new(withdrawCommand) },
	kindMove:     func() command { return new(moveCommand) },
	kindStage:    func() command { return new(stageCommand) },
	kindTag:      func() command { return new(tagCommand) },
	kindRound:    func() command { return new(roundCommand) },
}

// command is a state change that a leader has already validated, so applying it cannot fail.
type command interface {
	codec.Message
	getKind() commandKind
	// applyLocked performs the command, which is part of the log entry at index.
	applyLocked(r *Replica, index uint64)
}

// speculativeCommand changes the leader's state when it is proposed.
type speculativeCommand interface {
	// revertLocked undoes that change, because leadership ended before the command was applied.
	revertLocked(r *Replica)
}

func appendCommand(entry []byte, appended command) []byte {
	return codec.Append(append(entry, byte(appended.getKind())), appended)
}

// decodeEntry appends the commands of entry to proposals.
func decodeEntry(proposals []proposal, entry []byte) (_ []proposal, err error) {
	for len(entry) > 0 {
		if entry[0] == 0 || int(entry[0]) >= len(commandConstructors) {
			return nil, codec.ErrMalformed
		}
		decoded := commandConstructors[entry[0]]()
		if entry, err = codec.DecodePrefix(entry[1:], decoded); err != nil {
			return nil, err
		}
		proposals = append(proposals, proposal{command: decoded})
	}
	return proposals, nil
}

// clearCommand removes the rows of a span that nothing refers to any more.
type clearCommand struct {
	span      kv.Span
	timestamp hlc.Timestamp
}

func (*clearCommand) getKind() commandKind { return kindClear }

func (m *clearCommand) Code(c *codec.Codec) {
	m.span.Code(c)
	codec.Int(c, &m.timestamp)
}

func (m *clearCommand) applyLocked(r *Replica, _ uint64) { r.versions.Clear(m.span, m.timestamp) }

// takeWriteTimestampLocked returns the timestamp of a change that a leader proposes at now.
func (r *Replica) takeWriteTimestampLocked(now hlc.Timestamp) hlc.Timestamp {
	if r.global != nil {
		return r.leader.global.takeTimestamp(now)
	}
	return now
}

func (r *Replica) clearIndex(request *protocol.ClearRequest, responder Responder) {
	r.mutex.Lock()
	defer r.unlock()
	now := r.host.Clock.Now()
	if !r.hasLeaseLocked() {
		r.refuseLocked(responder, protocol.NotLeader)
		return
	}
	r.proposeLocked(proposal{&clearCommand{kv.PrefixSpan(request.Prefix), r.takeWriteTimestampLocked(now)}, responder, new(protocol.Response)})
}
