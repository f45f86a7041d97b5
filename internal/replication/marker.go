package replication

import "sync/atomic"

// LogMarker records the end of the write-ahead log in memory that outlasts the process. No copy or
// snapshot of a disk includes it, so a log that reaches the marker is current (S12), unless a copy has run
// elsewhere (confirmation.go). The zero value proves nothing, as after a reboot. It has no pointers, and may
// lie in a memory mapping.
type LogMarker struct {
	// process is the diskIdentity.verifiedProcess of the log, and sequence its last durable frame.
	process, sequence atomic.Uint64
}

// CopyFrom overwrites the marker with source, as the restore of a machine's memory does.
func (k *LogMarker) CopyFrom(source *LogMarker) {
	k.process.Store(source.process.Load())
	k.sequence.Store(source.sequence.Load())
}

// markerHasStopRecord is set in LogMarker.process while a StopRecord may be stored.
const markerHasStopRecord = 1 << 63

// markerDiskMask selects the bits of LogMarker.process that hold a part of diskIdentity.disk.
const markerDiskMask = markerHasStopRecord - 1<<32

func encodeMarkerDisk(disk uint32) uint64 { return uint64(disk) << 32 & markerDiskMask }

// describesDisk reports whether the marker was last written for a log with the identity disk.
func (k *LogMarker) describesDisk(disk uint32) bool {
	return encodeMarkerDisk(disk) != 0 && k.process.Load()&markerDiskMask == encodeMarkerDisk(disk)
}

// contradictsLog reports whether the marker shows that a log of disk that ends at lastSequence is an older copy.
func (k *LogMarker) contradictsLog(disk uint32, lastSequence uint64) bool {
	return k.describesDisk(disk) && k.sequence.Load() > lastSequence
}

// updateMarker must run after each frame is synced, and before anything in that frame is acknowledged.
func (m *Manager) updateMarker() {
	// In the other order, a kill in between could leave an older disk's sequence under a verified process.
	m.updateMarkerProcess()
	m.config.LogMarker.sequence.Store(m.writer.log.GetLastSequence())
}

// updateMarkerProcess may run while a frame is being written.
func (m *Manager) updateMarkerProcess() {
	process := m.verifiedProcess | encodeMarkerDisk(m.disk)
	if m.stopRecord == stopRecordPending {
		process |= markerHasStopRecord
	}
	m.config.LogMarker.process.Store(process)
}

// load returns the end of the log that the marker records, and whether a StopRecord may be stored.
func (k *LogMarker) load() (end StopRecord, mayHaveStopRecord bool) {
	process := k.process.Load()
	end = StopRecord{process &^ (markerHasStopRecord | markerDiskMask), k.sequence.Load()}
	return end, process&markerHasStopRecord != 0
}
