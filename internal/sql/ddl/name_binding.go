package ddl

import (
	"maps"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Stored text resolves its names again in each catalog. To keep its meaning, a change of columns compares the bindings
// before and after it. If they differ, it spells out the earlier ones in the text.

// boundTree is a statement with the bindings of its nodes in one catalog.
type boundTree struct {
	root     *pg_query.Node
	bindings map[proto.Message]plan.Binding
}

// bindTree calls compile, which compiles root.
func bindTree(root *pg_query.Node, environment *plan.Environment, compile func(*plan.Environment)) boundTree {
	tree, reporting := boundTree{root, map[proto.Message]plan.Binding{}}, *environment
	reporting.OnBinding = func(node proto.Message, binding plan.Binding) {
		if _, isKnown := tree.bindings[node]; !isKnown { // An upsert is compiled for each partition.
			tree.bindings[node] = binding
		}
	}
	compile(&reporting)
	return tree
}

// hasSameMeaning takes another tree of the same text.
func (t boundTree) hasSameMeaning(other boundTree, comparesStars bool) bool {
	mayDiffer := map[proto.Message]bool{}
	for _, node := range parse.ListNodes[*pg_query.Node](t.root) {
		if mayDiffer[node.GetRangeFunction()] = true; !comparesStars && plan.IsStar(node) {
			mayDiffer[node.GetColumnRef()], mayDiffer[node.GetAIndirection()] = true, true
		}
	}
	return slices.EqualFunc(parse.ListNodes[proto.Message](t.root), parse.ListNodes[proto.Message](other.root), func(a, b proto.Message) bool {
		return mayDiffer[a] || t.bindings[a].HasSameMeaning(other.bindings[b])
	})
}

// formatExplicitly returns the statement with its bindings spelled out, as far as SQL can do that. It modifies t.root.
// The first inputCount variables are the parameters of a routine.
func (t boundTree) formatExplicitly(inputCount int, expandsStars bool) string {
	nodes := parse.ListNodes[*pg_query.Node](t.root)
	plan.PreserveTargetNames(t.root, func() {
		for _, node := range nodes {
			if join := node.GetJoinExpr(); join.GetIsNatural() {
				t.replaceNatural(join)
			} else if reference := node.GetColumnRef(); reference != nil && !plan.IsStar(node) {
				if binding := t.bindings[reference]; binding.Variable > 0 && binding.Variable <= inputCount {
					node.Node = pg_query.MakeParamRefNode(int32(binding.Variable), 0).Node
				} else if binding.References != nil {
					node.Node = newColumnReference(binding.References[0]).Node
				}
			}
		}
	})
	for _, message := range parse.ListNodes[proto.Message](t.root) {
		if expandsStars {
			t.expandStars(message, inputCount)
		}
	}
	return pgerror.Must(parse.Deparse(t.root))
}

func (t boundTree) replaceNatural(join *pg_query.JoinExpr) {
	join.IsNatural = false
	for _, merged := range t.bindings[join].Columns {
		join.UsingClause = append(join.UsingClause, pg_query.MakeStrNode(merged.Name))
	}
	if len(join.UsingClause) == 0 {
		join.Quals = parseExpression("true")
	}
}

func newColumnReference(names []string) *pg_query.Node {
	var fields []*pg_query.Node
	for _, name := range names {
		fields = append(fields, pg_query.MakeStrNode(name))
	}
	return pg_query.MakeColumnRefNode(fields, 0)
}

// expandStars replaces the stars in the lists of message.
func (t boundTree) expandStars(message proto.Message, inputCount int) {
	expandValues := func(values *[]*pg_query.Node) {
		var expanded []*pg_query.Node
		for _, value := range *values {
			target := value.GetResTarget()
			if target == nil {
				expanded = append(expanded, t.expandStar(value, inputCount)...)
			} else if !plan.IsStar(target.Val) {
				expanded = append(expanded, value)
			} else {
				for _, column := range t.expandStar(target.Val, inputCount) {
					expanded = append(expanded, pg_query.MakeResTargetNodeWithVal(column, 0))
				}
			}
		}
		*values = expanded
	}
	switch m := message.(type) {
	case *pg_query.SelectStmt:
		expandValues(&m.TargetList)
		for _, row := range m.ValuesLists {
			expandValues(&row.GetList().Items)
		}
	case *pg_query.RowExpr:
		expandValues(&m.Args)
	case *pg_query.InsertStmt:
		expandValues(&m.ReturningList)
	case *pg_query.UpdateStmt:
		expandValues(&m.ReturningList)
	case *pg_query.DeleteStmt:
		expandValues(&m.ReturningList)
	}
}

// expandStar returns value itself unless that is a star whose columns have unique names.
func (t boundTree) expandStar(value *pg_query.Node, inputCount int) (columns []*pg_query.Node) {
	selectFields := func(record *pg_query.Node, path []*pg_query.Node, binding plan.Binding) {
		isUsed := map[string]bool{}
		for _, field := range binding.Columns {
			if isUsed[field.Name] {
				columns = nil
				return
			}
			isUsed[field.Name] = true
			selection := &pg_query.A_Indirection{Arg: record, Indirection: append(slices.Clip(path), pg_query.MakeStrNode(field.Name))}
			columns = append(columns, &pg_query.Node{Node: &pg_query.Node_AIndirection{AIndirection: selection}})
		}
	}
	switch path, binding := value.GetAIndirection(), t.bindings[value.GetColumnRef()]; {
	case !plan.IsStar(value):
	case path != nil:
		selectFields(path.Arg, path.Indirection[:len(path.Indirection)-1], t.bindings[path])
	case binding.Variable > 0 && binding.Variable <= inputCount:
		selectFields(pg_query.MakeParamRefNode(int32(binding.Variable), 0), nil, binding)
	default:
		for _, names := range binding.References {
			columns = append(columns, newColumnReference(names))
		}
	}
	if columns == nil {
		return []*pg_query.Node{value}
	}
	return columns
}

// hasChangedFields reports whether the statement has added, dropped, renamed or converted a column of the relation oid.
func (s *statement) hasChangedFields(oid schema.OID) bool {
	original, current := s.base.GetTable(oid), s.editor.GetTable(oid)
	return original != nil && current != nil && !slices.EqualFunc(
		s.base.GetRowType(original).Record.Fields, s.editor.GetRowType(current).Record.Fields, func(a, b types.Field) bool {
			return a.ID == b.ID && a.Name == b.Name && a.Type.GetCatalogOID() == b.Type.GetCatalogOID() && a.Type.Modifier == b.Type.Modifier
		})
}

// bindStoredQuery returns the query text of a view with its bindings in catalog, which are incomplete after an error.
func (s *statement) bindStoredQuery(catalog *schema.Catalog, text string) (tree boundTree, err error) {
	query := pgerror.Must(parse.ParseOne(text)).Node
	tree = bindTree(query, s.newStoredEnvironment(catalog), func(environment *plan.Environment) {
		_, err = plan.Compile(environment, query, nil)
	})
	return tree, err
}

// listExpandingViews returns the views from before the statement that may expand a record.
func (s *statement) listExpandingViews() (views []*schema.Table) {
	for _, user := range s.listPossibleFieldUsers() {
		view, isRelation := user.(*schema.Table)
		if isRelation && view.HasQuery() && s.base.GetTable(view.OID) != nil && mayExpandRecord(pgerror.Must(parse.ParseOne(view.Query)).Node) {
			views = append(views, view)
		}
	}
	return views
}

// spellOutExpandingViews precedes a new column name in relation. It concerns the views that expand a record of its row
// type, such as the result of a function, since those have no use of relation that could get column aliases.
func (s *statement) spellOutExpandingViews(relation *schema.Table) {
	isOwnField := func(column plan.BoundColumn) bool { return column.Field.TypeOID == schema.GetRowTypeOID(relation.OID) }
	for _, view := range s.listExpandingViews() {
		if view.Query != s.base.GetTable(view.OID).Query || view.OID == relation.OID {
			continue
		}
		tree, err := s.bindStoredQuery(s.base, view.Query)
		if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(tree.bindings)), func(binding plan.Binding) bool {
			return slices.ContainsFunc(binding.Columns, isOwnField)
		}) {
			continue
		}
		tree = pgerror.Must(s.bindStoredQuery(s.base, s.aliasAmbiguousRelations(view.Query)))
		updateDescriptor(s, view, func(t *schema.Table) { t.Query = tree.formatExplicitly(0, true) })
	}
}

// rejectCapturedNames fails if a name in a view now denotes a field of relation that had another name, or did not exist.
func (s *statement) rejectCapturedNames(original, relation *schema.Table) {
	for _, view := range s.listExpandingViews() {
		tree, _ := s.bindStoredQuery(s.editor.Catalog, view.Query) // checkExpandingViews reports an error.
		for _, node := range parse.ListNodes[*pg_query.Node](tree.root) {
			columns := tree.bindings[node.GetColumnRef()].Columns
			if len(columns) == 0 || plan.IsStar(node) || columns[0].Field.TypeOID != schema.GetRowTypeOID(relation.OID) {
				continue
			}
			previous, current := original.GetColumn(kvrow.ColumnID(columns[0].Field.ID)), relation.GetColumn(kvrow.ColumnID(columns[0].Field.ID))
			rejectIf(current != nil && current.Name == columns[0].Name && (previous == nil || previous.Name != current.Name),
				`the field name "%s" in type "%s", which view "%s" expands,`, columns[0].Name, relation.Name, view.Name)
		}
	}
}
