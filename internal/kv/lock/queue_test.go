package lock

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Each retry of a queue visits all its waiters.
func TestCancellationsInALongQueueShareOneRetry(t *testing.T) {
	const waiterCount, cancelledCount = 1000, 500
	s := &script{T: t}
	for number := range hlc.Timestamp(waiterCount + 1) {
		(&scriptRequest{script: s, txn: protocol.TxnID{Start: number + 1}, verb: "lock", keys: "a"}).resume()
	}
	for number := range hlc.Timestamp(cancelledCount) {
		s.table.Release(s.table.FindOwner(protocol.TxnID{Start: number + 2}), protocol.NotReady)
		if s.table.HasResumable() {
			t.Fatalf("cancellation %d retries the queue", int(number))
		}
	}
	s.table.ReviewWaiters(s.now)
	if !s.table.HasResumable() {
		t.Fatal("ReviewWaiters does not retry the queue")
	}
}
