package regional

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
)

// moveCommand logs a step of a move. Its writes become ordinary versions and overlays at timestamp, so flushing,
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
// above the changes that it imports, and above every read that the source served. A purge clears the spans
// of purged, which the host has listed in this period of leadership. tag is that of a preload, or nil.
func (m *Machine) ProposeMoveStep(
	request *protocol.MoveRequest, purged []kvkey.Span, tag []byte, responder protocol.Responder, now replica.Instant,
) {
	if !now.HasLease {
		m.Refuse(responder, protocol.NotLeader)
		return
	}
	step := &moveCommand{*request, now.Timestamp, new(protocol.Response)}
	for _, span := range purged {
		step.Writes = append(step.Writes, protocol.NewClear(span))
	}
	isReady := len(request.Writes) == 0 || m.AcceptsRun(request.Writes[0].Key)
	if isReady && step.Step == protocol.MoveAcquire && step.Position.Compare(m.lastMoveStep) > 0 {
		isReady = m.releaseMovedLocks(step.Span, now.Timestamp)
	}
	if !isReady {
		m.Refuse(responder, protocol.NotReady)
		return
	}
	m.AppendPreloadTag(tag)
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
	// Formats before 5 purged one page per step, and a repetition could have further rows.
	if order < 0 || (order == 0 && step.Step != protocol.MovePurge && step.Step != protocol.MoveIngest) {
		return
	}
	previousStepAt := m.lastMoveStepAt
	m.lastMoveStep = step.Position
	m.lastMoveStepAt = step.timestamp
	m.released = nil
	m.InstallInBackground(step.timestamp, func() { m.Versions.InstallMoved(step.Writes, step.timestamp) })
	switch step.Step {
	case protocol.MoveRelease:
		m.ReleaseSpan(step.Span, step.timestamp)
		m.released = replica.Ownership{{Span: step.Span, Since: step.timestamp}}
		if m.leadership != nil {
			m.leadership.outgoing = nil
			m.releaseMovedLocks(step.Span, now)
		}
	case protocol.MoveAcquire:
		acquired := replica.OwnedSpan{Span: step.Span, Since: step.timestamp, ChangesSince: min(step.ChangesSince, step.timestamp)}
		if step.ChangesSince != hlc.MaxTimestamp {
			acquired.CompleteSince = previousStepAt
		}
		m.Owned = m.Owned.Add(acquired)
	}
}

// GetReleasedSpans returns the span of the last move step, if that is a release. The replica has all rows that the span
// had at its Since. It only reads.
func (m *Machine) GetReleasedSpans() replica.Ownership { return m.released }

// releaseMovedLocks releases the transactions that have a lock in a span which the group does not own,
// and reports whether none is left. Should the span return, such a lock would exempt from validation a
// row that has changed elsewhere (S11).
func (m *Machine) releaseMovedLocks(moved kvkey.Span, now hlc.Timestamp) (areAllReleased bool) {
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
