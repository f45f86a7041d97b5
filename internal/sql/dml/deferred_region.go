package dml

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// A subscription checks no foreign key, so it writes parents and children in any order, and may leave orphans. Lookups need
// only that a child whose parent exists is in the parent's home. So the session records in exec.Context.DeferredKeys each
// value of a key of region_from, with its region, under which misplaced children may be stored:
//
//   - that of a child that has not found its parent,
//   - the former one of a parent,
//   - if the foreign key has orphans, that of a new parent with each other region.
//
// MoveChildrenToParents precedes the commit, and resolves them. Any other session moves orphans by addOrphanMoves.

// regionReference is a foreign key of region_from, as its parent sees it.
type regionReference struct {
	schema.Reference
	parentOrdinals []int
}

func listRegionReferences(s *exec.State, parent *schema.Table) (references []regionReference) {
	for _, incoming := range s.Catalog.(*schema.Resolver).Catalog.ListReferences(parent.OID) {
		if incoming.ForeignKey.SharesRegion() {
			_, columns := incoming.ForeignKey.ListMatchedColumns()
			references = append(references, regionReference{incoming, parent.GetOrdinals(columns)})
		}
	}
	return references
}

// deferParentChange records the keys for change, in a session that skips foreign keys.
func (b *batch) deferParentChange(change *rowChange) {
	s := b.state
	for _, r := range b.regionReferences {
		if change.keepsColumns(r.parentOrdinals) {
			continue
		}
		addKey := func(values []types.Value) {
			deferRegionKey(s, exec.DeferredKey{Child: r.Child.OID, Constraint: r.ForeignKey.OID, Values: values, IsRemoval: true})
		}
		if change.oldRow != nil && countNulls(change.oldRow, r.parentOrdinals) == 0 {
			addKey(appendProjection(nil, change.oldRow, r.parentOrdinals))
		}
		if r.ForeignKey.SharedRegion.MayHaveOrphans || !canRecordOrphans(s) {
			for _, values := range b.listOrphanKeys(change, r.parentOrdinals) {
				addKey(values)
			}
		}
	}
}

// canRecordOrphans reports whether all nodes know schema.SharedRegion.MayHaveOrphans.
func canRecordOrphans(s *exec.State) bool {
	return s.Txn.GetClusterVersion() >= clusterversion.Version6
}

// listOrphanKeys returns the key that change gives a parent, if that is new, with each other region. parentOrdinals ends
// with the region column.
func (b *batch) listOrphanKeys(change *rowChange, parentOrdinals []int) (keys [][]types.Value) {
	declared := parentOrdinals[:len(parentOrdinals)-1]
	if change.newRow == nil || change.keepsColumns(declared) || countNulls(change.newRow, declared) > 0 {
		return nil
	}
	for _, home := range b.layout.Homes {
		if home != change.newHome {
			keys = append(keys, append(appendProjection(nil, change.newRow, declared), types.NewString(b.state.Regions[home-1])))
		}
	}
	return keys
}

// addOrphanMoves queues the moves of the orphans of r to the parent that change gives them.
func (q *eventQueue) addOrphanMoves(w *rowWriter, r *reference, change *rowChange) error {
	for _, values := range w.listOrphanKeys(change, r.parentOrdinals) {
		if err := q.addEvent(w, &r.kind, appendProjection(values, change.newRow, r.parentOrdinals)); err != nil {
			return err
		}
	}
	return nil
}

// deferRegionKey adds key to s.DeferredKeys. Beyond maxDeferredKeys, one without values stands for all children.
func deferRegionKey(s *exec.State, key exec.DeferredKey) {
	if len(s.DeferredKeys) >= maxDeferredKeys {
		key.Values = nil
		if slices.ContainsFunc(s.DeferredKeys[maxDeferredKeys:], func(other exec.DeferredKey) bool { return other.Constraint == key.Constraint }) {
			return
		}
	}
	s.DeferredKeys = append(s.DeferredKeys, key)
}

// MoveChildrenToParents moves the children under deferred, which are among c.DeferredKeys, to the homes of their parents.
// It may add further keys. It returns the tables that have orphans, of which it may omit those whose descriptors say so.
// useTable is called for each table that it may write.
func MoveChildrenToParents(
	environment *plan.Environment, c *exec.Context, deferred []exec.DeferredKey, useTable func(*schema.Table) error,
) (orphanTables []schema.OID, err error) {
	scope, movers := plan.NewScope(environment), map[schema.OID]*childMover{}
	var ordered []*childMover
	for _, key := range deferred {
		mover, isCompiled := movers[key.Constraint]
		if !isCompiled {
			if mover, err = compileChildMover(scope, key); err != nil {
				return nil, err
			} else if movers[key.Constraint] = mover; mover != nil {
				ordered = append(ordered, mover)
			}
		}
		if mover != nil {
			mover.deferred = append(mover.deferred, key)
		}
	}
	group := getWriterGroup(scope)
	group.markObservableOrders(scope)
	for _, w := range group.writers {
		if err := useTable(w.table); err != nil {
			return nil, err
		}
	}
	queue := group.getQueue(scope.NewState(c))
	for _, mover := range ordered {
		if err := mover.run(queue); err != nil {
			return nil, err
		} else if mover.hasOrphans {
			orphanTables = append(orphanTables, mover.child.table.OID)
		}
	}
	return orphanTables, nil
}

// MoveStoredChildren moves each of rows, which belong to child, to the home of its parent if it has one. It fires no trigger.
func MoveStoredChildren(environment *plan.Environment, c *exec.Context, child *schema.Table, rows RowReader) error {
	key := schema.FindRegionKey(child.ForeignKeys)
	columns, _ := key.ListMatchedColumns()
	layout, ordinals := table.NewLayout(child, environment.Regions), child.GetOrdinals(columns)
	decoder, row := layout.Primary().NewDecoder(ordinals), make([]types.Value, layout.Width)
	err := rows(kv.ReadOptions{Columns: decoder.Columns}, func(pair kv.Pair) error {
		err := decoder.Decode(pair.Key, pair.Row, row)
		if err == nil && countNulls(row, ordinals) == 0 {
			c.DeferredKeys = append(c.DeferredKeys, exec.DeferredKey{
				Child: child.OID, Constraint: key.OID, Values: appendProjection(nil, row, ordinals), HasGuessedRegion: true,
			})
		}
		return err
	})
	c.SkipsForeignKeys, c.SkipsTrigger = true, func(*schema.Trigger) bool { return true }
	for start := 0; start < len(c.DeferredKeys) && err == nil; {
		deferred := c.DeferredKeys[start:]
		start = len(c.DeferredKeys)
		_, err = MoveChildrenToParents(environment, c, deferred, func(*schema.Table) error { return nil })
	}
	return err
}

// childMover resolves the deferred keys of one foreign key.
type childMover struct {
	*foreignKey
	deferred   []exec.DeferredKey
	checks     parentChecks
	hasOrphans bool
}

// compileChildMover returns nil if the foreign key of deferred no longer exists.
func compileChildMover(scope *plan.Scope, deferred exec.DeferredKey) (*childMover, error) {
	catalog := scope.Environment.Catalog
	child := catalog.GetTable(deferred.Child)
	if child == nil {
		return nil, nil
	}
	w, err := getWriter(scope, child)
	if err != nil || w.parentRegion == nil || w.parentRegion.OID != deferred.Constraint {
		return nil, err
	}
	key := w.parentRegion.foreignKey
	parent, err := getWriter(scope, catalog.GetTable(key.Parent))
	if err != nil {
		return nil, err
	}
	return &childMover{foreignKey: key}, parent.addReference(scope, schema.Reference{Child: child, ForeignKey: key.ForeignKey}, parentMoved)
}

func (m *childMover) run(q *eventQueue) error {
	addCheck := func(check parentCheck) error {
		if check.foreignKey = m.foreignKey; check.isSatisfiable() {
			m.checks.add(q.state, check, clusterid.GlobalHome)
		}
		if len(m.checks.checks) < maxBatchRows {
			return nil
		}
		return m.resolveChecks(q)
	}
	// A key that lets children move comes first, since the others fail if a misplaced child remains.
	getRank := func(key exec.DeferredKey) int {
		if key.Values == nil {
			return 1
		} else if !key.IsRemoval && !key.HasGuessedRegion {
			return 2
		}
		return 0
	}
	slices.SortStableFunc(m.deferred, func(a, b exec.DeferredKey) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, key := range m.deferred {
		var err error
		if key.Values != nil {
			err = addCheck(parentCheck{values: key.Values, isRemoval: key.IsRemoval, hasGuessedRegion: key.HasGuessedRegion})
		} else {
			all := newChildSearch(m.foreignKey)
			all.childPrefix = newKeyPrefix(all.childPrefix.index, nil)
			err = all.visitCandidates(q.state, [][]types.Value{nil}, func(child []types.Value) error {
				return addCheck(parentCheck{values: appendProjection(nil, child, m.childOrdinals), hasGuessedRegion: true})
			})
		}
		if err != nil {
			return err
		}
	}
	return m.resolveChecks(q)
}

// resolveChecks empties m.checks.
func (m *childMover) resolveChecks(q *eventQueue) error {
	s := q.state
	missing, err := m.checks.takeMissing(s)
	if err != nil || len(missing) == 0 {
		return err
	}
	parentKeys := make([][]byte, len(missing))
	for i, check := range missing {
		parentKeys[i] = m.parentPrefix.appendKey(nil, m.parentPrefix.listHomes(check.values)[0], check.values)
	}
	if err := m.parentIndex.FindHomes(s.Ctx, s.Txn, parentKeys, kv.ReadOptions{SeeStatementWrites: true}); err != nil {
		return err
	}
	var parentless, conflicting []parentCheck
	for i, check := range missing {
		if home := kvkey.GetPartition(parentKeys[i]).Home; home == clusterid.GlobalHome {
			parentless = append(parentless, check)
		} else if !check.isRemoval && !check.hasGuessedRegion { // The publisher has named the child's region.
			conflicting = append(conflicting, check)
		} else if err := q.addMove(m.findMove(), check, home); err != nil {
			return err
		}
	}
	q.movesChildren = true
	if err := q.runEvents(); err != nil {
		return err
	} else if err := findOrphan(s, conflicting, nil); err != nil || m.hasOrphans || !canRecordOrphans(s) {
		return err
	} else if m.SharedRegion.MayHaveOrphans && m.child.table.Change == nil { // A Change may be a validation, which clears the field.
		return nil
	}
	err = findOrphan(s, parentless, nil)
	if m.hasOrphans = err != nil && pgerror.GetCode(err) == pgerrcode.ForeignKeyViolation; m.hasOrphans {
		return nil
	}
	return err
}
