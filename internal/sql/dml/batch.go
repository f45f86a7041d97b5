package dml

import (
	"bytes"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/inverted"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// A batch is flushed when it reaches either limit.
const (
	maxBatchRows  = 8192
	maxBatchBytes = 4 << 20
)

// retainedKeyOverheadBytes is charged to the memory budget for each key that outlives its batch.
const retainedKeyOverheadBytes = 48

// batch collects the writes of one execution to one table, in the order in which its rowWriters make them.
type batch struct {
	*writer
	state     *exec.State
	execution uint64
	events    *eventQueue

	oldKey, newKey, otherKey []byte
	oldTokens, newTokens     []inverted.Token
	value, otherValue        []byte

	// uniqueKeys and uniqueEntries are parallel. The first lockedCount have been read and locked.
	uniqueKeys    keySet
	uniqueEntries []uniqueEntry
	lockedCount   int
	needsLock     bool
	claimValues   []types.Value
	commonParent  commonParent
	// freshKeyCount counts the unique keys since lockedCount that are fresh, as keyOrigins defines it.
	freshKeyCount int
	// absentKeys were absent when lockKeysEarly locked them.
	absentKeys keySet
	// serialRecords and parentSearch hold what the execution has read so far.
	serialRecords map[*indexRule]*table.SerialRecord
	parentSearch  parentSearch
	// hasExplicitSerialKey is set once the execution has marked a key in one of serialRecords.
	hasExplicitSerialKey bool

	// writes are held back until the claims are verified. writeBuffer holds their keys and values.
	writes      []pendingWrite
	writeBuffer []byte
	entryChecks []entryCheck

	// rowCount counts the calls of write. failedRow is the number of the row with a duplicate key.
	rowCount, flushedRowCount, failedRow int64
	// rowNumberOffset counts the earlier rows of the input that went to other partitions.
	rowNumberOffset int64
	// flushCount changes whenever the batch forgets its unique keys.
	flushCount int
	// writtenRows holds primary keys if tracksRows is set.
	writtenRows keySet
	// comparesVersions is set once a large upsert stops adding changed rows to writtenRows, and
	// recognizes them by their difference from the version at the start of the statement.
	comparesVersions bool
	rebuiltRows      []rebuiltRow
	rebuildMemory    rebuildMemory
	// isBackfill is set while a schema change passes existing rows to write.
	isBackfill bool
	// recordsOperations is the result of needsOperationRecords. recordedKey is the buffer of completeRecord.
	recordsOperations bool
	recordedKey       []byte
	// regionReferences is empty unless the session skips foreign keys.
	regionReferences []regionReference
}

// uniqueEntry is what the batch knows or assumes about a key of a unique index.
type uniqueEntry struct {
	isKnown, isPresent bool
	// stored is the value that was read, unless the batch has written the key since.
	stored kvrow.Row
	// claimant is set if the batch assumed that the key was absent. The other fields describe the error.
	claimant    *indexRule
	claimValues []types.Value
	claimRow    int64
}

// pendingWrite is a Put, or a Delete if valueLength is zero.
type pendingWrite struct {
	keyLength, valueLength int
	changed                kvrow.ColumnSet
	// isCancelled is set by verifyEntries.
	isCancelled bool
}

func (w *writer) getBatch(s *exec.State) *batch {
	b := exec.GetLocal[batch](s, w.local)
	if b.writer == nil {
		b.writer, b.state = w, s
	}
	if execution := s.GetExecution(); b.execution != execution {
		b.execution, b.rowCount, b.failedRow, b.rowNumberOffset, b.comparesVersions = execution, 0, 0, 0, false
		b.reset()
		b.writtenRows.reset()
		b.absentKeys = keySet{}
		b.events, b.hasExplicitSerialKey = w.group.getQueue(s), false
		b.recordsOperations = b.needsOperationRecords()
		if b.regionReferences = nil; s.SkipsForeignKeys && w.layout.RegionOrdinal >= 0 {
			b.regionReferences = listRegionReferences(s, w.table)
		}
		if w.rebuild != nil {
			// A rewrite makes updates lock that are otherwise concurrent.
			s.Txn.ExemptFromBudget()
		}
		clear(b.serialRecords)
	}
	return b
}

func (b *batch) reset() {
	b.flushCount++
	b.uniqueKeys.reset()
	b.commonParent.childCount, b.freshKeyCount, b.entryChecks = 0, 0, nil
	b.parentSearch.foundKey = b.parentSearch.foundKey[:0]
	b.uniqueEntries, b.claimValues, b.lockedCount, b.needsLock = b.uniqueEntries[:0], b.claimValues[:0], 0, false
	b.writes, b.writeBuffer, b.rebuiltRows, b.flushedRowCount = b.writes[:0], b.writeBuffer[:0], nil, b.rowCount
}

// trackRow adds row, which may be nil, to writtenRows and returns the memory that this takes.
func (b *batch) trackRow(row []types.Value, home clusterid.RegionID) (byteCount int) {
	if row == nil {
		return 0
	}
	b.otherKey = b.layout.Primary().AppendKey(b.otherKey[:0], home, row)
	if _, isNew := b.writtenRows.add(b.otherKey); !isNew {
		return 0
	}
	return len(b.otherKey) + retainedKeyOverheadBytes
}

// getPrimaryKey returns the key of a stored row, which is valid until the next call on b.
func (b *batch) getPrimaryKey(row []types.Value) []byte {
	// A stored row has a valid home.
	home, _ := b.layout.GetHome(row)
	b.otherKey = b.layout.Primary().AppendKey(b.otherKey[:0], home, row)
	return b.otherKey
}

// readCurrentRow returns the row that the transaction has written at primaryKey, or nil if it has deleted that.
func (b *batch) readCurrentRow(primaryKey []byte) ([]types.Value, error) {
	var key keySet
	key.add(primaryKey)
	stored, err := key.fetch(b.state, 0, kv.ReadOptions{Columns: kvrow.AllColumns})
	if err != nil || stored[0] == nil {
		return nil, err
	}
	row := b.allocateRow()
	return row, b.layout.Primary().NewFullDecoder().Decode(key.keys[0], stored[0], row)
}

// hasWritten reports whether the statement has already changed the stored row.
func (b *batch) hasWritten(row []types.Value) bool {
	return b.tracksRows && b.writtenRows.find(b.getPrimaryKey(row)) >= 0
}

func (b *batch) findChangedColumns(oldRow, newRow []types.Value) (changed kvrow.ColumnSet) {
	if oldRow == nil || newRow == nil {
		return kvrow.AllColumns
	}
	for ordinal := range b.table.Columns {
		column := &b.table.Columns[ordinal]
		if !b.areIdentical(column.Type, oldRow[ordinal], newRow[ordinal]) {
			changed |= column.ID.Set()
		}
	}
	return changed
}

// areIdentical is stricter than equality: it distinguishes 1.5 from 1.50.
func (b *batch) areIdentical(t types.Type, first, second types.Value) bool {
	if first.Kind() != second.Kind() {
		return false
	}
	switch first.Kind() {
	case types.NullKind:
		return true
	case types.IntKind:
		return first.Int() == second.Int()
	case types.StringKind, types.PaddedStringKind, types.JSONBKind:
		return first.Text() == second.Text()
	}
	b.value, b.otherValue = types.AppendField(b.value[:0], 1, t, first), types.AppendField(b.otherValue[:0], 1, t, second)
	return bytes.Equal(b.value, b.otherValue)
}

func (b *batch) writeIndex(index *indexRule, change *rowChange) error {
	if index.IsInverted {
		return b.writeInvertedIndex(index, change)
	}
	hadEntry, hasEntry := index.hasRow(change.oldRow), index.hasRow(change.newRow)
	changed := change.changed & index.ColumnSet
	if hadEntry && hasEntry && changed == 0 && len(index.expressions) == 0 {
		return nil
	}
	b.oldKey, b.newKey = b.oldKey[:0], b.newKey[:0]
	if hadEntry {
		b.oldKey = index.AppendKey(b.oldKey, change.oldHome, change.oldRow)
	}
	if hasEntry {
		b.newKey = index.AppendKey(b.newKey, change.newHome, change.newRow)
		b.value = index.EncodeValue(b.value, change.newRow)
	}
	if index.isVerified && change.oldRow != nil && !change.isRewrite {
		if err := b.addEntryCheck(index, change); err != nil {
			return err
		}
	}
	if hadEntry && index.isIncomplete && index.Unique {
		isShared, err := b.writeSharedEntry(index, change)
		if err != nil || isShared && bytes.Equal(b.oldKey, b.newKey) {
			return err
		}
		hadEntry = !isShared
	}
	if bytes.Equal(b.oldKey, b.newKey) {
		if hasEntry && changed != 0 {
			b.bufferWrite(b.newKey, b.value, changed)
		}
		return nil
	}
	if hadEntry {
		b.bufferWrite(b.oldKey, nil, kvrow.AllColumns)
		// A batch that only deletes rows claims no keys, and so need not record the free ones.
		if index.Unique && b.writesNewRows {
			entry := b.getEntry(b.oldKey)
			// If the batch has given oldKey to another row, then oldKey is not this row's, and its entryCheck will fail.
			isTaken := index.isVerified && !change.isRewrite && entry.isPresent && entry.stored == nil
			entry.isKnown, entry.isPresent, entry.stored = true, isTaken, nil
		}
	}
	if !hasEntry {
		return nil
	}
	b.bufferWrite(b.newKey, b.value, kvrow.AllColumns)
	if !index.IsUniqueKey(change.newRow) {
		return nil
	}
	isFresh := change.origins.fresh&index.bit != 0 && !b.hasWrittenInOtherHome(index)
	if isFresh && b.uniqueKeys.find(b.newKey) < 0 {
		b.freshKeyCount++
	}
	isMoved := hadEntry && bytes.Equal(b.oldKey[kvkey.IndexPrefixLength:], b.newKey[kvkey.IndexPrefixLength:])
	if !isMoved && change.origins.drawn&index.bit == 0 && index.HasSerialRecord() {
		if err := b.markExplicitKey(index, change.newRow); err != nil {
			return err
		}
	}
	return b.claimKey(index, change.newRow, b.listCompetingHomes(index, isFresh || isMoved))
}

func (b *batch) bufferWrite(key, value []byte, changed kvrow.ColumnSet) {
	b.writeBuffer = append(append(memory.GrowByDoubling(b.writeBuffer, len(key)+len(value)), key...), value...)
	b.writes = append(memory.GrowByDoubling(b.writes, 1), pendingWrite{len(key), len(value), changed, false})
}

// getEntry returns a pointer that is valid until the next call.
func (b *batch) getEntry(key []byte) *uniqueEntry {
	position, isNew := b.uniqueKeys.add(key)
	if isNew {
		b.uniqueEntries = append(memory.GrowByDoubling(b.uniqueEntries, 1), uniqueEntry{})
	}
	return &b.uniqueEntries[position]
}

// visitKeyInHomes calls visit with key, and then with the same key in each other one of homes,
// until visit returns false. It changes key's home in place and restores it.
func visitKeyInHomes(index *table.Index, key []byte, homes homeSet, visit func(key []byte) bool) {
	if !visit(key) || !index.SpansHomes || homes == 0 {
		return
	}
	ownHome := kvkey.GetPartition(key).Home
	for _, home := range index.Layout.Homes {
		if index.AppendPrefix(key[:0], home); home != ownHome && homes.contains(home) && !visit(key) {
			break
		}
	}
	index.AppendPrefix(key[:0], ownHome)
}

// visitCompetingKeys is visitKeyInHomes for all homes in which key would be a duplicate.
func visitCompetingKeys(index *table.Index, key []byte, ownHomeOnly bool, visit func(key []byte) bool) {
	if ownHomeOnly {
		visit(key)
	} else {
		visitKeyInHomes(index, key, allHomes, visit)
	}
}

// findBufferedHome returns the home in which a row of the batch has key, which belongs to a unique index.
func (b *batch) findBufferedHome(index *table.Index, key []byte) (home clusterid.RegionID, isFound bool) {
	visitKeyInHomes(index, key, allHomes, func(key []byte) bool {
		position := b.uniqueKeys.find(key)
		home, isFound = kvkey.GetPartition(key).Home, position >= 0 && b.uniqueEntries[position].isPresent
		return !isFound
	})
	return home, isFound
}

// claimKey makes row the owner of newKey, on the assumption that unread keys are absent.
func (b *batch) claimKey(index *indexRule, row []types.Value, homes homeSet) (err error) {
	start := len(b.claimValues)
	b.claimValues = index.appendDeclaredValues(memory.GrowByDoubling(b.claimValues, len(index.Columns)), row)
	values, isOwnHome := b.claimValues[start:], true
	visitKeyInHomes(index.Index, b.newKey, homes, func(key []byte) bool {
		entry := b.getEntry(key)
		if entry.isKnown = entry.isKnown || b.isLockedAndAbsent(key); !entry.isKnown {
			*entry, b.needsLock = uniqueEntry{isKnown: true, claimant: index, claimValues: values, claimRow: b.rowCount + b.rowNumberOffset}, true
			b.commonParent.addChild(index, row, kvkey.GetPartition(key).Home)
		}
		if entry.isPresent {
			err = b.newUniqueError(b.state, index, values, false)
		} else if index.isVerified {
			entry.claimValues = values
		}
		entry.isPresent, isOwnHome = isOwnHome, false
		return err == nil
	})
	return err
}

// lockKeys locks and reads the unique keys that were added since the last call, and verifies the claims.
func (b *batch) lockKeys() error { return b.lockKeysWith(kv.ReadOptions{}) }

func (b *batch) lockKeysWith(options kv.ReadOptions) error {
	if b.entryChecks != nil {
		if err := b.verifyEntries(); err != nil {
			return err
		}
	}
	if !b.needsLock {
		return nil
	}
	entries := b.uniqueEntries[b.lockedCount:]
	options.Lock, options.IsForInsert, options.IsRepeatable = kv.LockWait, true, b.isRepeatable
	options.ParentKey, options.AreKeysRandom = b.commonParent.takeKey(len(entries)), b.freshKeyCount == len(entries)
	options.ReservesKeys = b.reservesKeys
	rows, err := b.uniqueKeys.fetch(b.state, b.lockedCount, options)
	b.freshKeyCount = 0
	if b.lockedCount, b.needsLock = len(b.uniqueEntries), false; err != nil {
		return err
	}
	for i, row := range rows {
		if entry := &entries[i]; !entry.isKnown {
			*entry = uniqueEntry{isKnown: true, isPresent: row != nil, stored: row}
		} else if entry.claimant != nil && row != nil {
			b.failedRow = entry.claimRow
			return b.newUniqueError(b.state, entry.claimant, entry.claimValues, false)
		}
	}
	return nil
}

// forgetEntriesAfter keeps the first count unique keys, which are locked.
func (b *batch) forgetEntriesAfter(count int) {
	b.uniqueKeys.truncate(count)
	b.uniqueEntries, b.lockedCount = b.uniqueEntries[:count], count
}

func (b *batch) isFull() bool {
	return b.rowCount-b.flushedRowCount >= maxBatchRows || len(b.writeBuffer) >= maxBatchBytes
}

func (b *batch) flushIfFull() error {
	if !b.isFull() {
		return nil
	}
	return b.flush()
}

// flush verifies the claims and passes the writes to the transaction.
func (b *batch) flush() error {
	err := b.lockKeys()
	for i, buffer := 0, b.writeBuffer; i < len(b.writes) && err == nil; i++ {
		write := b.writes[i]
		key, value := buffer[:write.keyLength], buffer[write.keyLength:][:write.valueLength]
		if buffer = buffer[len(key)+len(value):]; write.isCancelled {
			continue
		} else if b.recordsOperations && kvkey.IsOperationRecord(key) {
			if value, err = b.completeRecord(key, value); err != nil {
				break
			}
		}
		if len(value) == 0 {
			err = b.state.Txn.Delete(key)
		} else {
			err = b.state.Txn.Put(key, value, write.changed)
		}
	}
	if err == nil && len(b.rebuiltRows) > 0 {
		err = b.flushRebuiltRows()
	}
	b.reset()
	return err
}

// endMutation flushes b if err is nil. A duplicate key of an earlier row takes precedence over the
// error of a later row, as in PostgreSQL.
func (b *batch) endMutation(err error) error {
	if err == nil {
		return b.flush()
	}
	if code := pgerror.GetCode(err); pgerrcode.IsDataException(code) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsPLpgSQLError(code) {
		if earlier := b.lockKeys(); earlier != nil {
			return earlier
		}
	}
	return err
}
