package replica

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// EntryWrites describes what a log entry may change once it is applied.
type EntryWrites struct {
	Writes []WrittenSpan
	// IsUnbounded is set if the entry may change any row, or the spans that the group owns.
	IsUnbounded bool
}

// WrittenSpan names the rows and columns of one write.
type WrittenSpan struct {
	Span    kvkey.Span
	Changed kvrow.ColumnSet
	// Delta is the result of protocol.Write.GetDelta.
	Delta kvrow.Row
}

// MayChange reports whether the entry may change the result of request.
func (e *EntryWrites) MayChange(request *protocol.ReadRequest) bool {
	columns := request.Columns | kvrow.Existence
	for span := range request.Spans {
		for i := range e.Writes {
			if write := &e.Writes[i]; write.Changed&columns != 0 && write.Span.Overlaps(span) {
				return true
			}
		}
	}
	return e.IsUnbounded
}

// getReadFloor returns the highest timestamp whose commit wait may have ended before the transaction began (S25).
func (r *Read) getReadFloor() hlc.Timestamp {
	return r.Request.UncertaintyLimit.Add(-protocol.GetCommitWait(r.State.MaxOffset))
}

// ReadAtFollower serves a fresh read under a follower lease, if the rows have no write that the leader or another
// replica could show differently (S26). Otherwise it refers the gateway to the leader. It never waits. The caller has
// checked that no unapplied entry changes the rows, and leasedThrough is protocol.FollowerLease.Through.
func (r *Read) ReadAtFollower(leasedThrough, now hlc.Timestamp) ReadResult {
	request := r.Request
	if leasedThrough <= r.getReadFloor() {
		return refuseRead(protocol.NotLeader)
	}
	// This replica may apply an entry before the leader releases it. The closed timestamp follows the release.
	probe := r.newProbe(min(request.Timestamp, r.State.Closed.Get(), leasedThrough))
	probe.UncertaintyLimit, probe.ObservedTimestamp = request.UncertaintyLimit, hlc.MaxTimestamp
	if refusal := r.checkReadable(&probe, now); refusal.Response != nil {
		*refusal.Response = protocol.Response{Status: protocol.NotLeader}
		return refusal
	}
	r.evaluate(&probe)
	if probe.Err != nil {
		return failRead(probe.Err)
	}
	if probe.IsUncertain || probe.IsTooOld || r.State.getDecidedTimestamp(&probe) < probe.Horizon() {
		*r.response = protocol.Response{Status: protocol.NotLeader}
		return ReadResult{Response: r.response}
	}
	r.maybeBoundDeviations(&probe)
	r.response.Timestamp = request.Timestamp
	if leasedThrough < request.Timestamp {
		r.response.SkippedPrepare = leasedThrough + 1
	}
	return ReadResult{Response: r.response}
}
