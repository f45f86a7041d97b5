package plan

import (
	"math"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

// tableSource is one occurrence of a stored table in a statement.
type tableSource struct {
	layout    *table.Layout
	alias     string
	firstSlot int
	slots     exec.SlotSet
	lock      kv.LockPolicy
	// recheck is set if the table is the only relation of a SKIP LOCKED query.
	recheck *exec.Recheck
	// storedRow is set for a partitioned table that is read with its partitions.
	storedRow *exec.StoredRowSlots
	// indexes are the ordered ones. The keys of invertedIndexes are their declared columns.
	indexes, invertedIndexes []boundIndex
	// region is the region column, or nil.
	region   exec.Expr
	compiler *compiler
	// statistics is nil for a table that has not been sampled.
	statistics *tablestats.Table
	// homeRule is nil unless other columns determine the region.
	homeRule *exec.HomeRule
}

// boundIndex is an index whose key columns and predicate are expressed over a tableSource's slots.
type boundIndex struct {
	*table.Index
	keys      []exec.Expr
	predicate []exec.Expr
}

func (x *boundIndex) formatsFloats() bool {
	isFormatting := func(e exec.Expr) bool { return exec.GetOwnVolatility(e) == builtin.FloatFormatted }
	return slices.ContainsFunc(slices.Concat(x.keys, x.predicate), func(e exec.Expr) bool {
		return exec.Contains(e, isFormatting)
	})
}

func (s *Scope) newTableSource(relation *schema.Table, alias string) *tableSource {
	t := &tableSource{layout: table.NewLayout(relation, s.Environment.Regions), alias: alias, compiler: s.compiler}
	scope := s.newDetachedScope()
	t.firstSlot = scope.AddRow(relation, relation.Name)
	t.slots = exec.NewSlotRange(t.firstSlot, len(relation.Columns))
	s.tables = append(s.tables, t)
	if s.statistics.GetTable != nil {
		t.statistics = s.statistics.GetTable(relation)
	}
	if ordinal := t.layout.RegionOrdinal; ordinal >= 0 {
		t.region = exec.NewColumnRef(relation.Columns[ordinal].Type, t.firstSlot+ordinal)
	}
	bindStored := func(text string, t types.Type) exec.Expr {
		defer scope.PinDateOrder()()
		return pgerror.Must(scope.compileStored(text, t, (*Scope).CompileExpression))
	}
	referenceCount := len(s.references)
	for _, index := range t.layout.Indexes {
		bound := boundIndex{Index: index}
		// Past PointColumnCount, most keys of a unique index have no columns.
		keys, list := index.KeyColumns[:index.PointColumnCount], &t.indexes
		if index.IsInverted {
			keys, list = index.TokenSources, &t.invertedIndexes
		}
		for _, key := range keys {
			if key.Expression != "" {
				bound.keys = append(bound.keys, bindStored(key.Expression, key.Type))
			} else {
				bound.keys = append(bound.keys, exec.NewColumnRef(key.Type, t.firstSlot+key.Ordinal))
			}
		}
		if index.Predicate != "" {
			bound.predicate = exec.SplitConjuncts(foldNulls(bindStored(index.Predicate, types.Bool)))
		}
		// Index entries have the exact text of floats.
		if (!s.Environment.RoundsFloats || !bound.formatsFloats()) && !relation.IsIncomplete(index.Index) {
			*list = append(*list, bound)
		}
	}
	t.homeRule = scope.bindHomeRule(t)
	s.references = s.references[:referenceCount] // The statement itself has used no column yet.
	return t
}

// listPrimaryKeySlots returns the slots of the columns that the primary key declares.
func (t *tableSource) listPrimaryKeySlots() exec.SlotSet {
	relation := t.layout.Table
	return exec.SlotSet{}.Union(mapSlice(relation.GetOrdinals(relation.PrimaryIndex().ListColumnIDs()),
		func(ordinal int) int { return t.firstSlot + ordinal }))
}

// isUnique reports whether value alone is the key of a complete unique index, within a region at least.
func (t *tableSource) isUnique(value exec.Expr) bool {
	return slices.ContainsFunc(t.indexes, func(x boundIndex) bool {
		return x.Unique && x.predicate == nil && len(x.keys) == 1 && areSameValue(x.keys[0], value)
	})
}

func (t *tableSource) isIndexed(value exec.Expr) bool {
	isValue := func(key exec.Expr) bool { return areSameValue(key, value) }
	return slices.ContainsFunc(t.indexes, func(x boundIndex) bool { return slices.ContainsFunc(x.keys, isValue) })
}

// isCoveredBy reports whether a read of index needs no table rows, judging by the columns named so far.
func (t *tableSource) isCoveredBy(index *table.Index) bool {
	isMissing := func(slot int) bool { return t.compiler.isSlotUsed[slot] && !index.HasColumn(slot-t.firstSlot) }
	return index.IsPrimary() || t.lock == kv.NoLock && !slices.ContainsFunc(t.slots, isMissing) && !index.CallsRoutine()
}

func (t *tableSource) newRead(access *accessPath, rowGoal exec.Expr) exec.TableRead {
	return exec.TableRead{
		Access: access.IndexAccess, Alias: t.alias, FirstSlot: t.firstSlot, RowGoal: rowGoal,
		DefersLockInView: t.compiler.locksRowsAtFetch && t.recheck == nil,
		Filter:           t.newRowFilter(access), HasResidual: len(access.residual) > 0,
	}
}

// maxUnionArms bounds the scans of an index union, and the disjunctions that are tried as one.
const maxUnionArms = 8

func (t *tableSource) plan(_ *compiler, requested request) path {
	best := t.planScan(requested)
	disjunctions := filterSlice(requested.filters, isDisjunction)
	if best.isOrdered || slices.ContainsFunc(requested.filters, exec.IsVolatile) {
		return best
	}
	for _, disjunction := range disjunctions[:min(len(disjunctions), maxUnionArms)] {
		if len(exec.GetArguments(disjunction)) <= maxUnionArms {
			union := t.planIndexUnion(requested, disjunction)
			if union.cost < best.cost {
				union.rowCount = best.rowCount
				best = union
			}
		}
	}
	return best
}

// planIndexUnion scans the table once for each arm of disjunction, which lets each use its own index.
func (t *tableSource) planIndexUnion(requested request, disjunction exec.Expr) (result path) {
	scans := &exec.Append{Slots: t.slots}
	others := filterSlice(requested.filters, func(filter exec.Expr) bool { return filter != disjunction })
	for _, arm := range exec.GetArguments(disjunction) {
		scan := t.planScan(request{
			filters: slices.Concat(others, exec.SplitConjuncts(arm)), rowGoal: requested.rowGoal,
		})
		scans.Inputs = append(scans.Inputs, scan.node)
		result.startupCost += scan.startupCost
		result.cost += scan.cost + hashBuildCost*scan.rowCount
	}
	result.node = &exec.Distinct{Input: scans, Slots: exec.ListKeySlots(t.layout, t.firstSlot)}
	return result
}

func (t *tableSource) planScan(requested request) path {
	access := t.selectAccess(requested)
	scan := &exec.Scan{TableRead: t.newRead(access, requested.rowGoal)}
	if len(access.residual) > 0 {
		scan.RowGoal = widenRowGoal(scan.RowGoal)
	}
	result := access.getScanPath()
	if t.shouldLockOnRead(access, requested, singleRowPath.estimate) {
		scan.Lock, result.lockedTables = t.lock, []*tableSource{t}
	} else {
		scan.IsUntracked = t.recheck != nil
	}
	result.node = t.compiler.addFilters(path{node: scan}, access.residual, requested.rowGoal).node
	if result.isOrdered || result.isSingleRow {
		return result
	}
	return t.planInvertedScans(requested, result)
}

// getScanPath returns the estimates of an operator that reads a once.
func (a *accessPath) getScanPath() path {
	result := a.path
	result.startupCost += a.setupCost
	result.cost += a.setupCost
	return result
}

// shouldLockOnRead decides for a read that runs for each row of outer. Locking as it reads saves a
// request, and sees the latest row where locking afterwards would restart the statement. For that,
// a few rows that the statement names by key are locked even if a condition then rejects them.
func (t *tableSource) shouldLockOnRead(access *accessPath, requested request, outer estimate) bool {
	isSingleRow := outer.isSingleRow && access.isSingleRow
	switch {
	case !requested.mayLock || t.lock == kv.NoLock || t.recheck != nil && !access.Index.IsPrimary():
		return false
	case t.compiler.locksRowsAtFetch && !isSingleRow: // A locking scan would return rows of later commits.
		return false
	case len(access.residual) == 0 && !requested.isFiltered:
		return requested.rowGoal == nil || isSingleRow || access.spanCount*access.homeCount == 1
	}
	isFew := requested.rowGoal == nil && outer.rowCount*access.scannedRowCount <= computedRowCount
	return t.lock == kv.LockWait && access.IsPoint && (isSingleRow || isFew)
}

// selectAccess returns the best way to read the table. All ways produce the same rows, so it has
// the lowest of their estimates.
func (t *tableSource) selectAccess(requested request) (best *accessPath) {
	restrictions := t.listRestrictions(requested.filters)
	restrictions.selectivity = t.compiler.estimateSelectivity(requested.filters)
	rowCount := math.Inf(1)
	for i := range t.indexes {
		index := &t.indexes[i]
		t.recordIndexParameters(index, requested.filters)
		if !ImplyAll(requested.filters, index.predicate) {
			continue
		}
		candidate := t.newAccessPath(index, restrictions, requested.ordering)
		rowCount = min(rowCount, candidate.rowCount)
		if best == nil || candidate.isBetterThan(best, requested) {
			best = candidate
		}
	}
	best.rowCount = rowCount
	readsOnlyResult := len(best.residual) == 0 && t.isCoveredBy(best.Index)
	if !best.IsPoint && !readsOnlyResult {
		t.compiler.statistics.AreRelevant = true
	}
	return best
}

// isBetterThan prefers the guarantee of a single row to any estimate.
func (a *accessPath) isBetterThan(other *accessPath, requested request) bool {
	if a.isSingleRow != other.isSingleRow && a.setupCost == other.setupCost && a.isOrdered == other.isOrdered {
		return a.isSingleRow
	}
	return requested.prefers(a.getScanPath(), other.getScanPath())
}
