package plan

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// fromItem is a bound element of FROM: its relations and the names that it defines. The last of
// items has all its columns.
type fromItem struct {
	graph *joinGraph
	items []*rangeItem
}

func (f fromItem) listColumns() []column { return f.items[len(f.items)-1].columns }

func (f fromItem) readsAny(slots exec.SlotSet) bool {
	return f.graph.getDependencies().outerSlots.With(listValues(f.listColumns())...).Overlaps(slots)
}

// bindFrom adds the elements of a FROM list to s and to graph.
func (s *Scope) bindFrom(nodes []*pg_query.Node, graph *joinGraph) {
	for _, node := range nodes {
		bound := s.bindFromItem(node, false)
		s.items = s.concatenateItems(s.items, bound.items)
		graph.join(exec.InnerJoin, bound.graph, nil)
	}
}

func (s *Scope) concatenateItems(left, right []*rangeItem) []*rangeItem {
	for _, item := range right {
		if item.alias != "" && slices.ContainsFunc(left, item.conflictsWith) {
			s.raiseAt(noLocation, pgerrcode.DuplicateAlias, `table name "%s" specified more than once`, item.alias)
		}
	}
	return slices.Concat(left, right)
}

func (r *rangeItem) conflictsWith(other *rangeItem) bool {
	return r.alias == other.alias && (r.namespace == other.namespace || r.namespace == "" || other.namespace == "")
}

// bindFromItem binds node, whose LATERAL parts see the items of s. isNullable marks the side of an
// outer join that may be absent.
func (s *Scope) bindFromItem(node *pg_query.Node, isNullable bool) (bound fromItem) {
	s.relationCount++
	if s.relationCount > maxRelationCount {
		s.raiseAt(noLocation, pgerrcode.StatementTooComplex, "statement has more than %d FROM items", maxRelationCount)
	}
	switch n := node.Node.(type) {
	case *pg_query.Node_RangeVar:
		bound = s.bindRelationName(n.RangeVar, isNullable)
	case *pg_query.Node_JoinExpr:
		bound = s.bindJoin(n.JoinExpr, isNullable)
	case *pg_query.Node_RangeFunction:
		bound = s.inClause("functions in FROM", 0).bindRangeFunction(n.RangeFunction)
	case *pg_query.Node_RangeSubselect:
		scope := s
		if !n.RangeSubselect.Lateral {
			scope = s.withItems(nil)
		}
		bound = s.newSubqueryItem(scope.bindTypedQuery(n.RangeSubselect.Subquery.GetSelectStmt()),
			"", n.RangeSubselect.Alias, isNullable)
	default:
		pgerror.Raise(pgerror.Unsupported("the FROM item %s", getNodeName(node)))
	}
	// As in PostgreSQL 15, the whole row of a join is never NULL.
	if isNullable && node.GetJoinExpr() == nil {
		bound.items[0].presence = s.addPresenceMarker(bound.graph)
	}
	return bound
}

// newItem names columns by alias, or by name if alias is nil.
func (s *Scope) newItem(graph *joinGraph, name string, alias *pg_query.Alias, columns []column) fromItem {
	name = cmp.Or(alias.GetAliasname(), name)
	return fromItem{
		graph, []*rangeItem{{alias: name, columns: renameColumns(name, columns, listNames(alias.GetColnames()))}},
	}
}

func renameColumns(relationName string, columns []column, names []string) []column {
	if len(names) > len(columns) {
		pgerror.Raise(pgerror.New(pgerrcode.InvalidColumnReference,
			`table "%s" has %d columns available but %d columns specified`, relationName, len(columns), len(names)))
	}
	columns = slices.Clone(columns)
	for i, name := range names {
		columns[i].name = name
	}
	return columns
}

func (s *Scope) newSubqueryItem(q *query, name string, alias *pg_query.Alias, isNullable bool) fromItem {
	graph, columns := s.embedQuery(q, cmp.Or(alias.GetAliasname(), name), isNullable)
	bound := s.newItem(graph, name, alias, columns)
	bound.items[0].lock = func(policy kv.LockPolicy) { q.lockItems(q.items, policy) }
	return bound
}

func (s *Scope) findVirtualTable(name *pg_query.RangeVar) *VirtualTable {
	if s.Environment.FindVirtualTable == nil {
		return nil
	}
	return s.Environment.FindVirtualTable(cmp.Or(name.Schemaname, "pg_catalog"), name.Relname)
}

func (s *Scope) bindRelationName(name *pg_query.RangeVar, isNullable bool) fromItem {
	if definition := s.findCommonTable(name); definition != nil {
		return s.bindCommonTableReference(definition, name, isNullable)
	} else if s.isTransitionTable(name) {
		return s.bindTransitionTable(name)
	}
	bound := s.bindCatalogRelation(name, isNullable)
	item := bound.items[0]
	item.fieldNames = mapSlice(item.columns, func(c column) string { return c.name })
	item.columns = renameColumns(item.alias, item.columns, listNames(name.Alias.GetColnames()))
	return bound
}

func getAlias(name *pg_query.RangeVar) string { return cmp.Or(name.Alias.GetAliasname(), name.Relname) }

// bindCatalogRelation binds a table, view or sequence, without the column aliases of name.
func (s *Scope) bindCatalogRelation(name *pg_query.RangeVar, isNullable bool) (bound fromItem) {
	namespace := cmp.Or(name.Schemaname, "pg_catalog")
	switch virtual := s.findVirtualTable(name); {
	case virtual == nil:
		relation, err := s.ResolveTable(name, "SELECT")
		if pgerror.GetCode(err) == pgerrcode.UndefinedTable && pgnames.HasName(pgnames.Relation, namespace+"."+name.Relname) {
			err = pgerror.Unsupported("the system relation %s.%s", namespace, name.Relname)
		}
		pgerror.Raise(err)
		bound = s.bindStoredRelation(relation, name, isNullable)
		namespace = s.Environment.Catalog.GetNamespace(relation.Namespace).Name
	case virtual.Query != "":
		bound = s.newSubqueryItem(s.bindViewQuery(virtual.Query, virtual.OID, s.view), getAlias(name), nil, isNullable)
	default:
		bound = s.bindVirtualTable(virtual, name)
	}
	if name.Alias == nil {
		bound.items[0].namespace, bound.items[0].location = namespace, name.Location
	}
	return bound
}

func (s *Scope) bindStoredRelation(relation *schema.Table, name *pg_query.RangeVar, isNullable bool) fromItem {
	switch relation.Kind {
	case schema.ViewKind:
		q := s.bindViewQuery(relation.Query, relation.OID, relation)
		names := mapSlice(relation.Columns, func(c schema.Column) string { return c.Name })
		q.columns = renameColumns(relation.Name, q.columns, names)[:len(names)]
		bound := s.newSubqueryItem(q, getAlias(name), nil, isNullable)
		bound.items[0].getRowType = func() types.Type { return s.Environment.Catalog.GetRowType(relation) }
		lockQuery := bound.items[0].lock
		bound.items[0].lock = func(policy kv.LockPolicy) {
			s.RequirePrivilege(relation, "UPDATE")
			lockQuery(policy)
		}
		return bound
	case schema.SequenceKind:
		return s.bindVirtualTable(newSequenceTable(relation), name)
	default:
		bound, _ := s.bindTable(relation, name)
		return bound
	}
}

// newDetachedScope returns a scope for stored SQL text, which sees no name of the statement.
func (s *Scope) newDetachedScope() *Scope {
	environment := *s.Environment
	// The creator's right to use the schemas was checked when the text was stored.
	environment.Source, environment.User, environment.IsStored = "", schema.RootRoleOID, true
	return &Scope{Environment: &environment, compiler: s.compiler, depth: s.depth + 1, viewDepth: s.viewDepth + 1}
}

// bindViewQuery binds the query of the view oid, with the privileges of the owner of privileged.
func (s *Scope) bindViewQuery(text string, oid uint32, privileged *schema.Table) *query {
	scope := s.newDetachedScope()
	scope.view = privileged
	if scope.viewDepth > maxViewDepth {
		s.raiseAt(noLocation, pgerrcode.InvalidObjectDefinition, "views are recursive or nested more than %d deep",
			maxViewDepth)
	}
	q := scope.bindTypedQuery(parseSelect(text))
	for i := range q.columns {
		q.columns[i].tableOID, q.columns[i].number = oid, int16(i+1)
	}
	return q
}

func (s *Scope) bindTable(relation *schema.Table, name *pg_query.RangeVar) (fromItem, *tableSource) {
	source := s.newTableSource(relation, getAlias(name))
	item := s.newTableItem(relation, source.alias, source.firstSlot)
	item.newKey = source.newPrimaryKeyValue
	if relation.Materialization == schema.Unpopulated {
		s.rejectUnpopulated(relation)
	}
	item.lock = func(policy kv.LockPolicy) {
		if relation.HasQuery() {
			s.raiseAt(noLocation, pgerrcode.WrongObjectType, `cannot lock rows in materialized view "%s"`, relation.Name)
		}
		s.RequirePrivilege(relation, "UPDATE")
		// Of several clauses, NOWAIT prevails over SKIP LOCKED, and that over waiting.
		s.statement.Writes, s.statement.HasLockingClause = true, true
		if source.lock <= kv.LockWait || policy == kv.LockNoWait {
			source.lock = policy
		}
	}
	if s.IsDeniedByRowSecurity(relation) {
		return fromItem{newGraph(s.newDeniedSource(source), source.slots, dependencies{}), []*rangeItem{item}}, source
	}
	if relation.PartitionKey != nil && name.Inh {
		partitioned := s.newPartitionedSource(source)
		item.newKey = func() exec.Expr { return newNamedRef(types.Bytea, source.storedRow.Key, "key") }
		item.systemColumns = []column{{name: "tableoid", value: newNamedRef(types.Oid, partitioned.oidSlot, "tableoid")}}
		return fromItem{newGraph(partitioned, partitioned.listSlots(), dependencies{}), []*rangeItem{item}}, source
	}
	return fromItem{newGraph(source, source.slots, dependencies{}), []*rangeItem{item}}, source
}

func newSequenceTable(relation *schema.Table) *VirtualTable {
	return &VirtualTable{
		OID: relation.OID,
		Columns: []types.Field{
			{Name: "last_value", Type: types.Int8}, {Name: "log_cnt", Type: types.Int8}, {
				Name: "is_called", Type: types.Bool,
			},
		},
		ListRows: func(c *exec.Context) ([][]types.Value, error) {
			position, err := c.Host.ReadSequence(relation)
			lastValue := position.ClampLastValue(relation.Sequence)
			return [][]types.Value{{types.NewInt(lastValue), types.NewInt(0), types.NewBool(position.IsCalled)}}, err
		},
	}
}

func (s *Scope) bindVirtualTable(virtual *VirtualTable, name *pg_query.RangeVar) fromItem {
	columns, slots := s.allocateColumns(getAlias(name), mapSlice(virtual.Columns, newTemplate))
	for i := range columns {
		columns[i].tableOID, columns[i].number = virtual.OID, int16(i+1)
	}
	qualifiedName := name.Schemaname + "." + name.Relname
	if _, ok := s.virtualLocals[qualifiedName]; !ok {
		s.virtualLocals[qualifiedName] = s.allocateLocal()
	}
	node := &exec.VirtualScan{
		Name: name.Relname, ListRows: virtual.ListRows, Slots: slots, Local: s.virtualLocals[qualifiedName],
	}
	bound := s.newItem(newGraph(fixedSource{node, computedRowCount}, slots, dependencies{}),
		getAlias(name), nil, columns)
	bound.items[0].tableOID = virtual.OID
	return bound
}

// mayRunRepeatedly reports whether s is within a subquery that can be correlated, or within a recursive query.
func (s *Scope) mayRunRepeatedly() bool {
	for outer := s.parent; outer != nil; outer = outer.parent {
		if len(outer.items) > 0 || outer.commonTable != nil && outer.commonTable.isRecursing {
			return true
		}
	}
	return false
}

func (s *Scope) bindRangeFunction(node *pg_query.RangeFunction) fromItem {
	calls, scan := listRangeCalls(node), &exec.FunctionScan{}
	var columns, results []column
	var isExpanded bool
	dependencies := s.trackDependencies(func() {
		for _, call := range calls {
			kind, _ := builtin.GetKind(getBuiltinName(call.Funcname))
			if kind == builtin.AggregateKind && !s.overloadsAggregate(call) || call.Over != nil {
				s.bindFunction(call) // Reports that the call is not allowed here.
			}
			function, arguments := s.resolveCall(call)
			s.applyColumnDefinitions(function, node.Coldeflist)
			setCall, callColumns := s.newSetCall(function, arguments)
			scan.Calls, results = append(scan.Calls, setCall), append(results, callColumns...)
			if t := callColumns[0].value.Type(); function.IsRoutine && t.IsComposite() ||
				len(callColumns) == 1 && t.IsNamedComposite() && node.Coldeflist == nil {
				callColumns, isExpanded = s.expandRecord(callColumns[0].value), true
			}
			columns = append(columns, callColumns...)
		}
	})
	s.reportBinding(node, columns...)
	mayReopen := len(dependencies.outerSlots) > 0 || s.mayRunRepeatedly()
	for _, call := range scan.Calls {
		isVolatile := call.Function.Volatility == builtin.Volatile || slices.ContainsFunc(call.Arguments, exec.IsVolatile)
		call.RunsOnce = isVolatile && mayReopen && len(exec.CollectSlots(call.Arguments...)) == 0
	}
	name := getLastName(calls[0].Funcname)
	isScalar := len(columns) == 1 && !isExpanded
	if isScalar && (columns[0].name == getBuiltinName(calls[0].Funcname) || columns[0].name == name) {
		columns[0].name = cmp.Or(node.Alias.GetAliasname(), name)
	}
	scan.OrdinalitySlot = s.allocateSlots(1)
	if node.Ordinality {
		columns = append(columns, column{
			name: "ordinality", value: newNamedRef(types.Int8, scan.OrdinalitySlot, "ordinality"),
		})
	}
	slots := exec.CollectSlots(listValues(slices.Concat(results, columns))...)
	bound := s.newItem(newGraph(fixedSource{scan, computedRowCount}, slots, dependencies), name, node.Alias, columns)
	if item := bound.items[0]; len(results) == 1 && node.Coldeflist == nil && !node.Ordinality {
		if item.isScalar = isScalar; !isScalar {
			item.getRowType = results[0].value.Type
		}
	}
	return bound
}

// applyColumnDefinitions binds AS alias(name type, ...) to a function that returns untyped records.
func (s *Scope) applyColumnDefinitions(function *builtin.Function, definitions []*pg_query.Node) {
	if function.IsRoutine && function.Result.Is(types.Record) && function.Result.Record == nil {
		function.NeedsColumnList = true
	}
	if function.NeedsColumnList != (definitions != nil) {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError,
			`a column definition list is required for, and only allowed for, functions returning "record"`))
	}
	if function.NeedsColumnList {
		function.Columns, function.NeedsColumnList = nil, false
	}
	for _, node := range definitions {
		definition := node.GetColumnDef()
		columnType := pgerror.Must(s.resolveTypeName(definition.TypeName))
		function.Columns = append(function.Columns, types.Field{Name: definition.Colname, Type: columnType})
	}
	if function.IsRoutine && definitions != nil {
		function.Result = types.NewRecordType(function.Columns)
		function.Columns = []types.Field{{Type: function.Result}}
	}
}

// listRangeCalls returns the calls of a FROM item. unnest(a, b) stands for unnest(a) and unnest(b).
func listRangeCalls(node *pg_query.RangeFunction) (calls []*pg_query.FuncCall) {
	for _, entry := range node.Functions {
		parts := entry.GetList().Items
		switch call, keyword := parts[0].GetFuncCall(), parts[0].GetSqlvalueFunction(); {
		case node.Coldeflist != nil && len(node.Functions) > 1 || parts[1].GetList() != nil:
			pgerror.Raise(pgerror.Unsupported("a column definition list in ROWS FROM"))
		case keyword != nil:
			calls = append(calls, &pg_query.FuncCall{
				Funcname: []*pg_query.Node{pg_query.MakeStrNode("pg_catalog"), pg_query.MakeStrNode(getValueFunctionName(keyword))},
			})
		case call == nil:
			pgerror.Raise(pgerror.Unsupported("the expression %s in FROM", getNodeName(parts[0])))
		case getBuiltinName(call.Funcname) == "unnest" && len(call.Args) > 1:
			for i := range call.Args {
				calls = append(calls, &pg_query.FuncCall{
					Funcname: call.Funcname, Args: call.Args[i : i+1], Location: call.Location,
				})
			}
		default:
			calls = append(calls, call)
		}
	}
	return calls
}
