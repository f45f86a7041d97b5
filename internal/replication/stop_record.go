package replication

import "regionsql/internal/base/codec"

// A node that stops cleanly saves the end of its log in the global group, which proves its disk current
// after a reboot, as a LogMarker does after a restart (S12). The proof holds only while the node has
// acknowledged nothing since. So a recovered member of a regional group takes no part in Raft until the
// record has been consumed. A member of the global group cannot wait for that, and never relies on a record.

// StopRecord is the end of a log at a clean stop. The zero value proves nothing.
type StopRecord struct{ process, sequence uint64 }

// Code implements codec.Message.
func (r *StopRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.process)
	codec.Uint(c, &r.sequence)
}

// isReachedBy reports whether a log that ends at recovered has every frame that r's process acknowledged.
func (r StopRecord) isReachedBy(recovered StopRecord) bool {
	return recovered.process != 0 && recovered.process == r.process && recovered.sequence >= r.sequence
}

// stopRecordState is what this process knows of the StopRecord of an earlier one.
type stopRecordState uint8

const (
	// stopRecordAbsent means that no record is stored, and that none has proved the disk current.
	stopRecordAbsent stopRecordState = iota
	// stopRecordPending means that a record may be stored.
	stopRecordPending
	// stopRecordMatched means that the consumed record has proved the disk current.
	stopRecordMatched
)

// StopCleanly ends this node's part in all groups, and returns the record for the global group.
func (m *Manager) StopCleanly() StopRecord {
	wasRunning := m.stop()
	if !wasRunning {
		return StopRecord{}
	}
	m.lock()
	defer m.mu.Unlock()
	m.config.LogMarker.process.Or(markerHasStopRecord)
	return StopRecord{m.provenProcess, m.writer.durableSequence}
}

// ConsumeStopRecord takes the record, or the zero value, that this process has removed from the global group.
func (m *Manager) ConsumeStopRecord(record StopRecord) {
	m.lock()
	defer m.mu.Unlock()
	m.stopRecord = stopRecordAbsent
	if record.isReachedBy(m.recoveredEnd) {
		m.stopRecord = stopRecordMatched
	}
}

func (m *member) awaitsStopRecord() bool {
	isRecovered := !m.manager.isNewDisk && !m.isNewIdentity
	return m.manager.stopRecord == stopRecordPending && isRecovered && !m.group.isGlobal()
}

// isDiskSuspect reports whether the member's state may be older than what it has acknowledged.
func (m *member) isDiskSuspect() bool {
	isProvenByRecord := m.manager.stopRecord == stopRecordMatched && !m.group.isGlobal()
	isTrusted := m.manager.config.DiskCheck == DiskCheckMajority && !m.manager.isKnownOlder
	return m.manager.provenProcess == 0 && !isProvenByRecord && !isTrusted
}
