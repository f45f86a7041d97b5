package replica

import (
	"bytes"
	"maps"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// bulkUse has the keys that a bulk transaction has locked or staged in a group. It counts while the transaction has
// a lock owner.
type bulkUse struct {
	startedAt hlc.Timestamp
	keys      kvkey.Cover
}

// tryAdmitBulk records that txn uses span, unless it is a new bulk transaction that must wait for a move.
func (s *State) tryAdmitBulk(txn protocol.TxnID, span kvkey.Span, now hlc.Timestamp) bool {
	l := s.Leader
	if l.bulkUses[txn] == nil && l.RefusesBulk != nil && l.RefusesBulk(span) {
		return false
	}
	s.recordBulkUse(txn, span, now)
	return true
}

func (s *State) recordBulkUse(txn protocol.TxnID, span kvkey.Span, now hlc.Timestamp) {
	l := s.Leader
	if l.bulkUses == nil {
		l.bulkUses = map[protocol.TxnID]*bulkUse{}
	}
	if l.bulkUses[txn] == nil {
		l.dropEndedBulkUses()
		l.bulkUses[txn] = &bulkUse{startedAt: now}
	}
	for _, bound := range [][]byte{span.Start, span.End} {
		if len(bound) >= kvkey.IndexPrefixLength {
			l.bulkUses[txn].keys.Add(bytes.Clone(bound))
		}
	}
}

func (l *Leader) dropEndedBulkUses() {
	maps.DeleteFunc(l.bulkUses, func(txn protocol.TxnID, _ *bulkUse) bool { return l.Locks.FindOwner(txn) == nil })
}

// tryAdmitBulkRead is tryAdmitBulk for all keys and cursors of a request with LockSpans.
func (s *State) tryAdmitBulkRead(request *protocol.ReadRequest, now hlc.Timestamp) bool {
	spans := kvkey.CoverKeys(request.Keys)
	for _, cursor := range request.Cursors {
		spans = append(spans, cursor.Span)
	}
	return !slices.ContainsFunc(spans, func(span kvkey.Span) bool { return !s.tryAdmitBulk(request.Txn, span, now) })
}

// FindOldestBulkUse returns when the oldest open bulk transaction with a selected span first used this leader, or
// hlc.MaxTimestamp.
func (s *State) FindOldestBulkUse(isSelected func(kvkey.Span) bool) hlc.Timestamp {
	s.Leader.dropEndedBulkUses()
	oldest := hlc.MaxTimestamp
	for _, use := range s.Leader.bulkUses {
		if slices.ContainsFunc(use.keys.ListSpans(), isSelected) {
			oldest = min(oldest, use.startedAt)
		}
	}
	return oldest
}
