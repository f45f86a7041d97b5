package global

import (
	"bytes"
	"runtime"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
)

var topologyPrefix = kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.TopologyKeyspace, 0)[:kvkey.KeyspacePrefixLength]

// commitCommand commits a global transaction.
type commitCommand struct {
	record *protocol.CommitRecord
	writes []protocol.Write
	// intent shows the writes to validation on the leader until they are applied.
	intent *mvcc.Intent
}

func (*commitCommand) GetKind() replica.CommandKind { return replica.KindCommit }

func (m *commitCommand) Code(c *codec.Codec) {
	codec.Pointer(c, &m.record)
	codec.Messages(c, &m.writes)
}

// GetLastTimestamp returns the highest applied timestamp: a recovery by release 0.3.0 added records without closing
// theirs. It only reads.
func (m *Machine) GetLastTimestamp() hlc.Timestamp {
	if count := len(m.recordLog); count > 0 {
		return max(m.closed, m.recordLog[count-1].Timestamp)
	}
	return m.closed
}

func (m *Machine) applyCommit(command *commitCommand) {
	record := command.record
	m.AssertAboveClosed(record.Timestamp)
	if earlier := m.records[record.Txn]; earlier != nil {
		invariant.Failf("transaction %v commits at %d and at %d", record.Txn, earlier.Timestamp, record.Timestamp)
	}
	if count := len(m.recordLog); count > 0 {
		invariant.Assert(record.Timestamp > m.recordLog[count-1].Timestamp, "commit timestamps increase along the log")
	}
	m.installWrites(command.writes, record.Timestamp)
	if command.intent != nil {
		m.RemoveIntent(command.intent)
	}
	for _, write := range command.writes {
		if isTopologyWrite(write) {
			m.applyTopologyWrite(write, record.Timestamp)
		}
	}
	m.resolveAnnouncement(record.Txn)
	m.records[record.Txn] = record
	m.recordLog = append(m.recordLog, record)
	m.applied.Records = append(m.applied.Records, record)
	if m.leadership != nil && m.leadership.committing[record.Txn] {
		m.Leader.AddCommitWait(record.Txn, record.Timestamp)
	}
}

// installWrites lets readers run between chunks. None reads these keys at or above timestamp, since that is
// not closed and their announcement is not resolved.
func (m *Machine) installWrites(writes []protocol.Write, timestamp hlc.Timestamp) {
	const chunkSize = 64
	for chunk := range slices.Chunk(writes, chunkSize) {
		m.Versions.Install(chunk, timestamp, timestamp)
		if len(chunk) == chunkSize {
			m.pauseEntry(runtime.Gosched)
		}
	}
}

func isTopologyWrite(write protocol.Write) bool { return bytes.HasPrefix(write.Key, topologyPrefix) }

// FindCommitRecord returns the record of txn. Without one, mayBeDropped tells whether there can
// have been one for an attempt that group prepared at preparedAt. It only reads.
func (m *Machine) FindCommitRecord(txn protocol.TxnID, group clusterid.GroupID, preparedAt hlc.Timestamp) (
	record *protocol.CommitRecord, mayBeDropped bool,
) {
	return m.records[txn], preparedAt <= min(m.droppedThrough, m.resolved[group])
}

// ListCommitRecords returns the retained records, which are immutable. It only reads.
func (m *Machine) ListCommitRecords() []*protocol.CommitRecord { return m.recordLog }

// isRecordNeeded reports whether a participant may not have logged the outcome yet (S9).
func isRecordNeeded(record *protocol.CommitRecord, resolved replica.Watermarks) bool {
	return slices.ContainsFunc(record.Participants, func(participant protocol.Participant) bool {
		return resolved[participant.Group] < record.Timestamp
	})
}

// dropRecordsThrough keeps the records that an unreachable group needs, but not the later ones of others.
func (m *Machine) dropRecordsThrough(expired hlc.Timestamp) {
	var needed []*protocol.CommitRecord
	for len(m.recordLog) > 0 && m.recordLog[0].Timestamp <= expired {
		record := m.recordLog[0]
		m.recordLog = m.recordLog[1:]
		if isRecordNeeded(record, m.resolved) {
			needed = append(needed, record)
		} else {
			delete(m.records, record.Txn)
		}
	}
	if needed != nil {
		m.recordLog = append(needed, m.recordLog...)
	}
}

// abortRecordCommand logs a protocol.AbortRecordRequest.
type abortRecordCommand struct {
	protocol.AbortRecordRequest
	// response is set on the proposing leader. It is filled in once all earlier commits are applied.
	response *protocol.Response
}

func (*abortRecordCommand) GetKind() replica.CommandKind { return replica.KindAbortRecord }

// LogAbortRecord serves a protocol.AbortRecordRequest.
func (m *Machine) LogAbortRecord(request *protocol.AbortRecordRequest, responder protocol.Responder, now replica.Instant) {
	if !now.HasLease {
		m.Refuse(responder, protocol.NotLeader)
		return
	}
	// The abort record binds later proposals at once. If its entry is lost it only refuses needlessly.
	m.addAbortRecord(request)
	waiting := m.leadership.queued[request.Txn]
	if waiting != nil && waiting.request.OldestPrepare <= request.Through {
		waiting.Cancel(protocol.Expired)
	}
	command := &abortRecordCommand{*request, new(protocol.Response)}
	m.Propose(replica.Proposal{Command: command, Responder: responder, Response: command.response}, now.Timestamp)
}

func (m *Machine) addAbortRecord(request *protocol.AbortRecordRequest) {
	m.abortRecords[request.Txn] = max(m.abortRecords[request.Txn], request.Through)
}

func (m *Machine) applyAbortRecord(command *abortRecordCommand) {
	m.addAbortRecord(&command.AbortRecordRequest)
	if command.response == nil {
		return
	}
	record := m.records[command.Txn]
	switch {
	case record != nil:
		*command.response = protocol.Response{Status: protocol.Committed, Timestamp: record.Timestamp}
	case command.Through <= m.droppedThrough:
		command.response.Status = protocol.TooOld
	default:
		command.response.Status = protocol.Aborted
	}
}
