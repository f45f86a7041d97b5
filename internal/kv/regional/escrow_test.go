package regional

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// The counter is 7 at the snapshot and now. The commits in between may have been acknowledged before the
// transaction began, so the grant is valid at its snapshot only if the guard is true after each of them.
func TestS5GrantKeepsTheSnapshotOnlyIfUncertainCommitsAllowIt(t *testing.T) {
	newDelta := func(change int64) protocol.Write { return newDeltaWrite(kvrow.NewRow(nil).AppendInt(1, change)) }
	newReplacement := func(value int64) protocol.Write {
		return protocol.Write{Key: testKey, Changed: kvrow.ColumnID(1).Set(), Value: kvrow.NewRow(nil).AppendInt(1, value)}
	}
	for name, test := range map[string]struct {
		writes        []protocol.Write
		keepsSnapshot bool
	}{
		"small deltas": {[]protocol.Write{newDelta(-2), newDelta(2)}, true},
		"large deltas": {[]protocol.Write{newDelta(-3), newDelta(3)}, false},
		"replacements": {[]protocol.Write{newReplacement(0), newReplacement(7)}, false},
	} {
		s := newAssignmentScript(t)
		for i, write := range test.writes {
			request := &protocol.PrepareRequest{
				Txn: getTxnID(i), Attempt: 1, ValidThrough: hlc.MaxTimestamp, Writes: []protocol.Write{write},
			}
			now := hlc.Timestamp(200 + i)
			s.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(origin + now))
			s.replicate(now)
		}
		guard := kv.Condition{Terms: []kv.Term{{Column: 1, Coefficient: 1}}, Minimum: 5}
		request := &protocol.EscrowRequest{
			Txn: getTxnID(9), Write: newDeltaWrite(kvrow.NewRow(nil).AppendInt(1, -5), guard), Snapshot: origin + 100,
		}
		s.NewEscrow(request, replicatest.Responder).Resume(replicatest.WithLease(origin + 300))
		replies, _ := s.TakeEffects(nil)
		if keepsSnapshot := replies[0].Response.LastChange <= request.Snapshot; keepsSnapshot != test.keepsSnapshot {
			t.Errorf("%s: the grant keeps the snapshot: %v, expected %v", name, keepsSnapshot, test.keepsSnapshot)
		}
	}
}

func TestS11ReadAtCommitAgreesWithRealTime(t *testing.T) {
	s := newAssignmentScript(t)
	now := hlc.Timestamp(100)
	expectPrepare := func(expected protocol.Status) {
		t.Helper()
		now += 10
		read := protocol.Read{Span: kvkey.Span{Start: testKey}, Columns: kvrow.AllColumns, Timestamp: protocol.AtCommit}
		request := &protocol.PrepareRequest{
			Txn: getTxnID(int(now)), Attempt: 1, ValidThrough: hlc.MaxTimestamp,
			Reads:  []protocol.Read{read},
			Writes: []protocol.Write{newDeltaWrite(kvrow.NewRow(nil).AppendInt(1, 1))},
		}
		s.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(origin + now))
		if expected == protocol.OK {
			replicatest.Replicate(t, origin+now, &s.State)
		}
		s.expectReplies(expected)
	}
	s.prepareAssignment(1, protocol.Parallel, 100)
	expectPrepare(protocol.Conflict)
	s.reportCommit(1, 100, now+1, false)
	s.expectReplies(protocol.OK)
	expectPrepare(protocol.Conflict)
	s.Finish(&protocol.Finish{Txn: getTxnID(1), Attempt: 1, CommitTimestamp: origin + 100}, origin+now+1)
	expectPrepare(protocol.OK)

	s.prepareAssignment(2, protocol.Global, now+1)
	expectPrepare(protocol.Conflict)
	s.node.GlobalDecided.Timestamp = hlc.MaxTimestamp
	expectPrepare(protocol.OK)
}
