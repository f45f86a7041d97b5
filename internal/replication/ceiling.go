package replication

import (
	"time"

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
}

// maybeRaiseCeiling adds a record to the pending frame if the HLC is near the ceiling. The next record may have to
// wait for one write and then take another.
func (m *Manager) maybeRaiseCeiling() {
	required := m.config.Clock.Now().Add(minCeilingLead + 2*min(m.writer.lastWriteDuration, diskStallTimeout))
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
