package txn

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var _ kv.GlobalReadRecorder = (*transaction)(nil)

// TryRecordGlobalRead implements kv.GlobalReadRecorder. The read gets the timestamp of the snapshot, which is pinned.
func (t *transaction) TryRecordGlobalRead(key []byte, timestamp hlc.Timestamp) bool {
	if t.writes.getPosition() == 0 {
		return true
	}
	t.addRead(protocol.Read{Span: kvkey.Span{Start: key}, Columns: kvrow.AllColumns, Timestamp: timestamp})
	index := len(t.reads.spans) - 1
	if timestamp < t.snapshot.timestamp {
		through, _ := t.gateway.host.ValidateGlobalReads(t.reads.spans[index:], t.snapshot.timestamp)
		if through < t.snapshot.timestamp {
			t.discardReads(index)
			return false
		}
	}
	t.reads.spans[index].Timestamp = t.snapshot.timestamp
	// There is one such read per table. Counting it could turn a finished local transaction into a bulk one.
	t.byteCount -= getReadSize(t.reads.spans[index])
	return true
}
