package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

func (s *Scope) bindWholeRow(item *rangeItem) column {
	if item.isScalar {
		return s.useColumns(item.columns...)[0]
	}
	fields := renameColumns(item.alias, s.useColumns(item.columns...), item.fieldNames)
	var record exec.Expr
	if item.getRowType != nil {
		record = s.newTypedRecord(item.getRowType(), listValues(fields))
	} else {
		record = s.newRecord(fields)
	}
	return column{name: item.alias, value: s.nullifyIfAbsent(item, record), wholeRow: item}
}

// nullifyIfAbsent returns value, or NULL where an outer join found no row of item.
func (s *Scope) nullifyIfAbsent(item *rangeItem, value exec.Expr) exec.Expr {
	if item.presence == nil {
		return value
	}
	s.useColumns(column{value: item.presence})
	isAbsent := s.newCall(isNullFunction, item.presence)
	if item.presence.Type().IsComposite() { // IS NULL also holds for a record of NULLs.
		isAbsent = s.newCall(notFunction, s.newCall(isDistinctFunction, item.presence, newUntypedNull(), newUntypedNull()))
	}
	null := exec.NewConstant(value.Type(), types.Null)
	return &exec.Case{Operation: exec.NewOperation(value.Type(), isAbsent, null, value)}
}

// findInnerRelation returns a relation that contributes a row to every row of g, or nil.
func (g *joinGraph) findInnerRelation() *relation {
	for _, r := range g.relations {
		if r.kind == exec.InnerJoin {
			return r
		}
	}
	return nil
}

// addPresenceMarker returns a column that is not NULL in any row of graph. graph must have an inner relation.
func (c *compiler) addPresenceMarker(graph *joinGraph) exec.Expr {
	inner := graph.findInnerRelation()
	switch source := inner.source.(type) {
	case *tableSource:
		columns := source.layout.Table.Columns
		ordinal := slices.Min(source.layout.ListPrimaryKeyOrdinals()) // See tableSource.isNotNull.
		return newNamedRef(columns[ordinal].Type, source.firstSlot+ordinal, source.alias+"."+columns[ordinal].Name)
	case *markedSource:
		return source.marker
	}
	marker := newNamedRef(types.Bool, c.allocateSlots(1), "row marker")
	inner.source = &markedSource{inner.source, marker}
	inner.slots = inner.slots.With(marker)
	return marker
}

// markedSource sets marker to TRUE in each row of input.
type markedSource struct {
	input  source
	marker *exec.ColumnRef
}

func (m *markedSource) plan(c *compiler, requested request) path {
	markerFilters, inputFilters := partitionSlice(requested.filters, func(filter exec.Expr) bool {
		return readsAny(filter, exec.SlotSet{m.marker.Slot})
	})
	requested.filters = inputFilters
	result := m.input.plan(c, requested)
	assignment := exec.Assignment{Slot: m.marker.Slot, Value: exec.NewConstant(types.Bool, types.True)}
	result.node = &exec.Project{Input: result.node, Assignments: []exec.Assignment{assignment}}
	return c.addFilters(result, markerFilters, requested.rowGoal)
}
