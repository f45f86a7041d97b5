package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file has the rewrites of a view that need to know how its names resolved before the statement.

// compileBaseQuery compiles the stored query text in the catalog before the statement, after setCallbacks.
func (s *statement) compileBaseQuery(text string, setCallbacks func(*plan.Environment)) error {
	return s.compileBaseTree(pgerror.Must(parse.ParseOne(text)).Node, setCallbacks)
}

func (s *statement) compileBaseTree(query *pg_query.Node, setCallbacks func(*plan.Environment)) error {
	environment := s.newStoredEnvironment(s.base)
	setCallbacks(environment)
	_, err := plan.Compile(environment, query, nil)
	return err
}

// newStoredEnvironment returns an environment in which the stored text of catalog compiles.
func (s *statement) newStoredEnvironment(catalog *schema.Catalog) *plan.Environment {
	environment := *s.Environment
	environment.Catalog, environment.User, environment.Source = catalog, schema.RootRoleOID, ""
	environment.IsStored = true
	return &environment
}

// listAmbiguousRelations returns the relations without an alias that their name alone may not identify.
func listAmbiguousRelations(query *pg_query.Node) (relations []*pg_query.RangeVar) {
	itemCounts, needsNamespace, namespaces := map[string]int{}, map[string]bool{}, map[string]string{}
	for _, name := range listItemNames(query) {
		itemCounts[name]++
	}
	for _, reference := range parse.ListNodes[*pg_query.ColumnRef](query) {
		if names := listStrings(reference.Fields); len(names) > 2 {
			needsNamespace[names[len(names)-2]] = true
		}
	}
	visitRelationNames(query, nil, func(node *pg_query.Node) {
		if name := node.GetRangeVar(); name.Alias == nil {
			if other, exists := namespaces[name.Relname]; exists && other != name.Schemaname {
				needsNamespace[name.Relname] = true
			}
			namespaces[name.Relname], relations = name.Schemaname, append(relations, name)
		}
	})
	return slices.DeleteFunc(relations, func(name *pg_query.RangeVar) bool {
		return itemCounts[name.Relname] < 2 || !needsNamespace[name.Relname]
	})
}

func listItemNames(query *pg_query.Node) (names []string) {
	for _, alias := range parse.ListNodes[*pg_query.Alias](query) {
		names = append(names, alias.Aliasname)
	}
	for _, relation := range parse.ListNodes[*pg_query.RangeVar](query) {
		if relation.Alias == nil {
			names = append(names, relation.Relname)
		}
	}
	return names
}

// aliasAmbiguousRelations returns the query text with a unique alias for each of listAmbiguousRelations.
func (s *statement) aliasAmbiguousRelations(text string) string {
	query, aliases := pgerror.Must(parse.ParseOne(text)).Node, map[int32]string{}
	isUsed := func(name string) bool {
		return containsName(query, name) || slices.Contains(listItemNames(query), name)
	}
	for _, relation := range listAmbiguousRelations(query) {
		s.checkCancellation()
		aliases[relation.Location] = generateName(relation.Relname, nil, "alias", isUsed)
		relation.Alias = &pg_query.Alias{Aliasname: aliases[relation.Location]}
	}
	if len(aliases) == 0 {
		return text
	}
	qualifiers := map[int32]string{}
	err := s.compileBaseQuery(text, func(environment *plan.Environment) {
		environment.OnRelationUse = func(reference, relation int32) { qualifiers[reference] = aliases[relation] }
	})
	if pgerrcode.IsSyntaxErrororAccessRuleViolation(pgerror.GetCode(err)) {
		return text // A view that is already invalid blocks no change.
	}
	pgerror.Raise(err)
	plan.PreserveTargetNames(query, func() {
		for _, reference := range parse.ListNodes[*pg_query.ColumnRef](query) {
			if qualifier := qualifiers[reference.Location]; qualifier != "" {
				column := reference.Fields[max(1, len(reference.Fields)-1):] // A whole row has none.
				reference.Fields = append([]*pg_query.Node{pg_query.MakeStrNode(qualifier)}, column...)
			}
		}
	})
	for _, clause := range parse.ListNodes[*pg_query.LockingClause](query) {
		for _, name := range parse.ListNodes[*pg_query.RangeVar](clause) {
			name.Relname = cmp.Or(qualifiers[name.Location], name.Relname)
		}
	}
	return pgerror.Must(parse.Deparse(query))
}

// listAliasedJoins returns the joins of query that have an alias. No rewrite changes their order.
func listAliasedJoins(query *pg_query.Node) []*pg_query.JoinExpr {
	return slices.DeleteFunc(parse.ListNodes[*pg_query.JoinExpr](query), func(join *pg_query.JoinExpr) bool {
		return join.Alias == nil
	})
}

// dropColumnFromJoinAliases removes the aliases that the joins of views give to the column id, which no view uses.
func (b *tableBuilder) dropColumnFromJoinAliases(id kvrow.ColumnID) {
	for _, view := range b.listDependentViews(b.table.OID) {
		query := pgerror.Must(parse.ParseOne(view.Query)).Node
		joins := listAliasedJoins(query)
		if len(joins) == 0 {
			continue
		}
		baseQuery := pgerror.Must(parse.ParseOne(b.base.GetTable(view.OID).Query)).Node
		baseJoins, origins := listAliasedJoins(baseQuery), map[*pg_query.JoinExpr][]exec.Column{}
		pgerror.Raise(b.compileBaseTree(baseQuery, func(environment *plan.Environment) {
			environment.OnAliasedJoin = func(join *pg_query.JoinExpr, columns []exec.Column) { origins[join] = columns }
		}))
		for i, join := range joins {
			columns := slices.DeleteFunc(origins[baseJoins[i]], func(column exec.Column) bool {
				owner := b.getTable(column.TableOID) // The statement may already have dropped other columns.
				return owner != nil && owner.Kind == schema.TableKind && owner.GetColumn(kvrow.ColumnID(column.Number)) == nil
			})
			for position, column := range slices.Backward(columns) {
				if position < len(join.Alias.Colnames) && column.TableOID == b.table.OID && kvrow.ColumnID(column.Number) == id {
					join.Alias.Colnames = slices.Delete(join.Alias.Colnames, position, position+1)
				}
			}
		}
		updateDescriptor(b.statement, view, func(t *schema.Table) { t.Query = pgerror.Must(parse.Deparse(query)) })
	}
}

// addColumnToJoinAliases gives the joins of query an unused alias wherever the column newName, which relation is
// about to get, would shift the others. If it cannot find those positions, it changes nothing and returns false.
func (s *statement) addColumnToJoinAliases(query *pg_query.Node, relation *schema.Table, newName string) bool {
	if relation.Kind != schema.TableKind || len(relation.PrimaryIndex().Columns) == 0 {
		return false
	}
	extended, editor, adjusted := schema.Clone(relation), s.editor.Edit(), proto.CloneOf(query)
	added := appendColumn(extended, schema.Column{Name: newName, Type: types.Int4})
	editor.Put(extended)
	pending := listAliasedJoins(adjusted)
	addAliases := func(join *pg_query.JoinExpr, columns []exec.Column) {
		index := slices.Index(pending, join)
		if index < 0 {
			return
		}
		pending = slices.Delete(pending, index, index+1)
		for position, column := range columns {
			if position < len(join.Alias.Colnames) && column.TableOID == relation.OID && kvrow.ColumnID(column.Number) == added.ID {
				name := generateName(newName, nil, "unused", func(name string) bool { return containsName(adjusted, name) })
				join.Alias.Colnames = slices.Insert(join.Alias.Colnames, position, pg_query.MakeStrNode(name))
			}
		}
	}
	err := s.compileBaseTree(adjusted, func(environment *plan.Environment) {
		environment.Catalog, environment.OnAliasedJoin = editor.Catalog, addAliases
	})
	if err != nil || len(pending) > 0 {
		return false
	}
	adjustedJoins := listAliasedJoins(adjusted)
	for i, join := range listAliasedJoins(query) {
		join.Alias.Colnames = adjustedJoins[i].Alias.Colnames
	}
	return true
}

// starExpansions holds, by the location of a star, the column references that can replace it.
type starExpansions map[int32][][]string

func (s *statement) listStarExpansions(text string) starExpansions {
	expansions := starExpansions{}
	// After an error the remaining stars get a subquery from projectColumns.
	_ = s.compileBaseQuery(text, func(environment *plan.Environment) {
		environment.OnStarExpansion = func(location int32, references [][]string) { expansions[location] = references }
	})
	return expansions
}

func (e starExpansions) expandValues(values ...*pg_query.Node) (expanded []*pg_query.Node) {
	for _, value := range values {
		references, isExpandable := e[value.GetColumnRef().GetLocation()]
		if !isExpandable {
			expanded = append(expanded, value)
		}
		for _, names := range references {
			expanded = append(expanded, newColumnReference(names))
		}
	}
	return expanded
}

// expandSelection replaces the stars among listExpandedValues(root).
func (e starExpansions) expandSelection(root *pg_query.SelectStmt) {
	for _, selection := range parse.ListNodes[*pg_query.SelectStmt](root) {
		var targets []*pg_query.Node
		for _, node := range selection.TargetList {
			for _, value := range e.expandValues(node.GetResTarget().Val) {
				if value == node.GetResTarget().Val {
					targets = append(targets, node)
				} else {
					targets = append(targets, pg_query.MakeResTargetNodeWithVal(value, 0))
				}
			}
		}
		selection.TargetList = targets
		for _, row := range selection.ValuesLists {
			row.GetList().Items = e.expandValues(row.GetList().Items...)
		}
	}
	for _, row := range parse.ListNodes[*pg_query.RowExpr](root) {
		row.Args = e.expandValues(row.Args...)
	}
}
