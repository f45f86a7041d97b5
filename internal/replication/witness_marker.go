package replication

import (
	"cmp"
	"sync/atomic"

	"regionsql/internal/hlc"
)

// WitnessMarker is the LogMarker of the witnessed logs, which have their own write-ahead log. Peers cannot prove those
// current, because a report may have reached only a region that is then destroyed (S20).
type WitnessMarker struct {
	// sequence is the last synced frame.
	sequence atomic.Uint64
	// suspectThrough is the result of GetWitnessSuspectThrough, or zero while that is unbounded.
	suspectThrough atomic.Int64
}

// revokeProof records that the witnessed logs may lack anything that this node has reported so far.
func (k *WitnessMarker) revokeProof() { k.suspectThrough.Store(0) }

// GetWitnessSuspectThrough returns an upper bound of the closed timestamps that this node may have reported as a
// witness, and then lost with its disk.
func (m *Manager) GetWitnessSuspectThrough() hlc.Timestamp {
	m.lock()
	defer m.mu.Unlock()
	if m.awaitsStartRecord {
		return hlc.MaxTimestamp // The record may name a process of another copy of the disk.
	}
	return cmp.Or(hlc.Timestamp(m.config.WitnessMarker.suspectThrough.Load()), hlc.MaxTimestamp)
}

// mayReportAsWitness is false while a copy of the disk could report without a trace in the start record, which would
// leave the WitnessMarker of its original valid. The next sync repeats a withheld report.
func (m *Manager) mayReportAsWitness() bool {
	m.lock()
	defer m.mu.Unlock()
	return m.stopRecord != stopRecordPending
}

// compareWitnessMarker must follow replayLog, and precede the first sync of the witnessed logs.
func (m *Manager) compareWitnessMarker() {
	marker, lastSequence := m.config.WitnessMarker, m.witnessStore.GetSyncedSequence()
	if m.verifiedProcess == 0 || lastSequence < marker.sequence.Load() {
		marker.revokeProof()
	}
	marker.sequence.Store(lastSequence)
}

// maybeBoundWitnessSuspicion relies on S2: no regional leader has closed a timestamp over MaxOffset ahead of this clock.
func (m *Manager) maybeBoundWitnessSuspicion() {
	marker, clock := m.config.WitnessMarker, m.config.Clock
	if marker.suspectThrough.Load() == 0 && clock.IsQuorumVerified() && clock.IsTrusted() {
		marker.suspectThrough.Store(int64(clock.Physical().Add(clock.MaxOffset())))
	}
}
