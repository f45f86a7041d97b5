package logical

import (
	"bytes"
	"encoding/binary"
	"maps"

	"regionsql/internal/kv/changelog"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// netChanges infers operations from the changes that have no operation record: escrow updates, and all those of an
// unpublished table or of cluster version 5. It orders them so that a consumer with the same unique indexes can apply them
// one by one: truncations, deletions, updates, insertions. An update whose old key another update takes becomes a
// deletion and an insertion. Its methods raise their errors.
type netChanges struct {
	txn       *transaction
	relations relationSet
	// rewritten marks the storage to which this commit has copied its table, besides other changes. replaced has the
	// previous storage of those tables.
	rewritten changelog.IndexSet
	replaced  relationSet
	// copied marks the storage to which this commit has done nothing but copy its table.
	copied changelog.IndexSet
	// unrecorded marks the storage whose records the decoder cannot follow.
	unrecorded changelog.IndexSet

	// count numbers the entries.
	count uint64
	// uniqueKeys has each update that changes a unique key, in the groups of the entries that it adds and removes.
	uniqueKeys entrySorter
	// splitNumber is the number of the last update that was replaced by a deletion and an insertion.
	splitNumber uint64
}

// The last byte of a group of netChanges.uniqueKeys.
const addedKeyTag, removedKeyTag = 0, 1

func (n *netChanges) reset(relations relationSet) {
	n.relations, n.rewritten, n.replaced, n.copied, n.unrecorded = relations, nil, nil, nil, nil
	n.uniqueKeys.keys.Reset()
}

func (n *netChanges) ignoresRecords(key []byte) bool { return n.unrecorded[changelog.GetIndexID(key)] }

// addStorageChanges handles the tables of current to which this commit has given new storage, without recording that.
// recorded has the other tables, as they were before the commit.
func (n *netChanges) addStorageChanges(previous, current, recorded relationSet) {
	previousByOID := map[schema.OID]*relation{}
	for _, r := range previous {
		previousByOID[r.table.OID] = r
	}
	n.rewritten, n.replaced, n.copied, n.unrecorded = changelog.IndexSet{}, relationSet{}, changelog.IndexSet{}, changelog.IndexSet{}
	n.relations = maps.Clone(current)
	maps.Copy(n.relations, recorded)
	var truncated []*relation
	var flags schema.Truncation
	for index, r := range current {
		old := previousByOID[r.table.OID]
		if n.unrecorded[index] = recorded != nil; old == nil || getIndexID(old.table) == index {
			continue
		}
		r.compile(n.txn.decoder)
		n.unrecorded[index], n.unrecorded[getIndexID(old.table)] = true, true
		switch {
		case r.table.LastTruncation != old.table.LastTruncation:
			truncated, flags = append(truncated, r), r.table.LastTruncation
		case r.table.CopiedStorageID == r.table.PrimaryIndex().StorageID:
			n.copied[index] = true
		case r.table.FindIdentityIndex() == r.table.PrimaryIndex() && r.canSplitUpdates() && r.hasLosslessKey():
			n.rewritten[index], n.replaced[getIndexID(old.table)] = true, old
		default:
			truncated = append(truncated, r)
		}
	}
	n.txn.sendTruncation(truncated, flags)
}

func (n *netChanges) addChange(e entry) {
	t, index := n.txn, changelog.GetIndexID(e.key)
	r, isReplaced := n.relations[index], n.replaced[index] != nil
	if isReplaced {
		r = n.replaced[index]
	}
	if r == nil || n.copied[index] || r.isSerialKey(e.key) {
		return
	}
	r.compile(t.decoder)
	n.count++
	switch e.number = n.count; {
	case n.rewritten[index]:
		// The copy cannot be told from the transaction's other changes, so the row is replaced if the consumer has it.
		stored := t.rows.readRow(e.newRow)
		if stored == nil {
			stored = kvrow.NewRow(nil)
		}
		if row := r.decodeRow(e.key, stored, r.oldRow); t.decoder.isInShard(r, e.key, row) {
			t.sendRowChange(r, row, nil)
		}
		n.queueNewRow(e, kvkey.Insertion)
	case e.oldRow == e.newRow, isReplaced && e.newRow.isPresent(): // In the second case, the new storage has the row.
	case !e.oldRow.isPresent():
		n.queueNewRow(e, kvkey.Insertion)
	case !e.newRow.isPresent():
		e.operation = kvkey.Deletion
		oldRow, _ := t.decodeRows(r, e, e)
		t.sendRowChange(r, oldRow, nil)
	case !r.isInvisible(t.rows.readRow(e.oldRow), t.rows.readRow(e.newRow)):
		e.operation = kvkey.Update
		n.addUpdate(r, e)
	}
}

func (n *netChanges) queueNewRow(e entry, operation kvkey.Operation) {
	e.operation, e.oldRow = operation, rowReference{}
	n.txn.ordered.addEntry(insertionPhase, e)
}

// isInvisible reports whether an update changes at most hidden and dropped columns, as a schema change does.
func (r *relation) isInvisible(oldRow, newRow kvrow.Row) bool {
	isVisible := func(id kvrow.ColumnID) bool {
		column := r.table.GetColumn(id)
		return column != nil && !column.Hidden
	}
	return bytes.Equal(oldRow.RetainColumns(isVisible), newRow.RetainColumns(isVisible))
}

func (n *netChanges) addUpdate(r *relation, update entry) {
	oldRow, newRow := n.txn.decodeRows(r, update, update)
	if oldRow == nil {
		n.queueNewRow(update, kvkey.UpdateTarget)
		return
	} else if newRow == nil {
		n.txn.sendRowChange(r, oldRow, nil)
		return
	}
	n.txn.ordered.addEntry(updatePhase, update)
	for number, key := range r.uniqueKeys {
		if differsIn(oldRow, newRow, key.ordinals) && r.canSplitUpdates() {
			n.addUniqueKey(r, number, newRow, addedKeyTag, update)
			n.addUniqueKey(r, number, oldRow, removedKeyTag, update)
		}
	}
}

// addUniqueKey uses a group that is equal for all rows which may collide in a unique index, if there can be any.
func (n *netChanges) addUniqueKey(r *relation, number int, row []types.Value, tag byte, update entry) {
	key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, r.table.OID), uint32(number))
	for _, ordinal := range r.uniqueKeys[number].keyOrdinals {
		if row[ordinal].IsNull() && !r.uniqueKeys[number].areNullsEqual {
			return
		}
		key = types.AppendKey(key, row[ordinal], types.KeyOrder{})
	}
	n.uniqueKeys.addEntry(append(key, tag), update)
}

func (n *netChanges) splitCollidingUpdates() {
	var addedKey []byte
	var adderCount int
	var adderNumber uint64
	n.uniqueKeys.drainEntries(func(group []byte, update entry) {
		key := group[:len(group)-1]
		if !bytes.Equal(key, addedKey) {
			addedKey, adderCount = key, 0
		}
		if group[len(key)] == addedKeyTag {
			adderCount, adderNumber = adderCount+1, update.number
		} else if adderCount > 1 || adderCount == 1 && adderNumber != update.number {
			n.queueNewRow(update, kvkey.UpdateTarget)
			n.txn.ordered.addEntry(updatePhase, entry{number: update.number})
			update.operation, update.newRow = kvkey.UpdateSource, rowReference{}
			n.txn.ordered.addEntry(deletionPhase, update)
		}
	})
}

// sendEntry gets the entries that n has added to transaction.ordered. One without an operation cancels the next.
func (n *netChanges) sendEntry(e entry) {
	if e.operation == 0 {
		n.splitNumber = e.number
	} else if e.operation != kvkey.Update || e.number != n.splitNumber {
		n.txn.sendOperation(n.relations, e, e)
	}
}
