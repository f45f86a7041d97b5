// Package global is the state machine of the global group: global tables, commit records, abort records, read
// leases and the nodes' reports. Package replica describes how a machine is run.
//
// A commit enters at the leader (commit.go), which validates it and gives it a timestamp above all others
// in the log. Each entry ends with a closeCommand, whose timestamp lies ahead of the clocks.
package global

import (
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
)

// Machine implements replica.Machine.
type Machine struct {
	replica.State
	replicatedState
	holder *Holder
	// getTopology returns a view that reflects every applied entry.
	getTopology func() *topology.Topology
	// acknowledgements holds each holder's latest. They may arrive before this replica starts to lead.
	acknowledgements map[holderID]Acknowledgement
	// applied collects the effects of the entry that is being applied.
	applied AppliedEntry
	// isEntryPaused is set while other steps see a part of that entry.
	isEntryPaused bool
	// leadership is nil exactly when State.Leader is.
	leadership *leadership
}

// leadership is what the global leader keeps beside its replica.Leader.
type leadership struct {
	// lastTimestamp is the highest timestamp in the log, proposals included.
	lastTimestamp hlc.Timestamp
	// inheritedThrough bounds the versions of earlier leaders, whose locks are lost. No lock is
	// granted before the clock passes it, so a lock holder has seen the latest version.
	inheritedThrough hlc.Timestamp
	// committing holds the transactions whose locks stay until their commit fails or its commit wait ends.
	committing map[protocol.TxnID]bool
	// queued holds the commits that have their locks, and wait for read-lease holders, their group of writes or an aligned timestamp.
	queued map[protocol.TxnID]*commitOperation
	// holderWaits lists the waits that still delay a commit. The next announcement may share sharedWait.
	holderWaits []*holderWait
	sharedWait  *holderWait
	grouping    writeGrouping
	lastLeaseAt hlc.Timestamp
	// lastReportTimes keeps the second copy of a report out of the log.
	lastReportTimes map[clusterid.NodeID]hlc.Timestamp
	gate            exportGate
}

// AppliedEntry is the effect of one log entry on the rest of the node.
type AppliedEntry struct {
	// Closed is the new closed timestamp. Regional readers may rely on it once their replicas have Records.
	Closed  hlc.Timestamp
	Records []*protocol.CommitRecord
	// NeedsAcknowledgement is set if a write waits for this node's acknowledgement.
	NeedsAcknowledgement bool
	ChangesTopology      bool
}

// NewMachine returns a machine that serves nothing before Load.
func NewMachine(config replica.Config, holder *Holder, getTopology func() *topology.Topology) *Machine {
	m := &Machine{
		replicatedState: newReplicatedState(), holder: holder, acknowledgements: map[holderID]Acknowledgement{},
		getTopology: getTopology,
	}
	m.State = replica.NewState(config, m)
	return m
}

// NewCommand implements replica.Machine.
func (*Machine) NewCommand(kind replica.CommandKind) replica.Command {
	switch kind {
	case replica.KindClose:
		return new(closeCommand)
	case replica.KindCommit:
		return new(commitCommand)
	case replica.KindAbortRecord:
		return new(abortRecordCommand)
	case replica.KindReport:
		return new(Report)
	case replica.KindLease:
		return new(leaseCommand)
	case replica.KindAnnounce:
		return new(announcement)
	case replica.KindWithdraw:
		return new(withdrawCommand)
	case replica.KindFrontier:
		return new(frontierCommand)
	case replica.KindGlobalRecovery:
		return new(recoveryCommand)
	case replica.KindEarlyWatermark:
		return new(earlyWatermarkCommand)
	}
	return nil
}

// ApplyCommand implements replica.Machine.
func (m *Machine) ApplyCommand(command replica.Command, index uint64, _ hlc.Timestamp) {
	switch command := command.(type) {
	case *closeCommand:
		invariant.Assert(command.timestamp >= m.closed, "the closed timestamp of the global log never decreases")
		m.closed = command.timestamp
	case *commitCommand:
		m.applyCommit(command)
	case *abortRecordCommand:
		m.applyAbortRecord(command)
	case *Report:
		m.applyReport(command)
	case *leaseCommand:
		m.applyLease(command)
	case *announcement:
		m.applyAnnouncement(command, index)
	case *withdrawCommand:
		m.resolveAnnouncement(command.txn)
	case *frontierCommand:
		m.exports = m.exports.UpdateRegions(command.Regions)
	case *earlyWatermarkCommand:
		m.exports = m.exports.UpdateEarlyWatermarks(command.Watermarks)
	case *recoveryCommand:
		m.exports = m.exports.AddGlobalRecovery(command.lostGroups, frontier.LostPeriod{After: m.closed, Through: command.fencedAt})
	default:
		invariant.Failf("the global group applies a command of kind %d", command.GetKind())
	}
}

// pauseEntry runs work without the mutex. An entry with many writes would otherwise stop every statement of the node.
func (m *Machine) pauseEntry(work func()) {
	m.isEntryPaused = true
	m.RunUnlocked(work)
	m.isEntryPaused = false
}

// TakeAppliedEntry returns the effects of the last ApplyEntry.
func (m *Machine) TakeAppliedEntry() AppliedEntry {
	applied := m.applied
	applied.Closed = m.closed
	m.applied = AppliedEntry{}
	return applied
}

// GetAppliedTimestamp returns the closed timestamp of the latest applied entry. It only reads.
func (m *Machine) GetAppliedTimestamp() hlc.Timestamp { return m.closed }

// closeCommand ends each entry of the global log.
type closeCommand struct{ timestamp hlc.Timestamp }

func (*closeCommand) GetKind() replica.CommandKind { return replica.KindClose }
func (m *closeCommand) Code(c *codec.Codec)        { codec.Int(c, &m.timestamp) }

// CloseEntry implements replica.Machine. The closed timestamp is part of the entry, so it needs no lease.
func (m *Machine) CloseEntry(hlc.Timestamp) hlc.Timestamp {
	m.maybeLogFrontiers()
	m.AppendCommand(&closeCommand{m.leadership.lastTimestamp})
	return 0
}

// TakeWriteTimestamp implements replica.Machine. It returns the lowest timestamp that is at least floor
// and above all others in the log.
func (m *Machine) TakeWriteTimestamp(floor hlc.Timestamp) hlc.Timestamp {
	m.leadership.lastTimestamp = max(m.leadership.lastTimestamp+1, floor)
	return m.leadership.lastTimestamp
}

// CompleteEntry precedes TakeEntry on a leader with a lease. It adds the commands that are due, and closes
// leadTime ahead of now: every healthy region applies the entry before its clocks get that far. physical
// is the node's own clock, which unlike now no message has advanced. It returns the entry's closed timestamp.
func (m *Machine) CompleteEntry(leadTime time.Duration, physical hlc.Timestamp, now replica.Instant) hlc.Timestamp {
	m.advanceFrontiers(now)
	closed := max(m.leadership.lastTimestamp+1, now.Timestamp.Add(leadTime))
	m.resumeQueued(closed, leadTime, now)
	m.TakeWriteTimestamp(closed)
	m.maybeRenewLeases(physical)
	return m.leadership.lastTimestamp
}

// StartLeading implements replica.Machine.
func (m *Machine) StartLeading(hlc.Timestamp) {
	m.BeginLeadership()
	m.leadership = &leadership{
		lastTimestamp:    m.GetLastTimestamp(),
		inheritedThrough: m.closed,
		committing:       map[protocol.TxnID]bool{},
		queued:           map[protocol.TxnID]*commitOperation{},
		lastReportTimes:  map[clusterid.NodeID]hlc.Timestamp{},
		gate:             newExportGate(m.exports),
	}
	// Only the leader that announced a write can commit it (S13).
	for txn := range m.announcements {
		m.AppendCommand(&withdrawCommand{txn})
	}
}

// StopLeading implements replica.Machine.
func (m *Machine) StopLeading() {
	m.RefuseUntakenProposals() // An unknown outcome would cost each an abort record.
	lost := m.EndLeadership()
	for _, command := range lost {
		if commit, isCommit := command.(*commitCommand); isCommit && commit.intent != nil {
			m.RemoveIntent(commit.intent)
		}
	}
	for _, waiting := range m.leadership.queued {
		m.Refuse(waiting.Responder, protocol.NotLeader)
	}
	for _, waiting := range m.leadership.gate.commits {
		m.Refuse(waiting.Responder, protocol.NotLeader)
	}
	m.leadership = nil
}

// ReadSnapshot implements replica.Machine. It does not depend on the time.
func (m *Machine) ReadSnapshot(read *replica.Read, _ replica.Instant) replica.ReadResult {
	closed := m.extendClosedByLease(read.Request, read.Request.Timestamp)
	return read.ReadClosed(closed, 0)
}

// LockAndRead implements replica.Machine.
func (m *Machine) LockAndRead(read *replica.Read, now replica.Instant) {
	switch {
	case !now.HasLease:
		read.Cancel(protocol.NotLeader)
	case now.Timestamp <= m.leadership.inheritedThrough, now.Timestamp > m.Closed.Get():
		read.Cancel(protocol.NotReady)
	default:
		read.ReadWithLocks(nil, now.Timestamp)
	}
}

// ValidateReads returns the ValidThrough of a local prepare (S8): the highest timestamp, at most limit,
// through which this replica shows reads unchanged. The status is Conflict if a change bounds that
// timestamp, TooOld if a read is too old to check, and otherwise OK. It only reads.
func (m *Machine) ValidateReads(reads []protocol.Read, limit hlc.Timestamp) (hlc.Timestamp, protocol.Status) {
	if !m.IsLoaded {
		return 0, protocol.OK
	}
	change := hlc.MaxTimestamp
	for _, read := range reads {
		if read.Timestamp < m.Versions.GetThreshold(read.Span.Start) {
			return 0, protocol.TooOld
		}
		change = min(change, m.Versions.FindNextChangeOfRead(&read, read.Timestamp))
	}
	validThrough := m.extendClosedByLease(&protocol.ReadRequest{Checks: reads}, min(limit, change-1))
	if validThrough == change-1 {
		return validThrough, protocol.Conflict
	}
	return validThrough, protocol.OK
}

// Finish implements replica.Machine.
func (m *Machine) Finish(notice *protocol.Finish, now hlc.Timestamp) {
	if notice.Withdrawn.Last != 0 && !m.NeedsLocks(notice.Txn) {
		m.Leader.Locks.WithdrawRequests(m.Leader.Locks.GetOrCreateOwner(notice.Txn, now), notice.Withdrawn, false)
	}
	if !notice.KeepLocks {
		m.MaybeReleaseLocks(notice.Txn, now)
	}
}

// NeedsLocks implements replica.Machine.
func (m *Machine) NeedsLocks(txn protocol.TxnID) bool { return m.leadership.committing[txn] }

// MaybeReleaseLocks implements replica.Machine.
func (m *Machine) MaybeReleaseLocks(txn protocol.TxnID, now hlc.Timestamp) {
	owner := m.Leader.Locks.FindOwner(txn)
	if owner != nil && !m.leadership.committing[txn] {
		m.Leader.Locks.Release(owner, protocol.NotReady)
	}
}

// EndCommitWait implements replica.Machine.
func (m *Machine) EndCommitWait(txn protocol.TxnID, now hlc.Timestamp) {
	delete(m.leadership.committing, txn)
	m.MaybeReleaseLocks(txn, now)
}

// CountPending implements replica.Machine.
func (m *Machine) CountPending() int { return len(m.announcements) }
