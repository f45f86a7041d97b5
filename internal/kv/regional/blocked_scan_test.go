package regional

import (
	"bytes"
	"slices"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestWaitersOfADequeuedRowShareOneScan(t *testing.T) {
	const workerCount, maxAllocationsPerWorker = 200, 3
	leader, now := newTestLeader(t), origin
	getKey := func(index int) []byte { return append(slices.Clone(testKey), byte(index)) }
	for index := range workerCount {
		leader.Versions.Install([]protocol.Write{{Key: getKey(index), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}}, 2, 2)
	}
	expectGrant := func(index int) {
		replies, _ := leader.TakeEffects(nil)
		if len(replies) != 1 || replies[0].Response.Status != protocol.OK || !bytes.Equal(replies[0].Response.Pages[0].Pairs[0].Key, getKey(index)) {
			t.Fatalf("got the replies %+v, expected one with row %d", replies, index)
		}
	}
	for index := range workerCount {
		request := &protocol.ReadRequest{Txn: getTxnID(index), LockRows: kv.LockWait, Cursors: []protocol.Cursor{{Span: kvkey.PrefixSpan(testKey), Limit: 1}}}
		now++
		leader.NewRead(request, replicatest.Responder).Resume(replicatest.WithLease(now))
	}
	expectGrant(0)
	index := 0
	dequeue := func() {
		now++
		leader.Versions.Install([]protocol.Write{{Key: getKey(index), Changed: kvrow.AllColumns}}, now, now)
		leader.Finish(&protocol.Finish{Txn: getTxnID(index)}, now)
		leader.ResumeLockWaiters(func() replica.Instant { return replicatest.WithLease(now) })
		index++
		expectGrant(index)
	}
	if count := testing.AllocsPerRun(10, dequeue); count > maxAllocationsPerWorker*workerCount {
		t.Errorf("a dequeue made %.0f allocations, expected at most %d for each of %d workers", count, maxAllocationsPerWorker, workerCount)
	}
	for index < workerCount-1 {
		dequeue()
	}
}
