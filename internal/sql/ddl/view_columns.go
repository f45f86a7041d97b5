package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file keeps the meaning of views when the columns of a relation in them change. Like
// PostgreSQL's pg_get_viewdef, it gives the relation a list of column aliases. Each function takes
// the relation as it is just before the change.

// relationUse is one occurrence of a relation in a FROM clause of a view.
type relationUse struct {
	relation *schema.Table
	query    *pg_query.Node
	// node holds name, until projectColumns replaces it.
	node *pg_query.Node
	name *pg_query.RangeVar
	// getStars returns nothing for a query that the statement has rewritten before.
	getStars func() starExpansions
}

func listVisibleNames(relation *schema.Table) (names []string) {
	for _, column := range relation.Columns {
		if !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return names
}

func (s *statement) renameColumnInViews(relation *schema.Table, oldName, newName string) {
	s.spellOutExpandingViews(relation)
	s.rewriteViews(relation, func(use relationUse) {
		switch {
		case len(use.listRowReferences()) > 0 && selectsField(use.query, oldName):
			use.projectColumns(oldName, newName)
		case containsName(use.query, oldName, newName) || use.hasStar() || use.hasNaturalJoin():
			use.extendColumnAliases(slices.Index(listVisibleNames(relation), oldName) + 1)
		}
	})
}

func (s *statement) hideNewColumnFromViews(relation *schema.Table, newName string) {
	s.spellOutExpandingViews(relation)
	s.rewriteViews(relation, func(use relationUse) {
		if use.expandStars(); use.hasStar() {
			use.getStars().expandSelection(use.getSelection())
		}
		switch {
		case use.hasStar():
			use.projectColumns("", "")
		case containsName(use.query, newName) || use.hasNaturalJoin():
			use.extendColumnAliases(len(listVisibleNames(relation)))
			isUsed := func(name string) bool { return containsName(use.query, name) }
			unusedName := generateName(newName, nil, "unused", isUsed)
			use.name.Alias.Colnames = append(use.name.Alias.Colnames, pg_query.MakeStrNode(unusedName))
		}
	})
	isAdjusted := map[*pg_query.Node]bool{}
	s.rewriteViews(relation, func(use relationUse) {
		if isAdjusted[use.query] || !use.hasJoinColumnAliases() {
			return
		}
		if isAdjusted[use.query] = s.addColumnToJoinAliases(use.query, relation, newName); !isAdjusted[use.query] {
			alias := use.ensureAlias()
			alias.Colnames = alias.Colnames[:min(len(alias.Colnames), len(listVisibleNames(relation)))]
			use.projectColumns("", "")
		}
	})
}

// dropColumnFromViews removes the aliases of a column that no view uses, since aliases are positional.
func (s *statement) dropColumnFromViews(relation *schema.Table, name string) {
	position := slices.Index(listVisibleNames(relation), name)
	s.rewriteViews(relation, func(use relationUse) {
		if alias := use.name.Alias; position < len(alias.GetColnames()) {
			alias.Colnames = slices.Delete(alias.Colnames, position, position+1)
		}
	})
}

// ensureAlias returns the alias of u, and adds one with the relation's name if there is none.
func (u relationUse) ensureAlias() *pg_query.Alias {
	if u.name.Alias != nil {
		return u.name.Alias
	}
	for _, reference := range parse.ListNodes[*pg_query.ColumnRef](u.query) {
		names := listStrings(reference.Fields)
		if last := len(names) - 1; last >= 2 && names[last-2] == u.name.Schemaname && names[last-1] == u.name.Relname {
			reference.Fields = reference.Fields[last-1:] // An alias has no schema.
		}
	}
	u.name.Alias = &pg_query.Alias{Aliasname: u.name.Relname}
	return u.name.Alias
}

// extendColumnAliases fixes the names that the view sees for the first columnCount columns.
func (u relationUse) extendColumnAliases(columnCount int) {
	alias, names := u.ensureAlias(), listVisibleNames(u.relation)
	for len(alias.Colnames) < columnCount {
		alias.Colnames = append(alias.Colnames, pg_query.MakeStrNode(names[len(alias.Colnames)]))
	}
}

// projectColumns replaces u by a subquery of the present columns, which reads oldName from newName.
func (u relationUse) projectColumns(oldName, newName string) {
	rejectIf(u.hasWholeRow(), `changing the columns of "%s", whose row a view uses both whole and expanded,`,
		u.relation.Name)
	source := types.QuoteIdentifier(u.name.Schemaname) + "." + types.QuoteIdentifier(u.name.Relname)
	subquery := pgerror.Must(parse.ParseOne("SELECT FROM " + source)).Node
	for _, name := range listVisibleNames(u.relation) {
		target := newColumnTarget(pg_query.MakeStrNode(name))
		if name == oldName {
			target = newColumnTarget(pg_query.MakeStrNode(newName))
			target.GetResTarget().Name = oldName
		}
		subquery.GetSelectStmt().TargetList = append(subquery.GetSelectStmt().TargetList, target)
	}
	projection := &pg_query.RangeSubselect{Subquery: subquery, Alias: u.ensureAlias()}
	u.node.Node = &pg_query.Node_RangeSubselect{RangeSubselect: projection}
}

func newColumnTarget(fields ...*pg_query.Node) *pg_query.Node {
	return pg_query.MakeResTargetNodeWithVal(pg_query.MakeColumnRefNode(fields, 0), 0)
}

// getSelection returns the SELECT whose FROM clause has u.
func (u relationUse) getSelection() *pg_query.SelectStmt {
	selections := parse.ListNodes[*pg_query.SelectStmt](u.query)
	return selections[slices.IndexFunc(selections, func(selection *pg_query.SelectStmt) bool {
		return slices.Contains(flattenJoins(selection.FromClause...), u.node)
	})]
}

// flattenJoins returns the FROM items, each join followed by its inputs.
func flattenJoins(items ...*pg_query.Node) (flattened []*pg_query.Node) {
	for _, item := range items {
		flattened = append(flattened, item)
		if join := item.GetJoinExpr(); join != nil {
			flattened = append(flattened, flattenJoins(join.Larg, join.Rarg)...)
		}
	}
	return flattened
}

// getItemName returns the qualifier of the columns of a FROM item, or "" if it is not spelled out.
func getItemName(item *pg_query.Node) string {
	switch n := item.Node.(type) {
	case *pg_query.Node_RangeVar:
		if n.RangeVar.Alias == nil {
			return n.RangeVar.Relname
		}
		return n.RangeVar.Alias.Aliasname
	case *pg_query.Node_RangeSubselect:
		return n.RangeSubselect.Alias.GetAliasname()
	case *pg_query.Node_JoinExpr:
		return n.JoinExpr.Alias.GetAliasname()
	}
	return item.GetRangeFunction().GetAlias().GetAliasname()
}

// isStar reports whether reference is *, preceded by exactly qualifiers.
func isStar(reference *pg_query.ColumnRef, qualifiers ...string) bool {
	return slices.Equal(listStrings(reference.GetFields()), append(qualifiers, ""))
}

// isOwnStar reports whether node is name.* for the name of u.
func (u relationUse) isOwnStar(node *pg_query.Node) bool {
	names := listStrings(node.GetColumnRef().GetFields())
	return len(names) >= 2 && slices.Equal(names[len(names)-2:], []string{getItemName(u.node), ""})
}

// qualifyStars replaces the target * of selection by "a.*, b.*, ...", where that is equivalent.
func qualifyStars(selection *pg_query.SelectStmt) {
	var qualified []*pg_query.Node
	for _, item := range flattenJoins(selection.FromClause...) {
		join, name := item.GetJoinExpr(), getItemName(item)
		mergesColumns := join.GetIsNatural() || len(join.GetUsingClause()) > 0
		switch {
		case join == nil && name != "":
			qualified = append(qualified, newColumnTarget(pg_query.MakeStrNode(name), pg_query.MakeAStarNode()))
		case join == nil || name != "" || mergesColumns:
			return
		}
	}
	selection.TargetList = replaceTargets(selection.TargetList, qualified, func(value *pg_query.Node) bool {
		return isStar(value.GetColumnRef())
	})
}

func replaceTargets(targets, replacement []*pg_query.Node, matches func(*pg_query.Node) bool) (all []*pg_query.Node) {
	for _, target := range targets {
		if matches(target.GetResTarget().Val) {
			all = append(all, replacement...)
		} else {
			all = append(all, target)
		}
	}
	return all
}

// expandStars spells out the columns of u in the targets of its SELECT, where it can.
func (u relationUse) expandStars() {
	names := listVisibleNames(u.relation)
	copy(names, listStrings(u.name.Alias.GetColnames()))
	if len(slices.Compact(slices.Sorted(slices.Values(names)))) < len(names) {
		return // No name identifies a column whose alias is repeated.
	}
	var columns []*pg_query.Node
	for _, name := range names {
		columns = append(columns,
			newColumnTarget(pg_query.MakeStrNode(getItemName(u.node)), pg_query.MakeStrNode(name)))
	}
	selection := u.getSelection()
	qualifyStars(selection)
	selection.TargetList = replaceTargets(selection.TargetList, columns, u.isOwnStar)
}

// listExpandedValues returns the expressions in root in whose position name.* stands for several
// values. Elsewhere it is a whole row.
func listExpandedValues(root *pg_query.SelectStmt) (values []*pg_query.Node) {
	for _, selection := range parse.ListNodes[*pg_query.SelectStmt](root) {
		for _, target := range selection.TargetList {
			values = append(values, target.GetResTarget().Val)
		}
		for _, row := range selection.ValuesLists {
			values = append(values, row.GetList().Items...)
		}
	}
	for _, row := range parse.ListNodes[*pg_query.RowExpr](root) {
		values = append(values, row.Args...)
	}
	return values
}

// hasStar reports whether a * may expand to the columns of u.
func (u relationUse) hasStar() bool {
	selection := u.getSelection()
	isBareStar := func(target *pg_query.Node) bool { return isStar(target.GetResTarget().Val.GetColumnRef()) }
	isJoinReadWhole := func(item *pg_query.Node) bool {
		alias := item.GetJoinExpr().GetAlias()
		return alias != nil && slices.ContainsFunc(parse.ListNodes[*pg_query.ColumnRef](selection),
			func(reference *pg_query.ColumnRef) bool {
				return isStar(reference, alias.Aliasname) ||
					slices.Equal(listStrings(reference.Fields), []string{alias.Aliasname})
			})
	}
	expandsWholeRow := len(u.listRowReferences()) > 0 && selectsField(u.query, "")
	return expandsWholeRow || slices.ContainsFunc(selection.TargetList, isBareStar) ||
		slices.ContainsFunc(flattenJoins(selection.FromClause...), isJoinReadWhole) ||
		slices.ContainsFunc(listExpandedValues(selection), u.isOwnStar)
}

// hasJoinColumnAliases reports whether a new column of u may shift the column aliases of a join.
func (u relationUse) hasJoinColumnAliases() bool {
	return slices.ContainsFunc(flattenJoins(u.getSelection().FromClause...), func(item *pg_query.Node) bool {
		return len(item.GetJoinExpr().GetAlias().GetColnames()) > 0
	})
}

func (u relationUse) hasNaturalJoin() bool {
	isNaturalJoin := func(item *pg_query.Node) bool { return item.GetJoinExpr().GetIsNatural() }
	return slices.ContainsFunc(flattenJoins(u.getSelection().FromClause...), isNaturalJoin)
}

// listRowReferences returns the expressions whose value is the row of u.
func (u relationUse) listRowReferences() (references []*pg_query.Node) {
	selection, name := u.getSelection(), getItemName(u.node)
	expanded, isColumnName := listExpandedValues(selection), u.relation.FindColumn(name) >= 0
	for _, node := range parse.ListNodes[*pg_query.Node](selection) {
		isBareName := slices.Equal(listStrings(node.GetColumnRef().GetFields()), []string{name})
		if isBareName && !isColumnName || u.isOwnStar(node) && !slices.Contains(expanded, node) {
			references = append(references, node)
		}
	}
	return references
}

// hasWholeRow reports whether the view uses the row of u other than to select its fields.
func (u relationUse) hasWholeRow() bool {
	references := u.listRowReferences()
	for _, path := range parse.ListNodes[*pg_query.A_Indirection](u.query) {
		references = slices.DeleteFunc(references, func(node *pg_query.Node) bool { return node == path.Arg })
	}
	return len(references) > 0
}

// selectsField reports whether query has (record).name, or (record).* if name is empty.
func selectsField(query *pg_query.Node, name string) bool {
	isField := func(step *pg_query.Node) bool { return step.GetAIndices() == nil && formatArgument(step) == name }
	return slices.ContainsFunc(parse.ListNodes[*pg_query.A_Indirection](query),
		func(path *pg_query.A_Indirection) bool {
			return slices.ContainsFunc(path.Indirection, isField)
		})
}

func containsName(query *pg_query.Node, names ...string) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.Node](query), func(node *pg_query.Node) bool {
		return node.GetString_() != nil && slices.Contains(names, node.GetString_().Sval)
	})
}

// listViewsOnColumn returns the views that use the column id of relation.
func (s *statement) listViewsOnColumn(relation *schema.Table, id kvrow.ColumnID) []*schema.Table {
	return slices.DeleteFunc(s.listDependentViews(relation.OID), func(view *schema.Table) bool {
		isUsed := false
		pgerror.Raise(s.compileBaseQuery(s.base.GetTable(view.OID).Query, func(environment *plan.Environment) {
			environment.OnColumnUse = func(tableOID uint32, number int16) {
				isUsed = isUsed || tableOID == relation.OID && kvrow.ColumnID(number) == id
			}
		}))
		return !isUsed
	})
}
