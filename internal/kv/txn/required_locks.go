package txn

import (
	"context"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// RequireLocks implements kv.Txn.
func (t *transaction) RequireLocks() {
	if !t.requiresLocks {
		// That lock is not in requiredLocks, so a locking read must not reuse it.
		t.lockedRow = lockedRow{}
	}
	t.requiresLocks = true
}

// needsLockRecords reports whether new row locks belong in requiredLocks. A commit with writes
// validates the locked reads instead, and a rollback of those writes also gives up the later locks.
func (t *transaction) needsLockRecords() bool { return t.requiresLocks && t.writes.getPosition() == 0 }

// verifyRequiredLocks fails the transaction unless it has held each of requiredLocks since its grant.
// It is the whole commit of a transaction without writes, whose reads are valid at its snapshot.
func (t *transaction) verifyRequiredLocks(ctx context.Context) error {
	if len(t.requiredLocks) == 0 {
		return nil
	}
	batch, err := t.readAt(ctx, t.snapshot, func(batch *readBatch) {
		batch.template.VerifiesLocks = true
		for _, locked := range t.requiredLocks {
			t.addCheck(batch, locked)
		}
	})
	if err != nil {
		return err
	}
	if batch.findRefused(func(status protocol.Status) bool { return status != protocol.OK }) != nil {
		return t.fail(newSerializationError("the loss of a row lock"))
	}
	return nil
}

// addCheck adds each group's part of read to the checks of batch.
func (t *transaction) addCheck(batch *readBatch, read protocol.Read) {
	t.gateway.splitByGroup(read, func(group kv.GroupID, part protocol.Read) {
		c := batch.findCall(group, part.Span.Start)
		c.read.Checks = append(c.read.Checks, part)
	})
}
