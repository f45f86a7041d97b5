package regional

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// moveCommand logs a step of a move. Its rows become ordinary versions at timestamp, so flushing,
// recovery and snapshots need nothing special; they are invisible while the group does not own them.
type moveCommand struct {
	protocol.MoveRequest
	timestamp hlc.Timestamp
	// response is set on the leader that proposed the command.
	response *protocol.Response
}

func (*moveCommand) GetKind() replica.CommandKind { return replica.KindMove }

func (s *moveCommand) Code(c *codec.Codec) {
	s.MoveRequest.Code(c)
	codec.Int(c, &s.timestamp)
}

// ProposeMoveStep logs request. The request carried its sender's clock, so the command's timestamp is
// above the changes that it imports, and above every read that the source served. A purge deletes the rows
// of purged, which the host has read in this period of leadership.
func (m *Machine) ProposeMoveStep(
	request *protocol.MoveRequest, purged protocol.Page, responder protocol.Responder, now replica.Instant,
) {
	if !now.HasLease {
		m.Refuse(responder, protocol.NotLeader)
		return
	}
	step := &moveCommand{*request, now.Timestamp, new(protocol.Response)}
	if step.Step == protocol.MovePurge {
		for _, pair := range purged.Pairs {
			step.Writes = append(step.Writes, protocol.Write{Key: pair.Key, Changed: kv.AllColumns})
		}
		step.response.Pages = []protocol.Page{{Boundary: purged.Boundary}}
	}
	isReady := len(step.Writes) == 0 || m.HasBackgroundMemory()
	if isReady && step.Step == protocol.MoveAcquire && step.Position.Compare(m.lastMoveStep) > 0 {
		isReady = m.releaseMovedLocks(step.Span, now.Timestamp)
	}
	if !isReady {
		m.Refuse(responder, protocol.NotReady)
		return
	}
	m.proposeMoveCommand(step, responder)
}

func (m *Machine) proposeMoveCommand(step *moveCommand, responder protocol.Responder) {
	m.Propose(replica.Proposal{Command: step, Responder: responder, Response: step.response}, step.timestamp)
}

func (m *Machine) applyMoveStep(step *moveCommand, now hlc.Timestamp) {
	m.AssertAboveClosed(step.timestamp)
	order := step.Position.Compare(m.lastMoveStep)
	if order < 0 && step.response != nil {
		step.response.Status = protocol.Expired
	}
	// A repeated purge has found further rows, which its response counts as deleted.
	if order < 0 || (order == 0 && step.Step != protocol.MovePurge) {
		return
	}
	m.lastMoveStep = step.Position
	m.lastMoveStepAt = step.timestamp
	m.released = nil
	m.Versions.Install(step.Writes, step.timestamp, step.timestamp)
	switch step.Step {
	case protocol.MoveRelease:
		m.Owned = m.Owned.Remove(step.Span)
		m.released = replica.Ownership{{Span: step.Span, Since: step.timestamp}}
		if m.leadership != nil {
			m.leadership.outgoing = nil
			m.releaseMovedLocks(step.Span, now)
		}
	case protocol.MoveAcquire:
		changesSince := min(step.ChangesSince, step.timestamp)
		m.Owned = m.Owned.Add(replica.OwnedSpan{Span: step.Span, Since: step.timestamp, ChangesSince: changesSince})
	}
}

// GetReleasedSpans returns the span of the last move step, if that is a release. The replica has all rows that the span
// had at its Since. It only reads.
func (m *Machine) GetReleasedSpans() replica.Ownership { return m.released }

// releaseMovedLocks releases the transactions that have a lock in a span which the group does not own,
// and reports whether none is left. Should the span return, such a lock would exempt from validation a
// row that has changed elsewhere (S11).
func (m *Machine) releaseMovedLocks(moved kv.Span, now hlc.Timestamp) (areAllReleased bool) {
	areAllReleased = true
	for _, held := range m.Leader.Locks.Describe() {
		if !coversKeyOf(moved, held.Span) {
			continue
		}
		m.MaybeReleaseLocks(held.Txn, now)
		if m.Leader.Locks.FindOwner(held.Txn) != nil {
			areAllReleased = false
		}
	}
	return areAllReleased
}
