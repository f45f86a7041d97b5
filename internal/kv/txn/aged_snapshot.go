package txn

import (
	"context"
	"errors"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// endUncertainty moves the snapshot to the uncertainty limit. If an earlier statement's read prevents that, a transaction
// that has only read keeps its snapshot, and each further read must be the same at the limit (S5).
func (t *transaction) endUncertainty(ctx context.Context) error {
	if t.snapshot.verifiesReadsAtLimit {
		return nil
	}
	err := t.tryMoveSnapshot(ctx, t.snapshot.uncertaintyLimit)
	if errors.Is(err, errSnapshotKept) {
		t.snapshot.verifiesReadsAtLimit = true
		return nil
	}
	return err
}

// maybeVerifyReadsAtLimit fails the transaction if one of the reads from firstIndex on may have missed an uncertain write.
func (t *transaction) maybeVerifyReadsAtLimit(ctx context.Context, firstIndex int, isUntracked bool) error {
	switch {
	case !t.snapshot.verifiesReadsAtLimit || !t.snapshot.isUncertain():
		return nil
	case isUntracked:
		return t.moveSnapshot(ctx, t.snapshot.uncertaintyLimit)
	}
	changed, err := t.findChangedRead(ctx, t.reads.spans[firstIndex:], t.snapshot.uncertaintyLimit, func(read *protocol.Read) bool {
		return read.Timestamp < t.snapshot.uncertaintyLimit && !isGlobalRead(*read)
	})
	if changed != nil {
		return t.failWithConflict(kvkey.GetPartition(changed.Span.Start).Home, changed)
	}
	return err
}
