package regional

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A bounded-stale scan fetches its rows for the present, and then moves below an undecided write.
func TestStaleScanSkipsNoRowThatWasDeletedAfterItsTimestamp(t *testing.T) {
	const rowCount, second = 50, hlc.Timestamp(time.Second)
	follower := newTestReplica(t)
	var insertions, deletions []protocol.Write
	for index := range byte(rowCount) {
		key := append(slices.Clone(testKey), index)
		insertions = append(insertions, protocol.Write{Key: key, Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)})
		deletions = append(deletions, protocol.Write{Key: key, Changed: kvrow.AllColumns})
	}
	follower.Versions.Install(insertions, second, second)
	follower.Versions.AddIntent(&mvcc.Intent{Writes: insertions[rowCount-1:], Timestamp: 2 * second})
	follower.Versions.Install(deletions[:rowCount-1], 3*second, 3*second)
	follower.node.Closed.Timestamp = 4 * second

	request := &protocol.ReadRequest{
		Cursors: []protocol.Cursor{{Span: kvkey.PrefixSpan(testKey), Limit: 100}}, Timestamp: 4 * second, OldestTimestamp: 1,
	}
	// The first try records the span of the deletions, and the second uses it.
	for range 2 {
		read := follower.NewRead(request, replicatest.Responder)
		response := follower.ReadSnapshot(read, replica.Instant{Timestamp: 4 * second}).Response
		if response.Status != protocol.OK || len(response.Pages[0].Pairs) != rowCount {
			t.Fatalf("got %+v, expected %d rows", response, rowCount)
		}
	}
}
