package kv

import (
	"context"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
)

// LockLister is a Store that can describe its locks.
type LockLister interface {
	// ListLocks returns the locks of the nodes that answer, as of slightly different times.
	ListLocks(ctx context.Context) []Lock
	// ListLockWaits returns their waits in the same way, one for each blocker.
	ListLockWaits(ctx context.Context) []WaitEdge
	// BreakLockWaits treats the waiters as the victims of a deadlock. One that only awaits its turn passes its queue.
	BreakLockWaits(ctx context.Context, waits []WaitEdge)
}

// WaitEdge says that one transaction waits for a row lock of another.
type WaitEdge struct {
	// ProcessID and BlockerProcessID are as Lock.ProcessID.
	ProcessID, BlockerProcessID int32
	// Gateway and Start identify the waiting transaction. FirstStart is the start of its first attempt.
	Gateway           clusterid.NodeID
	Start, FirstStart hlc.Timestamp
	// IsQueueOrder is set if the blocker is only ahead of the waiter in a queue.
	IsQueueOrder bool
}

// GlobalReadRecorder is a Txn whose commit can depend on a cached read of a global row.
type GlobalReadRecorder interface {
	// TryRecordGlobalRead, just before Commit, makes a commit of writes fail if key changes after timestamp or
	// after the snapshot. It returns false if key may differ between those two. It retains key.
	TryRecordGlobalRead(key []byte, timestamp hlc.Timestamp) bool
}

// Lock describes a held or awaited lock.
type Lock struct {
	Span kvkey.Span
	// IsExclusive and IsEscrow are both false for a shared lock.
	IsExclusive, IsEscrow bool
	// Transaction is unique in the cluster.
	Transaction string
	// ProcessID is TxnOptions.ProcessID, or 0 if the transaction's gateway no longer reports it.
	ProcessID int32
	// WaitStart is zero for a held lock.
	WaitStart hlc.Timestamp
}

// Code implements codec.Message.
func (l *Lock) Code(c *codec.Codec) {
	l.Span.Code(c)
	codec.Bool(c, &l.IsExclusive)
	codec.Bool(c, &l.IsEscrow)
	codec.String(c, &l.Transaction)
	codec.Int(c, &l.ProcessID)
	codec.Int(c, &l.WaitStart)
}
