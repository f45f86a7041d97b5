package regional

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var (
	buyerTxn  = protocol.TxnID{Gateway: 2, Start: 2}
	readerTxn = protocol.TxnID{Gateway: 3, Start: 3}
	// stallNotice says that buyerTxn waits for a cross-region transaction, so that locks may precede its holds.
	stallNotice = &protocol.Finish{Txn: buyerTxn, KeepLocks: true, IsGlobalTxn: true}
)

// newLeaderWithCounter returns a leader whose row at testKey has the value 7 in column 1 from timestamp 10.
func newLeaderWithCounter(t *testing.T) *testReplica {
	leader := newTestLeader(t)
	leader.node.GlobalDecided.Timestamp = hlc.Timestamp(time.Minute)
	leader.prepareWrite(protocol.OnePhase, 10)
	replicatest.Replicate(t, 11, &leader.State)
	replicatest.ExpectReplies(t, &leader.State, protocol.OK)
	return leader
}

func newIncrement(amount int64, constraints ...kv.Condition) protocol.Write {
	delta := kvrow.NewRow(nil).AppendInt(1, amount)
	hold := &protocol.Hold{Total: delta, Constraints: constraints}
	return protocol.Write{Key: testKey, Kind: protocol.Add, Changed: kvrow.ColumnID(1).Set(), Value: delta, Hold: hold}
}

func (r *testReplica) prepareIncrement(mode protocol.PrepareMode, amount int64, now hlc.Timestamp) {
	request := &protocol.PrepareRequest{
		Txn: buyerTxn, Attempt: 1, Mode: mode, ValidThrough: now + 1000, Writes: []protocol.Write{newIncrement(amount)},
	}
	r.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(now))
}

func (r *testReplica) prepareRead(span kvkey.Span, now hlc.Timestamp) {
	request := &protocol.PrepareRequest{
		Txn: readerTxn, Attempt: 1, Mode: protocol.Parallel, ValidThrough: now + 1000,
		Reads: []protocol.Read{{Span: span, Columns: kvrow.AllColumns, Timestamp: 20}},
	}
	r.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(now))
}

// The delta commits at its prepare timestamp, which the global log does not bound. A lock that preceded it
// would read the row without it, and overwrite it.
func TestS16LateNoticeLetsNothingPrecedeALocalPrepare(t *testing.T) {
	for _, mode := range []protocol.PrepareMode{protocol.OnePhase, protocol.Parallel} {
		leader := newLeaderWithCounter(t)
		leader.prepareIncrement(mode, -7, 100)
		leader.Finish(stallNotice, 101)

		leader.prepareRead(kvkey.Span{Start: testKey}, 102)
		replicatest.ExpectReplies(t, &leader.State, protocol.Conflict)

		request := &protocol.ReadRequest{
			Txn: readerTxn, Keys: [][]byte{testKey}, Columns: kvrow.AllColumns, LockRows: kv.LockWait, MayPrecede: true,
		}
		leader.NewRead(request, replicatest.Responder).Resume(replicatest.WithLease(103))
		replicatest.ExpectReplies(t, &leader.State)
	}
}

// The reader may commit at any timestamp through its V, so a local commit of the delta could land below it.
func TestS16HoldThatASpanReadPrecedesCoversNoLocalPrepare(t *testing.T) {
	leader := newLeaderWithCounter(t)
	hold := &protocol.EscrowRequest{Txn: buyerTxn, Write: newIncrement(-7), Snapshot: 20}
	leader.NewEscrow(hold, replicatest.Responder).Resume(replicatest.WithLease(100))
	leader.Finish(stallNotice, 101)
	leader.prepareRead(kvkey.Span{Start: testKey, End: []byte(string(testKey) + "z")}, 102)
	replicatest.Replicate(t, 103, &leader.State)
	replicatest.ExpectReplies(t, &leader.State, protocol.OK, protocol.OK)

	leader.prepareIncrement(protocol.OnePhase, -7, 104)
	replicatest.Replicate(t, 105, &leader.State)
	replicatest.ExpectReplies(t, &leader.State, protocol.Blocked)
}

// The gateway records the read at the leader's time, and later checks look only for changes above that.
func TestS16SharedLockMissesNoCommitBelowItsRead(t *testing.T) {
	readWithSharedLock := func(leader *testReplica) {
		request := &protocol.ReadRequest{
			Txn: readerTxn, Keys: [][]byte{testKey}, Columns: kvrow.AllColumns, LockShared: true, MayPrecede: true,
		}
		leader.NewRead(request, replicatest.Responder).Resume(replicatest.WithLease(200))
	}
	leader := newLeaderWithCounter(t)
	leader.prepareIncrement(protocol.Global, -7, 100)
	leader.node.GlobalDecided.Timestamp = 150
	readWithSharedLock(leader)
	replicatest.ExpectReplies(t, &leader.State, protocol.NotReady)
	leader.node.GlobalDecided.Timestamp = 200
	readWithSharedLock(leader)
	replicatest.ExpectReplies(t, &leader.State, protocol.OK)

	leader = newLeaderWithCounter(t)
	leader.prepareIncrement(protocol.Parallel, -7, 100)
	leader.Finish(stallNotice, 101)
	readWithSharedLock(leader)
	replicatest.ExpectReplies(t, &leader.State)
}
