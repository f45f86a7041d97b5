package dml

import (
	"cmp"
	"slices"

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

// foreignKey is a compiled foreign key. Its values are always in the order of ListMatchedColumns.
type foreignKey struct {
	schema.ForeignKey
	child                         *writer
	childOrdinals, parentOrdinals []int
	parentIndex                   *table.Index
	// parentPrefix locates the parent's entry.
	parentPrefix keyPrefix
	// number is unique among the foreign keys of the statement.
	number int
	check  eventKind
	// hasOrderedChecks is set if an action of the statement may change a child or a parent.
	hasOrderedChecks bool
}

// keyPrefix builds the leading columns of an index's keys from the values of a foreign key.
type keyPrefix struct {
	index *table.Index
	// positions has the position, among the values, of each leading key column.
	positions []int
	// regionPosition is that of the region column, or -1.
	regionPosition int
}

func newKeyPrefix(index *table.Index, ordinals []int) keyPrefix {
	p := keyPrefix{index: index, regionPosition: slices.Index(ordinals, index.Layout.RegionOrdinal)}
	for _, column := range index.KeyColumns[:index.PointColumnCount] {
		position := slices.Index(ordinals, column.Ordinal)
		if position < 0 {
			break
		}
		p.positions = append(p.positions, position)
	}
	return p
}

// listHomes returns the homes that can hold a row with values.
func (p *keyPrefix) listHomes(values []types.Value) []clusterid.RegionID {
	layout := p.index.Layout
	if p.regionPosition < 0 {
		return layout.Homes
	}
	if home, ok := layout.FindHome(values[p.regionPosition].Text()); ok {
		return layout.Homes[slices.Index(layout.Homes, home):][:1]
	}
	return nil
}

func (p *keyPrefix) appendKey(buffer []byte, home clusterid.RegionID, values []types.Value) []byte {
	buffer = p.index.AppendPrefix(buffer, home)
	for i, position := range p.positions {
		buffer = types.AppendKey(buffer, values[position], p.index.KeyColumns[i].Order)
	}
	return buffer
}

func newForeignKey(environment *plan.Environment, child *writer, key schema.ForeignKey) *foreignKey {
	k := &foreignKey{ForeignKey: key, child: child}
	k.parentIndex = table.NewParentIndex(environment.Catalog, &key, environment.Regions)
	columns, parentColumns := key.ListMatchedColumns()
	k.childOrdinals = child.table.GetOrdinals(columns)
	k.parentOrdinals = k.parentIndex.Layout.Table.GetOrdinals(parentColumns)
	k.parentPrefix = newKeyPrefix(k.parentIndex, k.parentOrdinals)
	return k
}

// listDeclaredOrdinals returns childOrdinals without a shared region.
func (k *foreignKey) listDeclaredOrdinals() []int { return k.childOrdinals[:len(k.Columns)] }

// isDeferred reports whether a violation of k is left to the commit.
func (k *foreignKey) isDeferred(s *exec.State) bool {
	return s.SkipsForeignKeys || s.ConstraintModes.IsDeferred(&k.ForeignKey)
}

// hasParentAnywhere reports whether the values of a child leave its parent's home open.
func (k *foreignKey) hasParentAnywhere() bool { return k.parentIndex.SpansHomes && !k.SharesRegion() }

func appendProjection(values, row []types.Value, ordinals []int) []types.Value {
	for _, ordinal := range ordinals {
		values = append(values, row[ordinal])
	}
	return values
}

func countNulls(row []types.Value, ordinals []int) (count int) {
	for _, ordinal := range ordinals {
		if row[ordinal].IsNull() {
			count++
		}
	}
	return count
}

// keepsColumns reports whether the change is an update that leaves the columns at ordinals equal.
func (c *rowChange) keepsColumns(ordinals []int) bool {
	return c.oldRow != nil && c.newRow != nil &&
		!slices.ContainsFunc(ordinals, func(ordinal int) bool {
			return types.Compare(c.oldRow[ordinal], c.newRow[ordinal]) != 0
		})
}

// parentChecks are the distinct parent keys that must exist at the end of the statement.
type parentChecks struct {
	// keys and checks are parallel.
	keys   keySet
	checks []parentCheck
	// unsatisfiable checks pass only if their child changes before a deferred foreign key is verified.
	unsatisfiable []parentCheck
	// missingCount is the number of checks that the last dropSatisfied left.
	missingCount int
	values       []types.Value
	key          []byte
	// hasChangedChildren is set once a referential action may have made a check obsolete.
	hasChangedChildren bool
}

type parentCheck struct {
	foreignKey *foreignKey
	values     []types.Value
	// isRemoval means that the statement removed the parent's key, rather than added the child's.
	isRemoval bool
	// hasGuessedRegion is that of the child's keyOrigins.
	hasGuessedRegion bool
	// others are the checks of other foreign keys for the same parent.
	others []parentCheck
	// state, unless nil, waits for the result. The parent may then be in another home than a shared region names.
	state *keyState
}

func (c parentCheck) hasSameConstraint(other parentCheck) bool {
	return c.foreignKey == other.foreignKey
}

func (c parentCheck) acceptsAnyHome() bool {
	return c.foreignKey.hasParentAnywhere() || c.state != nil && c.foreignKey.SharesRegion()
}

// merge adds a check for the same parent. As in PostgreSQL, a removal is reported first.
func (c *parentCheck) merge(check parentCheck) {
	if index := slices.IndexFunc(c.others, check.hasSameConstraint); index >= 0 {
		c = &c.others[index]
	}
	if check.hasSameConstraint(*c) {
		c.isRemoval = c.isRemoval || check.isRemoval
		c.hasGuessedRegion = c.hasGuessedRegion && check.hasGuessedRegion
		return
	}
	check.values = slices.Clone(check.values)
	c.others = append(c.others, check)
}

// isSatisfiable is false if the values are partly NULL, or name no region.
func (c parentCheck) isSatisfiable() bool {
	return !slices.ContainsFunc(c.values, types.Value.IsNull) && len(c.foreignKey.parentPrefix.listHomes(c.values)) > 0
}

func (c parentCheck) newError(s *exec.State) error {
	if slices.ContainsFunc(c.values, types.Value.IsNull) {
		return c.foreignKey.newChildError("MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	if c.isRemoval {
		return c.foreignKey.newReferencedError(s, c.values)
	}
	return c.foreignKey.newMissingParentError(s, c.values)
}

func (p *parentChecks) reset() {
	p.keys.reset()
	p.checks, p.values, p.missingCount, p.hasChangedChildren, p.unsatisfiable = p.checks[:0], p.values[:0], 0, false, nil
}

// evadesValidation reports whether an update changes the primary key of a row while a schema change
// validates k. The validation visits the keys that it has listed, so it may miss that row.
func (k *foreignKey) evadesValidation(update *rowChange) bool {
	return k.child.table.IsValidating(k.OID) && k.child.changesPrimaryKey(update)
}

// needsParent is false if the NULLs of child satisfy k.
func (k *foreignKey) needsParent(child []types.Value) bool {
	nullCount := countNulls(child, k.childOrdinals)
	return nullCount == 0 || k.MatchFull && nullCount != len(k.Columns)
}

// addChild requires the parent of the new row of change, for which needsParent is true.
func (p *parentChecks) addChild(s *exec.State, key *foreignKey, change *rowChange) error {
	start := len(p.values)
	p.values = appendProjection(p.values, change.newRow, key.childOrdinals)
	check := parentCheck{foreignKey: key, values: p.values[start:], hasGuessedRegion: change.origins.hasGuessedRegion}
	if !check.isSatisfiable() && !key.hasOrderedChecks && !key.isDeferred(s) {
		return check.newError(s)
	}
	if !p.add(s, check, change.newHome) {
		p.values = p.values[:start]
	}
	// Verifying early bounds the memory. If a parent that was found is removed later, its removal is checked.
	if len(p.checks)+len(p.unsatisfiable) >= 2*p.missingCount+maxBatchRows {
		return p.dropSatisfied(s)
	}
	return nil
}

// add records check under the parent's most likely key: that in childHome, or else in this region.
func (p *parentChecks) add(s *exec.State, check parentCheck, childHome clusterid.RegionID) (isNew bool) {
	if !check.isSatisfiable() {
		check.values = slices.Clone(check.values)
		p.unsatisfiable = append(p.unsatisfiable, check)
		return false
	}
	prefix := &check.foreignKey.parentPrefix
	home := childHome
	if homes := prefix.listHomes(check.values); len(homes) == 1 {
		home = homes[0]
	} else if home == clusterid.GlobalHome {
		home = homes[s.FindNearestHome(homes)]
	}
	p.key = prefix.appendKey(p.key[:0], home, check.values)
	position, isNew := p.keys.add(p.key)
	if isNew {
		p.checks = append(p.checks, check)
	} else {
		p.checks[position].merge(check)
	}
	return isNew
}

// takeMissing empties p and returns the checks without a parent. It looks all parents up with one
// Get, and a second one for those that may be in another home.
func (p *parentChecks) takeMissing(s *exec.State) (missing []parentCheck, err error) {
	rows, err := p.keys.fetch(s, 0, kv.ReadOptions{})
	if err == nil && slices.ContainsFunc(rows, func(row kvrow.Row) bool { return row == nil }) {
		missing, err = p.searchOtherHomes(s, rows)
	}
	p.keys.reset()
	missing = append(missing, p.unsatisfiable...)
	p.checks, p.values, p.unsatisfiable = p.checks[:0], p.values[:0], nil
	return missing, err
}

// dropSatisfied keeps only the checks whose parent the rest of the statement has yet to add.
func (p *parentChecks) dropSatisfied(s *exec.State) error {
	missing, err := p.takeMissing(s)
	for _, check := range missing {
		p.add(s, check, clusterid.GlobalHome)
	}
	const checkBytes = 192
	growth := len(missing) - p.missingCount
	p.missingCount = len(missing)
	return cmp.Or(err, s.Reserve(growth*checkBytes))
}

// verify fails if a parent is missing. With mayDefer it leaves deferred foreign keys to the commit,
// and may queue referential actions.
func (p *parentChecks) verify(s *exec.State, mayDefer bool) error {
	missing, err := p.takeMissing(s)
	if err == nil && mayDefer {
		missing, err = queueMovesToParents(s, missing)
	}
	if err == nil && mayDefer {
		missing, err = deferChecks(s, missing)
	}
	switch {
	case err != nil || len(missing) == 0:
		return err
	case p.hasChangedChildren:
		return findOrphan(s, missing, nil)
	}
	return missing[0].newError(s)
}

// findOrphan returns the error of one of missing whose values a child row still has, or nil. isExempt, unless nil,
// selects children that need no parent.
func findOrphan(s *exec.State, missing []parentCheck, isExempt func(parentCheck, []types.Value) bool) error {
	for len(missing) > 0 {
		first, checks := missing[0], map[string]parentCheck{}
		var keys [][]types.Value
		for _, check := range missing {
			if first.hasSameConstraint(check) {
				keys, checks[string(appendGroupKeys(nil, check.values))] = append(keys, check.values), check
			}
		}
		var values []types.Value
		var buffer []byte
		err := newChildSearch(first.foreignKey).visitCandidates(s, keys, func(row []types.Value) error {
			values = appendProjection(values[:0], row, first.foreignKey.childOrdinals)
			buffer = appendGroupKeys(buffer[:0], values)
			if check, ok := checks[string(buffer)]; ok && (isExempt == nil || !isExempt(check, row)) {
				return check.newError(s)
			}
			return nil
		})
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, first.hasSameConstraint)
	}
	return nil
}

// searchOtherHomes returns copies of the checks whose parent is neither in rows nor in another home.
func (p *parentChecks) searchOtherHomes(s *exec.State, rows []kvrow.Row) (missing []parentCheck, err error) {
	var keys [][]byte
	var checkIndexes []int
	var homes []clusterid.RegionID
	for i, check := range p.checks {
		if rows[i] == nil && (check.acceptsAnyHome() || slices.ContainsFunc(check.others, parentCheck.acceptsAnyHome)) {
			keys, checkIndexes = append(keys, slices.Clone(p.keys.keys[i])), append(checkIndexes, i)
			homes = check.foreignKey.parentIndex.Layout.Homes
		}
	}
	if err := table.SearchOtherHomes(s.Ctx, s.Txn, homes, keys, kv.ReadOptions{SeeStatementWrites: true}); err != nil {
		return nil, err
	}
	isInOtherHome := make([]bool, len(rows))
	for i, key := range keys {
		isInOtherHome[checkIndexes[i]] = kvkey.GetPartition(key).Home != clusterid.GlobalHome
	}
	for i, first := range p.checks {
		if rows[i] != nil {
			continue
		}
		first.values, first.others = slices.Clone(first.values), nil
		for _, check := range append([]parentCheck{first}, p.checks[i].others...) {
			if !isInOtherHome[i] || !check.acceptsAnyHome() {
				missing = append(missing, check)
			}
		}
	}
	return missing, nil
}
