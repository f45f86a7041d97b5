package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

type sortKey struct {
	value exec.Expr
	order types.KeyOrder
}

func newSortKey(value exec.Expr, item *pg_query.SortBy) sortKey {
	requireComparable(value.Type(), "ordering")
	return sortKey{value, getSortOrder(item)}
}

func getSortOrder(item *pg_query.SortBy) (order types.KeyOrder) {
	operator := getBuiltinName(item.UseOp)
	if operator != "" && operator != "<" && operator != ">" {
		pgerror.Raise(pgerror.New(pgerrcode.WrongObjectType, "operator %s is not a valid ordering operator", operator))
	}
	order.Descending = item.SortbyDir == pg_query.SortByDir_SORTBY_DESC || operator == ">"
	order.NullsFirst = item.SortbyNulls == pg_query.SortByNulls_SORTBY_NULLS_FIRST ||
		order.Descending && item.SortbyNulls != pg_query.SortByNulls_SORTBY_NULLS_LAST
	return order
}

// convertOrdering converts keys whose values are in slots.
func convertOrdering(keys []sortKey) []exec.SortKey {
	return mapSlice(keys, func(key sortKey) exec.SortKey {
		return exec.SortKey{Column: key.value.(*exec.ColumnRef), KeyOrder: key.order}
	})
}

func listSlots(references []exec.Expr) []int {
	return mapSlice(references, func(reference exec.Expr) int { return reference.(*exec.ColumnRef).Slot })
}

func containsEqual(expressions []exec.Expr, expression exec.Expr) bool {
	return slices.ContainsFunc(expressions, func(other exec.Expr) bool { return exec.AreEqual(other, expression) })
}

// bindKey binds an item of ORDER BY, GROUP BY or DISTINCT ON, which may be the name or position of an output column.
func (s *Scope) bindKey(node *pg_query.Node) exec.Expr {
	index := s.findOutputColumn(node)
	if index < 0 {
		return s.resolveUnknown(s.bindExpression(node))
	}
	return s.resolveUnknowns(s.query.columns[index : index+1])[0].value
}

func (s *Scope) findOutputColumn(node *pg_query.Node) int {
	columns := s.query.columns
	if constant := node.GetAConst(); constant != nil {
		if constant.GetIval() == nil {
			s.raiseAt(constant.Location, pgerrcode.SyntaxError, "non-integer constant in %s", s.clause)
		}
		position := int(constant.GetIval().Ival)
		if position < 1 || position > len(columns) {
			s.raiseAt(constant.Location, pgerrcode.InvalidColumnReference, "%s position %d is not in select list",
				s.clause, position)
		}
		return position - 1
	}
	reference, index := node.GetColumnRef(), -1
	if len(reference.GetFields()) != 1 {
		return -1
	}
	name := getLastName(reference.Fields)
	if s.clause == groupByClause && s.findColumn(s.listUnqualifiedItems(), name, reference.Location) != nil {
		return -1
	}
	for i, output := range columns {
		if output.name != name {
			continue
		}
		if index < 0 {
			index = i
		} else if !exec.AreEqual(columns[index].value, output.value) {
			s.raiseAt(reference.Location, pgerrcode.AmbiguousColumn, `%s "%s" is ambiguous`, s.clause, name)
		}
	}
	return index
}

func (s *Scope) bindOrdering(statement *pg_query.SelectStmt) {
	q := s.query
	for _, node := range statement.SortClause {
		item := node.GetSortBy()
		value := s.inClause("ORDER BY", allCalls).bindKey(item.Node)
		if statement.Larg != nil && !containsEqual(q.listOutputs(), value) {
			pgerror.Raise(pgerror.Unsupported("an expression in the ORDER BY of UNION, INTERSECT or EXCEPT"))
		}
		if !slices.ContainsFunc(q.ordering, func(key sortKey) bool { return exec.AreEqual(key.value, value) }) {
			q.ordering = append(q.ordering, newSortKey(value, item))
		}
	}
}

func (s *Scope) bindDistinct(clause []*pg_query.Node) {
	if clause == nil {
		return
	}
	q := s.query
	q.isDistinctOn = clause[0].Node != nil
	if q.isDistinctOn {
		q.distinctKeys = mapSlice(clause, s.inClause("DISTINCT ON", allCalls).bindKey)
	} else {
		q.distinctKeys = listValues(s.resolveUnknowns(q.columns))
	}
	unsortedKeys := slices.Clone(q.distinctKeys)
	for _, key := range q.ordering {
		switch {
		case containsEqual(q.distinctKeys, key.value):
			unsortedKeys = slices.DeleteFunc(unsortedKeys, func(value exec.Expr) bool {
				return exec.AreEqual(value, key.value)
			})
		case !q.isDistinctOn:
			s.raiseAt(noLocation, pgerrcode.InvalidColumnReference,
				"for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		case len(unsortedKeys) > 0:
			s.raiseAt(noLocation, pgerrcode.InvalidColumnReference,
				"SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
	for _, key := range q.distinctKeys {
		requireComparable(key.Type(), "equality")
	}
}

// projectKeys moves the keys of ORDER BY and DISTINCT into slots, which equal output columns reuse.
func (s *Scope) projectKeys() {
	q := s.query
	for i, key := range q.ordering {
		q.ordering[i].value = s.project(&q.keyProjections, key.value)
	}
	for i, key := range q.distinctKeys {
		q.distinctKeys[i] = s.project(&q.keyProjections, key)
	}
	for i, output := range q.columns {
		if reference := findProjection(q.keyProjections, output.value); reference != nil {
			q.columns[i].value = reference
		}
	}
}

// project returns a reference to a slot that holds value, and extends assignments if that takes a new one.
func (c *compiler) project(assignments *[]exec.Assignment, value exec.Expr) exec.Expr {
	c.checkCancellation()
	if _, ok := value.(*exec.ColumnRef); ok {
		return value
	}
	if findProjection(*assignments, value) == nil {
		*assignments = append(*assignments, exec.Assignment{Slot: c.allocateSlots(1), Value: value})
	}
	return findProjection(*assignments, value)
}

func findProjection(assignments []exec.Assignment, value exec.Expr) exec.Expr {
	for _, assignment := range assignments {
		if exec.AreEqual(assignment.Value, value) {
			return newNamedRef(value.Type(), assignment.Slot, exec.Format(value))
		}
	}
	return nil
}
