package host

import (
	"context"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/move"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

// HandOverSpan runs move.Mover.HandOver on this node, which must lead the source of planned.
func (h *Host) HandOverSpan(ctx context.Context, planned topology.Move) error {
	mover, err := h.newMover(planned)
	if err != nil {
		return err
	}
	return mover.HandOver(ctx)
}

// PurgeSource deletes the rows that HandOverSpan left in the source of planned.
func (h *Host) PurgeSource(ctx context.Context, planned topology.Move) error {
	mover, err := h.newMover(planned)
	if err != nil {
		return err
	}
	return mover.PurgeGroup(ctx, planned.Source)
}

func (h *Host) newMover(planned topology.Move) (*move.Mover, error) {
	r := h.findRegional(planned.Source)
	if r == nil {
		return nil, regional.ErrLostLease
	}
	source := moveSource{r, r.regional.NewOutgoingMove(planned)}
	return &move.Mover{
		Move: planned, Leader: source, Router: h.Router, Logger: h.Logger, MaxOffset: h.Clock.MaxOffset(),
		Pace: h.paceMove, MustPause: h.mustPauseForExport,
		NewTxnID: func() protocol.TxnID { return protocol.TxnID{Gateway: h.Node, Start: h.Clock.Now()} },
	}, nil
}

func (h *Host) paceMove(ctx context.Context, cost time.Duration) error {
	if !h.Engine.ServesClients() {
		return context.Cause(ctx)
	}
	return h.Engine.CPU.Wait(ctx, cost)
}

// moveSource implements move.SourceLeader, by running the steps of outgoing under the replica's mutex.
type moveSource struct {
	*Replica
	outgoing *regional.OutgoingMove
}

func (s moveSource) Begin() (changesSince hlc.Timestamp, isReleased bool, err error) {
	now := s.beginStep()
	defer s.finishStep()
	return s.outgoing.Begin(now)
}

func (s moveSource) Abandon() {
	s.mutex.Lock()
	defer s.finishStep()
	s.outgoing.Abandon()
}

func (s moveSource) GetPosition() (protocol.MovePosition, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.outgoing.GetPosition(s.readTimeLocked())
}

func (s moveSource) TakeChanges(minCount int) []protocol.Write {
	now := s.beginStep()
	defer s.finishStep()
	return s.outgoing.TakeChanges(minCount, now.Timestamp)
}

func (s moveSource) TakeChangedSpans() []kvkey.Span {
	now := s.beginStep()
	defer s.finishStep()
	return s.outgoing.TakeChangedSpans(now.Timestamp)
}

func (s moveSource) DrainBulk(maxWait time.Duration) (isDrained bool) {
	now := s.beginStep()
	defer s.finishStep()
	return s.outgoing.DrainBulk(maxWait, now.Timestamp)
}

func (s moveSource) Freeze(level regional.FreezeLevel) (hasPending bool) {
	s.mutex.Lock()
	defer s.finishStep()
	return s.outgoing.Freeze(level)
}

func (s moveSource) HasGlobalPrepareOlderThan(age time.Duration) bool {
	now := s.beginStep()
	defer s.finishStep()
	return s.outgoing.HasGlobalPrepareBefore(now.Timestamp.Add(-age))
}

func (s moveSource) ProposeRelease(responder protocol.Responder) {
	now := s.beginStep()
	defer s.finishStep()
	s.outgoing.ProposeRelease(responder, now)
}

// ReadNewest implements move.Reader. It ignores undecided writes, and whether the group owns the rows.
func (r *Replica) ReadNewest(keys [][]byte, cursors ...protocol.Cursor) (page protocol.Page, rows []kvrow.Row, err error) {
	const timestamp = hlc.MaxTimestamp
	versions := r.state.Versions
	var fetched mvcc.Fetched
	err = versions.Fetch(&fetched, keys, cursors, timestamp)
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if err == nil && !versions.IsCurrent(&fetched) {
		err = versions.Fetch(&fetched, keys, cursors, timestamp)
	}
	if err != nil {
		r.host.OnStorageError(err)
		return page, nil, err
	}
	probe := mvcc.Probe{Timestamp: timestamp}
	for i, key := range keys {
		rows = append(rows, versions.Get(key, &fetched, i, &probe))
	}
	for i := range cursors {
		page = versions.Scan(&cursors[i], &fetched, i, &probe)
	}
	return page, rows, probe.Err
}

func (r *Replica) serveMoveStep(request *protocol.MoveRequest, responder protocol.Responder) {
	if request.Step == protocol.MoveIngest && len(request.Writes) > 0 && request.Writes[0].Run != nil && r.getLeaderHint() == r.host.Node {
		r.startPreload(preloadRequest{part: request}, responder, func(tag []byte) { r.proposeMoveStep(request, tag, responder) })
	} else {
		r.proposeMoveStep(request, nil, responder)
	}
}

// proposeMoveStep lists the indexes that a purge clears before it takes the mutex exclusively.
func (r *Replica) proposeMoveStep(request *protocol.MoveRequest, tag []byte, responder protocol.Responder) {
	r.mutex.RLock()
	leader := r.state.Leader
	r.mutex.RUnlock()
	var purged []kvkey.Span
	var err error
	if request.Step == protocol.MovePurge && leader != nil {
		purged, err = move.ListIndexSpans(r, request.Span)
	}

	now := r.beginStep()
	defer r.finishStep()
	if err != nil || r.state.Leader != leader {
		r.state.Refuse(responder, protocol.NotLeader)
		return
	}
	r.regional.ProposeMoveStep(request, purged, tag, responder, now)
}

// IsRetirable reports whether this node leads group, the group owns nothing, and neither a snapshot, a feed nor a
// transaction's recovery can need it any more.
func (h *Host) IsRetirable(group clusterid.GroupID) bool {
	r := h.findRegional(group)
	if r == nil || h.RetainsChanges(group) {
		return false
	}
	resolved, pinsByNode := h.getReportedState()
	oldestSnapshot := h.Clock.Now().Add(-protocol.FlushDelay)
	for _, pins := range pinsByNode {
		if len(pins.Timestamps) > 0 {
			oldestSnapshot = min(oldestSnapshot, pins.Timestamps[0])
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.state.HasReleasedSince(oldestSnapshot) {
		return false
	}
	return r.regional.IsRetirable(resolved[group], r.readTimeLocked())
}
