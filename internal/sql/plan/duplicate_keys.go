package plan

import (
	"fmt"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// separateDuplicateKeys keeps two output columns with the same expression from sharing a slot if both are keys
// and their values may differ: because they are volatile, or because a grouping set has only one of them.
func (s *Scope) separateDuplicateKeys(statement *pg_query.SelectStmt) {
	q := s.query
	keyIndexes := s.inClause(groupByClause, 0).listOutputIndexes(statement.GroupClause)
	if q.hasGroupingSetSyntax {
		s.separateOutputs(func(index int) bool { return slices.Contains(keyIndexes, index) })
	}
	keyIndexes = append(keyIndexes, s.inClause("ORDER BY", 0).listOutputIndexes(statement.SortClause)...)
	keyIndexes = append(keyIndexes, s.inClause("DISTINCT ON", 0).listOutputIndexes(statement.DistinctClause)...)
	areAllKeys := statement.DistinctClause != nil && statement.DistinctClause[0].Node == nil
	s.separateOutputs(func(index int) bool {
		return (areAllKeys || slices.Contains(keyIndexes, index)) && hasVolatileCall(q.columns[index].value)
	})
}

// hasVolatileCall reports whether two copies of expression may differ. Unlike exec.IsVolatile, it includes a
// subquery that each copy evaluates only once.
func hasVolatileCall(expression exec.Expr) bool {
	return exec.IsVolatile(expression) || exec.Contains(expression, func(e exec.Expr) bool {
		subquery, ok := e.(*exec.Subquery)
		return ok && subquery.IsVolatile
	})
}

// listOutputIndexes returns, for each key within nodes, the output column that it names or numbers, or -1.
func (s *Scope) listOutputIndexes(nodes []*pg_query.Node) (indexes []int) {
	for _, node := range nodes {
		switch {
		case node.GetSortBy() != nil:
			indexes = append(indexes, s.findOutputColumn(node.GetSortBy().Node))
		case isGroupingSet(node):
			indexes = append(indexes, s.listOutputIndexes(node.GetGroupingSet().Content)...)
		case s.clause == groupByClause && isKeyList(node):
			indexes = append(indexes, s.listOutputIndexes(node.GetRowExpr().Args)...)
		default:
			indexes = append(indexes, s.findOutputColumn(node))
		}
	}
	return indexes
}

// separateOutputs wraps each selected output that equals an earlier one in an identity function of its own.
func (s *Scope) separateOutputs(isSelected func(index int) bool) {
	var earlier []exec.Expr
	for i, output := range s.query.columns {
		if !isSelected(i) {
			continue
		}
		if containsEqual(earlier, output.value) {
			value := s.resolveUnknown(output.value)
			returnArgument := func(values []types.Value) types.Value { return values[0] }
			identity := newPrimitive(fmt.Sprintf("output%d", i+1), value.Type(), returnArgument)
			s.query.columns[i].value = s.newCall(identity, value)
		}
		earlier = append(earlier, output.value)
	}
}
