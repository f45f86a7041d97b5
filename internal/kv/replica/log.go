package replica

import (
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

const (
	// maxSpareLists and maxSpareProposals bound State.spareProposals and the capacity of each.
	maxSpareLists     = 8
	maxSpareProposals = 1024
	// maxBatchBytes bounds a log entry, which may exceed it by one request.
	maxBatchBytes = 1 << 20
)

// Proposal is a command on its way through the log.
type Proposal struct {
	Command Command
	// Responder, if set, gets Response once the command is applied, or Unknown.
	Responder protocol.Responder
	Response  *protocol.Response
}

// proposalLog holds a leader's unapplied proposals. In log order they are in taken, sealed and open.
type proposalLog struct {
	// taken holds the proposals of each entry that replication has.
	taken  [][]Proposal
	sealed []sealedEntry
	open   []Proposal
	// openData is the encoding of open.
	openData []byte
}

// sealedEntry is a complete log entry. Every write at or below closed is in it or in an earlier one.
type sealedEntry struct {
	data      []byte
	proposals []Proposal
	closed    hlc.Timestamp
}

func (l *proposalLog) listUnapplied() []Proposal {
	proposals := slices.Concat(l.taken...)
	for _, entry := range l.sealed {
		proposals = append(proposals, entry.proposals...)
	}
	return append(proposals, l.open...)
}

// RefuseUntakenProposals may directly precede EndLeadership. It answers NotLeader instead of Unknown for the proposals
// that replication has not taken, which no log can contain.
func (s *State) RefuseUntakenProposals() {
	refuse := func(proposals []Proposal) {
		for i := range proposals {
			if responder := proposals[i].Responder; responder != nil {
				proposals[i].Responder = nil
				s.Refuse(responder, protocol.NotLeader)
			}
		}
	}
	for _, entry := range s.Leader.log.sealed {
		refuse(entry.proposals)
	}
	refuse(s.Leader.log.open)
}

func (l *proposalLog) add(proposal Proposal) {
	l.openData = EncodeCommand(l.openData, proposal.Command)
	l.open = append(l.open, proposal)
}

// RequestEntry asks the host to log the proposals without waiting for the periodic entry.
func (s *State) RequestEntry() { s.effects.NeedsEntry = true }

// ExpediteEntry asks the host not to delay the requested entry for the sake of a larger batch.
func (s *State) ExpediteEntry() { s.effects.IsEntryUrgent = true }

// Propose adds a proposal to the next log entry, and requests that entry.
func (s *State) Propose(proposal Proposal, now hlc.Timestamp) {
	s.AppendProposal(proposal, now)
	s.RequestEntry()
}

// AppendProposal adds a proposal to the next log entry. Every command whose timestamp has been taken
// must be in the log by then, because the entry may end here.
func (s *State) AppendProposal(proposal Proposal, now hlc.Timestamp) {
	log := &s.Leader.log
	log.add(proposal)
	if len(log.openData) >= maxBatchBytes {
		log.sealed = append(log.sealed, s.sealEntry(now))
	}
}

// AppendCommand adds a command that no request waits for to the next log entry, and never ends the entry.
func (s *State) AppendCommand(command Command) { s.Leader.log.add(Proposal{Command: command}) }

func (s *State) sealEntry(now hlc.Timestamp) sealedEntry {
	entry := sealedEntry{closed: s.machine.CloseEntry(now)}
	log := &s.Leader.log
	if len(log.openData) == 0 {
		return entry
	}
	entry.proposals = log.open
	log.open = nil
	if cap(log.openData) <= codec.MaxPooledBufferBytes {
		entry.data = slices.Clone(log.openData)
		log.openData = log.openData[:0]
	} else {
		entry.data = log.openData
		log.openData = nil
	}
	return entry
}

// TakeEntry returns the leader's next log entry, or nil. Every write at or below closed is in data or in
// an earlier entry.
func (s *State) TakeEntry(now Instant) (data []byte, closed hlc.Timestamp) {
	log := &s.Leader.log
	var entry sealedEntry
	if len(log.sealed) > 0 {
		entry = log.sealed[0]
		log.sealed = slices.Delete(log.sealed, 0, 1)
		s.effects.NeedsEntry = true
	} else {
		entry = s.sealEntry(now.Timestamp)
		s.effects.NeedsEntry = false
		if log.open == nil {
			log.open = s.takeSpareProposals()
		}
	}
	if entry.data != nil {
		log.taken = append(log.taken, entry.proposals)
	}
	if !now.HasLease {
		return entry.data, 0
	}
	return entry.data, entry.closed
}

func (s *State) takeSpareProposals() []Proposal {
	count := len(s.spareProposals)
	if count == 0 {
		return nil
	}
	spare := s.spareProposals[count-1]
	s.spareProposals = s.spareProposals[:count-1]
	return spare
}

// Entry is a log entry that is ready for ApplyEntry.
type Entry struct {
	proposals []Proposal
	// isOwn is set if this leader proposed the entry, and so still has its proposals.
	isOwn bool
}

// DecodeEntry needs no mutex, but must not overlap ApplyEntry, TakeEntry or a change of leadership.
func (s *State) DecodeEntry(data []byte) (Entry, error) {
	if s.Leader != nil && data != nil {
		return Entry{isOwn: true}, nil
	}
	proposals, err := DecodeCommands(s.machine, s.takeSpareProposals(), data)
	return Entry{proposals: proposals}, err
}

// ApplyEntry performs the commands of the log entry at index. Only a leader needs now.
func (s *State) ApplyEntry(entry Entry, index uint64, now hlc.Timestamp) {
	invariant.Assert(index > s.AppliedIndex, "log entries are applied in order")
	proposals := entry.proposals
	if entry.isOwn {
		log := &s.Leader.log
		proposals = log.taken[0]
		log.taken = slices.Delete(log.taken, 0, 1)
	}
	for _, proposal := range proposals {
		s.applyCommand(proposal.Command, index, now)
		if proposal.Responder != nil {
			s.Reply(proposal.Responder, proposal.Response)
		}
	}
	clear(proposals)
	if cap(proposals) <= maxSpareProposals && len(s.spareProposals) < maxSpareLists {
		s.spareProposals = append(s.spareProposals, proposals[:0])
	}
	s.AppliedIndex = index
}

// AssertAboveClosed checks the timestamp of a write that the log adds (S4).
func (s *State) AssertAboveClosed(timestamp hlc.Timestamp) {
	if closed := s.Closed.Get(); timestamp <= closed {
		invariant.Failf("group %d writes at %d, not above its closed timestamp %d", s.Group.ID, timestamp, closed)
	}
}
