package regional

import (
	"bytes"
	"slices"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestWaitingReadLeavesTheMemoryOfItsCaller(t *testing.T) {
	leader := newTestLeader(t)
	storedKey, storedRow := append(slices.Clone(testKey), '2'), kvrow.NewRow(nil).AppendInt(1, 5)
	batch := leader.node.Store.NewBatch()
	batch.Put(storedKey, 1, storedRow)
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	leader.prepareWrite(protocol.OnePhase, 100)
	memory := protocol.NewReadMemory()
	overwriteMemory := func() {
		memory.Reset()
		memory.Bytes.Clone(make([]byte, 200))
	}
	cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(testKey), Limit: 10}}
	request := &protocol.ReadRequest{Cursors: cursors, Timestamp: 101, Memory: memory}
	read := leader.NewRead(request, replicatest.Responder)
	if result := leader.ReadSnapshot(read, replicatest.WithLease(101)); result.State != replica.AwaitsIntent {
		t.Fatalf("got %+v, expected a wait", result)
	}
	overwriteMemory()
	replicatest.Replicate(t, 110, &leader.State)
	response := leader.ReadSnapshot(read, replicatest.WithLease(111)).Response
	overwriteMemory()
	if len(response.Pages) != 1 || len(response.Pages[0].Pairs) != 2 {
		t.Fatalf("got %+v, expected two rows", response)
	}
	if row := response.Pages[0].Pairs[1].Row; !bytes.Equal(row, storedRow) {
		t.Errorf("got the stored row %v, expected %v", row, storedRow)
	}
}

// A checkpoint is encoded seconds after it is captured.
func TestCheckpointKeepsAnAttemptThatIsResolvedLater(t *testing.T) {
	leader := newTestLeader(t)
	leader.prepareWrite(protocol.Parallel, 100)
	replicatest.Replicate(t, 110, &leader.State)
	checkpoint := leader.CaptureCheckpoint()
	expected := codec.Append(nil, checkpoint)
	leader.Finish(&protocol.Finish{Txn: testTxn, Attempt: 1, CommitTimestamp: 105}, 120)
	replicatest.Replicate(t, 130, &leader.State)
	if !bytes.Equal(codec.Append(nil, checkpoint), expected) {
		t.Error("the checkpoint has changed")
	}
}
