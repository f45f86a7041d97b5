package dml

import (
	"bytes"
	"encoding/binary"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// During a schema change a row may have no target entries yet, so its writer can neither verify them nor tell when a search
// is needed. A row whose entries depend on a mutable step of a routine therefore has an entry record, which lists their
// keys, and which is written with them (S32). It omits inverted indexes, whose readers ignore surplus entries.

// A record has one field. For each entry, that has the position of its index, whether its key is unique, and its key.
const recordedEntriesColumn kvrow.ColumnID = 1

// ListEntryRecordPrefixes returns the index prefixes of the entry records of source.Change, which may be nil.
func ListEntryRecordPrefixes(source *schema.Table, regions []string) (prefixes [][]byte) {
	if storageID, exists := findRecordStorage(source); exists {
		for _, span := range table.NewLayout(source, regions).Primary().ListSpans() {
			prefixes = append(prefixes, kvkey.AppendEntryRecordPrefix(nil, span.Start, storageID))
		}
	}
	return prefixes
}

// findRecordStorage returns the storage of the first index that source.Change builds and that is not inverted.
func findRecordStorage(source *schema.Table) (storageID uint32, exists bool) {
	if source.Change == nil {
		return 0, false
	}
	for _, index := range source.Change.Target.Indexes {
		if !source.HasStorage(index.StorageID) && !index.IsInverted {
			return index.StorageID, true
		}
	}
	return 0, false
}

// compileEntryRecords follows the compilation of the conversions and the target.
func (r *rebuild) compileEntryRecords(source *schema.Table) {
	callsRoutine := func(index indexRule) bool { return !index.IsInverted && index.CallsRoutine() }
	generatesByRoutine := func(generated assignment) bool { return exec.MayCallRoutine(generated.value) }
	if r.callsRoutines || slices.ContainsFunc(r.target.indexes, callsRoutine) || slices.ContainsFunc(r.target.generated, generatesByRoutine) {
		r.recordStorageID, r.hasEntryRecords = findRecordStorage(source)
	}
}

func (b *batch) usesEntryRecords() bool {
	return b.rebuild.hasEntryRecords && b.state.Txn.GetClusterVersion() >= clusterversion.Version6
}

// getEntryRecordKey returns nil if row is nil.
func (b *batch) getEntryRecordKey(row []types.Value, home clusterid.RegionID) []byte {
	if row == nil {
		return nil
	}
	b.otherKey = b.layout.Primary().AppendKey(b.otherKey[:0], home, row)
	return kvkey.AppendEntryRecordKey(nil, b.otherKey, b.rebuild.recordStorageID)
}

func (r *rebuild) encodeEntryRecord(entries []rebuiltEntry) kvrow.Row {
	var field []byte
	for _, entry := range entries {
		if entry.index.IsInverted {
			continue
		}
		position := slices.IndexFunc(r.target.indexes, func(index indexRule) bool { return index.Index == entry.index.Index })
		isUnique := byte(0)
		if entry.uniqueValues != nil {
			isUnique = 1
		}
		field = append(binary.AppendUvarint(append(field, byte(position), isUnique), uint64(len(entry.key))), entry.key...)
	}
	return kvrow.NewRow(nil).AppendBytes(recordedEntriesColumn, field)
}

// decodeEntryRecord returns entries without values. record may be nil.
func (r *rebuild) decodeEntryRecord(record kvrow.Row) (entries []rebuiltEntry) {
	for fields := record.Fields(); fields.Next(); {
		for rest := fields.Bytes; len(rest) > 0; {
			length, offset := binary.Uvarint(rest[2:])
			entry := rebuiltEntry{index: &r.target.indexes[rest[0]], key: bytes.Clone(rest[2+offset:][:length])}
			if rest[1] != 0 {
				entry.uniqueValues = []types.Value{}
			}
			entries, rest = append(entries, entry), rest[2+offset+len(entry.key):]
		}
	}
	return entries
}

// replaceEntryRecords sets recordedEntries of each of rebuiltRows, and writes the records of their new entries.
func (b *batch) replaceEntryRecords() error {
	var keys keySet
	for _, row := range b.rebuiltRows {
		if row.oldRecordKey != nil {
			keys.add(row.oldRecordKey)
		}
	}
	stored, err := keys.fetch(b.state, 0, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait})
	for i := 0; i < len(b.rebuiltRows) && err == nil; i++ {
		row := &b.rebuiltRows[i]
		if position := keys.find(row.oldRecordKey); position >= 0 && stored[position] != nil {
			row.recordedEntries, stored[position] = b.rebuild.decodeEntryRecord(stored[position]), nil
			err = b.state.Txn.Delete(row.oldRecordKey)
		}
		if row.newRecordKey != nil && err == nil {
			record := b.rebuild.encodeEntryRecord(row.newEntries)
			if position := keys.find(row.newRecordKey); position >= 0 {
				stored[position] = record
			}
			err = b.state.Txn.Put(row.newRecordKey, record, kvrow.AllColumns)
		}
	}
	return err
}
