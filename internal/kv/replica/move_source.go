package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
)

// maxChangedRowCount bounds the changed rows that a move tracks. Beyond it the attempt fails.
const maxChangedRowCount = 1 << 20

// freezeLevel says which new rounds a span that is moving refuses.
type freezeLevel uint8

const (
	freezeNothing freezeLevel = iota
	freezeGlobalRounds
	freezeAllRounds
)

// outgoingMove is one attempt of a move, within one period of leadership of its source.
type outgoingMove struct {
	topology.Move
	source *Replica
	leader *leaderState
	// changesSince is at or above every version that was decided before tracking began.
	changesSince    hlc.Timestamp
	copiedRowCount  int
	levelStartTimes [freezeAllRounds + 1]time.Time

	// The source's mutex guards the fields below.
	freeze        freezeLevel
	changedRows   map[string]rowChange
	hasOverflowed bool
}

// rowChange sums up the commits to a row since it was last copied.
type rowChange struct {
	columns kv.ColumnSet
	newest  hlc.Timestamp
}

// begin starts to track changes, unless an earlier attempt has released the span.
func (m *outgoingMove) begin() (isReleased bool, err error) {
	r := m.source
	r.mutex.Lock()
	defer r.unlock()
	switch {
	case !r.hasLeaseLocked():
		return false, errMoveLostLease
	case r.lastMoveStep.Move >= m.ID:
		return true, nil
	case r.leader.outgoing != nil:
		return false, errors.New("the source group is taking part in another move")
	}
	m.leader, m.changedRows = r.leader, map[string]rowChange{}
	m.changesSince = max(r.host.Clock.Now(), r.versions.Newest())
	r.leader.outgoing = m
	return false, nil
}

func (m *outgoingMove) abandon() {
	m.source.mutex.Lock()
	defer m.source.unlock()
	m.leader.outgoing = nil
}

func (m *outgoingMove) takePosition() (protocol.MovePosition, error) {
	m.source.mutex.RLock()
	defer m.source.mutex.RUnlock()
	return m.takePositionLocked()
}

// takePositionLocked returns a position above those of all earlier leaders of the source (S3).
func (m *outgoingMove) takePositionLocked() (protocol.MovePosition, error) {
	r := m.source
	position := protocol.MovePosition{Move: m.ID, Time: r.host.Clock.Now()}
	switch {
	case !r.hasLeaseLocked() || m.leader != nil && m.leader != r.leader:
		return position, errMoveLostLease
	case m.hasOverflowed:
		return position, fmt.Errorf("a bulk transaction or more than %d changed rows were waiting to be copied", maxChangedRowCount)
	}
	return position, nil
}

// proposeRelease logs the release. The span stays frozen until that is applied or leadership ends.
func (m *outgoingMove) proposeRelease(responder Responder) {
	r := m.source
	r.mutex.Lock()
	defer r.unlock()
	position, err := m.takePositionLocked()
	if err != nil || len(m.changedRows) > 0 {
		m.leader.outgoing = nil
		r.refuseLocked(responder, protocol.NotLeader)
		return
	}
	request := protocol.MoveRequest{Group: m.Source, Step: protocol.MoveRelease, Position: position, Span: m.Span}
	release := &moveCommand{MoveRequest: request, timestamp: position.Time, response: new(protocol.Response)}
	r.proposeLocked(proposal{release, responder, release.response})
}

// coversKeyOf reports whether moved, a span of routing keys, covers a key of span.
func coversKeyOf(moved, span kv.Span) bool {
	var startBuffer, endBuffer [64]byte
	routingSpan := kv.Span{Start: kv.AppendRoutingKey(startBuffer[:0], span.Start)}
	if !span.IsPoint() {
		routingSpan.End = kv.AppendRoutingKey(endBuffer[:0], span.End)
	}
	return moved.Overlaps(routingSpan)
}

func (m *outgoingMove) recordWritesLocked(writes []protocol.Write, commitTimestamp hlc.Timestamp) {
	for i := range writes {
		write := &writes[i]
		m.hasOverflowed = m.hasOverflowed || len(m.changedRows) >= maxChangedRowCount ||
			write.Kind == protocol.Bulk && coversKeyOf(m.Span, write.GetSpan())
		if !m.hasOverflowed && coversKeyOf(m.Span, kv.Span{Start: write.Key}) {
			earlier := m.changedRows[string(write.Key)]
			m.changedRows[string(write.Key)] = rowChange{earlier.columns | write.Changed, max(earlier.newest, commitTimestamp)}
		}
	}
}

// takeChanges returns the changed rows as writes without values, if there are at least minCount. It
// leaves a row with a future version, because a copy must get a timestamp above the change's.
func (m *outgoingMove) takeChanges(minCount int) (writes []protocol.Write) {
	m.source.mutex.Lock()
	defer m.source.unlock()
	if len(m.changedRows) < minCount {
		return nil
	}
	now := m.source.host.Clock.Now()
	for key, change := range m.changedRows {
		if change.newest < now {
			writes = append(writes, protocol.Write{Key: []byte(key), Changed: change.columns})
			delete(m.changedRows, key)
		}
	}
	return writes
}

// isSubjectToFreezeLocked reports whether the current level covers pending.
func (m *outgoingMove) isSubjectToFreezeLocked(pending *round) bool {
	crossesRegions := pending.Mode == protocol.Global || pending.Mode == protocol.Dependent
	if m.freeze == freezeNothing || m.freeze == freezeGlobalRounds && !crossesRegions {
		return false
	}
	return slices.ContainsFunc(pending.Reads, func(read protocol.Read) bool { return coversKeyOf(m.Span, read.Span) }) ||
		slices.ContainsFunc(pending.Writes, func(write protocol.Write) bool { return coversKeyOf(m.Span, write.GetSpan()) })
}

// isAwaitedLocked reports whether the freeze waits for pending. The outcome of a round that is
// resolving precedes the release in the log.
func (m *outgoingMove) isAwaitedLocked(pending *round) bool {
	return !pending.isResolving && m.isSubjectToFreezeLocked(pending)
}

func (m *outgoingMove) freezeAndCheckDrained(level freezeLevel) bool {
	m.source.mutex.Lock()
	defer m.source.unlock()
	m.freeze = level
	for pending := range m.source.listRoundsLocked {
		if m.isAwaitedLocked(pending) {
			return false
		}
	}
	return true
}

// isFrozenLocked reports whether a move refuses proposed. A transaction that the freeze is waiting
// for may log further rounds, or it could never finish.
func (r *Replica) isFrozenLocked(proposed *round) bool {
	m := r.leader.outgoing
	return m != nil && m.isSubjectToFreezeLocked(proposed) && !slices.ContainsFunc(r.rounds[proposed.Txn], m.isAwaitedLocked)
}
