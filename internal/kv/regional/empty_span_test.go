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

// The first try records so many spans that it evicts the one it has skipped, so the try below the undecided write fetches again.
func TestStaleScanSkipsNoLaterDeletionAfterItsOwnTryOutdatedTheFetch(t *testing.T) {
	const prefixCount, rowCount, second = 150, 20, hlc.Timestamp(time.Second)
	follower := newTestReplica(t)
	var cursors []protocol.Cursor
	for number := range byte(prefixCount) {
		prefix, deletedAt := append(slices.Clone(testKey), number), 4*second
		if number == 0 {
			deletedAt = 2 * second
		}
		for index := range byte(rowCount) {
			write := protocol.Write{Key: append(slices.Clone(prefix), index), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}
			follower.Versions.Install([]protocol.Write{write}, second, second)
			write.Value = nil
			follower.Versions.Install([]protocol.Write{write}, deletedAt, deletedAt)
		}
		cursors = append(cursors, protocol.Cursor{Span: kvkey.PrefixSpan(prefix), Limit: 100})
	}
	undecided := protocol.Write{Key: append(slices.Clone(testKey), prefixCount-1, rowCount), Changed: kvrow.AllColumns}
	follower.Versions.AddIntent(&mvcc.Intent{Writes: []protocol.Write{undecided}, Timestamp: 3 * second})
	follower.node.Closed.Timestamp = 5 * second
	countRows := func(cursors []protocol.Cursor) (count int) {
		read := follower.NewRead(&protocol.ReadRequest{Cursors: cursors, Timestamp: 5 * second, OldestTimestamp: 1}, replicatest.Responder)
		for _, page := range follower.ReadSnapshot(read, replica.Instant{Timestamp: 5 * second}).Response.Pages {
			count += len(page.Pairs)
		}
		return count
	}
	if count := countRows(cursors[:1]); count != 0 {
		t.Fatalf("the first prefix has %d rows, expected none", count)
	}
	if count, expected := countRows(cursors), (prefixCount-1)*rowCount; count != expected {
		t.Errorf("got %d rows, expected %d", count, expected)
	}
}
