package kv

import (
	"context"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

// LockLister is a Store that can describe its locks.
type LockLister interface {
	// ListLocks returns the locks of the nodes that answer, as of slightly different times.
	ListLocks(ctx context.Context) []Lock
}

// Lock describes a held or awaited lock.
type Lock struct {
	Span Span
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
