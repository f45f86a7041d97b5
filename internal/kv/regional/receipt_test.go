package regional

import (
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

var testForwardID = kv.ForwardID{Gateway: 9, SentAt: 50}

// prepareForwardedWrite is prepareWrite with a receipt for testForwardID.
func (r *testReplica) prepareForwardedWrite(mode protocol.PrepareMode, now hlc.Timestamp) {
	request := &protocol.PrepareRequest{
		Txn: testTxn, Attempt: 1, Mode: mode, ValidThrough: now + 1000,
		Writes:  []protocol.Write{{Key: testKey, Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil).AppendInt(1, 7)}},
		Receipt: &kv.Receipt{Requests: []kv.ForwardID{{Gateway: 8, SentAt: 40}, testForwardID}, Result: []byte("result")},
	}
	r.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(now))
}

func (r *testReplica) expectReceipt(t *testing.T, now hlc.Timestamp, expected protocol.Status) {
	t.Helper()
	response := r.FindReceipt(testForwardID, replicatest.WithLease(now))
	if response.Status != expected || expected == protocol.Committed && string(response.Rows[0]) != "result" {
		t.Errorf("at %d: got status %d and rows %q, expected status %d", now, response.Status, response.Rows, expected)
	}
}

func TestS28SuccessorHasTheReceiptOfAOnePhaseCommit(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	leader.prepareForwardedWrite(protocol.OnePhase, 100)
	replicatest.Replicate(t, 110, &leader.State, &follower.State)
	follower.StartLeading(200)
	follower.expectReceipt(t, 210, protocol.Committed)
}

func TestS28LookupWaitsForAnUndecidedAttempt(t *testing.T) {
	for commitTimestamp, expected := range map[hlc.Timestamp]protocol.Status{0: protocol.Aborted, 105: protocol.Committed} {
		leader, follower := newTestLeader(t), newTestReplica(t)
		leader.prepareForwardedWrite(protocol.Parallel, 100)
		leader.expectReceipt(t, 101, protocol.NotReady)
		replicatest.Replicate(t, 110, &leader.State, &follower.State)
		follower.StartLeading(200)
		follower.expectReceipt(t, 210, protocol.NotReady)
		follower.Finish(&protocol.Finish{Txn: testTxn, Attempt: 1, CommitTimestamp: commitTimestamp}, 220)
		follower.expectReceipt(t, 230, expected)
	}
}

func TestS28LookupFencesALatePrepare(t *testing.T) {
	leader := newTestLeader(t)
	leader.expectReceipt(t, 60, protocol.Aborted)
	leader.prepareForwardedWrite(protocol.OnePhase, 100)
	replicatest.ExpectReplies(t, &leader.State, protocol.Aborted)
}

func TestS28SuccessorInheritsTheFences(t *testing.T) {
	leader, successor := newTestLeader(t), newTestReplica(t)
	leader.expectReceipt(t, 49, protocol.NotReady) // A successor that starts now would accept the prepare.
	leader.expectReceipt(t, 50, protocol.Aborted)
	successor.StartLeading(51)
	successor.prepareForwardedWrite(protocol.OnePhase, 100)
	replicatest.ExpectReplies(t, &successor.State, protocol.Aborted)
}

func TestS28DroppedReceiptProvesNoAbort(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareForwardedWrite(protocol.OnePhase, 100)
	replicatest.Replicate(t, 110, &leader.State)
	now := hlc.Timestamp(110)
	for _, expected := range []protocol.Status{protocol.Committed, protocol.TooOld} {
		now = now.Add(receiptGenerationDuration + 1)
		leader.DropExpired(nil, now)
		leader.expectReceipt(t, now, expected)
	}
}

func TestS28CheckpointWithoutTheReceiptProvesNoAbort(t *testing.T) {
	leader, restarted := newTestLeader(t), newTestReplica(t)
	leader.prepareForwardedWrite(protocol.OnePhase, 100)
	replicatest.Replicate(t, 110, &leader.State)
	checkpoint := leader.CaptureCheckpoint()
	restarted.Unload()
	if err := restarted.Load(storage.State{Index: checkpoint.Index, Checkpoint: codec.Append(nil, checkpoint)}); err != nil {
		t.Fatal(err)
	}
	restarted.StartLeading(200)
	restarted.expectReceipt(t, 210, protocol.TooOld)
}
