package replication

import (
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// This file keeps timestamps from decreasing across a restart, whatever the wall clocks say (S24). Each node
// logs a ceiling, a timestamp shortly ahead of its HLC. A regional leader serves and closes only at or below the
// durable ceilings of a majority, and a restarted node neither votes nor serves until its clock has passed its own.

// minCeilingLead is how long a stall of most voters' disks may last before reads wait too. A restart waits for up
// to this plus progressSaveInterval.
const minCeilingLead = time.Second

// timestampCeilings holds the states of this node's ceiling. Its fields are guarded by Manager.mu.
type timestampCeilings struct {
	// recovered is that of the previous process, and pending that of the last record.
	recovered, pending, durable hlc.Timestamp
	// latestProposal is the highest proposal timestamp of a global entry that this process has received.
	latestProposal hlc.Timestamp
	// followsClock is set once such an entry was current. Until then the clock may be far ahead, confirmed only by
	// peers with the same error, and a ceiling from it would outlast the correction.
	followsClock bool
}

// observeGlobalEntry records the data of a normal entry of the global log.
func (m *Manager) observeGlobalEntry(data []byte) {
	if c, clock := &m.ceilings, m.config.Clock; !c.followsClock {
		c.latestProposal = max(c.latestProposal, getProposalTimestamp(data))
		c.followsClock = clock.Physical() <= c.latestProposal.Add(protocol.MaxPartitionedWriteDuration+clock.MaxOffset())
	}
}

// getProposalTimestamp returns zero for data without a timestamp.
func getProposalTimestamp(data []byte) (timestamp hlc.Timestamp) {
	if len(data) >= proposalTimestampSize {
		timestamp, _ = splitProposalTimestamp(data)
	}
	return timestamp
}

// inferCeiling returns the lowest ceiling of a node that has stored the global entry data, or zero.
// Logs of format version 3 and earlier have no ceiling of their own.
func inferCeiling(data []byte) hlc.Timestamp {
	if timestamp := getProposalTimestamp(data); timestamp != 0 {
		return timestamp.Add(minCeilingLead)
	}
	return 0
}

// isCeilingWithheld reports whether the ceiling follows the global log instead of this node's clock.
func (m *Manager) isCeilingWithheld() bool {
	return !m.ceilings.followsClock && (len(m.topology.Groups) == 0 || m.topology.Groups[clusterid.GlobalGroup] != nil)
}

// closeEarlierTerms lets bounded-stale reads continue while a withheld ceiling keeps this leader from a lease.
// All its writes are above its floor.
func (l *leadership) closeEarlierTerms() {
	if closed := min(l.floor, l.getLeaseCeiling()); closed > l.group.closed.Timestamp {
		l.propose(nil, closed)
		l.group.markChanged()
	}
}

// maybeRaiseCeiling adds a record to the pending frame if the HLC is near the ceiling. The next record may have to
// wait for one write and then take another.
func (m *Manager) maybeRaiseCeiling() {
	now := m.ceilings.latestProposal
	if !m.isCeilingWithheld() {
		now = m.config.Clock.Now()
	}
	required := now.Add(minCeilingLead + 2*min(m.writer.lastWriteDuration, diskStallTimeout))
	if m.ceilings.pending < required {
		// The next record is due with the frame that even an idle node writes, so it costs no further sync.
		renewalTime := m.grid.getNextTick(m.now+tickInterval, progressSaveInterval) - tickInterval/2
		m.ceilings.pending = required.Add(renewalTime - m.now)
		m.addCeilingRecord()
	}
}

func (m *Manager) addCeilingRecord() { m.writer.addRecord(&ceilingRecord{m.ceilings.pending}) }

// getLeaseCeiling returns the highest timestamp that this leader may serve or close. The global group has
// its timestamps in its log.
func (l *leadership) getLeaseCeiling() hlc.Timestamp {
	if l.group.isGlobal() {
		return hlc.MaxTimestamp
	}
	return getQuorumValue(l, l.member.manager.ceilings.durable, func(f *follower) hlc.Timestamp { return f.ceiling })
}

// isClockAboveFloor reports whether this member may take part in an election. A new leader starts above the
// clocks of its voters (S3), so those must be above everything that its predecessors have served.
func (m *member) isClockAboveFloor() bool {
	manager := m.manager
	floor := manager.config.Clock.GetFloor()
	if m.group.isGlobal() && len(manager.topology.Nodes) > 1 {
		// Under read leases, other nodes may have committed for this long after the global log stopped.
		floor = max(floor, manager.ceilings.recovered.Add(protocol.MaxPartitionedWriteDuration-minCeilingLead))
	}
	return manager.config.Clock.Physical() >= floor
}
