package dml

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"regionsql/internal/base/arena"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// ownerColumn is an extra field of the unique entries that a schema change builds: the primary key
// of the row that wrote the entry. Rows that the backfill has not reached may be duplicates of that
// row, so only this field tells whose entry it is.
const ownerColumn kvrow.ColumnID = schema.MaxColumnID + 1

// rebuild is the compiled schema.Change of a table.
type rebuild struct {
	// target has only the constraints and indexes that the table does not have yet.
	target *rowRules
	// conversions compute a target row from the source's slots, in environment.
	conversions []assignment
	environment types.Env
	fills       []fill
	fillSession fillSession
	// hasNullableFill is set if a writer may have stored target entries for a row that still needs a fill.
	hasNullableFill bool
	// readOrdinals are the source columns on which target depends.
	readOrdinals []int
	readColumns  kvrow.ColumnSet
	// localIndexes are the target indexes whose keys cannot have a duplicate in another home.
	localIndexes  map[schema.OID]bool
	logsDeletions bool
	// callsRoutines is set if conversions or fills may do so.
	callsRoutines bool
	// hasEntryRecords is set if a row may need an entry record, whose key then has recordStorageID.
	hasEntryRecords bool
	recordStorageID uint32
}

// rebuiltRow replaces the target entries of one row. A primary entry comes first.
type rebuiltRow struct {
	oldOwner, newOwner     []byte
	oldEntries, newEntries []rebuiltEntry
	// oldRecordKey and newRecordKey are those of entry records, or nil. The former has recordedEntries.
	oldRecordKey, newRecordKey []byte
	recordedEntries            []rebuiltEntry
}

type rebuiltEntry struct {
	index *indexRule
	key   []byte
	value kvrow.Row
	// uniqueValues is nil unless another row could have key.
	uniqueValues []types.Value
}

func compileRebuild(scope *plan.Scope, source *rowRules) (r *rebuild, err error) {
	change := source.table.Change
	r = &rebuild{environment: types.Env{
		TransactionTime: time.UnixMicro(change.StartTime), FloatDigitsDropped: change.FloatDigitsDropped,
		HasISOIntervals: change.HasISOIntervals, IsDayFirst: change.IsDayFirst,
	}}
	if r.target, err = compileRules(scope, change.Target); err != nil {
		return nil, err
	}
	if r.environment.Location, err = types.LoadLocation(change.TimeZone); err != nil {
		return nil, err
	}
	needed := r.removeEnforcedRules(source.table)
	r.localIndexes = map[schema.OID]bool{}
	for _, index := range change.Target.Indexes {
		r.localIndexes[index.OID] = isUniqueWithinHome(source.table, index)
	}
	r.logsDeletions = len(ListSortedIndexes(source.table, scope.Environment.Regions)) > 0
	scope = scope.NewSibling()
	scope.AddRowAt(source.table, source.table.Name, source.firstSlot)
	for _, ordinal := range needed {
		column := &change.Target.Columns[ordinal]
		var value exec.Expr = exec.NewConstant(column.Type, table.GetMissingValue(column))
		if text, ok := change.Conversions[column.ID]; ok {
			if value, err = scope.CompileStoredValue(text, column.Type, column.Name); err != nil {
				return nil, err
			}
		} else if sourceOrdinal := source.table.GetOrdinal(column.ID); sourceOrdinal >= 0 {
			value = exec.NewColumnRef(column.Type, source.firstSlot+sourceOrdinal)
		}
		r.conversions = append(r.conversions, assignment{ordinal, value})
		r.callsRoutines = r.callsRoutines || exec.MayCallRoutine(value)
	}
	r.readOrdinals = append(source.layout.ListPrimaryKeyOrdinals(),
		source.listReadOrdinals(source.firstSlot, listValues(r.conversions)...)...)
	for _, ordinal := range r.readOrdinals {
		r.readColumns |= source.table.Columns[ordinal].ID.Set()
	}
	r.compileEntryRecords(source.table)
	return r, r.compileFills(scope, source.table)
}

// isUniqueWithinHome reports whether a key of the target index cannot have a duplicate in another home.
func isUniqueWithinHome(source *schema.Table, index schema.Index) bool {
	return index.Hidden || isUniquenessImplied(source, index) || hasRandomFill(source, index)
}

// isUniquenessImplied reports whether a unique index of source, which writers still enforce across homes,
// rules out duplicates in the target index.
func isUniquenessImplied(source *schema.Table, index schema.Index) bool {
	change := source.Change
	hasNewType := func(column schema.Column) bool {
		target := change.Target.GetColumn(column.ID)
		return target != nil && !target.Type.Is(column.Type)
	}
	// Without conversions and new types, the same expression has the same value in both versions of a row.
	keepsExpressions := len(change.Conversions) == 0 && !slices.ContainsFunc(source.Columns, hasNewType)
	isMissing := func(column schema.IndexColumn) bool {
		if change.Conversions[column.Column] != "" || column.Expression != "" && !keepsExpressions {
			return true
		}
		return !slices.ContainsFunc(index.Columns, func(other schema.IndexColumn) bool {
			return other.Column == column.Column && other.Expression == column.Expression
		})
	}
	return slices.ContainsFunc(source.Indexes, func(enforced schema.Index) bool {
		hasExpressions := enforced.Predicate != "" || slices.Contains(enforced.ListColumnIDs(), 0)
		if hasExpressions && enforced.OID != index.OID {
			return false // The same text may name a column that the change has replaced.
		}
		coversRows := enforced.Predicate == "" || keepsExpressions
		coversNulls := enforced.NullsNotDistinct || !index.NullsNotDistinct
		return enforced.Unique && coversRows && coversNulls && !slices.ContainsFunc(enforced.Columns, isMissing)
	})
}

// hasRandomFill reports whether the target index has a new column that only gen_random_uuid() has filled.
func hasRandomFill(source *schema.Table, index schema.Index) bool {
	return slices.ContainsFunc(source.Change.Fill, func(id kvrow.ColumnID) bool {
		function := strings.TrimSuffix(source.GetColumn(id).Default, "()")
		isRandom := slices.Contains(randomFunctionNames, function) && source.Change.Conversions[id] == ""
		return isRandom && slices.Contains(index.ListColumnIDs(), id)
	})
}

// removeEnforcedRules drops what every row of source already satisfies, and returns the ordinals
// of the target columns that the rest needs.
func (r *rebuild) removeEnforcedRules(source *schema.Table) []int {
	target := r.target
	if !source.HasStorage(target.table.PrimaryIndex().StorageID) {
		// As in PostgreSQL, stored values are only converted. The region must equal its expression, which lookups use.
		target.generated = slices.DeleteFunc(target.generated, func(generated assignment) bool {
			isStored := source.GetColumn(target.table.Columns[generated.ordinal].ID) != nil
			return isStored && generated.ordinal != target.layout.RegionOrdinal
		})
		return exec.NewSlotRange(0, len(target.table.Columns))
	}
	target.generated = nil
	target.indexes = slices.DeleteFunc(target.indexes, func(index indexRule) bool {
		return source.HasStorage(index.StorageID)
	})
	target.notNull = slices.DeleteFunc(target.notNull, func(ordinal int) bool {
		return source.ExcludesNull(&target.table.Columns[ordinal])
	})
	target.checks = slices.DeleteFunc(target.checks, func(c check) bool { return source.HasValidCheck(c.OID) })
	needed := slices.Concat(target.layout.ListPrimaryKeyOrdinals(), target.listIndexedOrdinals(), target.notNull)
	for _, c := range target.checks {
		needed = append(needed, target.listReadOrdinals(target.firstSlot, c.condition)...)
	}
	return exec.SlotSet(nil).Union(needed)
}

// enterEnvironment gives s the settings of the schema change, and returns its own. Names stays: a change
// that needs it runs in one transaction, so s belongs to its session.
func (r *rebuild) enterEnvironment(s *exec.State) (previous types.Env) {
	previous, s.Env = s.Env, r.environment
	s.Names = previous.Names
	return previous
}

// runAsAuthor calls evaluate for expressions of the schema change itself. A backfill evaluates those as the role that
// has written them, and a concurrent writer at most as that role if it has its privileges.
func (b *batch) runAsAuthor(evaluate func() error) error {
	if host, author := b.state.Host, b.table.Change.User; host != nil && b.isBackfill {
		defer host.SetActingUser(host.SetActingUser(author))
	} else if host != nil && b.rebuild.callsRoutines {
		defer host.AllowCallsOf(host.AllowCallsOf(author))
		defer host.DropPrivilegesTo(cmp.Or(author, b.table.Owner))()
	}
	return evaluate()
}

// rebuildMemory spares a rebuilt row allocations of its own. Only DeriveEntries resets the arenas.
type rebuildMemory struct {
	row     []types.Value
	bytes   arena.Arena[byte]
	entries arena.Arena[rebuiltEntry]
}

// rebuildRow enforces the target's constraints on change and queues its target entries.
func (b *batch) rebuildRow(change *rowChange) (err error) {
	if !b.isBackfill && change.changed&b.rebuild.readColumns == 0 {
		return nil
	}
	var rebuilt rebuiltRow
	if change.oldRow != nil && (!b.isBackfill || b.rebuild.hasNullableFill && change.changed != 0) {
		// An old row that cannot be converted has no entries, so the error does not matter.
		rebuilt.oldOwner, rebuilt.oldEntries, _ = b.buildTargetEntries(change.oldRow, change.oldHome, false)
	}
	stepCount := b.state.MutableStepCount
	if change.newRow != nil {
		rebuilt.newOwner, rebuilt.newEntries, err = b.buildTargetEntries(change.newRow, change.newHome, true)
	}
	if b.usesEntryRecords() && err == nil {
		if rebuilt.oldRecordKey = b.getEntryRecordKey(change.oldRow, change.oldHome); change.oldRow != nil {
			rebuilt.oldOwner = b.getOwner(change.oldRow, change.oldHome)
		}
		if b.state.MutableStepCount != stepCount {
			rebuilt.newRecordKey = b.getEntryRecordKey(change.newRow, change.newHome)
		}
	}
	b.rebuiltRows = append(b.rebuiltRows, rebuilt)
	return err
}

// getOwner returns the value of ownerColumn for a source row.
func (b *batch) getOwner(row []types.Value, home clusterid.RegionID) []byte {
	b.newKey = append(b.layout.Primary().AppendKey(b.newKey[:0], home, row), byte(home))
	return b.rebuildMemory.bytes.Clone(b.newKey[kvkey.IndexPrefixLength:])
}

func (b *batch) buildTargetEntries(
	row []types.Value, home clusterid.RegionID, isNew bool,
) (owner []byte, entries []rebuiltEntry, err error) {
	s, target := b.state, b.rebuild.target
	memory := &b.rebuildMemory
	if memory.row == nil {
		memory.row = target.allocateRow()
	}
	converted := memory.row
	clear(converted)
	copy(b.getSlots(s, b.firstSlot), row)
	sessionEnvironment := b.rebuild.enterEnvironment(s)
	err = b.runAsAuthor(func() error { return applyAssignments(s, b.rebuild.conversions, converted) })
	s.Env = sessionEnvironment
	if err == nil && isNew {
		err = target.checkRow(s, converted, b.isBackfill)
	} else if err == nil {
		err = target.evaluateGenerated(s, converted) // The keys of the old entries may have a new generated column.
	}
	if err != nil {
		return nil, nil, err
	}
	owner = b.getOwner(row, home)
	sourceHome := home
	home, err = target.extendRow(s, converted)
	if err == nil && isNew {
		err = target.checkHomeAcceptsRow(s, sourceHome, home)
	}
	if err != nil {
		return nil, nil, err
	}
	entries = memory.entries.Make(len(target.indexes))
	for i := range target.indexes {
		index := &target.indexes[i]
		for range index.iterateEntries(converted) {
			entry := rebuiltEntry{index: index}
			b.newKey, b.value = index.AppendKey(b.newKey[:0], home, converted), index.EncodeValue(b.value, converted)
			if index.IsUniqueKey(converted) {
				b.value = kvrow.Row(b.value).AppendBytes(ownerColumn, owner)
				entry.uniqueValues = index.appendDeclaredValues(nil, converted)
			}
			entry.key, entry.value = memory.bytes.Clone(b.newKey), memory.bytes.Clone(b.value)
			entries = append(entries, entry)
		}
	}
	return owner, entries, nil
}

// entryOwners is the current owner of each unique key of a batch of rebuilt rows, or nil.
type entryOwners struct {
	keySet
	owners [][]byte
}

func (b *batch) lockRebuiltEntries() (*entryOwners, error) {
	o := &entryOwners{}
	var entries []rebuiltEntry
	for _, row := range b.rebuiltRows {
		entries = append(append(append(entries[:0], row.recordedEntries...), row.oldEntries...), row.newEntries...)
		for i, entry := range entries {
			if entry.uniqueValues != nil {
				ownHomeOnly := i < len(entries)-len(row.newEntries) || b.rebuild.localIndexes[entry.index.OID]
				visitCompetingKeys(entry.index.Index, entry.key, ownHomeOnly, func(key []byte) bool {
					o.add(key)
					return true
				})
			}
		}
	}
	rows, err := o.fetch(b.state, 0, kv.ReadOptions{Lock: kv.LockWait})
	o.owners = make([][]byte, len(rows))
	for i, row := range rows {
		for fields := row.Fields(); fields.Next(); {
			if fields.Column == ownerColumn {
				o.owners[i] = fields.Bytes
			}
		}
	}
	return o, err
}

func (b *batch) flushRebuiltRows() error {
	if b.usesEntryRecords() {
		if err := b.replaceEntryRecords(); err != nil {
			return err
		}
	}
	o, err := b.lockRebuiltEntries()
	for i := 0; i < len(b.rebuiltRows) && err == nil; i++ {
		err = b.deleteRebuiltEntries(o, &b.rebuiltRows[i])
		if err == nil {
			err = b.putRebuiltEntries(o, &b.rebuiltRows[i])
		}
	}
	return err
}

func (b *batch) deleteRebuiltEntries(o *entryOwners, row *rebuiltRow) error {
	if err := b.logDeletions(row); err != nil {
		return err
	}
	var freedPositions []int
	// A record lacks the entries of inverted indexes, and those of a writer from before cluster version 6.
	for _, entries := range [][]rebuiltEntry{row.oldEntries, row.recordedEntries} {
		for _, entry := range entries {
			if entry.uniqueValues != nil {
				position := o.find(entry.key)
				if isOwner := bytes.Equal(o.owners[position], row.oldOwner); !isOwner && entry.index.IsPrimary() {
					break // The secondary keys end with the primary key, so they are not this row's either.
				} else if !isOwner {
					continue
				}
				freedPositions = append(freedPositions, position)
			}
			if err := b.state.Txn.Delete(entry.key); err != nil {
				return err
			}
		}
	}
	for _, position := range freedPositions {
		o.owners[position] = nil
	}
	return nil
}

func (b *batch) putRebuiltEntries(o *entryOwners, row *rebuiltRow) error {
	for _, entry := range row.newEntries {
		if entry.uniqueValues != nil {
			isFree := true
			ownHomeOnly := b.rebuild.localIndexes[entry.index.OID]
			visitCompetingKeys(entry.index.Index, entry.key, ownHomeOnly, func(key []byte) bool {
				owner := o.owners[o.find(key)]
				isFree = owner == nil || bytes.Equal(owner, row.newOwner)
				return isFree
			})
			if !isFree {
				return b.rebuild.target.newUniqueError(b.state, entry.index, entry.uniqueValues, b.isBackfill)
			}
			o.owners[o.find(entry.key)] = row.newOwner
		}
		if err := b.state.Txn.Put(entry.key, entry.value, kvrow.AllColumns); err != nil {
			return err
		}
	}
	return nil
}
