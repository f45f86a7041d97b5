package global

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// groupingTest runs a leader whose groups are 800 ms apart. Times are in milliseconds.
type groupingTest struct {
	*testing.T
	leader *Machine
	nowMS  hlc.Timestamp
}

const (
	millisecond     = hlc.Timestamp(time.Millisecond)
	testLeadMS      = 200
	entryIntervalMS = 10
)

func (g *groupingTest) advanceTo(targetMS hlc.Timestamp) {
	for g.nowMS < targetMS {
		g.nowMS += entryIntervalMS
		now := g.nowMS * millisecond
		g.leader.CompleteEntry(testLeadMS*time.Millisecond, now, replicatest.WithLease(now))
		replicatest.Replicate(g.T, now, &g.leader.State)
		g.leader.Tick(replicatest.WithLease(now))
	}
}

func (g *groupingTest) submitAt(arrivalMS hlc.Timestamp, request *protocol.CommitRequest) {
	g.advanceTo(arrivalMS)
	g.leader.NewCommit(request, nil, replicatest.Responder).Resume(replicatest.WithLease(arrivalMS * millisecond))
}

func TestContestedWritesCommitInGroups(t *testing.T) {
	g := &groupingTest{T: t, leader: newTestLeader(t)}
	unleasedKey := kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.FirstUserKeyspace, 1)
	g.submitAt(1000, newWriteRequest(1, 1000*millisecond))
	failed := &protocol.CommitRequest{Txn: testTxn, OldestPrepare: 100}
	for _, span := range []kvkey.Span{
		{Start: newLeasedKey(1)}, {Start: newLeasedKey(2)}, {Start: newLeasedKey(5), End: newLeasedKey(9)},
		{Start: unleasedKey},
	} {
		failed.Reads = append(failed.Reads, protocol.Read{Span: span, Columns: kvrow.AllColumns, Timestamp: 50})
	}
	g.submitAt(1100, failed)
	committed := &protocol.CommitRequest{Txn: protocol.TxnID{Gateway: 1, Start: 2}, OldestPrepare: 100}
	committed.Reads = []protocol.Read{{Span: kvkey.Span{Start: newLeasedKey(4)}, Columns: kvrow.AllColumns, Timestamp: 50}}
	g.submitAt(1100, committed)

	writes := []struct {
		description                    string
		key                            []byte
		startMS, arrivalMS, expectedMS hlc.Timestamp
		hasParticipant                 bool
	}{
		{"a row that no failed transaction read does not wait", newLeasedKey(3), 1110, 1110, 1310, false},
		{"another of its rows follows the change by an interval", newLeasedKey(2), 1200, 1200, 2000, false},
		{"a row of a range that it read joins that group", newLeasedKey(6), 1500, 1500, 2000, false},
		{"so does a row without a read lease", unleasedKey, 1600, 1600, 2000, false},
		{"and one that a transaction has read since the failure", newLeasedKey(4), 1700, 1700, 2000, false},
		{"a holder of regional locks does not wait", newLeasedKey(1), 1850, 1850, 2050, true},
		{"the next group follows by an interval", newLeasedKey(7), 1900, 1900, 2800, false},
		{"an old transaction shortens the interval", newLeasedKey(8), 1210, 2700, 3000, false},
		{"a write after a whole interval does not wait", newLeasedKey(1), 11000, 11000, 11200, false},
		{"the failure is forgotten", newLeasedKey(2), 11200, 11200, 11400, false},
	}
	var transactions []protocol.TxnID
	for _, write := range writes {
		request := newWriteRequest(0, write.startMS*millisecond)
		request.Writes[0].Key = write.key
		if write.hasParticipant {
			request.Participants = []protocol.Participant{{Group: participantGroup, Attempt: 1}}
		}
		g.submitAt(write.arrivalMS, request)
		transactions = append(transactions, request.Txn)
	}
	g.advanceTo(12000)
	for i, write := range writes {
		record, _ := g.leader.FindCommitRecord(transactions[i], participantGroup, 1)
		if record == nil {
			t.Fatalf("%s: it has not committed", write.description)
		}
		deviation := record.Timestamp.Sub(write.expectedMS * millisecond).Abs()
		if deviation > 2*entryIntervalMS*time.Millisecond {
			t.Errorf("%s: it commits at %d ms, expected %d",
				write.description, record.Timestamp/millisecond, write.expectedMS)
		}
	}
}
