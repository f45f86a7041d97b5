package dml

import (
	"bytes"
	"encoding/binary"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// duplicatesColumn is an extra field of a unique entry that several recovered rows need. It has the values of all but
// the first, each after its length. The entry then stays right, whichever of the rows the operator corrects.
const duplicatesColumn = ownerColumn + 1

// IsDuplicatesColumn reports whether id is the field that a copy of a unique entry needs besides the table's columns.
func IsDuplicatesColumn(id kvrow.ColumnID) bool { return id == duplicatesColumn }

// splitEntry returns the value of each row that shares stored, which may be nil.
func splitEntry(stored kvrow.Row) []kvrow.Row {
	if stored == nil {
		return nil
	}
	values := []kvrow.Row{stored.RetainColumns(func(column kvrow.ColumnID) bool { return column < ownerColumn })}
	for fields := stored.Fields(); fields.Next(); {
		for rest := fields.Bytes; fields.Column == duplicatesColumn && len(rest) > 0; {
			length, offset := binary.Uvarint(rest)
			values, rest = append(values, rest[offset:][:length]), rest[offset:][length:]
		}
	}
	return values
}

// joinEntry is the inverse of splitEntry.
func joinEntry(values []kvrow.Row) kvrow.Row {
	switch len(values) {
	case 0:
		return nil
	case 1:
		return values[0]
	}
	var others []byte
	for _, value := range values[1:] {
		others = append(binary.AppendUvarint(others, uint64(len(value))), value...)
	}
	return slices.Clone(values[0]).AppendBytes(duplicatesColumn, others)
}

// writeSharedEntry applies change to the entry at oldKey, if other rows share that.
func (b *batch) writeSharedEntry(index *indexRule, change *rowChange) (isShared bool, err error) {
	stored := make([]kvrow.Row, 1)
	options := kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait, SeeStatementWrites: true}
	if err := b.state.Txn.Get(b.state.Ctx, [][]byte{b.oldKey}, options, stored); err != nil {
		return false, err
	}
	values, oldValue := splitEntry(stored[0]), index.EncodeValue(nil, change.oldRow)
	if len(values) < 2 {
		return false, nil
	}
	values = slices.DeleteFunc(values, func(value kvrow.Row) bool { return bytes.Equal(value, oldValue) })
	if bytes.Equal(b.oldKey, b.newKey) {
		values = append(values, b.value)
	}
	return true, b.state.Txn.Put(b.oldKey, joinEntry(values), kvrow.AllColumns)
}
