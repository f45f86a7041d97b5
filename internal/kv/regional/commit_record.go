package regional

import (
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// Each replica learns the outcome of a global attempt from its own node's copy of the global log, before
// the group's log has it. So readers do not wait for a commit across regions.

// LearnCommit commits the global attempts that record names, and aborts the transaction's others.
func (m *Machine) LearnCommit(record *protocol.CommitRecord) {
	for _, pending := range m.attempts[record.Txn] {
		if !slices.Contains(record.Participants, protocol.Participant{Group: m.Group.ID, Attempt: pending.Attempt}) {
			m.decide(pending, 0)
			continue
		}
		wasDecided := pending.isDecided()
		m.decide(pending, record.Timestamp)
		if !wasDecided && m.leadership != nil {
			m.leadership.addUpcoming(pending)
		}
	}
	if m.Leader != nil {
		m.Leader.AddCommitWait(record.Txn, record.Timestamp)
	}
}

// EndCommitWait implements replica.Machine.
func (m *Machine) EndCommitWait(txn protocol.TxnID, now hlc.Timestamp) {
	for _, pending := range m.attempts[txn] {
		if pending.isDecided() {
			m.resolve(pending, pending.commitTimestamp)
		}
	}
	m.MaybeReleaseLocks(txn, now)
}

// LookUpCommitRecords covers the entries of the global log that this node skipped by loading a checkpoint.
func (m *Machine) LookUpCommitRecords() {
	for pending := range m.listAttempts {
		if pending.Mode == protocol.Global && !pending.isDecided() {
			m.lookUpCommitRecord(pending)
		}
	}
}

// lookUpCommitRecord covers the records that this node applied before it knew of pending.
func (m *Machine) lookUpCommitRecord(pending *attempt) {
	record, mayBeDropped := m.globalLog.FindCommitRecord(pending.Txn, m.Group.ID, pending.timestamp)
	switch {
	case record != nil:
		m.LearnCommit(record)
	case mayBeDropped && pending.intent.IsGlobal:
		// This replica lags by more than protocol.RecordRetention. The missing record proves nothing (S4),
		// so readers and flushes wait for the outcome in this group's own log.
		m.RemoveIntent(&pending.intent)
		pending.intent.IsGlobal = false
		m.Versions.AddIntent(&pending.intent)
	}
}

// recordCommand is a copy of a commit record, which release 0.3.0 logged before a resolveCommand. It has no effect.
type recordCommand struct {
	kind            replica.CommandKind
	record          protocol.CommitRecord
	globalWrites    []byte
	previousWriteAt hlc.Timestamp
}

func (r *recordCommand) GetKind() replica.CommandKind { return r.kind }

func (r *recordCommand) Code(c *codec.Codec) {
	r.record.Code(c)
	if r.kind == replica.KindRecordWithWrites {
		codec.Bytes(c, &r.globalWrites)
		codec.Int(c, &r.previousWriteAt)
	}
}
