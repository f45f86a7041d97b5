package replica

import (
	"bytes"
	"maps"
	"runtime"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

const (
	// installChunkSize is the number of global writes that are installed per hold of the mutex.
	installChunkSize = 256
)

var topologyPrefix = kv.AppendIndexPrefix(nil, kv.UnleasedGlobal, kv.TopologyKeyspace, 0)[:kv.KeyspacePrefixLength]

// globalState is the replicated state that only the global group has.
type globalState struct {
	// closed is the timestamp of the latest applied entry. Replica.closed follows it.
	closed hlc.Timestamp
	// recordLog lists records in timestamp order. Its elements are immutable.
	records   map[protocol.TxnID]*commitRecord
	recordLog []*commitRecord
	fences    map[protocol.TxnID]hlc.Timestamp
	// droppedThrough is at least the timestamp of every dropped record and fence.
	droppedThrough hlc.Timestamp
	resolved       watermarks
	pins           map[kv.NodeID]pinList
	// leases holds each holder's highest horizon X.
	leases        map[holderID]hlc.Timestamp
	announcements map[protocol.TxnID]*announcement

	// The effects of the entry being applied, which are published after the mutex is released.
	newRecords           []*commitRecord
	needsAcknowledgement bool
	changesTopology      bool
}

// commitRecord says that a global transaction committed the named rounds at timestamp.
type commitRecord struct {
	txn          protocol.TxnID
	timestamp    hlc.Timestamp
	participants []protocol.Participant
}

func (m *commitRecord) Code(c *codec.Codec) {
	m.txn.Code(c)
	codec.Int(c, &m.timestamp)
	codec.Messages(c, &m.participants)
	// The stored format has a flag here that nothing reads.
	codec.Bool(c, new(bool))
}

// isNeeded reports whether a participant may not have logged the outcome yet (S9).
func (m *commitRecord) isNeeded(resolved watermarks) bool {
	return slices.ContainsFunc(m.participants, func(participant protocol.Participant) bool {
		return resolved[participant.Group] < m.timestamp
	})
}

// commitCommand commits a global transaction.
type commitCommand struct {
	record *commitRecord
	writes []protocol.Write
	// intent shows the writes to validation on the leader until they are applied.
	intent *mvcc.Intent
}

func (*commitCommand) getKind() commandKind { return kindCommit }

func (m *commitCommand) Code(c *codec.Codec) {
	codec.Pointer(c, &m.record)
	codec.Messages(c, &m.writes)
}

func (m *commitCommand) applyLocked(r *Replica, _ uint64) {
	global := r.global
	for chunk := range slices.Chunk(m.writes, installChunkSize) {
		r.versions.Install(chunk, m.record.timestamp, m.record.timestamp)
		// Readers may run: the timestamp is not closed, and the announcement is not resolved.
		r.mutex.Unlock()
		runtime.Gosched()
		r.mutex.Lock()
	}
	m.revertLocked(r)
	global.changesTopology = global.changesTopology || slices.ContainsFunc(m.writes, func(write protocol.Write) bool {
		return bytes.HasPrefix(write.Key, topologyPrefix)
	})
	delete(global.announcements, m.record.txn)
	global.records[m.record.txn] = m.record
	global.recordLog = append(global.recordLog, m.record)
	global.newRecords = append(global.newRecords, m.record)
	if r.leader != nil && r.leader.global.committing[m.record.txn] {
		r.leader.addSettlement(settlement{m.record.timestamp, m.record.txn})
	}
}

func (m *commitCommand) revertLocked(r *Replica) {
	if m.intent != nil {
		r.removeIntentLocked(m.intent)
	}
}

// fenceCommand logs a protocol.FenceRequest.
type fenceCommand struct {
	protocol.FenceRequest
	// response is set on the proposing leader. It is filled in once all earlier commits are applied.
	response *protocol.Response
}

func (*fenceCommand) getKind() commandKind { return kindFence }

func (m *fenceCommand) applyLocked(r *Replica, _ uint64) {
	global := r.global
	global.fences[m.Txn] = max(global.fences[m.Txn], m.Through)
	switch record := global.records[m.Txn]; {
	case m.response == nil:
	case record != nil:
		m.response.Status, m.response.Timestamp = protocol.Committed, record.timestamp
	case m.Through <= global.droppedThrough:
		m.response.Status = protocol.TooOld
	default:
		m.response.Status = protocol.Aborted
	}
}

// closeCommand ends each entry of the global log.
type closeCommand struct{ timestamp hlc.Timestamp }

func (*closeCommand) getKind() commandKind               { return kindClose }
func (m *closeCommand) Code(c *codec.Codec)              { codec.Int(c, &m.timestamp) }
func (m *closeCommand) applyLocked(r *Replica, _ uint64) { r.global.closed = m.timestamp }

// publishGlobalEntryAndUnlock hands an applied entry's commits to this node's regional replicas,
// and only then lets their readers rely on its timestamp.
func (r *Replica) publishGlobalEntryAndUnlock() {
	global := r.global
	closed, records, needsAcknowledgement := global.closed, global.newRecords, global.needsAcknowledgement
	global.newRecords, global.needsAcknowledgement = nil, false
	r.closed.advance(closed)
	if global.changesTopology {
		global.changesTopology = false
		r.host.OnTopologyWrite()
	}
	r.unlock()

	for _, record := range records {
		for _, participant := range record.participants {
			if regional := r.host.findReplica(participant.Group); regional != nil {
				regional.mutex.Lock()
				regional.learnCommitLocked(record)
				regional.unlock()
			}
		}
	}
	r.host.globalDecided.advance(closed)
	if needsAcknowledgement {
		r.host.sendAcknowledgement(true)
	}
}

// findCommitRecord returns the record of txn. Without one, mayBeDropped tells whether there can
// have been one for a round that group prepared at preparedAt.
func (r *Replica) findCommitRecord(txn protocol.TxnID, group kv.GroupID, preparedAt hlc.Timestamp) (record *commitRecord, mayBeDropped bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	global := r.global
	return global.records[txn], preparedAt <= min(global.droppedThrough, global.resolved[group])
}

func (g *globalState) dropExpired() {
	expired := g.closed.Add(-protocol.RecordRetention)
	g.droppedThrough = max(g.droppedThrough, expired)
	maps.DeleteFunc(g.fences, func(_ protocol.TxnID, through hlc.Timestamp) bool { return through <= expired })
	maps.DeleteFunc(g.leases, func(_ holderID, leased hlc.Timestamp) bool { return leased <= g.closed })
	maps.DeleteFunc(g.pins, func(_ kv.NodeID, pins pinList) bool { return g.closed.Sub(pins.reportedAt) > pinLifetime })

	// An unreachable group keeps its own records, but must not keep the later ones of others.
	var needed []*commitRecord
	count := 0
	for ; count < len(g.recordLog) && g.recordLog[count].timestamp <= expired; count++ {
		if record := g.recordLog[count]; record.isNeeded(g.resolved) {
			needed = append(needed, record)
		} else {
			delete(g.records, record.txn)
		}
	}
	if g.recordLog = g.recordLog[count:]; needed != nil {
		g.recordLog = append(needed, g.recordLog...)
	}
}

// ValidateGlobalReads returns V of S8: the highest timestamp, at most limit, through which this
// node's replica shows reads unchanged. The status is Conflict if a change bounds V, TooOld if a
// read is too old to check, and otherwise OK.
func (h *Host) ValidateGlobalReads(reads []protocol.Read, limit hlc.Timestamp) (hlc.Timestamp, protocol.Status) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if !r.isLoaded {
		return 0, protocol.OK
	}
	change := hlc.MaxTimestamp
	for _, read := range reads {
		if read.Timestamp < r.versions.GetThreshold(read.Span.Start) {
			return 0, protocol.TooOld
		}
		change = min(change, r.versions.FindNextChange(read.Span, read.Columns, read.Timestamp))
	}
	validThrough := r.extendClosedByLeaseLocked(func(yield func(kv.Span) bool) {
		for i := 0; i < len(reads) && yield(reads[i].Span); i++ {
		}
	}, min(limit, change-1))
	if validThrough == change-1 {
		return validThrough, protocol.Conflict
	}
	return validThrough, protocol.OK
}
