package dml

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
)

// A writer finds the entry of a stored row by evaluating the index's expressions again. A routine may be immutable only by
// its declaration, and a domain may have got a constraint, so these can give another key, or fail. The batch therefore
// verifies such entries before it writes, in one read. If one is not where it should be, it searches the index for it.

// entryCheck is an assumption about the entry of a stored row.
type entryCheck struct {
	index      *indexRule
	primaryKey string
	// key is the computed one, or nil if only a search can find the entry.
	key []byte
	// writePosition is that of the write of key in batch.writes, or -1 if the row is assumed to have no entry.
	writePosition int
	// value is nil unless the row keeps its entry.
	value kvrow.Row
}

// mayChangeResults reports whether the expressions of x may give other results than when a row was written.
func (x *indexRule) mayChangeResults() bool {
	isDomainCheck := func(e exec.Expr) bool { _, isCheck := e.(*exec.DomainCheck); return isCheck }
	return x.CallsRoutine() || slices.ContainsFunc(append(listValues(x.expressions), x.predicate), func(e exec.Expr) bool {
		return e != nil && exec.Contains(e, isDomainCheck)
	})
}

// toleratesError reports whether a stored row may be changed although the expressions of x fail for it with err.
func (x *indexRule) toleratesError(err error) bool {
	return x.isVerified && !isTransientError(err) || (x.isIncomplete || x.isVerified) && isRowError(err)
}

// addEntryCheck precedes the writes of change to index. oldKey, newKey and value are those of its entries, or empty.
func (b *batch) addEntryCheck(index *indexRule, change *rowChange) error {
	check := entryCheck{index: index, writePosition: -1}
	isUnchanged := bytes.Equal(b.oldKey, b.newKey) && change.newRow != nil && change.changed&index.ColumnSet == 0 &&
		(len(b.oldKey) > 0 || len(index.expressions) == 0)
	switch {
	case change.failedIndexes&index.bit != 0:
	case isUnchanged:
		return nil
	case len(b.oldKey) > 0:
		check.key, check.writePosition = bytes.Clone(b.oldKey), len(b.writes)
		if bytes.Equal(b.oldKey, b.newKey) {
			check.value = bytes.Clone(b.value)
		}
	case index.PredicateCallsRoutine():
		var mayHaveEntry bool
		var err error
		if check.key, mayHaveEntry, err = b.locateExcludedEntry(index, change); !mayHaveEntry || err != nil {
			return err
		}
	default:
		return nil
	}
	check.primaryKey = string(b.getPrimaryKey(change.oldRow))
	b.entryChecks = append(b.entryChecks, check)
	return nil
}

// locateExcludedEntry returns the key of the entry that the old row of change may have, although the predicate of index
// now excludes it. The key is nil if it may have been another one when the row was written.
func (b *batch) locateExcludedEntry(index *indexRule, change *rowChange) (key []byte, mayHaveEntry bool, err error) {
	s := b.state
	inputs := b.listReadOrdinals(b.firstSlot, append(listValues(index.expressions), index.predicate)...)
	isChanged := func(ordinal int) bool { return change.changed&b.table.Columns[ordinal].ID.Set() != 0 }
	if change.changed&index.ColumnSet == 0 && len(b.newKey) == 0 && !slices.ContainsFunc(inputs, isChanged) {
		return nil, false, nil // Any entry stays as valid as it was.
	}
	defer s.SuspendFloatRounding()()
	if s.Host != nil {
		defer s.Host.AllowCallsOf(s.Host.AllowCallsOf(b.expressionRole))
	}
	copy(b.getSlots(s, b.firstSlot), change.oldRow)
	stepCount := s.MutableStepCount
	if index.KeyCallsRoutine() {
		if _, err := index.predicate.Eval(s); err != nil && isTransientError(err) {
			return nil, false, err
		} else if s.MutableStepCount == stepCount {
			return nil, false, nil
		}
		stepCount = s.MutableStepCount
	}
	if err = applyAssignments(s, index.expressions, change.oldRow); err != nil && isTransientError(err) {
		return nil, false, err
	} else if isMutable := s.MutableStepCount != stepCount; isMutable || err != nil {
		return nil, isMutable, nil
	}
	key = index.AppendKey(nil, change.oldHome, change.oldRow)
	return key, len(key) <= kv.MaxKeyBytes, nil
}

// newOwnerDecoder returns a function that finds the primary key of the row of an entry of index.
func (b *batch) newOwnerDecoder(index *indexRule) func(kv.Pair) (string, error) {
	decoder, row := index.NewDecoder(b.layout.ListPrimaryKeyOrdinals()), b.allocateRow()
	return func(entry kv.Pair) (string, error) {
		err := decoder.Decode(entry.Key, entry.Row, row)
		return string(b.layout.Primary().AppendKey(nil, kvkey.GetPartition(entry.Key).Home, row)), err
	}
}

// removeConfirmedAbsences removes the checks of excluded rows that indeed have no entry. It takes no lock, since such a
// key may belong to another row, and only a writer of the locked row could give that an entry.
func (b *batch) removeConfirmedAbsences(checks []entryCheck) ([]entryCheck, error) {
	var keys keySet
	assumesAbsence := func(check entryCheck) bool { return check.key != nil && check.writePosition < 0 }
	for _, check := range checks {
		if assumesAbsence(check) {
			keys.add(check.key)
		}
	}
	stored, err := keys.fetch(b.state, 0, kv.ReadOptions{Columns: kvrow.AllColumns, IsUntracked: true, SkipsOptionalLocks: true})
	checks = slices.DeleteFunc(checks, func(check entryCheck) bool {
		if err != nil || !assumesAbsence(check) {
			return false
		}
		owner := ""
		if row := stored[keys.find(check.key)]; row != nil {
			owner, err = b.newOwnerDecoder(check.index)(kv.Pair{Key: check.key, Row: row})
		}
		return owner != check.primaryKey
	})
	return checks, err
}

// verifyEntries redirects the buffered writes whose entryChecks do not hold to the entries that the rows do have.
func (b *batch) verifyEntries() error {
	checks, err := b.removeConfirmedAbsences(b.entryChecks)
	if b.entryChecks = nil; err != nil {
		return err
	}
	var keys keySet
	for _, check := range checks {
		if check.key != nil {
			keys.add(check.key)
		}
	}
	stored, err := keys.fetch(b.state, 0, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait})
	for i := 0; i < len(b.indexes) && err == nil; i++ {
		err = b.verifyIndexEntries(&b.indexes[i], checks, func(key []byte) kvrow.Row { return stored[keys.find(key)] })
	}
	return err
}

func (b *batch) verifyIndexEntries(index *indexRule, checks []entryCheck, getStored func(key []byte) kvrow.Row) (err error) {
	decodeOwner, searched := b.newOwnerDecoder(index), map[string]kvrow.Row{}
	// foreignKeys are those that the batch has taken for freed, although another row has them.
	foreignKeys := map[string]bool{}
	var homes []clusterid.RegionID
	var found []kv.Pair
	for _, check := range checks {
		if check.index != index {
			continue
		}
		owner := ""
		if check.key != nil && getStored(check.key) != nil {
			if owner, err = decodeOwner(kv.Pair{Key: check.key, Row: getStored(check.key)}); err != nil {
				return err
			}
		}
		switch isAssumed := check.writePosition >= 0; {
		case owner == check.primaryKey && !isAssumed:
			found = append(found, kv.Pair{Key: check.key})
		case owner == check.primaryKey, check.key != nil && !isAssumed:
		default:
			if isAssumed {
				b.writes[check.writePosition].isCancelled = true
				foreignKeys[string(check.key)] = owner != "" && check.value == nil
			}
			if home := kvkey.GetPartition([]byte(check.primaryKey)).Home; check.key == nil || index.KeyCallsRoutine() {
				searched[check.primaryKey], homes = check.value, append(homes, home)
			}
		}
	}
	var spans []kvkey.Span
	for _, home := range slices.Compact(slices.Sorted(slices.Values(homes))) {
		spans = append(spans, index.GetHomeSpan(home))
	}
	// Under load, an unlocked read of a whole index would never still be valid at the commit.
	options := kv.ReadOptions{Columns: kvrow.AllColumns, LockShared: true, SeeStatementWrites: true}
	err = table.VisitPairs(b.state.Ctx, b.state.Txn, table.NewScans(spans, 0), options, func(entry kv.Pair) error {
		owner, err := decodeOwner(entry)
		if value, isSearched := searched[owner]; isSearched {
			found = append(found, kv.Pair{Key: bytes.Clone(entry.Key), Row: value})
		}
		return err
	})
	for i := 0; i < len(found) && err == nil; i++ {
		if key := found[i].Key; found[i].Row != nil {
			err = b.state.Txn.Put(key, found[i].Row, kvrow.AllColumns)
		} else {
			err, foreignKeys[string(key)] = b.freeEntry(key), false
		}
	}
	for key, isForeign := range foreignKeys {
		if position := b.uniqueKeys.find([]byte(key)); isForeign && position >= 0 && err == nil {
			err = b.restoreForeignEntry(index, &b.uniqueEntries[position])
		}
	}
	return err
}

// freeEntry deletes key ahead of the buffered writes, so another row of the batch may have claimed it.
func (b *batch) freeEntry(key []byte) error {
	if position := b.uniqueKeys.find(key); position >= 0 {
		b.uniqueEntries[position].claimant = nil
	}
	return b.state.Txn.Delete(key)
}

// restoreForeignEntry fails if a row has taken entry, which was never freed.
func (b *batch) restoreForeignEntry(index *indexRule, entry *uniqueEntry) error {
	if entry.isPresent {
		return b.newUniqueError(b.state, index, entry.claimValues, false)
	}
	entry.isPresent = true
	return nil
}
