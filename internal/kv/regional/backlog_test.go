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

// newFollowerWithBacklog returns a follower with attemptCount global attempts that add to one row. Attempt i
// has committed at getBacklogCommit(i), and its outcome is not logged.
func newFollowerWithBacklog(t testing.TB, attemptCount int) *testReplica {
	leader, follower := newTestLeader(t), newTestReplica(t)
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
