package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// One read of kv.SchemaVersionKey stands for all schema rows that a transaction uses: while the version is
// unchanged, so are they. Once it has changed, reads of those rows replace it, with the same timestamp, and
// S8 and S9 check them like any other global read. journal/schema-conflicts.md has the rule.

func isSchemaRead(read protocol.Read) bool {
	return read.Span.IsPoint() && bytes.Equal(read.Span.Start, kv.SchemaVersionKey)
}

func isGlobalRead(read protocol.Read) bool {
	return kv.GetPartition(read.Span.Start).Home == kv.GlobalHome
}

// narrowSchemaRead replaces an earlier statement's read of the schema version, and reports whether it could.
// The transaction must not use the schema again before it has read the version anew.
func (t *transaction) narrowSchemaRead() bool {
	index := slices.IndexFunc(t.reads[:t.statement.firstRead], isSchemaRead)
	if index < 0 || t.reads[index].Locked || t.options.SchemaUser == nil {
		return false
	}
	keys := t.options.SchemaUser.ListUsedSchemaKeys()
	if len(keys) == 0 {
		return false
	}
	replaced := t.reads[index]
	t.byteCount -= getReadSize(replaced)
	narrowed := make([]protocol.Read, len(keys))
	for i, key := range keys {
		narrowed[i] = protocol.Read{Span: kv.Span{Start: key}, Columns: kv.AllColumns, Timestamp: replaced.Timestamp}
		t.byteCount += getReadSize(narrowed[i])
	}
	t.reads = slices.Replace(t.reads, index, index+1, narrowed...)
	addedCount := len(narrowed) - 1
	t.statement.firstRead += addedCount
	for i := range t.statements {
		if t.statements[i].firstRead > index {
			t.statements[i].firstRead += addedCount
		}
	}
	t.hasReadSchema = false
	return true
}

// narrowAfterConflict is narrowSchemaRead if status and contested report a change of the schema version.
func (t *transaction) narrowAfterConflict(status protocol.Status, contested *protocol.Read) bool {
	if status != protocol.Conflict || contested == nil || !isSchemaRead(*contested) {
		return false
	}
	return t.narrowSchemaRead()
}

func (t *transaction) listGlobalReads() []protocol.Read {
	return slices.DeleteFunc(slices.Clone(t.reads), func(read protocol.Read) bool { return !isGlobalRead(read) })
}

// hasReadRows reports whether the transaction has read more than the schema version.
func (t *transaction) hasReadRows() bool {
	return len(t.reads) > 1 || (len(t.reads) == 1 && !t.hasReadSchema)
}
