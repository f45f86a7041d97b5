package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

// startLeaderWithRow returns a leader that stores a row at testKey, and a function that stops it.
func startLeaderWithRow(t *testing.T) (leader *testLeader, stop func()) {
	engine := openEngine(t, nil)
	batch := engine.Group(testGroup.ID).NewBatch()
	batch.Put(testKey, 1, kvrow.NewRow(nil).AppendInt(1, 1_000_000))
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	leader = startLeader(t, engine)
	return leader, func() {
		leader.host.Close()
		engine.Close()
	}
}

// newLoggedHold returns the request of transaction number index in another region.
func (l *testLeader) newLoggedHold(index int) *protocol.EscrowRequest {
	request := l.listRequests()[2].(*protocol.EscrowRequest)
	request.Txn, request.Snapshot = protocol.TxnID{Gateway: 2, Start: hlc.Timestamp(index + 1)}, l.host.Clock.Now()
	request.Attempt, request.IsGlobalTxn = 1, true
	return request
}

// applyProposals logs the proposed holds, and expects count grants on responses.
func (l *testLeader) applyProposals(t *testing.T, responses protocol.ResponseChannel, count int) {
	t.Helper()
	data, _ := l.TakeProposals()
	l.Apply(l.state.AppliedIndex+1, data)
	if len(responses) != count {
		t.Fatalf("got %d responses, expected %d", len(responses), count)
	}
	for range count {
		if status := (<-responses).Status; status != protocol.OK {
			t.Fatalf("a hold got status %d", status)
		}
	}
}

func TestLoggedHoldsDoNotContendForABusyReplica(t *testing.T) {
	const holdCount = 100
	synctest.Test(t, func(t *testing.T) {
		leader, stop := startLeaderWithRow(t)
		defer stop()
		responses := make(protocol.ResponseChannel, holdCount)
		// The second round finds a queue that has run empty.
		for round := range 2 {
			var blockedCount atomic.Int64
			leader.mutex.Lock()
			for i := range holdCount {
				request := leader.newLoggedHold(round*holdCount + i)
				blockedCount.Add(1)
				go func() {
					leader.host.serve(request, responses)
					blockedCount.Add(-1)
				}()
			}
			synctest.Wait()
			if count := blockedCount.Load(); count != 0 {
				t.Errorf("%d connections wait for the mutex, expected none", count)
			}
			leader.mutex.Unlock()
			synctest.Wait()
			leader.applyProposals(t, responses, holdCount)
		}
	})
}

func TestCommitRecordsOfAnEntryTakeOneStep(t *testing.T) {
	const roundCount, recordCount = 10, maxRecordsPerStep
	synctest.Test(t, func(t *testing.T) {
		leader, stop := startLeaderWithRow(t)
		defer stop()
		leader.host.GetTopology = func() *topology.Topology { return new(topology.Topology) }
		responses := make(protocol.ResponseChannel, recordCount)
		countCommits := func() (count int) {
			for _, summary := range leader.host.SummarizeAttempts(testGroup.ID) {
				if summary.CommittedAt != 0 {
					count++
				}
			}
			return count
		}
		for round := range roundCount {
			var entry global.AppliedEntry
			for i := range recordCount {
				request := leader.newLoggedHold(round*recordCount + i)
				leader.host.serve(request, responses)
				entry.Records = append(entry.Records, &protocol.CommitRecord{
					Txn: request.Txn, Timestamp: leader.host.Clock.Now(),
					Participants: []protocol.Participant{{Group: testGroup.ID + 1, Attempt: 1}, {Group: testGroup.ID, Attempt: 1}},
				})
			}
			leader.applyProposals(t, responses, recordCount)
			var publisher sync.WaitGroup
			publisher.Go(func() { leader.host.publishGlobalEntry(entry) })
			count := round * recordCount
			for ; count == round*recordCount; count = countCommits() {
				runtime.Gosched()
			}
			publisher.Wait()
			if expected := (round + 1) * recordCount; count != expected {
				t.Fatalf("a reader saw %d commits, expected %d", count, expected)
			}
		}
	})
}
