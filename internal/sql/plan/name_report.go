package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// This file tells a schema change how the names and types of a stored query resolve.

func (s *Scope) reportRelationUse(location int32, item *rangeItem) {
	if s.Environment.OnRelationUse != nil && s.viewDepth == 0 && item.location != 0 {
		s.Environment.OnRelationUse(location, item.location)
	}
}

func (s *Scope) reportAliasedJoin(join *pg_query.JoinExpr, columns []column) {
	if s.Environment.OnAliasedJoin != nil && join.Alias != nil {
		s.Environment.OnAliasedJoin(join, mapSlice(columns, func(c column) exec.Column {
			return exec.Column{TableOID: c.tableOID, Number: c.number}
		}))
	}
}

// reportExpressionTypes returns expression, which is bound from node, such that its conversions are reported too.
func (s *Scope) reportExpressionTypes(node *pg_query.Node, expression exec.Expr) exec.Expr {
	if node.GetColumnRef() != nil {
		expression = exec.Clone(expression) // All references to a column share its value.
	}
	if s.literalUses == nil {
		s.literalUses = map[exec.Expr]func(types.Type){}
	}
	s.literalUses[expression] = func(t types.Type) { s.OnExpressionType(node, t) }
	s.OnExpressionType(node, expression.Type())
	return expression
}

// reportStarExpansion reports star, which stands for the columns of items.
func (s *Scope) reportStarExpansion(star *pg_query.ColumnRef, items []*rangeItem) {
	reportsExpansion := s.Environment.OnStarExpansion != nil && s.viewDepth == 0 && star.Location > 0
	if !reportsExpansion && !s.reportsBindings() {
		return
	}
	columns := slices.Concat(mapSlice(items, func(item *rangeItem) []column { return item.columns })...)
	references, isExpandable := s.listStarReferences(star, columns)
	if s.reportsBindings() {
		s.Environment.OnBinding(star, Binding{Columns: mapSlice(columns, newBoundColumn), References: references})
	}
	if reportsExpansion && isExpandable {
		s.Environment.OnStarExpansion(star.Location, references)
	}
}

// listStarReferences returns a name for each of columns, which are those of star. ok is false if one has none.
func (s *Scope) listStarReferences(star *pg_query.ColumnRef, columns []column) (references [][]string, ok bool) {
	qualifiers := slices.Clip(listNames(star.Fields[:len(star.Fields)-1]))
	for _, expanded := range columns {
		switch owner := s.findQualifiedOwner(expanded); {
		case len(qualifiers) == 0 && owner != nil:
			references = append(references, []string{owner.alias, expanded.name})
		case expanded.isIdentifiedIn(columns):
			references = append(references, append(qualifiers, expanded.name))
		default:
			return nil, false
		}
	}
	return references, true
}

// isIdentifiedIn reports whether the name of c selects exactly c from candidates.
func (c column) isIdentifiedIn(candidates []column) bool {
	matches := filterSlice(candidates, func(other column) bool { return other.name == c.name })
	return len(matches) == 1 && matches[0].value == c.value
}

// findQualifiedOwner returns the first item of s that has an alias and identifies c, or nil.
func (s *Scope) findQualifiedOwner(c column) *rangeItem {
	for _, item := range s.items {
		if item.alias != "" && c.isIdentifiedIn(item.columns) {
			return item
		}
	}
	return nil
}

// PreserveTargetNames calls edit, which changes tree, and spells out each output name that would have changed.
func PreserveTargetNames(tree *pg_query.Node, edit func()) {
	targets := parse.ListNodes[*pg_query.ResTarget](tree)
	names := mapSlice(targets, getTargetName)
	edit()
	for i, target := range targets {
		if !IsStar(target.Val) && getTargetName(target) != names[i] {
			target.Name = names[i]
		}
	}
}
