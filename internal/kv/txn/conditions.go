package txn

import (
	"context"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// conditionRead is what a granted escrow update has read: its row exists, the changed columns are not
// NULL, and the guards and constraints are true. The client learns that from the row count, so it is part
// of the read set and outlasts the write. Like any read, it is true at the snapshot and is validated by
// the commit. The hold cannot stand in for it, because a leader may drop a hold at any time.
type conditionRead struct {
	key       []byte
	hold      *protocol.Hold
	grantedAt hlc.Timestamp
	// writePosition is the position of the update in the write buffer, unless isRolledBack is set.
	writePosition int
	isRolledBack  bool
	// isDeferred is set if no leader has checked the conditions, which are then only likely to be true at the snapshot.
	isDeferred bool
}

// convertToRead returns a read of the exact values that the conditions depend on.
func (c *conditionRead) convertToRead(timestamp hlc.Timestamp) protocol.Read {
	return protocol.Read{Span: kvkey.Span{Start: c.key}, Columns: c.hold.GetColumns(), Timestamp: timestamp}
}

// checkConditions reports whether all of conditions are true at timestamp.
func (t *transaction) checkConditions(ctx context.Context, conditions []conditionRead,
	timestamp hlc.Timestamp) (bool, error) {
	if len(conditions) == 0 {
		return true, nil
	}
	reads := make([]protocol.Read, len(conditions))
	for i := range conditions {
		reads[i] = conditions[i].convertToRead(timestamp)
	}
	pages, isReadable, err := t.readFirstPages(ctx, reads, timestamp)
	if err != nil || !isReadable {
		return false, err
	}
	for i, page := range pages {
		if !lock.IsSatisfiedBy(conditions[i].hold, page.Pairs[0].Row) {
			return false, nil
		}
	}
	return true, nil
}

// findSnapshotForConditions returns target, or a later timestamp, at which the conditions of all
// escrow updates are true. It fails the transaction if one has become false since its grant.
func (t *transaction) findSnapshotForConditions(ctx context.Context, target hlc.Timestamp) (hlc.Timestamp, error) {
	areTrue, err := t.checkConditions(ctx, t.reads.conditions, target)
	if err != nil || areTrue {
		return target, err
	}
	lastGrant := t.reads.conditions[len(t.reads.conditions)-1].grantedAt
	if target >= lastGrant {
		return 0, t.fail(newSerializationError("concurrent update"))
	}
	// A hold guarantees nothing about the time before its grant.
	return t.findSnapshotForConditions(ctx, max(lastGrant, t.gateway.host.Clock.Now()))
}

// markConditionsRolledBack records that the writes from position on are discarded.
func (t *transaction) markConditionsRolledBack(position int) {
	for i := len(t.reads.conditions) - 1; i >= 0 && t.reads.conditions[i].writePosition >= position; i-- {
		if !t.reads.conditions[i].isRolledBack {
			// The write no longer accounts for the condition's memory.
			t.byteCount += len(t.reads.conditions[i].key) + entryOverheadBytes
		}
		t.reads.conditions[i].isRolledBack = true
	}
}

// includeConditionsInCommit makes the prepares validate every condition, and protect it until the
// outcome (S7). A buffered delta already carries the conditions of the updates that it sums.
func (t *transaction) includeConditionsInCommit() {
	for i := range t.reads.conditions {
		condition := &t.reads.conditions[i]
		final := t.writes.find(condition.key, t.writes.getPosition())
		switch {
		case final != nil && final.Kind == protocol.Replace:
			// The condition is true at the snapshot. The row is locked exclusively, so an exact read costs nothing.
			t.addRead(condition.convertToRead(t.snapshot.timestamp))
		case condition.isRolledBack && (final == nil || !final.Hold.Implies(condition.hold)):
			// An exact read would conflict with every other update of a hot row.
			t.writes.add(bufferedWrite{Write: combineDeltas(final, newZeroDelta(condition, final))})
		}
	}
}

// newZeroDelta returns an escrow update that has the conditions of condition and changes no value.
// earlier is the key's buffered delta, or nil.
func newZeroDelta(condition *conditionRead, earlier *bufferedWrite) protocol.Write {
	hold := *condition.hold
	write := protocol.Write{Key: condition.key, Kind: protocol.Add, Value: kvrow.NewRow(nil), Hold: &hold}
	for fields := hold.Total.Fields(); fields.NextIncrement(); {
		write.Value = write.Value.AppendInt(fields.Column, 0)
		write.Changed |= fields.Column.Set()
	}
	hold.Total = write.Value
	if earlier != nil {
		hold.Total = kvrow.CombineDeltas(nil, earlier.Value, write.Value)
	}
	return write
}

// combineDeltas returns the net effect of earlier, which may be nil, and write. A prepare can take
// its hold in one step, after the leader has dropped the separate ones.
func combineDeltas(earlier *bufferedWrite, write protocol.Write) protocol.Write {
	write.Value = write.Hold.Total
	if earlier != nil {
		invariant.AssertLocal(earlier.Kind == protocol.Add, "no delta follows a replacement")
		write.Hold = &protocol.Hold{
			Total:       write.Hold.Total,
			Guards:      protocol.AddConditions(slices.Clone(earlier.Hold.Guards), write.Hold.Guards),
			Constraints: protocol.AddConditions(slices.Clone(earlier.Hold.Constraints), write.Hold.Constraints),
		}
	}
	return write
}

// recordRejection records the read behind the response NoRow or Violated. For the latter it returns the row.
func (t *transaction) recordRejection(key []byte, guards []kv.Condition, response *protocol.Response) kvrow.Row {
	read := protocol.Read{Span: kvkey.Span{Start: key}, Columns: kvrow.AllColumns, Timestamp: response.Timestamp}
	if response.Status == protocol.Violated {
		t.addRead(read)
		return response.Rows[0]
	}
	read.Columns = protocol.GetConditionColumns(guards)
	t.addRead(read)
	return nil
}

// canSendConditions reports whether a leader could evaluate the conditions of a locking read of keys.
func (t *transaction) canSendConditions(keys [][]byte) bool {
	// A rejection takes no lock, which a retry that locks its reads needs.
	return !t.retry.locksReads && len(keys) == 1 && t.writes.find(keys[0], t.writes.getPosition()) == nil
}

// emptyRow stands for a row that exists, in a read that uses none of its values.
var emptyRow = kvrow.NewRow(nil)

// readsOnlyExistence reports whether the conditions of any hold on the row answer a read with options.
func readsOnlyExistence(options kv.ReadOptions) bool {
	return options.Columns&^kvrow.Existence == 0 && options.Lock == kv.NoLock && !options.LockShared
}

// getReadColumns returns the columns of its response that the transaction may rely on.
func (c *readCall) getReadColumns() kvrow.ColumnSet {
	if c.Response.LockedColumns != 0 {
		return c.Response.LockedColumns
	}
	return c.read.Columns
}
