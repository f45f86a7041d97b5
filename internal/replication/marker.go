package replication

import "sync/atomic"

// LogMarker records the end of the write-ahead log in memory that outlasts the process. No copy or
// snapshot of a disk includes it, so a log that reaches the marker is provably current (S12). The zero
// value proves nothing, as after a reboot. It has no pointers, and may lie in a memory mapping.
type LogMarker struct {
	// process is the diskIdentity.provenProcess of the log, and sequence its last durable frame.
	process, sequence atomic.Uint64
}

// updateMarker must run after each frame is synced, and before anything in that frame is acknowledged.
func (m *Manager) updateMarker() {
	// In the other order, a kill in between could leave an older disk's sequence under a proven process.
	m.config.LogMarker.process.Store(m.provenProcess)
	m.config.LogMarker.sequence.Store(m.writer.log.GetLastSequence())
}

// isReachedBy reports whether a log that ends at sequence has every frame that provenProcess acknowledged.
func (k *LogMarker) isReachedBy(provenProcess, sequence uint64) bool {
	return provenProcess != 0 && provenProcess == k.process.Load() && sequence >= k.sequence.Load()
}
