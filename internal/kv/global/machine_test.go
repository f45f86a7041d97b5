package global

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

const participantGroup clusterid.GroupID = 2

var testTxn = protocol.TxnID{Gateway: 1, Start: 1}

func newTestLeader(t *testing.T) *Machine {
	node := replicatest.NewNode(t, &topology.Group{ID: clusterid.GlobalGroup})
	view := new(topology.Topology).Merge(&topology.Group{ID: participantGroup, Voters: []clusterid.NodeID{1}})
	leader := NewMachine(node.Config, NewHolder(1, 1), func() *topology.Topology { return view })
	if err := leader.Load(storage.State{}); err != nil {
		t.Fatal(err)
	}
	leader.StartLeading(1)
	return leader
}

// commitPrepared asks leader to commit an attempt of testTxn that was prepared at 100.
func commitPrepared(leader *Machine, now hlc.Timestamp) {
	participants := []protocol.Participant{{Group: participantGroup, Attempt: 1}}
	request := &protocol.CommitRequest{Txn: testTxn, Participants: participants, OldestPrepare: 100}
	leader.NewCommit(request, nil, replicatest.Responder).Resume(replicatest.WithLease(now))
}

func logEntry(t *testing.T, leader *Machine, now hlc.Timestamp) {
	leader.CompleteEntry(0, now, replicatest.WithLease(now))
	replicatest.Replicate(t, now, &leader.State)
}

func TestS9RecordIsKeptUntilItsParticipantsHaveResolvedIt(t *testing.T) {
	leader := newTestLeader(t)
	commitPrepared(leader, 200)
	expired := hlc.Timestamp(2 * protocol.RecordRetention)
	logEntry(t, leader, expired)
	leader.DropExpired(nil, expired)
	if record, _ := leader.FindCommitRecord(testTxn, participantGroup, 100); record == nil {
		t.Fatal("the record was dropped before the watermark of its participant passed it")
	}

	resolved := replica.Watermarks{participantGroup: 300}
	leader.ReceiveReport(&Report{Node: 1, Pins: PinList{ReportedAt: expired}, Resolved: resolved})
	logEntry(t, leader, expired+1)
	leader.DropExpired(nil, expired+1)
	record, mayBeDropped := leader.FindCommitRecord(testTxn, participantGroup, 100)
	if record != nil || !mayBeDropped {
		t.Errorf("got record %v and mayBeDropped %t, expected nil and true", record, mayBeDropped)
	}
}

func TestFenceRefusesACommitBeforeItIsLogged(t *testing.T) {
	leader := newTestLeader(t)
	leader.LogAbortRecord(&protocol.AbortRecordRequest{Txn: testTxn, Through: 100}, replicatest.Responder, replicatest.WithLease(200))
	commitPrepared(leader, 201)
	logEntry(t, leader, 202)
	replicatest.ExpectReplies(t, &leader.State, protocol.Expired, protocol.Aborted)
}

func TestCheckpointHasNoPartOfAnEntry(t *testing.T) {
	leader := newTestLeader(t)
	pauseCount := 0
	leader.RunUnlocked = func(work func()) {
		work()
		pauseCount++
		if checkpoint := leader.CaptureCheckpoint(); checkpoint != nil {
			t.Errorf("checkpoint %d has %d commit records of the next entry", checkpoint.Index, len(leader.recordLog))
		}
	}
	commitPrepared(leader, 200)
	startWrite(leader, 2, 200)
	logEntry(t, leader, 201)
	if pauseCount == 0 || leader.CaptureCheckpoint() == nil {
		t.Errorf("the entry paused %d times; expected a pause, and a checkpoint after the entry", pauseCount)
	}
}
