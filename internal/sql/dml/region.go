package dml

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// determinesHome reports whether all rows with one unique key of index must have the same region. That is so if
// the key contains the columns from which the region is generated, or those of the foreign key of region_from.
func (r *rowRules) determinesHome(catalog *schema.Catalog, index *schema.Index) bool {
	keyOrdinals := r.table.GetOrdinals(index.ListColumnIDs())
	isOutsideKey := func(ordinal int) bool { return !slices.Contains(keyOrdinals, ordinal) }
	if key := schema.FindRegionKey(r.table.ForeignKeys); key != nil {
		// A row with a NULL has no parent.
		hasOneParent := !index.NullsNotDistinct && !slices.ContainsFunc(r.table.GetOrdinals(key.Columns), isOutsideKey)
		return hasOneParent && !isOwnAncestor(catalog, r.table, index)
	}
	for _, generated := range r.generated {
		if generated.ordinal == r.layout.RegionOrdinal {
			sources := r.listReadOrdinals(r.firstSlot, generated.value)
			return r.layout.AreKeysLossless(sources) && !slices.ContainsFunc(sources, isOutsideKey)
		}
	}
	return false
}

// isOwnAncestor reports whether the foreign keys of region_from lead from child back to its index. The uniqueness
// of a parent key then rests on that of index, which cannot in turn rest on it.
func isOwnAncestor(catalog *schema.Catalog, child *schema.Table, index *schema.Index) bool {
	isVisited := map[schema.OID]bool{}
	key := schema.FindRegionKey(child.ForeignKeys)
	for key != nil && !isVisited[key.Parent] {
		if key.Parent == child.OID {
			isUnreferenced := func(id kvrow.ColumnID) bool { return !slices.Contains(key.ParentColumns, id) }
			return !slices.ContainsFunc(index.ListColumnIDs(), isUnreferenced)
		}
		isVisited[key.Parent] = true
		key = schema.FindRegionKey(catalog.GetTable(key.Parent).ForeignKeys)
	}
	return false
}

// isCheckedEverywhere reports whether an arbitrary new key of x may have a duplicate in any home.
func (x *indexRule) isCheckedEverywhere() bool { return x.Unique && x.SpansHomes && !x.determinesHome }

// parentRegion fills the region column of a table with region_from. The foreign key's check enforces the result.
type parentRegion struct {
	*foreignKey
	// fallback is the column's default, for a row without a parent.
	fallback exec.Expr
}

// parentSearch is a batch's latest search for a parent. Consecutive rows usually share their parent, or its home.
type parentSearch struct {
	// foundKey is empty unless the parent was found.
	foundKey, key []byte
	values        []types.Value
}

func (w *writer) compileParentRegion(scope *plan.Scope) error {
	index := slices.IndexFunc(w.foreignKeys, (*foreignKey).SharesRegion)
	if index < 0 {
		return nil
	}
	key := w.foreignKeys[index]
	fallback, err := compileDefault(scope, w.table.GetColumn(key.SharedRegion.Column))
	w.parentRegion = &parentRegion{key, fallback}
	return err
}

func (p *parentRegion) getRegionOrdinal() int { return p.childOrdinals[len(p.Columns)] }

// needsRegion reports whether change leaves the region open: an insert omits it, or an update changes only the parent.
func (p *parentRegion) needsRegion(change *rowChange) bool {
	if change.oldRow == nil {
		return change.newRow[p.getRegionOrdinal()].IsNull()
	}
	return !change.keepsColumns(p.listDeclaredOrdinals()) && change.keepsColumns(p.childOrdinals[len(p.Columns):])
}

// fillRegion sets the region of the new row of change to that of its parent, if needsRegion is true.
func (p *parentRegion) fillRegion(b *batch, change *rowChange) (err error) {
	if change.hasParentRegion || !p.needsRegion(change) {
		return nil
	}
	s, region := b.state, &change.newRow[p.getRegionOrdinal()]
	hasParent := countNulls(change.newRow, p.listDeclaredOrdinals()) == 0
	if hasParent {
		home, err := p.findParentHome(s, &b.parentSearch, change.newRow)
		if err != nil {
			return err
		}
		if home != clusterid.GlobalHome {
			*region = types.NewString(s.Regions[home-1])
		}
		change.origins.hasGuessedRegion = home == clusterid.GlobalHome
	}
	if region.IsNull() {
		*region, err = p.fallback.Eval(s)
	}
	if region.IsNull() && hasParent {
		// The foreign key reports the missing parent, unless that is inserted here before the check.
		*region = types.NewString(s.Session.GatewayRegion())
	}
	return err
}

// findParentHome returns the home of the parent of row, or clusterid.GlobalHome if there is no such parent.
func (p *parentRegion) findParentHome(s *exec.State, search *parentSearch, row []types.Value) (clusterid.RegionID, error) {
	home := p.getNearestHome(s)
	if len(search.foundKey) > 0 {
		home = kvkey.GetPartition(search.foundKey).Home
	}
	search.values = appendProjection(search.values[:0], row, p.childOrdinals)
	search.key = p.parentPrefix.appendKey(search.key[:0], home, search.values)
	if bytes.Equal(search.key, search.foundKey) {
		return home, nil
	}
	if p.Parent == p.child.table.OID {
		if home, isBuffered := p.child.getBatch(s).findBufferedHome(p.parentIndex, search.key); isBuffered {
			return home, nil
		}
	}
	err := p.findHomes(s, [][]byte{search.key})
	home = kvkey.GetPartition(search.key).Home
	if err == nil && home != clusterid.GlobalHome {
		search.foundKey = append(search.foundKey[:0], search.key...)
	}
	return home, err
}

// searchesParentsInBatches reports whether new rows share one search for their parents. They do not if one may be
// the parent of the next, or if a trigger may change their parents.
func (n *insertion) searchesParentsInBatches(s *exec.State) bool {
	return n.parentRegion != nil && n.parentRegion.Parent != n.table.OID && !n.hasInterveningTrigger(s)
}

// hasInterveningTrigger reports whether a trigger may fire between the rows of n. AFTER triggers follow all of them.
// An upsert counts each trigger.
func (n *insertion) hasInterveningTrigger(s *exec.State) bool {
	isActive := func(t *schema.Trigger) bool { return t.IsActive(s.IsReplica) }
	return n.group.hasTriggers && (n.conflict != nil || slices.ContainsFunc(n.group.beforeTriggers, isActive))
}

// fillKnownRegions sets the omitted region of each of rows whose parent exists. It leaves the others to fillRegion.
func (p *parentRegion) fillKnownRegions(s *exec.State, rows *proposedRows) error {
	var parents keySet
	var key []byte
	var values []types.Value
	parentIndexes := map[int]int{}
	for i := range rows.origins {
		row := rows.getRow(i)
		if row[p.getRegionOrdinal()].IsNull() && countNulls(row, p.listDeclaredOrdinals()) == 0 {
			values = appendProjection(values[:0], row, p.childOrdinals)
			key = p.parentPrefix.appendKey(key[:0], p.getNearestHome(s), values)
			parentIndexes[i], _ = parents.add(key)
		}
	}
	if len(parents.keys) == 0 {
		return nil
	}
	if err := p.findHomes(s, parents.keys); err != nil {
		return err
	}
	for i, parentIndex := range parentIndexes {
		if home := kvkey.GetPartition(parents.keys[parentIndex]).Home; home != clusterid.GlobalHome {
			rows.getRow(i)[p.getRegionOrdinal()] = types.NewString(s.Regions[home-1])
		}
	}
	return nil
}

// findHomes is table.Index.FindHomes, and also sees the parents that another mutation or an action has buffered.
func (p *parentRegion) findHomes(s *exec.State, keys [][]byte) error {
	for _, parent := range p.child.group.writers {
		if parent.table.OID != p.Parent || parent == p.child || len(parent.getBatch(s).writes) == 0 {
			continue
		}
		if err := parent.getBatch(s).flush(); err != nil {
			return err
		}
	}
	return p.parentIndex.FindHomes(s.Ctx, s.Txn, keys, kv.ReadOptions{SeeStatementWrites: true})
}

func (p *parentRegion) getNearestHome(s *exec.State) clusterid.RegionID {
	homes := p.parentIndex.Layout.Homes
	return homes[s.FindNearestHome(homes)]
}

// ListCrossRegionIndexes returns the unique indexes of target that an insert checks in every region, even if it
// leaves each column with a default to that.
func ListCrossRegionIndexes(environment *plan.Environment, target *schema.Table) (indexes []*schema.Index, err error) {
	scope := plan.NewScope(environment)
	rules, err := compileRules(scope, target)
	if err != nil {
		return nil, err
	}
	n := newInsertion(&writer{rowRules: rules, rowIDOrdinal: -1}, 0)
	if err := n.addRow(scope, nil, nil); err != nil {
		return nil, err
	}
	n.findFreshKeys()
	for i := range n.indexes {
		if index := &n.indexes[i]; index.isCheckedEverywhere() && !index.Hidden && !n.isUsuallyFresh(index) {
			indexes = append(indexes, index.Index.Index)
		}
	}
	return indexes, nil
}
