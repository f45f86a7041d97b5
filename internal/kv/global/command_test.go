package global

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func FuzzDecodeEntry(f *testing.F) {
	txn := protocol.TxnID{Gateway: 1, Start: 2}
	record := &protocol.CommitRecord{Txn: txn, Timestamp: 5, Participants: []protocol.Participant{{Group: 2, Attempt: 1}}}
	replicatest.FuzzEntries(f, new(Machine),
		&commitCommand{record: record, writes: []protocol.Write{{Key: kvkey.SchemaVersionKey, Value: kvrow.NewRow(nil)}}},
		&Report{Node: 1, Resolved: replica.Watermarks{2: 6}},
		&frontierCommand{frontier.Regions{1: {Frontier: 4, Required: 3}}},
		&earlyWatermarkCommand{frontier.Watermarks{2: {Resolved: 6, ComputedAt: 7}}},
		&recoveryCommand{[]clusterid.GroupID{2}, 9},
		&leaseCommand{[]holderID{{1, 7}}, 8},
		&announcement{txn: txn, spans: []kvkey.Span{kvkey.PrefixSpan(kvkey.SchemaVersionKey)}},
	)
}
