package replication

import (
	"math"

	"regionsql/internal/base/codec"
)

// A node that stops cleanly saves the end of its log in the global group, which proves its disk current
// after a reboot, as a LogMarker does after a restart (S12). The proof holds only while the node has
// acknowledged nothing since. So a recovered member of a regional group takes no part in Raft until the
// record has been consumed. A member of the global group cannot wait for that, and never relies on a record.
//
// A copy of the disk can consume the record on another machine, while the original keeps a valid marker. So a start
// replaces the record by one that names its process, and a log that lacks that process loses its marker's proof.
// That also exposes a copy that has voted in a group which was created after its start.

// unknownSequence is the end of the log of a process that has not stopped with a verified disk. No log reaches it.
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
	if m.verifiedProcess == 0 {
		return StopRecord{uint64(m.process), unknownSequence}
	}
	return StopRecord{m.verifiedProcess, m.writer.durableSequence}
}

// PrepareStartRecord returns the record that replaces previous in the commit that consumes it. If previous is from
// another copy of the disk, it first revokes the proof: this process may end before it learns of that commit.
func (m *Manager) PrepareStartRecord(previous StopRecord) StopRecord {
	m.lock()
	defer m.mu.Unlock()
	if refutesProof(uint32(previous.process), m.listVerifiedProcesses()) {
		m.revokeProof()
	}
	return StopRecord{uint64(m.process), unknownSequence}
}

// ConsumeStopRecord takes the record, or the zero value, that this process has removed from the global group.
func (m *Manager) ConsumeStopRecord(record StopRecord) {
	m.lock()
	defer m.mu.Unlock()
	m.stopRecord, m.awaitsStartRecord = stopRecordAbsent, false
	if record.isReachedBy(m.replayedEnd) {
		m.stopRecord = stopRecordMatched
	}
}

func (m *member) awaitsStopRecord() bool {
	isRecovered := !m.manager.isNewDisk && !m.isNewIdentity
	return m.manager.stopRecord == stopRecordPending && isRecovered && !m.group.isGlobal()
}

// isDiskUnverified reports whether the member's state may be older than what it has acknowledged.
func (m *member) isDiskUnverified() bool {
	isVerifiedByRecord := m.manager.stopRecord == stopRecordMatched && !m.group.isGlobal()
	return m.manager.verifiedProcess == 0 && !isVerifiedByRecord || m.mayHaveVotedOnAnotherCopy()
}

// mayHaveVotedOnAnotherCopy reports whether the member is an initial voter without entries, whose node has not yet
// checked its start record. Each copy of the disk creates that member under the same identity.
func (m *member) mayHaveVotedOnAnotherCopy() bool {
	return m.manager.awaitsStartRecord && m.log.getLastIndex() == 1 && !m.group.isGlobal()
}
