package global

import (
	"maps"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/storage"
)

// replicatedState is the state that the log determines, beside the rows.
type replicatedState struct {
	// closed is the timestamp of the latest applied entry. Config.Closed follows it.
	closed hlc.Timestamp
	// recordLog lists records in timestamp order. Its elements are immutable.
	records      map[protocol.TxnID]*protocol.CommitRecord
	recordLog    []*protocol.CommitRecord
	abortRecords map[protocol.TxnID]hlc.Timestamp
	// droppedThrough is at least the timestamp of every dropped commit record and abort record.
	droppedThrough hlc.Timestamp
	resolved       replica.Watermarks
	pins           map[clusterid.NodeID]PinList
	// leases holds each holder's highest lease expiry.
	leases        map[holderID]hlc.Timestamp
	announcements map[protocol.TxnID]*announcement
	// announcedSpans is derived from announcements.
	announcedSpans *announcementIndex
	exports        *frontier.State
}

func newReplicatedState() replicatedState {
	return replicatedState{
		records:        map[protocol.TxnID]*protocol.CommitRecord{},
		abortRecords:   map[protocol.TxnID]hlc.Timestamp{},
		resolved:       replica.Watermarks{},
		pins:           map[clusterid.NodeID]PinList{},
		leases:         map[holderID]hlc.Timestamp{},
		announcements:  map[protocol.TxnID]*announcement{},
		announcedSpans: new(announcementIndex),
		exports:        new(frontier.State),
	}
}

// checkpointBody implements replica.CheckpointBody.
type checkpointBody replicatedState

func (b *checkpointBody) Code(c *codec.Codec) {
	// The flag replaces the first regional field, which is zero in the checkpoints of format versions 1 to 4.
	hasExports := true
	codec.Bool(c, &hasExports)
	replica.CodeEmptyFields(c, replica.RegionalFieldCount-1)
	codec.Int(c, &b.closed)
	codec.Slice(c, &b.recordLog, codec.Pointer)
	b.resolved.Code(c)
	codec.Map(c, &b.pins, codec.Uint, codec.Nested)
	codec.Map(c, &b.leases, codec.Nested, codec.Int)
	codec.Map(c, &b.announcements, codec.Nested, codec.Pointer)
	if hasExports {
		codec.Pointer(c, &b.exports)
	} else {
		b.exports = new(frontier.State)
	}
}

func (b *checkpointBody) DropResolved(resolved replica.Watermarks) {
	// The machine still uses the array of recordLog.
	var needed []*protocol.CommitRecord
	for _, record := range b.recordLog {
		if isRecordNeeded(record, resolved) {
			needed = append(needed, record)
		}
	}
	b.recordLog = needed
	b.resolved = resolved
}

// CaptureCheckpoint implements replica.Machine.
func (m *Machine) CaptureCheckpoint() *replica.Checkpoint {
	if m.isEntryPaused {
		// A replica that loads the checkpoint would apply the first commands of the entry twice.
		return nil
	}
	captured := m.NewCheckpoint(&checkpointBody{
		closed:        m.closed,
		recordLog:     m.recordLog,
		pins:          maps.Clone(m.pins),
		leases:        maps.Clone(m.leases),
		announcements: maps.Clone(m.announcements),
		exports:       m.exports,
	})
	captured.Newest = max(captured.Newest, m.closed)
	return captured
}

// Load implements replica.Machine.
func (m *Machine) Load(stored storage.State) error {
	loaded := newReplicatedState()
	if err := m.LoadCheckpoint(stored, (*checkpointBody)(&loaded)); err != nil {
		return err
	}
	loaded.droppedThrough = loaded.closed
	for _, record := range loaded.recordLog {
		loaded.records[record.Txn] = record
	}
	for _, announced := range loaded.announcements {
		loaded.announcedSpans.add(announced)
	}
	m.replicatedState = loaded
	return nil
}

// DropExpired implements replica.Machine. The global log has its own time and watermarks.
func (m *Machine) DropExpired(replica.Watermarks, hlc.Timestamp) {
	expired := m.closed.Add(-protocol.RecordRetention)
	m.droppedThrough = max(m.droppedThrough, expired)
	m.dropRecordsThrough(expired)
	maps.DeleteFunc(m.abortRecords, func(_ protocol.TxnID, through hlc.Timestamp) bool { return through <= expired })
	maps.DeleteFunc(m.leases, func(_ holderID, expiry hlc.Timestamp) bool { return expiry <= m.closed })
	maps.DeleteFunc(m.pins, func(_ clusterid.NodeID, pins PinList) bool { return m.closed.Sub(pins.ReportedAt) > pinLifetime })
	if m.leadership != nil {
		m.leadership.gate.progress.DropUnlisted(m.getTopology())
	}
}

// GetFlushLimit implements replica.Machine.
func (m *Machine) GetFlushLimit() hlc.Timestamp { return m.Closed.Get() }
