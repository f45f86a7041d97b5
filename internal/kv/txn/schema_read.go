package txn

import (
	"bytes"
	"context"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// One read of kvkey.SchemaVersionKey stands for all schema rows that a transaction uses: while the version is
// unchanged, so are they. Once it has changed, reads of those rows replace it, with the same timestamp, and
// S8 and S9 check them like any other global read. journal/design/schema-conflicts.md has the rule.

func isSchemaRead(read protocol.Read) bool {
	return read.Span.IsPoint() && bytes.Equal(read.Span.Start, kvkey.SchemaVersionKey)
}

func isGlobalRead(read protocol.Read) bool {
	return kvkey.GetPartition(read.Span.Start).Home == clusterid.GlobalHome
}

func newSchemaReads(timestamp hlc.Timestamp, keys ...[]byte) []protocol.Read {
	reads := make([]protocol.Read, len(keys))
	for i, key := range keys {
		reads[i] = protocol.Read{Span: kvkey.Span{Start: key}, Columns: kvrow.AllColumns, Timestamp: timestamp}
	}
	return reads
}

// narrowSchemaRead replaces an earlier statement's read of the schema version, and reports whether it could.
// The transaction must not use the schema again before it has read the version anew.
func (t *transaction) narrowSchemaRead() bool {
	index := slices.IndexFunc(t.reads.spans[:t.statement.firstRead], isSchemaRead)
	if index < 0 || t.reads.spans[index].Locked || t.options.SchemaUser == nil {
		return false
	}
	keys := t.options.SchemaUser.ListUsedSchemaKeys()
	if len(keys) == 0 {
		return false
	}
	replaced := t.reads.spans[index]
	t.byteCount -= getReadSize(replaced)
	narrowed := newSchemaReads(replaced.Timestamp, keys...)
	for _, read := range narrowed {
		t.byteCount += getReadSize(read)
	}
	t.reads.spans = slices.Replace(t.reads.spans, index, index+1, narrowed...)
	addedCount := len(narrowed) - 1
	t.statement.firstRead += addedCount
	for i := range t.reads.statements {
		if t.reads.statements[i].firstRead > index {
			t.reads.statements[i].firstRead += addedCount
		}
	}
	t.reads.hasSchema = false
	return true
}

// narrowAfterConflict is narrowSchemaRead if status and conflictingRead report a change of the schema version.
func (t *transaction) narrowAfterConflict(status protocol.Status, conflictingRead *protocol.Read) bool {
	if status != protocol.Conflict || conflictingRead == nil || !isSchemaRead(*conflictingRead) {
		return false
	}
	return t.narrowSchemaRead()
}

// schemaVersion is a session's last read of kvkey.SchemaVersionKey.
type schemaVersion struct {
	read       [1]protocol.Read
	value      int64
	lastChange hlc.Timestamp
	// validThrough is a timestamp through which this node has found the value unchanged. It is usually in the future.
	validThrough hlc.Timestamp
}

// GetSchemaVersion implements kv.Txn.
func (t *transaction) GetSchemaVersion(ctx context.Context) (int64, error) {
	if err := t.meetSnapshotRequirement(ctx); err != nil {
		return 0, err
	}
	if written := t.writes.find(kvkey.SchemaVersionKey, t.writes.getPosition()); written != nil {
		version, _ := written.Value.GetInt(1)
		return version, t.failure
	}
	if err := t.prepareToRead(ctx, false); err != nil || t.reads.hasSchema {
		return t.session.schema.value, err
	}
	if t.isCachedSchemaCurrent() {
		t.addRead(protocol.Read{Span: t.session.schema.read[0].Span, Columns: kvrow.AllColumns, Timestamp: t.snapshot.timestamp})
		t.reads.newestGlobalChange = max(t.reads.newestGlobalChange, t.session.schema.lastChange)
	} else {
		var rows [1]kvrow.Row
		keys := [][]byte{kvkey.SchemaVersionKey}
		if err := t.Get(ctx, keys, kv.ReadOptions{Columns: kvrow.AllColumns}, rows[:]); err != nil {
			return 0, err
		}
		t.session.schema.read[0] = protocol.Read{
			Span: kvkey.Span{Start: kvkey.SchemaVersionKey}, Columns: kvrow.AllColumns, Timestamp: t.snapshot.timestamp,
		}
		t.session.schema.value, _ = rows[0].GetInt(1)
		t.session.schema.lastChange, t.session.schema.validThrough = t.reads.newestGlobalChange, 0
	}
	t.reads.hasSchema, t.statement.readsSchema = true, true
	if t.awaitsClockConfirmation() { // The statement may read nothing but the schema.
		if err := t.prepareToRead(ctx, true); err != nil {
			return 0, err
		}
	}
	if err := t.maybeAwaitSkippedPrepares(ctx); err != nil {
		return 0, err
	}
	return t.session.schema.value, t.commitWaitForReads(ctx)
}

func (t *transaction) isCachedSchemaCurrent() bool {
	readAt := t.session.schema.read[0].Timestamp
	if readAt == 0 || readAt > t.snapshot.timestamp || t.retry.history.schemaConflictCount >= globalConflictsBeforeLocking {
		return false
	}
	return t.session.isSchemaValidAt(t.snapshot.timestamp)
}

// isSchemaValidAt reports whether the cached version is unchanged at timestamp, which is at or above its read.
func (s *session) isSchemaValidAt(timestamp hlc.Timestamp) bool {
	if g := s.gateway; timestamp > s.schema.validThrough {
		// A limit at the closed timestamp needs no read lease, and so delays no writer.
		s.schema.validThrough, _ = g.host.ValidateGlobalReads(s.schema.read[:], max(timestamp, g.router.GetGlobalClosed()))
	}
	return timestamp <= s.schema.validThrough
}

// IsLatestSchemaVersion implements kv.Txn.
func (t *transaction) IsLatestSchemaVersion(version int64) bool {
	clock, cached := t.gateway.host.Clock, &t.session.schema
	now, readAt := clock.Now(), cached.read[0].Timestamp
	if readAt == 0 || readAt > now || cached.value != version || clock.Check() != nil {
		return false
	}
	return t.gateway.isClockConfirmed(now) && t.session.isSchemaValidAt(now)
}

// GetClusterVersion implements kv.Txn.
func (t *transaction) GetClusterVersion() clusterversion.Version {
	return t.gateway.host.GetTopology().GetClusterVersion().Active
}
