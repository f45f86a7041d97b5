package regional

import (
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// The prepare at 100 read a row that a global transaction changes at 500.
func TestS18PrepareIsNotSkippedAboveACommitThatItPrecedes(t *testing.T) {
	leader, readKey := newTestLeader(t), append(slices.Clone(testKey), '2')
	leader.Versions.Install([]protocol.Write{{Key: readKey, Changed: kvrow.AllColumns}}, 500, 500)
	prepare := &protocol.PrepareRequest{
		Txn: testTxn, Attempt: 1, Mode: protocol.OnePhase, ValidThrough: 1000, IsSkippable: true,
		Reads:  []protocol.Read{{Span: kvkey.Span{Start: readKey}, Columns: kvrow.AllColumns, Timestamp: 50}},
		Writes: []protocol.Write{{Key: testKey, Changed: kvrow.AllColumns}},
	}
	leader.NewPrepare(prepare, replicatest.Responder).Resume(replicatest.WithLease(100))
	for now, expected := range map[hlc.Timestamp]replica.ReadState{499: replica.Answered, 500: replica.AwaitsIntent} {
		request := &protocol.ReadRequest{Keys: [][]byte{testKey}, Timestamp: now, MaySkipPrepares: true}
		read := leader.NewRead(request, replicatest.Responder)
		if result := leader.ReadSnapshot(read, replicatest.WithLease(now)); result.State != expected {
			t.Errorf("a read at %d has state %d, expected %d", now, result.State, expected)
		}
	}
}
