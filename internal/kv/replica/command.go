package replica

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// CommandKind is the byte that precedes the fields of each command in a log entry.
type CommandKind uint8

// The values are part of the disk format.
const (
	// KindPrepareV1 is KindPrepare in format version 1.
	KindPrepareV1 CommandKind = iota + 1
	KindResolve
	KindClear
	KindClose
	KindCommit
	KindAbortRecord
	KindReport
	KindLease
	KindAnnounce
	KindWithdraw
	KindMove
	KindStage
	KindTag
	KindPrepare
	KindRecord
	KindRecordWithWrites
	KindFrontier
	KindGlobalRecovery
	KindEarlyWatermark
)

// Command is a state change that a leader has already validated, so applying it cannot fail.
type Command interface {
	codec.Message
	GetKind() CommandKind
}

// EncodeCommand appends command to a log entry.
func EncodeCommand(entry []byte, command Command) []byte {
	return codec.Append(append(entry, byte(command.GetKind())), command)
}

// DecodeCommands appends the commands of an entry of machine's log to proposals.
func DecodeCommands(machine Machine, proposals []Proposal, entry []byte) ([]Proposal, error) {
	for len(entry) > 0 {
		command := newCommand(machine, CommandKind(entry[0]))
		if command == nil {
			return nil, codec.ErrMalformed
		}
		rest, err := codec.DecodePrefixReusing(entry[1:], command)
		if err != nil {
			return nil, err
		}
		entry = rest
		proposals = append(proposals, Proposal{Command: command})
	}
	return proposals, nil
}

func newCommand(machine Machine, kind CommandKind) Command {
	switch kind {
	case KindClear:
		return new(clearCommand)
	case KindStage:
		return new(stageCommand)
	case KindTag:
		return new(tagCommand)
	}
	return machine.NewCommand(kind)
}

func (s *State) applyCommand(command Command, index uint64, now hlc.Timestamp) {
	switch command := command.(type) {
	case *clearCommand:
		s.AssertAboveClosed(command.timestamp)
		s.Versions.Clear(command.span, command.timestamp)
	case *stageCommand:
		s.applyStage(command)
	case *tagCommand:
	default:
		s.machine.ApplyCommand(command, index, now)
	}
}

// clearCommand removes the rows of a span that nothing refers to any more.
type clearCommand struct {
	span      kvkey.Span
	timestamp hlc.Timestamp
}

func (*clearCommand) GetKind() CommandKind { return KindClear }

func (m *clearCommand) Code(c *codec.Codec) {
	m.span.Code(c)
	codec.Int(c, &m.timestamp)
}

// ClearIndex serves a protocol.ClearRequest.
func (s *State) ClearIndex(request *protocol.ClearRequest, responder protocol.Responder, now Instant) {
	if !now.HasLease {
		s.Refuse(responder, protocol.NotLeader)
		return
	}
	command := &clearCommand{kvkey.PrefixSpan(request.Prefix), s.machine.TakeWriteTimestamp(now.Timestamp)}
	s.Propose(Proposal{command, responder, new(protocol.Response)}, now.Timestamp)
}
