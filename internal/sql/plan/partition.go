package plan

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// partitionedSource reads the partitions of a table into the slots of that table. The plan has all partitions, and
// each execution skips those whose bounds contradict a filter. The pipeline locks its rows by their keys.
type partitionedSource struct {
	table *tableSource
	// oidSlot has the row's tableoid.
	oidSlot int
	leaves  []leafSource
}

// leafSource is a partition that stores rows.
type leafSource struct {
	table *tableSource
	// query has the columns of the partitioned table.
	query *query
	// levels has one element for the partition and for each ancestor below the partitioned table.
	levels []partitionLevel
}

// partitionLevel is the bound of a partition within its parent.
type partitionLevel struct {
	// key is the parent's first key column, over the slots of the partitioned table.
	key   exec.Expr
	bound Bound
	// siblings is set for a default partition of a key with one column. It has the bounds of the others.
	siblings  []Bound
	isDefault bool
}

// UsePartition records that the statement uses partition through its ancestor, whose privileges suffice.
func (s *Scope) UsePartition(partition *schema.Table, privilege string) {
	s.statement.Accesses = append(s.statement.Accesses, exec.Access{Table: partition, Privilege: privilege, View: partition})
}

func (s *Scope) newPartitionedSource(parent *tableSource) *partitionedSource {
	p := &partitionedSource{table: parent, oidSlot: s.allocateSlots(3)}
	parent.storedRow, parent.statistics = &exec.StoredRowSlots{Key: p.oidSlot + 1, Row: p.oidSlot + 2}, nil
	scope := s.newDetachedScope()
	scope.AddRowAt(parent.layout.Table, parent.layout.Table.Name, parent.firstSlot)
	referenceCount := len(s.references)
	p.addLeaves(scope, parent.layout.Table, nil)
	s.references = s.references[:referenceCount]
	return p
}

func (p *partitionedSource) addLeaves(s *Scope, parent *schema.Table, ancestors []partitionLevel) {
	partitions, keyTexts := s.Environment.Catalog.ListPartitions(parent), parent.PartitionKey.Expressions
	key := pgerror.Must(s.CompileStoredExpression(keyTexts[0]))
	bounds := mapSlice(partitions, func(t *schema.Table) Bound { return pgerror.Must(EvaluateBound(s.Environment, t.PartitionBound)) })
	for i, partition := range partitions {
		s.checkCancellation()
		s.UsePartition(partition, "SELECT")
		level := partitionLevel{key: key, bound: bounds[i], isDefault: partition.PartitionBound.IsDefault}
		if level.isDefault && len(keyTexts) == 1 {
			level.siblings = bounds
		}
		if levels := append(slices.Clip(ancestors), level); partition.PartitionKey != nil {
			p.addLeaves(s, partition, levels)
		} else {
			p.addLeaf(s.newTableSource(partition, partition.Name), levels)
		}
	}
}

func (p *partitionedSource) addLeaf(leaf *tableSource, levels []partitionLevel) {
	q, parent := &query{from: newGraph(leaf, leaf.slots, dependencies{})}, p.table.layout.Table
	for i, ordinal := range parent.MapColumns(leaf.layout.Table) {
		definition := parent.Columns[i]
		var value exec.Expr = exec.NewConstant(definition.Type, types.Null)
		if ordinal >= 0 {
			value = newNamedRef(definition.Type, leaf.firstSlot+ordinal, leaf.alias+"."+definition.Name)
		}
		q.columns = append(q.columns, column{value: value})
	}
	p.leaves = append(p.leaves, leafSource{leaf, q, levels})
}

func (p *partitionedSource) listSlots() exec.SlotSet {
	return p.table.slots.Union([]int{p.oidSlot, p.table.storedRow.Key})
}

func (p *partitionedSource) plan(c *compiler, requested request) (result path) {
	if len(p.leaves) == 0 {
		return path{node: &exec.Values{FirstSlot: p.table.firstSlot}, estimate: estimate{rowCount: 1}}
	}
	ownFilters, leafFilters := partitionSlice(requested.filters, func(filter exec.Expr) bool { return readsAny(filter, exec.SlotSet{p.oidSlot, p.table.storedRow.Key}) })
	terms := filterSlice(slices.Concat(mapSlice(leafFilters, listComparisons)...), func(term comparison) bool {
		isTest := term.operator == "<>" || term.operator == isNullOperator || term.operator == isNotNullOperator
		return !isTest && !readsAny(term.operand, p.table.slots) && !exec.IsVolatile(term.operand) && !hasCorrelatedSubquery(term.operand)
	})
	inner := request{filters: leafFilters, ordering: requested.ordering, rowGoal: requested.rowGoal, readFraction: requested.readFraction}
	var nodes []exec.Node
	result.isOrdered = true
	for _, leaf := range p.leaves {
		planned, weight := p.planLeaf(c, leaf, inner), 1.0
		if tests := leaf.listTests(terms); len(tests) > 0 {
			planned.node = &exec.Filter{Input: planned.node, Condition: c.cacheConstants(exec.NewAnd(tests...)), IsOneTime: true}
			weight /= float64(len(p.leaves))
		}
		nodes, result.isOrdered = append(nodes, planned.node), result.isOrdered && planned.isOrdered
		result.rowCount, result.cost = result.rowCount+weight*planned.rowCount, result.cost+weight*planned.cost
		result.startupCost += weight * planned.startupCost
	}
	if result.node = (&exec.Append{Inputs: nodes, Slots: p.listSlots()}); result.isOrdered {
		result.node = p.mergeNodes(nodes, convertOrdering(mapSlice(requested.ordering, func(key sortKey) sortKey {
			return sortKey{stripCasts(key.value), key.order}
		})))
	}
	result.setRowCount(result.rowCount)
	return c.addFilters(result, ownFilters, requested.rowGoal)
}

func (p *partitionedSource) mergeNodes(nodes []exec.Node, keys []exec.SortKey) exec.Node {
	if len(nodes) == 1 {
		return nodes[0]
	}
	middle := len(nodes) / 2
	return &exec.Merge{Inputs: [2]exec.Node{p.mergeNodes(nodes[:middle], keys), p.mergeNodes(nodes[middle:], keys)}, Slots: p.listSlots(), Keys: keys}
}

func (p *partitionedSource) planLeaf(c *compiler, leaf leafSource, requested request) path {
	for i, slot := range p.table.slots {
		if leafSlot := getSlot(leaf.query.columns[i].value); leafSlot >= 0 && c.isSlotUsed[slot] {
			c.isSlotUsed[leafSlot] = true
		}
	}
	planned := derivedSource{leaf.query, p.table.slots}.plan(c, requested)
	planned.node = &exec.Project{Input: planned.node, Assignments: []exec.Assignment{
		{Slot: p.oidSlot, Value: exec.NewConstant(types.Oid, types.NewInt(int64(leaf.table.layout.Table.OID)))},
		{Slot: p.table.storedRow.Key, Value: leaf.table.newPrimaryKeyValue()},
	}}
	return planned
}

// newPrimaryKeyValue returns an expression for the stored key of the current row.
func (t *tableSource) newPrimaryKeyValue() exec.Expr {
	layout, ordinals := t.layout, exec.ListKeySlots(t.layout, 0)
	columns := mapSlice(ordinals, func(ordinal int) exec.Expr {
		return exec.NewColumnRef(layout.Table.Columns[ordinal].Type, t.firstSlot+ordinal)
	})
	encode := func(_ *builtin.Context, values []types.Value) (types.Value, error) {
		row := make([]types.Value, slices.Max(ordinals)+1)
		for i, ordinal := range ordinals {
			row[ordinal] = values[i]
		}
		home, err := layout.GetHome(row)
		return types.NewBytes(layout.Primary().AppendKey(nil, home, row)), err
	}
	return &exec.Call{Operation: exec.NewOperation(types.Bytea, columns...), Function: &builtin.Function{Name: "primary_key", Result: types.Bytea, Eval: encode}}
}

// listTests returns conditions without which no row of l satisfies all of terms.
func (l leafSource) listTests(terms []comparison) (tests []exec.Expr) {
	for _, level := range l.levels {
		for _, term := range terms {
			if areSameValue(term.subject, level.key) && (!level.isDefault || level.siblings != nil && !term.isBound()) {
				test := newPrimitive("may_contain", types.Bool, func(values []types.Value) types.Value {
					return types.NewBool(level.mayMatch(term.operator, values[0]))
				})
				tests = append(tests, &exec.Call{Operation: exec.NewOperation(types.Bool, term.operand), Function: test})
			}
		}
	}
	return tests
}

func (l *partitionLevel) mayMatch(operator string, operand types.Value) bool {
	switch {
	case operand.IsNull():
		return false
	case operator == inListOperator:
		return slices.ContainsFunc(operand.Array().Elements, func(element types.Value) bool { return l.mayMatch("=", element) })
	case l.isDefault:
		return !slices.ContainsFunc(l.siblings, func(sibling Bound) bool { return sibling.mayMatch(operator, operand) })
	}
	return l.bound.mayMatch(operator, operand)
}

// PartitionSlots identify the target row of an UPDATE or DELETE of a partitioned table.
type PartitionSlots struct {
	exec.StoredRowSlots
	// Table has the OID of the row's partition.
	Table int
}

// NewPartitionScope is NewSibling for the clauses that are compiled again for partition, whose privileges the user
// does not need.
func (s *Scope) NewPartitionScope(partition *schema.Table) *Scope {
	scope := s.NewSibling()
	scope.partition = partition
	return scope
}
