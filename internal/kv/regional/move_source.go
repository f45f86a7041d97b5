package regional

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

// maxChangedRowCount bounds the changed rows that a move tracks. Beyond it the move fails.
const maxChangedRowCount = 1 << 20

// ErrLostLease ends a move whose source has another leader.
var ErrLostLease = errors.New("this node no longer leads the source group")

// FreezeLevel says which new prepares a span that is moving refuses.
type FreezeLevel uint8

const (
	FreezeNothing FreezeLevel = iota
	FreezeGlobalPrepares
	FreezeAllPrepares
)

// OutgoingMove is the source's side of one try of a move, within one period of leadership. It is part of
// the machine, so its methods are steps too.
type OutgoingMove struct {
	topology.Move
	source *Machine
	// leadership is nil until Begin.
	leadership                 *leadership
	freeze                     FreezeLevel
	changedRows                map[string]rowChange
	changedRuns                []runChange
	hasOverflowed, refusesBulk bool
}

// rowChange sums up the commits to a row since it was last copied.
type rowChange struct {
	columns kvrow.ColumnSet
	newest  hlc.Timestamp
}

// runChange is the span of a committed run that has not been copied.
type runChange struct {
	span      kvkey.Span
	timestamp hlc.Timestamp
}

// NewOutgoingMove returns a move that has not begun. It needs no mutex.
func (m *Machine) NewOutgoingMove(move topology.Move) *OutgoingMove {
	return &OutgoingMove{Move: move, source: m}
}

// Begin starts to track changes, unless an earlier try has released the span. changesSince is at or above
// every version that was decided before tracking began.
func (o *OutgoingMove) Begin(now replica.Instant) (changesSince hlc.Timestamp, isReleased bool, err error) {
	m := o.source
	switch {
	case !now.HasLease:
		return 0, false, ErrLostLease
	case m.lastMoveStep.Move >= o.ID:
		return hlc.MaxTimestamp, true, nil
	case m.leadership.outgoing != nil:
		return 0, false, errors.New("the source group is taking part in another move")
	}
	o.leadership = m.leadership
	o.changedRows = map[string]rowChange{}
	m.leadership.outgoing = o
	return max(now.Timestamp, m.Versions.Newest()), false, nil
}

// Abandon ends the tracking and the freeze.
func (o *OutgoingMove) Abandon() { o.leadership.outgoing = nil }

// refusesBulk is replica.Leader.RefusesBulk.
func (m *Machine) refusesBulk(span kvkey.Span) bool {
	o := m.leadership.outgoing
	return o != nil && o.refusesBulk && coversKeyOf(o.Span, span)
}

// DrainBulk reports whether no bulk transaction uses the span, and all runs are copied. A hand-over would fail those
// transactions, since their chunks and locks stay here. It makes new ones wait, unless one has lasted for maxWait.
func (o *OutgoingMove) DrainBulk(maxWait time.Duration, now hlc.Timestamp) (isDrained bool) {
	if o.leadership != o.source.leadership {
		return false
	}
	oldest := o.source.FindOldestBulkUse(func(span kvkey.Span) bool { return coversKeyOf(o.Span, span) })
	o.refusesBulk = oldest > now.Add(-maxWait)
	return oldest == hlc.MaxTimestamp && len(o.changedRuns) == 0
}

// GetPosition returns a position above those of all earlier leaders of the source (S3). It only reads.
func (o *OutgoingMove) GetPosition(now replica.Instant) (protocol.MovePosition, error) {
	position := protocol.MovePosition{Move: o.ID, Time: now.Timestamp}
	switch {
	case !now.HasLease, o.leadership != nil && o.leadership != o.source.leadership:
		return position, ErrLostLease
	case o.hasOverflowed:
		return position, fmt.Errorf("more than %d changed rows were waiting to be copied", maxChangedRowCount)
	}
	return position, nil
}

// ProposeRelease logs the release. The span stays frozen until that is applied or leadership ends.
func (o *OutgoingMove) ProposeRelease(responder protocol.Responder, now replica.Instant) {
	position, err := o.GetPosition(now)
	if err != nil || len(o.changedRows)+len(o.changedRuns) > 0 {
		o.Abandon()
		o.source.Refuse(responder, protocol.NotLeader)
		return
	}
	request := protocol.MoveRequest{Group: o.Source, Step: protocol.MoveRelease, Position: position, Span: o.Span}
	o.source.proposeMoveCommand(&moveCommand{request, now.Timestamp, new(protocol.Response)}, responder)
}

// coversKeyOf reports whether moved, a span of routing keys, covers a key of span.
func coversKeyOf(moved, span kvkey.Span) bool {
	var startBuffer, endBuffer [64]byte
	routingSpan := kvkey.Span{Start: kvkey.AppendRoutingKey(startBuffer[:0], span.Start)}
	if !span.IsPoint() {
		routingSpan.End = kvkey.AppendRoutingKey(endBuffer[:0], span.End)
	}
	return moved.Overlaps(routingSpan)
}

func (o *OutgoingMove) recordWrites(writes []protocol.Write, commitTimestamp hlc.Timestamp) {
	for i := range writes {
		write := &writes[i]
		if o.hasOverflowed || !coversKeyOf(o.Span, write.GetSpan()) {
			continue
		}
		if len(o.changedRows)+len(o.changedRuns) >= maxChangedRowCount {
			o.hasOverflowed = true
			return
		}
		if write.Kind == protocol.Bulk {
			moved, _ := kvkey.GetIndexSpan(write.Key[:kvkey.IndexPrefixLength], o.Span)
			_, moved, _ = moved.Cut(write.GetSpan())
			moved = kvkey.Span{Start: bytes.Clone(moved.Start), End: bytes.Clone(moved.End)}
			o.changedRuns = append(o.changedRuns, runChange{moved, commitTimestamp})
			continue
		}
		change := o.changedRows[string(write.Key)]
		change.columns |= write.Changed
		change.newest = max(change.newest, commitTimestamp)
		o.changedRows[string(write.Key)] = change
	}
}

// TakeChanges returns the changed rows as writes without values, if there are at least minCount. It
// leaves a row with a future version, because a copy must get a timestamp above the change's.
func (o *OutgoingMove) TakeChanges(minCount int, now hlc.Timestamp) (writes []protocol.Write) {
	if len(o.changedRows) < minCount {
		return nil
	}
	for key, change := range o.changedRows {
		if change.newest < now {
			writes = append(writes, protocol.Write{Key: []byte(key), Changed: change.columns})
			delete(o.changedRows, key)
		}
	}
	return writes
}

// TakeChangedSpans is TakeChanges for runs. The spans are sorted and disjoint, and each lies in one index.
func (o *OutgoingMove) TakeChangedSpans(now hlc.Timestamp) (spans []kvkey.Span) {
	slices.SortFunc(o.changedRuns, func(a, b runChange) int { return bytes.Compare(a.span.Start, b.span.Start) })
	o.changedRuns = slices.DeleteFunc(o.changedRuns, func(change runChange) bool {
		switch last := len(spans) - 1; {
		case change.timestamp >= now:
			return false
		case last < 0 || !spans[last].Contains(change.span.Start):
			spans = append(spans, change.span)
		case !spans[last].Contains(change.span.End):
			spans[last].End = change.span.End
		}
		return true
	})
	return spans
}

// Freeze sets the freeze level, and reports whether prepares that it covers are still pending.
func (o *OutgoingMove) Freeze(level FreezeLevel) (hasPending bool) {
	o.freeze = level
	for pending := range o.source.listAttempts {
		if o.isAwaited(pending) {
			return true
		}
	}
	return false
}

// isSubjectToFreeze reports whether the current level covers pending.
func (o *OutgoingMove) isSubjectToFreeze(pending *attempt) bool {
	if o.freeze == FreezeNothing || (o.freeze == FreezeGlobalPrepares && !crossesRegions(pending.Mode)) {
		return false
	}
	return o.usesMovedKey(pending)
}

// HasGlobalPrepareBefore reports whether FreezeGlobalPrepares would wait for an attempt from before timestamp.
func (o *OutgoingMove) HasGlobalPrepareBefore(timestamp hlc.Timestamp) bool {
	for pending := range o.source.listAttempts {
		isEarlier := pending.state != resolving && crossesRegions(pending.Mode) && pending.timestamp < timestamp
		if isEarlier && o.usesMovedKey(pending) {
			return true
		}
	}
	return false
}

func (o *OutgoingMove) usesMovedKey(pending *attempt) bool {
	isMovedRead := func(read protocol.Read) bool { return coversKeyOf(o.Span, read.Span) }
	isMovedWrite := func(write protocol.Write) bool { return coversKeyOf(o.Span, write.GetSpan()) }
	return slices.ContainsFunc(pending.Reads, isMovedRead) || slices.ContainsFunc(pending.Writes, isMovedWrite)
}

// isAwaited reports whether the freeze waits for pending. The outcome of an attempt that is resolving
// precedes the release in the log.
func (o *OutgoingMove) isAwaited(pending *attempt) bool {
	return pending.state != resolving && o.isSubjectToFreeze(pending)
}

// isFrozen reports whether a move refuses proposed. A transaction that the freeze is waiting
// for may log further attempts, or it could never finish.
func (m *Machine) isFrozen(proposed *attempt) bool {
	o := m.leadership.outgoing
	return o != nil && o.isSubjectToFreeze(proposed) && !slices.ContainsFunc(m.attempts[proposed.Txn], o.isAwaited)
}
