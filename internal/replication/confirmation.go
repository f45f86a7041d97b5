package replication

import (
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// A LogMarker proves only that a log has every frame that was written at its path, on its machine. This file detects
// that a copy of the disk has run elsewhere meanwhile (S12). Frame numbers cannot show that, since either copy may have
// more frames.
//
// The copy started without a marker, so each quorum of its groups has a voter that has confirmed its process. The
// original needs the answers of a quorum, and names its own processes in each request. A voter that has last confirmed
// another process refuses to answer, and the original loses its proof. stop_record.go covers the groups in which the
// copy needed no such confirmation.

// confirmationRecord holds observation.confirmations. It is repeated before each truncation.
type confirmationRecord struct {
	node          clusterid.NodeID
	confirmations []diskProgress
}

func (*confirmationRecord) getKind() recordKind { return recordConfirmation }

func (r *confirmationRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.node)
	codec.Messages(c, &r.confirmations)
}

func (p *peer) isCurrentDisk(progress diskProgress) bool { return progress.disk == p.progress.disk }

// getConfirmedProcess returns the last confirmed process of the disk that p now runs from, or zero.
func (p *peer) getConfirmedProcess() uint32 {
	if index := slices.IndexFunc(p.confirmations, p.isCurrentDisk); index >= 0 {
		return p.confirmations[index].process
	}
	return 0
}

// confirmProcess reports whether this node's log has the current process of p, and otherwise starts to write it.
// A voter that forgot a process that it has confirmed would also confirm the copy of the disk that this started from.
func (m *Manager) confirmProcess(p *peer) bool {
	if p.getConfirmedProcess() != p.progress.process {
		confirmations := append(slices.DeleteFunc(p.confirmations, p.isCurrentDisk), p.progress)
		p.confirmations = confirmations[max(0, len(confirmations)-1-maxPreviousDiskCount):]
		m.addObservationRecords(p)
		p.confirmationSequence = m.writer.pendingSequence
	}
	return m.writer.durableSequence >= p.confirmationSequence
}

func (m *Manager) addObservationRecords(p *peer) {
	m.addProgressRecord(p)
	m.writer.addRecord(&confirmationRecord{p.id, p.confirmations})
}

// listVerifiedProcesses returns this process and its latest ancestors, or nil if the node has no proof to lose.
func (m *Manager) listVerifiedProcesses() []uint32 {
	if m.verifiedProcess == 0 || m.isNewDisk {
		return nil
	}
	processes := []uint32{m.process, uint32(m.replayedEnd.process)} // Logs of earlier formats have no recentStarts.
	for _, start := range m.recentStarts {
		processes = append(processes, start.process)
	}
	return processes
}

// refutesProof reports whether process, unless zero, ran on another copy than that of verifiedProcesses.
func refutesProof(process uint32, verifiedProcesses []uint32) bool {
	return process != 0 && len(verifiedProcesses) > 0 && !slices.Contains(verifiedProcesses, process)
}

// revokeProof makes the disk suspect, and restarts the checks of the members that take no part in Raft yet.
func (m *Manager) revokeProof() {
	m.config.Logger.Warn("this node may have run from another copy of its disk, so the other voters must confirm this one")
	m.verifiedProcess = 0
	m.config.WitnessMarker.revokeProof()
	m.addDiskRecord()
	m.updateMarkerProcess()
	for _, g := range m.groups {
		if member := g.member; member != nil && member.withholdsVote() {
			member.isVerified, member.leaderVoters = false, nil
			clear(member.logEnds)
		}
	}
}
