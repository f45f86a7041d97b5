package txn

import (
	"context"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn/commit"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// assignRequiredLocks adds to plan the locks that its prepares and its decision must verify.
func (t *transaction) assignRequiredLocks(plan *commit.Plan) {
	for _, locked := range t.locks.required {
		t.gateway.splitByGroup(locked, func(group clusterid.GroupID, part protocol.Read) {
			if group == clusterid.GlobalGroup {
				plan.GlobalLocks = append(plan.GlobalLocks, part)
				return
			}
			prepare := t.session.committer.memory.getOrAddPrepare(plan, group, part.Span.Start)
			prepare.RequiredLocks = append(prepare.RequiredLocks, part)
		})
	}
}

// verifyRequiredLocks fails the transaction unless it has held each of requiredLocks since its grant.
// It is the whole commit of a transaction without writes, whose reads are valid at its snapshot.
func (t *transaction) verifyRequiredLocks(ctx context.Context) error {
	if len(t.locks.required) == 0 {
		return nil
	}
	batch, err := t.readAt(ctx, t.snapshot.timestamp, func(batch *readBatch) {
		batch.template.VerifiesLocks = true
		for _, locked := range t.locks.required {
			t.addCheck(batch, locked)
		}
	})
	if err != nil {
		return err
	}
	if batch.findRefused(isRefusal) != nil {
		return t.fail(newSerializationError("the loss of a row lock"))
	}
	return t.verifyLockedStorage(ctx)
}

// verifyLockedStorage fails the transaction if a locked row has got another key, which its lock does not protect.
func (t *transaction) verifyLockedStorage(ctx context.Context) error {
	if t.options.SchemaUser == nil {
		return nil
	}
	// No transaction uses a new schema before every clock has passed it (S6).
	now := t.gateway.host.Clock.Now()
	reads := []protocol.Read{{Span: kvkey.Span{Start: kvkey.SchemaVersionKey}, Columns: kvrow.AllColumns, Timestamp: t.snapshot.timestamp}}
	changed, err := t.findChangedRead(ctx, reads, now, func(read *protocol.Read) bool { return read.Timestamp < now })
	if changed == nil {
		return err
	}
	isReplaced, err := t.options.SchemaUser.IsStorageReplaced(ctx, t.locks.listRequiredKeys)
	if isReplaced {
		return t.fail(newSerializationError("a schema change that has replaced a locked row"))
	}
	return err
}

// addCheck adds each group's part of read to the checks of batch.
func (t *transaction) addCheck(batch *readBatch, read protocol.Read) {
	t.gateway.splitByGroupIn(t.routing.formerOwners.findDirectory(&batch.template), read, func(group clusterid.GroupID, part protocol.Read) {
		c := batch.findCall(group, part.Span.Start)
		c.read.Checks = append(c.read.Checks, part)
	})
}
