package lock

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Each iteration passes a row's exclusive lock to the next of a fixed number of clients.
func BenchmarkLockHandOver(b *testing.B) {
	for _, clientCount := range []int{16, 160, 1600} {
		b.Run(fmt.Sprint(clientCount), func(b *testing.B) {
			s := &script{now: hlc.Timestamp(time.Hour)}
			requestLock := func(number int) {
				(&scriptRequest{script: s, txn: protocol.TxnID{Start: hlc.Timestamp(number)}, verb: "lock", keys: "a"}).resume()
			}
			for number := range clientCount {
				requestLock(1 + number)
			}
			for holder := 1; b.Loop(); holder++ {
				s.now = s.now.Add(time.Millisecond)
				s.table.Release(s.table.FindOwner(protocol.TxnID{Start: hlc.Timestamp(holder)}), protocol.NotReady)
				s.resumeWaiters("a release")
				requestLock(holder + clientCount)
				s.output.Reset()
			}
		})
	}
}
