package regional

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvrow"
)

// prepareBacklog returns replicas with attemptCount undecided global attempts that add to one row.
func prepareBacklog(t testing.TB, attemptCount int) (leader, follower *testReplica) {
	leader, follower = newTestLeader(t), newTestReplica(t)
	leader.prepareWrite(protocol.OnePhase, 10)
	replicatest.Replicate(t, 20, &leader.State, &follower.State)
	for i := range attemptCount {
		request := &protocol.PrepareRequest{
			Txn: getTxnID(i), Attempt: 1, Mode: protocol.Global, ValidThrough: hlc.MaxTimestamp,
			Writes: []protocol.Write{newDeltaWrite(kvrow.NewRow(nil).AppendInt(1, 1))},
		}
		now := origin + hlc.Timestamp(2*i)
		leader.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(now))
		replicatest.Replicate(t, now+1, &leader.State, &follower.State)
	}
	return leader, follower
}

// newFollowerWithBacklog is prepareBacklog after attempt i has committed at getBacklogCommit(i). No outcome is logged.
func newFollowerWithBacklog(t testing.TB, attemptCount int) *testReplica {
	_, follower := prepareBacklog(t, attemptCount)
	participants := []protocol.Participant{{Group: testGroup.ID, Attempt: 1}}
	for i := range attemptCount {
		follower.LearnCommit(&protocol.CommitRecord{Txn: getTxnID(i), Timestamp: getBacklogCommit(i), Participants: participants})
	}
	return follower
}

func getBacklogCommit(index int) hlc.Timestamp { return origin.Add(time.Second) + hlc.Timestamp(index) }

func TestNewLeaderEndsEachCommitWaitOfABacklogInTurn(t *testing.T) {
	const attemptCount = 100
	successor := newFollowerWithBacklog(t, attemptCount)
	successor.StartLeading(getBacklogCommit(0))
	for i := range attemptCount {
		successor.Tick(replicatest.WithLease(getBacklogCommit(i).Add(protocol.GetCommitWait(replicatest.MaxOffset))))
		if count, expected := successor.Leader.Locks.CountOwners(), attemptCount-i-1; count != expected {
			t.Fatalf("%d transactions have locks after the commit wait of number %d, expected %d", count, i, expected)
		}
	}
}

func TestBacklogIsAbortedByABoundedNumberOfQueries(t *testing.T) {
	leader, _ := prepareBacklog(t, maxAbortQueryCount+10)
	now := origin.Add(2 * protocol.MaxGlobalAttemptAge)
	// The first round's queries end without an answer.
	for round, expectedCount := range []int{maxAbortQueryCount, maxAbortQueryCount, 10, 0} {
		queries := leader.QueryOverdue(now)
		if extraCount := len(leader.QueryOverdue(now)); len(queries) != expectedCount || extraCount != 0 {
			t.Fatalf("round %d has %d and then %d queries, expected %d and 0", round, len(queries), extraCount, expectedCount)
		}
		for _, query := range queries {
			leader.FinishQuery(query, 0, round > 0, replicatest.WithLease(now))
		}
	}
	replicatest.Replicate(t, now, &leader.State)
	if count := leader.CountPending(); count != 0 {
		t.Errorf("%d attempts remain", count)
	}
}

// BenchmarkBacklog times the steps that hold a group's mutex after a flash sale has overloaded it.
func BenchmarkBacklog(b *testing.B) {
	for _, attemptCount := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint(attemptCount), func(b *testing.B) {
			for b.Loop() {
				successor := newFollowerWithBacklog(b, attemptCount)
				measureStep := func(name string, step func()) {
					start := time.Now()
					step()
					b.ReportMetric(time.Since(start).Seconds()*1000, name+"-ms")
				}
				measureStep("flush-limit", func() { successor.GetFlushLimit() })
				measureStep("start-leading", func() { successor.StartLeading(getBacklogCommit(0)) })
				measureStep("resolve", func() { successor.Tick(replicatest.WithLease(origin.Add(time.Minute))) })
			}
		})
	}
}
