package replication

import (
	"math"
	"sync/atomic"
)

// LogMarker records the end of the write-ahead log in memory that outlasts the process. No copy or
// snapshot of a disk includes it, so a log that reaches the marker is provably current (S12). The zero
// value proves nothing, as after a reboot. It has no pointers, and may lie in a memory mapping.
type LogMarker struct {
	// process is the diskIdentity.provenProcess of the log, and sequence its last durable frame.
	process, sequence atomic.Uint64
}

// markerHasStopRecord is set in LogMarker.process while a StopRecord may be stored.
const markerHasStopRecord = 1 << 63

// markerDiskMask selects the bits of LogMarker.process that hold a part of diskIdentity.disk.
const markerDiskMask = markerHasStopRecord - 1<<32

// markerOlderDisk replaces the process in a LogMarker while diskIdentity.isKnownOlder is set. No process draws it.
const markerOlderDisk = math.MaxUint32

func encodeMarkerDisk(disk uint32) uint64 { return uint64(disk) << 32 & markerDiskMask }

// describesDisk reports whether the marker was last written for a log with the identity disk.
func (k *LogMarker) describesDisk(disk uint32) bool {
	return encodeMarkerDisk(disk) != 0 && k.process.Load()&markerDiskMask == encodeMarkerDisk(disk)
}

// contradictsLog reports whether the marker shows that a log of disk that ends at lastSequence is an older copy.
func (k *LogMarker) contradictsLog(disk uint32, lastSequence uint64) bool {
	return k.describesDisk(disk) && k.sequence.Load() > lastSequence
}

// compareMarkers sets isKnownOlder, and revokes the proofs of this disk's copies at other paths, which lack
// whatever this process acknowledges. It must run before the first frame is written.
func (m *Manager) compareMarkers() {
	own := m.config.LogMarker
	m.isKnownOlder = own.contradictsLog(m.disk, m.startSequence) ||
		own.describesDisk(m.disk) && uint32(own.process.Load()) == markerOlderDisk
	for _, other := range m.config.OtherLogMarkers {
		m.isKnownOlder = m.isKnownOlder || other.contradictsLog(m.disk, m.startSequence)
		if other.describesDisk(m.disk) && uint32(other.process.Load()) != markerOlderDisk {
			other.process.And(markerHasStopRecord | markerDiskMask)
		}
	}
}

// clearOtherMarkers follows a proof by the other voters, which shows that no commit needs the frames of another copy.
func (m *Manager) clearOtherMarkers() {
	for _, other := range m.config.OtherLogMarkers {
		if other.contradictsLog(m.disk, m.startSequence) {
			other.process.Store(0)
		}
	}
}

// updateMarker must run after each frame is synced, and before anything in that frame is acknowledged.
func (m *Manager) updateMarker() {
	process := m.provenProcess | encodeMarkerDisk(m.disk)
	if m.provenProcess == 0 && m.isKnownOlder {
		process |= markerOlderDisk
	}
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
	end = StopRecord{process &^ (markerHasStopRecord | markerDiskMask), k.sequence.Load()}
	return end, process&markerHasStopRecord != 0
}
