package regional

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

var (
	testGroup = &topology.Group{ID: 2, Partition: kvkey.Partition{Home: 1, Class: 1}, OwnsPartitionInitially: true}
	testKey   = append(kvkey.AppendIndexPrefix(nil, testGroup.Partition, 100, 1), "key"...)
	testTxn   = protocol.TxnID{Gateway: 1, Start: 1}
)

// testReplica is a machine whose node has no commit record.
type testReplica struct {
	*Machine
	node           *replicatest.Node
	mayHaveDropped bool
}

func (r *testReplica) FindCommitRecord(protocol.TxnID, clusterid.GroupID, hlc.Timestamp) (*protocol.CommitRecord, bool) {
	return nil, r.mayHaveDropped
}

func newTestReplica(t testing.TB) *testReplica {
	r := &testReplica{node: replicatest.NewNode(t, testGroup)}
	r.Machine = NewMachine(r.node.Config, r)
	if err := r.Load(storage.State{}); err != nil {
		t.Fatal(err)
	}
	return r
}

func newTestLeader(t testing.TB) *testReplica {
	leader := newTestReplica(t)
	leader.StartLeading(1)
	return leader
}

// prepareWrite runs the first prepare of testTxn, which inserts the row at testKey.
func (r *testReplica) prepareWrite(mode protocol.PrepareMode, now hlc.Timestamp) {
	request := &protocol.PrepareRequest{
		Txn: testTxn, Attempt: 1, Mode: mode, ValidThrough: now + 1000,
		Writes: []protocol.Write{{Key: testKey, Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil).AppendInt(1, 7)}},
	}
	r.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(now))
}

func (r *testReplica) readRow(timestamp hlc.Timestamp) replica.ReadResult {
	request := &protocol.ReadRequest{Keys: [][]byte{testKey}, Timestamp: timestamp}
	read := r.NewRead(request, replicatest.Responder)
	return r.ReadSnapshot(read, replica.Instant{Timestamp: timestamp})
}

// A global transaction prepares at 100 and commits at 200. Its group logs the outcome only after the commit
// wait, so a follower's closed timestamp passes 200 before that.
func TestS4DroppedCommitRecordProvesNoAbort(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	follower.mayHaveDropped = true
	follower.node.GlobalDecided.Timestamp = hlc.Timestamp(time.Minute)
	leader.prepareWrite(protocol.Global, 100)
	replicatest.Replicate(t, 110, &leader.State, &follower.State)
	follower.node.Closed.Timestamp = 300

	if result := follower.readRow(300); result.State != replica.AwaitsIntent {
		t.Errorf("a read above the commit did not wait for the outcome: %+v", result.Response)
	}
	if limit := follower.GetFlushLimit(); limit != 99 {
		t.Errorf("got flush limit %d, expected 99", limit)
	}

	participants := []protocol.Participant{{Group: testGroup.ID, Attempt: 1}}
	leader.LearnCommit(&protocol.CommitRecord{Txn: testTxn, Timestamp: 200, Participants: participants})
	commitWaitEnd := hlc.Timestamp(200).Add(protocol.GetCommitWait(replicatest.MaxOffset))
	leader.Tick(replicatest.WithLease(commitWaitEnd))
	replicatest.Replicate(t, commitWaitEnd+1, &leader.State, &follower.State)
	if _, effects := follower.TakeEffects(nil); len(effects.Retries) != 1 {
		t.Errorf("got %d retries, expected 1", len(effects.Retries))
	}
	if result := follower.readRow(300); result.Response == nil || result.Response.Rows[0] == nil {
		t.Errorf("got %+v, expected the committed row", result)
	}
}

func TestAttemptAbortedBeforeItIsLogged(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	leader.prepareWrite(protocol.Parallel, 100)
	leader.Finish(&protocol.Finish{Txn: testTxn, Attempt: 1}, 105)
	if count := leader.Leader.Locks.CountOwners(); count != 0 {
		t.Errorf("%d owners keep their locks after the abort", count)
	}
	if attempts := leader.CaptureCheckpoint().Body.(*checkpointBody).attempts; len(attempts) != 0 {
		t.Error("a checkpoint has an attempt that the log lacks")
	}
	replicatest.Replicate(t, 110, &leader.State, &follower.State)
	if count := leader.CountPending() + follower.CountPending(); count != 0 {
		t.Errorf("%d attempts remain", count)
	}
}

func TestOutcomeLostWithTheLeadershipIsLoggedAgain(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	leader.prepareWrite(protocol.Parallel, 100)
	replicatest.Replicate(t, 110, &leader.State, &follower.State)
	leader.Finish(&protocol.Finish{Txn: testTxn, Attempt: 1, CommitTimestamp: 105}, 120)
	leader.StopLeading()
	leader.StartLeading(130)
	replicatest.Replicate(t, 140, &leader.State, &follower.State)
	follower.node.Closed.Timestamp = 140
	if result := follower.readRow(105); result.Response == nil || result.Response.Rows[0] == nil {
		t.Errorf("got %+v, expected the committed row", result)
	}
}

func TestProposalLostWithTheLeadershipLeavesNoIntent(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Parallel, 100)
	leader.StopLeading()
	replicatest.ExpectReplies(t, &leader.State, protocol.Unknown)
	leader.node.Closed.Timestamp = 200
	if result := leader.readRow(200); result.Response == nil || result.Response.Rows[0] != nil {
		t.Errorf("got %+v, expected no row", result)
	}
}

func TestOneOutcomeQueryRunsAtATime(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Parallel, 100)
	replicatest.Replicate(t, 110, &leader.State)
	expectQueries := func(now hlc.Timestamp, expectedCount int) []OutcomeQuery {
		t.Helper()
		queries := leader.QueryOverdue(now)
		if len(queries) != expectedCount {
			t.Fatalf("got %d queries at %d, expected %d", len(queries), now, expectedCount)
		}
		return queries
	}
	overdue := hlc.Timestamp(time.Second)
	expectQueries(120, 0)
	first := expectQueries(overdue, 1)[0]
	expectQueries(overdue+1, 0)
	// Without the lease, "aborted" may mean that a participant has dropped the outcome.
	leader.FinishQuery(first, 0, true, replica.Instant{Timestamp: overdue + 2})
	second := expectQueries(overdue+3, 1)[0]
	leader.FinishQuery(second, 100, true, replicatest.WithLease(overdue+4))
	expectQueries(overdue+5, 0)
}

func TestSecondDifferentOutcomeViolatesAnInvariant(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Parallel, 100)
	replicatest.Replicate(t, 110, &leader.State)
	commit := &protocol.Finish{Txn: testTxn, Attempt: 1, CommitTimestamp: 105}
	leader.Finish(commit, 120)
	leader.Finish(commit, 121)
	replicatest.ExpectViolation(t, "outcomes 105 and 0", func() {
		leader.Finish(&protocol.Finish{Txn: testTxn, Attempt: 1}, 122)
	})
}

func TestWriteAtTheClosedTimestampViolatesAnInvariant(t *testing.T) {
	leader, follower := newTestLeader(t), newTestReplica(t)
	follower.node.Closed.Timestamp = 100
	leader.prepareWrite(protocol.OnePhase, 100)
	replicatest.ExpectViolation(t, "closed timestamp 100", func() {
		replicatest.Replicate(t, 110, &leader.State, &follower.State)
	})
}
