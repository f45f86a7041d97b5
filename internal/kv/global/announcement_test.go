package global

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
)

var testHolder = holderID{node: 2, startedAt: 1}

func newLeasedKey(id byte) []byte {
	return append(kvkey.AppendIndexPrefix(nil, kvkey.LeasedGlobal, kvkey.FirstUserKeyspace, 1), id)
}

// newWriteRequest returns the commit of a transaction that began at start and writes the row id.
func newWriteRequest(id byte, start hlc.Timestamp) *protocol.CommitRequest {
	return &protocol.CommitRequest{
		Txn: protocol.TxnID{Gateway: clusterid.NodeID(id), Start: start}, OldestPrepare: hlc.MaxTimestamp,
		Writes: []protocol.Write{{Key: newLeasedKey(id), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}},
	}
}

func startWrite(leader *Machine, id byte, now hlc.Timestamp) protocol.TxnID {
	request := newWriteRequest(id, now)
	leader.NewCommit(request, nil, replicatest.Responder).Resume(replicatest.WithLease(now))
	return request.Txn
}

func expectOnlyFirstCommitted(t *testing.T, leader *Machine, first, second protocol.TxnID) {
	t.Helper()
	if leader.records[first] == nil || leader.records[second] != nil {
		t.Errorf("got records %v and %v, expected only the first", leader.records[first], leader.records[second])
	}
}

func TestS13IndexAgreesWithTheAnnouncements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSpan := func() kvkey.Span {
		id := byte(random.IntN(40))
		if random.IntN(4) > 0 {
			return kvkey.Span{Start: newLeasedKey(id)}
		}
		return kvkey.Span{Start: newLeasedKey(id), End: newLeasedKey(id + 1 + byte(random.IntN(3)))}
	}
	machine := newTestLeader(t)
	for index := range uint64(5000) {
		txn := protocol.TxnID{Gateway: clusterid.NodeID(random.IntN(12))}
		if random.IntN(2) == 0 {
			machine.ApplyCommand(&withdrawCommand{txn}, index, 0)
		} else {
			machine.ApplyCommand(&announcement{txn: txn, spans: []kvkey.Span{drawSpan(), drawSpan()}}, index, 0)
		}
		span, expected := drawSpan(), false
		for _, announced := range machine.announcements {
			expected = expected || slices.ContainsFunc(announced.spans, span.Overlaps)
		}
		if machine.announcedSpans.overlaps(span) != expected {
			t.Fatalf("at index %d, overlaps(%v) is not %t", index, span, expected)
		}
	}
}

func TestS13AnnouncementSurvivesACheckpoint(t *testing.T) {
	leader, restored := newTestLeader(t), newTestLeader(t)
	startWrite(leader, 1, 100)
	logEntry(t, leader, 101)
	checkpoint := leader.CaptureCheckpoint()
	stored := storage.State{Index: checkpoint.Index, Checkpoint: codec.Append(nil, checkpoint)}
	testutil.RequireNoError(t, restored.Load(stored))
	if !restored.announcedSpans.overlaps(kvkey.Span{Start: newLeasedKey(1)}) {
		t.Error("the restored replica would read an announced key under its lease")
	}
}

func TestS13WriteWaitsForALeaseEarlierInItsEntry(t *testing.T) {
	leader := newTestLeader(t)
	beforeLease := startWrite(leader, 1, 100)
	leader.AppendCommand(&leaseCommand{holders: []holderID{testHolder}, expiry: 1000})
	afterLease := startWrite(leader, 2, 100)
	logEntry(t, leader, 101)
	logEntry(t, leader, 200)
	expectOnlyFirstCommitted(t, leader, beforeLease, afterLease)
}

func TestS13AcknowledgementCoversOnlyItsEntries(t *testing.T) {
	leader := newTestLeader(t)
	leader.AppendCommand(&leaseCommand{holders: []holderID{testHolder}, expiry: 1000})
	acknowledged := startWrite(leader, 1, 100)
	logEntry(t, leader, 101)
	unacknowledged := startWrite(leader, 2, 102)
	logEntry(t, leader, 103)
	leader.ReceiveAcknowledgement(Acknowledgement{holder: testHolder, index: leader.AppliedIndex - 1}, 104)
	logEntry(t, leader, 200)
	expectOnlyFirstCommitted(t, leader, acknowledged, unacknowledged)
}
