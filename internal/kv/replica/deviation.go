package replica

import (
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// maybeBoundDeviations adds Deviations to the response of a fresh read that has been served with probe.
func (r *Read) maybeBoundDeviations(probe *mvcc.Probe) {
	request := r.Request
	since := min(request.Deviation.Since, probe.Timestamp)
	// LastChange covers the flushed versions, and those that a move has omitted.
	if request.Deviation.Columns == 0 || r.response.Status != protocol.OK || probe.LastChange > since {
		return
	}
	// An acknowledged global commit is settled, so it lies below the snapshot.
	mayLackGlobalCommit := r.State.GlobalDecided.Get() < request.Timestamp
	r.response.Deviations = make([]protocol.Deviation, len(request.Keys))
	for i, key := range request.Keys {
		deviation, hasGlobalIntent := r.State.Versions.BoundDeviation(key, request.Deviation.Columns|kvrow.Existence, since)
		if hasGlobalIntent && mayLackGlobalCommit {
			deviation = protocol.Unbounded
		}
		r.response.Deviations[i] = deviation
	}
}

// WidenDeviations adds the writes of an unapplied entry to deviations, which belong to the first keys of request.
func (e *EntryWrites) WidenDeviations(request *protocol.ReadRequest, deviations []protocol.Deviation) {
	for i := range deviations {
		for j := range e.Writes {
			if write := &e.Writes[j]; write.Span.Contains(request.Keys[i]) {
				deviations[i] = deviations[i].AddWrite(write.Changed, write.Delta, request.Deviation.Columns|kvrow.Existence)
			}
		}
	}
}
