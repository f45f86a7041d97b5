package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// commonTable is a WITH query. One that is referenced once is inlined: it is bound at the
// reference, like a subquery. The others are materialized in table.
type commonTable struct {
	dependencies
	definition *pg_query.CommonTableExpr
	// scope is the scope of the definition.
	scope     *Scope
	isInlined bool
	// table is nil for a mutation without RETURNING, and in the initial term of a recursive query.
	table    *exec.CommonTable
	columns  []column
	rowCount float64
	// height is the nesting of a materialized query, which runs within the first reference that reads it.
	height int
	// isRecursing is set while the terms of a recursive query are bound.
	isRecursing bool
}

// bindWith returns a scope that defines the queries of clause, which belongs to statement, and the
// tables that must be emptied for each outer row.
func (s *Scope) bindWith(
	clause *pg_query.WithClause, statement proto.Message, isTopLevel bool,
) (scope *Scope, correlated []*exec.CommonTable) {
	if clause == nil {
		return s, nil
	}
	scope = s.newChild()
	referenceCounts := countRelationNames(statement)
	for _, definition := range s.orderDefinitions(clause) {
		cte := &commonTable{definition: definition, scope: scope}
		scope = scope.newChild()
		scope.commonTable = cte
		switch selection := definition.Ctequery.GetSelectStmt(); {
		case definition.SearchClause != nil || definition.CycleClause != nil:
			pgerror.Raise(pgerror.Unsupported("SEARCH or CYCLE in a WITH query"))
		case selection == nil && !isTopLevel:
			s.raiseAt(definition.Location, pgerrcode.FeatureNotSupported,
				"WITH clause containing a data-modifying statement must be at the top level")
		case selection == nil:
			cte.bindMutation()
		case clause.Recursive && listFreeRelationNames(selection)[definition.Ctename] != nil:
			cte.height = s.nesting.measureHeight(func() { cte.materialize(scope.bindRecursiveQuery(cte, selection)) })
		case referenceCounts[definition.Ctename] == 1 &&
			definition.Ctematerialized != pg_query.CTEMaterialize_CTEMaterializeAlways:
			cte.isInlined = true
		default:
			cte.height = s.nesting.measureHeight(func() { cte.materialize(cte.bindQuery()) })
		}
		if len(cte.outerSlots) > 0 {
			correlated = append(correlated, cte.table)
		}
	}
	return scope, correlated
}

// orderDefinitions returns the queries of clause so that each follows those that it refers to.
func (s *Scope) orderDefinitions(clause *pg_query.WithClause) (ordered []*pg_query.CommonTableExpr) {
	pending := mapSlice(clause.Ctes, (*pg_query.Node).GetCommonTableExpr)
	references := map[string]map[string][]*pg_query.RangeVar{}
	if len(pending) > maxRelationCount {
		s.raiseAt(clause.Location, pgerrcode.StatementTooComplex, "WITH clause has more than %d queries",
			maxRelationCount)
	}
	for _, definition := range pending {
		if _, isDuplicate := references[definition.Ctename]; isDuplicate {
			s.raiseAt(definition.Location, pgerrcode.DuplicateAlias, `WITH query name "%s" specified more than once`,
				definition.Ctename)
		}
		references[definition.Ctename] = nil
		if clause.Recursive {
			references[definition.Ctename] = listFreeRelationNames(definition.Ctequery)
		}
	}
	for len(pending) > 0 {
		s.checkCancellation()
		index := slices.IndexFunc(pending, func(candidate *pg_query.CommonTableExpr) bool {
			return !slices.ContainsFunc(pending, func(other *pg_query.CommonTableExpr) bool {
				return other != candidate && references[candidate.Ctename][other.Ctename] != nil
			})
		})
		if index < 0 {
			pgerror.Raise(pgerror.Unsupported("mutual recursion between WITH queries"))
		}
		ordered = append(ordered, pending[index])
		pending = slices.Delete(pending, index, index+1)
	}
	return ordered
}

func (t *commonTable) nameColumns(columns []column) []column {
	return renameColumns(t.definition.Ctename, columns, listNames(t.definition.Aliascolnames))
}

func (t *commonTable) bindQuery() *query {
	q := t.scope.bindTypedQuery(t.definition.Ctequery.GetSelectStmt())
	q.columns = t.nameColumns(q.columns)
	return q
}

func (t *commonTable) bindMutation() {
	_, mutation, output := t.scope.bindMutation(t.definition.Ctequery, false)
	t.table, t.rowCount = output, computedRowCount
	if output != nil {
		output.Name = t.definition.Ctename
	}
	t.columns = t.nameColumns(mapSlice(mutation.Columns, func(c exec.Column) column {
		template := newTemplate(types.Field{Name: c.Name, Type: c.Type})
		t.scope.setImplicitCollation(template.value, c.Collation)
		return template
	}))
}

func (t *commonTable) materialize(q *query) {
	c := t.scope.compiler
	columns, slots := c.allocateColumns(t.definition.Ctename, q.columns)
	planned := derivedSource{q, slots}.plan(c, request{})
	planned.node.Prepare(slots)
	t.dependencies, t.columns, t.rowCount = q.dependencies, columns, 1
	if !planned.isSingleRow {
		t.rowCount += planned.rowCount
	}
	t.table = &exec.CommonTable{Name: t.definition.Ctename, Plan: planned.node, Slots: slots, Local: c.allocateLocal()}
}

// bindRecursiveQuery binds "initial UNION [ALL] recursive" in s, which defines cte.
func (s *Scope) bindRecursiveQuery(cte *commonTable, statement *pg_query.SelectStmt) *query {
	name, location := cte.definition.Ctename, cte.definition.Location
	if statement.Op != pg_query.SetOperation_SETOP_UNION {
		s.raiseAt(location, pgerrcode.InvalidRecursion,
			`recursive query "%s" does not have the form non-recursive-term UNION [ALL] recursive-term`, name)
	}
	if statement.SortClause != nil || statement.LimitCount != nil || statement.LimitOffset != nil ||
		statement.LockingClause != nil {
		pgerror.Raise(pgerror.Unsupported("ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query"))
	}
	s.checkRecursiveReferences(statement, name)
	q, source := &query{}, &recursiveSource{isDistinct: !statement.All}
	cte.isRecursing = true
	q.dependencies = s.trackDependencies(func() {
		var scope *Scope
		scope, q.correlatedTables = s.bindWith(statement.WithClause, statement, false)
		source.initial = scope.bindTypedQuery(statement.Larg)
		var slots exec.SlotSet
		q.columns, slots = s.allocateColumns(name, cte.nameColumns(source.initial.columns))
		source.workingTable = &exec.CommonTable{Name: name, Slots: slots, Local: s.allocateLocal()}
		// The slot stands for the step: depending on it keeps readers of the working table from caching rows.
		cte.table = source.workingTable
		cte.columns = q.columns
		cte.rowCount = listRowCount
		cte.outerSlots = exec.SlotSet{s.allocateSlots(1)}
		source.recursive = scope.bindQuery(statement.Rarg)
	})
	cte.isRecursing = false
	for i, result := range s.unifyBranches("UNION", source.initial, source.recursive, source.isDistinct) {
		initialType := q.columns[i].value.Type()
		if !initialType.Is(result.value.Type()) || initialType.Modifier != result.value.Type().Modifier {
			s.raiseAt(location, pgerrcode.DatatypeMismatch,
				`recursive query "%s" column %d has type %s in non-recursive term but type %s overall`,
				name, i+1, initialType, result.value.Type())
		}
	}
	q.from = newGraph(source, source.workingTable.Slots, q.dependencies)
	return q
}

type recursiveSource struct {
	initial, recursive *query
	workingTable       *exec.CommonTable
	isDistinct         bool
}

func (r *recursiveSource) plan(c *compiler, requested request) path {
	planTerm := func(term *query) exec.Node { return derivedSource{term, r.workingTable.Slots}.plan(c, request{}).node }
	node := &exec.RecursiveUnion{
		Initial: planTerm(r.initial), Recursive: planTerm(r.recursive), WorkingTable: r.workingTable,
		IsDistinct: r.isDistinct,
	}
	return fixedSource{node, computedRowCount}.plan(c, requested)
}

func (s *Scope) findCommonTable(name *pg_query.RangeVar) *commonTable {
	for scope := s; scope != nil && name.Schemaname == ""; scope = scope.parent {
		if scope.commonTable != nil && scope.commonTable.definition.Ctename == name.Relname {
			return scope.commonTable
		}
	}
	return nil
}

func (s *Scope) bindCommonTableReference(cte *commonTable, name *pg_query.RangeVar, isNullable bool) fromItem {
	if cte.isRecursing {
		s.query.readsWorkingTable = true
	}
	if cte.isInlined {
		q := cte.bindQuery()
		if !q.hasSideEffects || len(q.outerSlots) > 0 {
			if q.hasSideEffects {
				s.volatileInlineDepths = append(s.volatileInlineDepths, cte.scope.depth)
			}
			bound := s.newSubqueryItem(q, name.Relname, name.Alias, isNullable)
			bound.items[0].lock = nil
			return bound
		}
		cte.materialize(q)
		// BETWEEN and IN may bind this reference again, and each copy must read the same table.
		cte.isInlined = false
	}
	if cte.table == nil {
		s.raiseAt(name.Location, pgerrcode.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`,
			name.Relname)
	}
	s.nesting.descend(cte.height)
	defer s.nesting.ascend(cte.height)
	s.references = append(s.references, cte.outerSlots...)
	s.liveReferences = append(s.liveReferences, cte.outerSlots...)
	scan := &exec.CommonTableScan{Table: cte.table, FirstSlot: s.statement.Layout.SlotCount}
	columns, slots := s.allocateColumns(name.Relname, cte.columns)
	return s.newItem(newGraph(fixedSource{scan, cte.rowCount}, slots, dependencies{outerSlots: cte.outerSlots}),
		name.Relname, name.Alias, columns)
}
