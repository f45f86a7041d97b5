package regional

import (
	"maps"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
)

func TestS20ReplayOmitsACommitAboveItsTimestamp(t *testing.T) {
	// The Start of each transaction is its prepare timestamp.
	newPrepare := func(timestamp hlc.Timestamp) replica.Command {
		request := protocol.PrepareRequest{Txn: protocol.TxnID{Start: timestamp}, Mode: protocol.Parallel, Participants: []clusterid.GroupID{2, 3}}
		return &prepareCommand{PrepareRequest: request, timestamp: timestamp}
	}
	var entry []byte
	for _, command := range []replica.Command{
		newPrepare(90), newPrepare(100), &resolveCommand{protocol.TxnID{Start: 90}, 0, 100},
		&resolveCommand{protocol.TxnID{Start: 100}, 0, 104}, newPrepare(106),
	} {
		entry = replica.EncodeCommand(entry, command)
	}
	machine := newTestReplica(t)
	if lastWriteAt, err := machine.ReplayEntry(entry, 100); lastWriteAt != 106 || err != nil {
		t.Fatalf("ReplayEntry returned %d and %v, expected 106", lastWriteAt, err)
	}
	commits := map[hlc.Timestamp]hlc.Timestamp{}
	for id, summary := range machine.SummarizeAttempts() {
		commits[id.Txn.Start] = summary.CommittedAt
	}
	if expected := (map[hlc.Timestamp]hlc.Timestamp{90: 100, 100: 0}); !maps.Equal(commits, expected) {
		t.Errorf("the commit timestamps are %v, expected %v", commits, expected)
	}
}

func TestX3CheckpointWaitsForTheTimestampOfItsPendingPrepare(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	leader.prepareWrite(protocol.Global, 100)
	replicatest.Replicate(t, 110, &leader.State, &follower.State)
	if newest := follower.CaptureCheckpoint().Newest; newest != 100 {
		t.Errorf("the checkpoint can be stored at %d, expected 100", newest)
	}
}
