package replication

import (
	"math"
	"slices"

	"regionsql/internal/base/codec"
)

// A node that stops cleanly saves the end of its log in the global group, which proves its disk current
// after a reboot, as a LogMarker does after a restart (S12). The proof holds only while the node has
// acknowledged nothing since. So a recovered member of a regional group takes no part in Raft until the
// record has been consumed. A member of the global group cannot wait for that, and never relies on a record.
//
// A copy of the disk can consume the record on another machine, while the original keeps a valid marker. So a start
// replaces the record by one that names its process, and a log that lacks that process loses its marker's proof.

// unknownSequence is the end of the log of a process that has not stopped with a proven disk. No log reaches it.
const unknownSequence = math.MaxUint64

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
	if m.provenProcess == 0 {
		return StopRecord{uint64(m.process), unknownSequence}
	}
	return StopRecord{m.provenProcess, m.writer.durableSequence}
}

// GetStartRecord returns the record that replaces previous in the commit that consumes it.
func (m *Manager) GetStartRecord(previous StopRecord) StopRecord {
	m.lock()
	defer m.mu.Unlock()
	if m.isProofRefutedBy(previous) {
		return StopRecord{previous.process, unknownSequence} // This process may end before ConsumeStopRecord.
	}
	return StopRecord{uint64(m.process), unknownSequence}
}

// isProofRefutedBy reports whether the disk counts as current, although record is from a process on another copy.
func (m *Manager) isProofRefutedBy(record StopRecord) bool {
	isRecorded := func(start processStart) bool { return uint64(start.process) == record.process }
	return m.stopRecord == stopRecordPending && m.provenProcess != 0 && !m.isNewDisk &&
		record.process != 0 && record.process != m.recoveredEnd.process && !slices.ContainsFunc(m.recentStarts, isRecorded)
}

// revokeProof makes the disk suspect, and restarts the checks of the members that await the stop record.
func (m *Manager) revokeProof() {
	m.config.Logger.Warn("this node has run from another copy of its disk, so the other voters must confirm this one")
	m.provenProcess = 0
	m.config.WitnessMarker.revokeProof()
	m.addDiskRecord()
	m.updateMarker()
	for _, g := range m.groups {
		if member := g.member; member != nil && member.awaitsStopRecord() {
			member.isVerified, member.leaderVoters = false, nil
			clear(member.logEnds)
		}
	}
}

// ConsumeStopRecord takes the record, or the zero value, that this process has removed from the global group.
func (m *Manager) ConsumeStopRecord(record StopRecord) {
	m.lock()
	defer m.mu.Unlock()
	if m.isProofRefutedBy(record) {
		m.revokeProof()
	}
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
