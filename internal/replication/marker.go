package replication

import "sync/atomic"

// LogMarker records the end of the write-ahead log in memory that outlasts the process. No copy or
// snapshot of a disk includes it, so a log that reaches the marker is provably current (S12). The zero
// value proves nothing, as after a reboot. It has no pointers, and may lie in a memory mapping.
type LogMarker struct {
	// process is the diskIdentity.provenProcess of the log, and sequence its last durable frame.
	process, sequence atomic.Uint64
}

// markerHasStopRecord is set in LogMarker.process while a StopRecord may be stored.
const markerHasStopRecord = 1 << 63

// updateMarker must run after each frame is synced, and before anything in that frame is acknowledged.
func (m *Manager) updateMarker() {
	process := m.provenProcess
	if m.stopRecord == stopRecordPending {
		process |= markerHasStopRecord
	}
	// In the other order, a kill in between could leave an older disk's sequence under a proven process.
	m.config.LogMarker.process.Store(process)
	m.config.LogMarker.sequence.Store(m.writer.log.GetLastSequence())
}

// load returns the end of the log that the marker records, and whether a StopRecord may be stored.
func (k *LogMarker) load() (end StopRecord, mayHaveStopRecord bool) {
	process := k.process.Load()
	return StopRecord{process &^ markerHasStopRecord, k.sequence.Load()}, process&markerHasStopRecord != 0
}
