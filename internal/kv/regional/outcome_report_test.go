package regional

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
)

var testCommitWait = protocol.GetCommitWait(replicatest.MaxOffset)

// A gateway that has lost the reply to its prepare does not know that the leader needs the outcome.
func TestS27OutcomeQueryIsNotAnsweredWhileQueriesMaySkipThePrepare(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Parallel, 100)
	leader.findAttempt(testTxn, 1).intent.IsOutcomeReported = true
	replicatest.Replicate(t, 110, &leader.State)
	end := hlc.Timestamp(100).Add(testCommitWait)
	for now, expected := range map[hlc.Timestamp]protocol.Status{end - 1: protocol.NotReady, end: protocol.OK} {
		if status := leader.Query(&protocol.QueryRequest{Txn: testTxn, Attempt: 1}, replicatest.WithLease(now)).Status; status != expected {
			t.Errorf("got status %d at %d, expected %d", status, now, expected)
		}
	}
}

func TestS25GlobalCommitKeepsItsLocksForTheReadLag(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Global, 100)
	replicatest.Replicate(t, 110, &leader.State)
	participants := []protocol.Participant{{Group: testGroup.ID, Attempt: 1}}
	leader.LearnCommit(&protocol.CommitRecord{Txn: testTxn, Timestamp: 200, Participants: participants})
	end := hlc.Timestamp(200).Add(testCommitWait)
	for _, now := range []hlc.Timestamp{end - 1, end} {
		if leader.Tick(replicatest.WithLease(now)); leader.NeedsLocks(testTxn) != (now < end) {
			t.Errorf("NeedsLocks is %v at %d, and the commit wait ends at %d", now >= end, now, end)
		}
	}
}
