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
		pending.record = record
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

// recordCommand is the copy of a record with IsRebuildable or GlobalWrites. It decides no attempt.
type recordCommand struct{ protocol.CommitRecord }

func (r *recordCommand) GetKind() replica.CommandKind {
	if r.GlobalWrites != nil {
		return replica.KindRecordWithWrites
	}
	return replica.KindRecord
}

func (r *recordCommand) Code(c *codec.Codec) {
	r.CommitRecord.Code(c)
	if r.GlobalWrites != nil {
		r.GlobalWrites.Code(c)
	}
}

// maybeLogCommitRecord precedes the resolveCommand of resolved. One copy serves all attempts of the transaction.
func (m *Machine) maybeLogCommitRecord(resolved *attempt) {
	hasLoggedCopy := func(other *attempt) bool {
		return other != resolved && other.state == resolving && other.commitTimestamp != 0
	}
	isGlobalCommit := resolved.Mode == protocol.Global && resolved.commitTimestamp != 0
	if !isGlobalCommit || slices.ContainsFunc(m.attempts[resolved.Txn], hasLoggedCopy) {
		return
	}
	record, _ := m.globalLog.FindCommitRecord(resolved.Txn, m.Group.ID, resolved.timestamp)
	if record != nil && (record.IsRebuildable || record.GlobalWrites != nil) {
		m.AppendCommand(&recordCommand{*record})
	}
}

func (m *Machine) applyRecord(command *recordCommand) {
	for _, pending := range m.attempts[command.Txn] {
		pending.record = &command.CommitRecord
	}
	if command.Timestamp > m.GlobalDecided.Get() {
		m.outcomes.recordCopies = append(m.outcomes.recordCopies, command.CommitRecord)
	}
}

// ListRecordCopies returns the records in the group's log that this node's global log may lack. It only reads.
func (m *Machine) ListRecordCopies() []protocol.CommitRecord {
	return slices.Clone(m.outcomes.recordCopies)
}
