package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// query is a bound SELECT. Its fields are in the order of evaluation. Once it is bound, the keys
// of grouping, windows, DISTINCT and ORDER BY are all *exec.ColumnRef.
type query struct {
	dependencies
	// ignoresOuterRow is set if constant folding removes every reference to outerSlots.
	ignoresOuterRow bool
	// firstSlot is the lowest slot that the query allocated.
	firstSlot int
	// correlatedTables are the materialized WITH queries that depend on an outer row.
	correlatedTables []*exec.CommonTable
	from             *joinGraph
	items            []*rangeItem
	// readsWorkingTable is set if FROM has the reference of a recursive query to itself.
	readsWorkingTable bool
	// hasMergedQuery is set if some columns of FROM may stand for the expressions of a subquery.
	hasMergedQuery bool

	isGrouped   bool
	groupInputs []exec.Assignment
	groupKeys   []exec.Expr
	aggregates  []*exec.AggregateCall
	having      exec.Expr
	// groupingSets hold slots of the input. With several of them, expansion is set, without its Input.
	groupingSets         []exec.SlotSet
	expansion            *exec.GroupingSets
	groupingElementCount int
	// groupedOutputs maps the slot of each group key to the index of the output column that it names, or -1.
	groupedOutputs map[int]int
	// hasGroupingSetSyntax keeps each column of a subquery in FROM distinct from equal expressions.
	hasGroupingSetSyntax bool

	namedWindows map[string]*pg_query.WindowDef
	// usedWindows holds the names that an OVER clause refers to.
	usedWindows  []string
	windowInputs []exec.Assignment
	windows      []*window
	// setCalls holds the set-returning calls of the select list, innermost first.
	setCalls [][]*exec.SetCall

	keyProjections []exec.Assignment
	distinctKeys   []exec.Expr
	isDistinctOn   bool
	ordering       []sortKey
	limit, offset  exec.Expr
	withTies       bool
	goalSlot       int
	// offsetProjections computes the volatile output columns of a query with OFFSET.
	offsetProjections []exec.Assignment
	// outputProjections computes the output columns that are worth computing in batches.
	outputProjections []exec.Assignment
	columns           []column
}

// dependencies is how a part of a statement depends on its surroundings.
type dependencies struct {
	// outerSlots are the slots that it reads and does not produce.
	outerSlots exec.SlotSet
	// hasSideEffects is set if it has volatile calls or locks, so that it must run exactly as written.
	hasSideEffects bool
}

// trackDependencies returns the dependencies of all that bind binds.
func (c *compiler) trackDependencies(bind func()) dependencies {
	firstSlot, firstReference, sideEffectCount := c.statement.Layout.SlotCount, len(c.references), c.sideEffectCount
	bind()
	outerSlots := exec.SlotSet{}.Union(filterSlice(c.references[firstReference:], func(slot int) bool {
		return slot < firstSlot
	}))
	c.references = append(c.references[:firstReference], outerSlots...)
	return dependencies{outerSlots, c.sideEffectCount > sideEffectCount}
}

func (q *query) listOutputs() []exec.Expr { return listValues(q.columns) }

func (c *compiler) describeColumns(q *query) []exec.Column {
	return mapSlice(q.columns, func(output column) exec.Column {
		return exec.Column{
			Name: output.name, Type: output.value.Type(), Collation: c.getCollation(output.value).name,
			TableOID: output.tableOID, Number: output.number,
		}
	})
}

// bindTypedQuery is bindQuery with untyped output columns resolved to text.
func (s *Scope) bindTypedQuery(statement *pg_query.SelectStmt) *query {
	q := s.bindQuery(statement)
	for _, output := range s.resolveUnknowns(q.columns) {
		// Outside q the collation conflicts with no other.
		s.setImplicitCollation(output.value, s.getCollation(output.value).name)
	}
	return q
}

// bindQuery binds statement as a query within s.
func (s *Scope) bindQuery(statement *pg_query.SelectStmt) *query {
	if statement.IntoClause != nil {
		pgerror.Raise(pgerror.Unsupported("SELECT INTO within another statement"))
	}
	s.checkCancellation()
	s.nesting.descend(1)
	defer s.nesting.ascend(1)
	q := &query{
		firstSlot: s.statement.Layout.SlotCount, from: &joinGraph{},
		hasGroupingSetSyntax: slices.ContainsFunc(statement.GroupClause, isGroupingSet),
	}
	firstReference := len(s.liveReferences)
	q.dependencies = s.trackDependencies(func() {
		scope, correlatedTables := s.bindWith(statement.WithClause, statement, s.parent == nil && s.viewDepth == 0)
		scope = scope.newChild()
		scope.query, q.correlatedTables = q, correlatedTables
		switch {
		case statement.Larg != nil:
			scope.bindSetOperation(statement)
		case statement.ValuesLists != nil:
			scope.bindValues(statement.ValuesLists)
		default:
			scope.bindFrom(statement.FromClause, q.from)
			scope.bindWindowClause(statement.WindowClause)
			q.columns = scope.inClause("SELECT", allCalls).bindTargets(statement.TargetList)
			scope.bindWhere(statement.WhereClause, q.from)
		}
		q.items = scope.items
		// Grouping and sorting replace outputs with references to new slots.
		collations := mapSlice(q.listOutputs(), s.getCollation)
		scope.bindTrailingClauses(statement)
		for i, derived := range collations {
			s.setCollation(q.columns[i].value, derived)
		}
	})
	outerReferences := filterSlice(s.liveReferences[firstReference:], q.outerSlots.Contains)
	s.liveReferences = append(s.liveReferences[:firstReference], exec.SlotSet{}.Union(outerReferences)...)
	q.ignoresOuterRow = len(outerReferences) == 0
	return q
}

func (s *Scope) bindTargets(targets []*pg_query.Node) (columns []column) {
	for _, node := range targets {
		target := node.GetResTarget()
		if expanded, ok := s.expandStar(target.Val); ok {
			columns = append(columns, expanded...)
		} else if reference := target.Val.GetColumnRef(); reference != nil {
			resolved := s.resolveColumn(reference)
			resolved.name, resolved.wholeRow = getTargetName(target), nil
			columns = append(columns, resolved)
		} else {
			columns = append(columns, column{name: getTargetName(target), value: s.bindExpression(target.Val)})
		}
		checkColumnCount(len(columns))
	}
	return columns
}

func checkColumnCount(count int) {
	if count > maxColumnCount {
		pgerror.Raise(pgerror.New(pgerrcode.TooManyColumns, "target lists can have at most %d entries", maxColumnCount))
	}
}

// bindTrailingClauses binds everything that is evaluated after WHERE, apart from the select list.
func (s *Scope) bindTrailingClauses(statement *pg_query.SelectStmt) {
	q := s.query
	checkColumnCount(max(len(statement.SortClause), len(statement.GroupClause), len(statement.DistinctClause)))
	if statement.HavingClause != nil {
		q.having = s.inClause("HAVING", aggregateCalls).bindCondition(statement.HavingClause, "HAVING")
	}
	s.separateDuplicateKeys(statement)
	s.bindOrdering(statement)
	s.bindDistinct(statement.DistinctClause)
	s.checkUnusedWindows(statement.WindowClause)
	s.bindGrouping(statement.GroupClause, statement.GroupDistinct)
	q.foldResultNulls()
	s.finishWindows()
	s.projectKeys()
	q.offset, q.limit = s.bindRowCount(statement.LimitOffset, "OFFSET"), s.bindRowCount(statement.LimitCount, "LIMIT")
	q.goalSlot = s.allocateSlots(1)
	q.withTies = statement.LimitOption == pg_query.LimitOption_LIMIT_OPTION_WITH_TIES
	for _, node := range statement.LockingClause {
		s.bindLockingClause(node.GetLockingClause())
	}
	for i, output := range q.columns {
		if q.offset != nil && exec.IsVolatile(output.value) { // As in PostgreSQL, the skipped rows are computed too.
			slot := s.allocateSlots(1)
			q.offsetProjections = append(q.offsetProjections, exec.Assignment{Slot: slot, Value: output.value})
			q.columns[i].value = newNamedRef(output.value.Type(), slot, exec.Format(output.value))
		} else if shouldBatch(output.value) {
			q.columns[i].value = s.project(&q.outputProjections, output.value)
		}
	}
}

// bindWithoutColumns binds an expression that is evaluated before the query has a row.
func (s *Scope) bindWithoutColumns(node *pg_query.Node, clause string) exec.Expr {
	value := s.inClause(clause, 0).bindExpression(node)
	if exec.CollectSlots(value).Overlaps(s.query.from.listSlots()) {
		s.raiseAt(noLocation, pgerrcode.InvalidColumnReference, "argument of %s must not contain variables", clause)
	}
	return value
}

func (s *Scope) bindRowCount(node *pg_query.Node, clause string) exec.Expr {
	if node == nil {
		return nil
	}
	return s.coerceClause(s.bindWithoutColumns(node, clause), types.Int8, clause)
}

// bindLockingClause treats every lock strength as FOR UPDATE.
func (s *Scope) bindLockingClause(clause *pg_query.LockingClause) {
	s.sideEffectCount++
	policy := kv.LockWait
	switch clause.WaitPolicy {
	case pg_query.LockWaitPolicy_LockWaitError:
		policy = kv.LockNoWait
	case pg_query.LockWaitPolicy_LockWaitSkip:
		policy = kv.LockSkipLocked
	}
	items := s.items
	if clause.LockedRels != nil {
		items = mapSlice(clause.LockedRels, func(node *pg_query.Node) *rangeItem {
			return s.resolveLockedItem(node.GetRangeVar())
		})
	}
	s.query.lockItems(items, policy)
}

func (s *Scope) resolveLockedItem(name *pg_query.RangeVar) *rangeItem {
	index := slices.IndexFunc(s.items, func(item *rangeItem) bool { return item.alias == name.Relname })
	switch {
	case name.Schemaname != "":
		s.raiseAt(name.Location, pgerrcode.SyntaxError, "FOR UPDATE must specify unqualified relation names")
	case index < 0:
		s.raiseAt(name.Location, pgerrcode.UndefinedTable,
			`relation "%s" in FOR UPDATE clause not found in FROM clause`, name.Relname)
	case s.items[index].lock == nil:
		s.checkAt(name.Location, pgerror.Unsupported("FOR UPDATE on a join, function, system catalog or WITH query"))
	}
	s.reportRelationUse(name.Location, s.items[index])
	return s.items[index]
}

func (q *query) lockItems(items []*rangeItem, policy kv.LockPolicy) {
	if q.isGrouped || q.windows != nil || q.setCalls != nil || q.distinctKeys != nil {
		pgerror.Raise(
			pgerror.Unsupported("FOR UPDATE with DISTINCT, grouping, window functions or set-returning functions"))
	}
	q.hasSideEffects = true
	for _, item := range items {
		if item.lock != nil {
			item.lock(policy)
		}
	}
}
