package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// insertion is a compiled INSERT.
type insertion struct {
	*writer
	// rows has an expression per column. With a source, its one element applies to each source row.
	rows   [][]exec.Expr
	source *rowSource
	// evaluationOrder, unless nil, lists all ordinals. It replaces the order of the table.
	evaluationOrder []int
	// defaults caches the compiled defaults by ordinal.
	defaults      []exec.Expr
	override      pg_query.OverridingKind
	randomIndexes uint64
	serialKeys    []serialKey
	// hasConstantRegion is set if the region of the first row depends on no other row.
	hasConstantRegion bool
	// conflict is nil without ON CONFLICT.
	conflict *conflictClause
	// triggers may be nil.
	triggers *triggerSet
	// router is nil unless the table is partitioned.
	router *router
	// RETURNING reads the row at firstSlot, and its system column xmax at xmaxSlot. With a router, tableoid follows that.
	firstSlot, xmaxSlot int
	// runLocal holds the insertRun.
	runLocal int
}

func newInsertion(w *writer, override pg_query.OverridingKind) *insertion {
	n := &insertion{writer: w, defaults: make([]exec.Expr, len(w.table.Columns)), override: override}
	if w.parentRegion != nil {
		ordinal := w.parentRegion.getRegionOrdinal()
		n.defaults[ordinal] = exec.NewConstant(w.table.Columns[ordinal].Type, types.Null)
	}
	return n
}

func compileInsert(scope *plan.Scope, statement *pg_query.InsertStmt) (*plan.Mutation, error) {
	w, err := resolveTarget(scope, statement.Relation, "INSERT")
	if err != nil {
		return nil, err
	}
	n := newInsertion(w, statement.Override)
	if err := n.compileRows(scope.NewSibling(), statement); err != nil {
		return nil, err
	}
	w.group.addInsertion(scope, n)
	alias := w.table.Name
	if statement.Relation.Alias != nil {
		alias = statement.Relation.Alias.Aliasname
	}
	n.firstSlot = scope.AddRow(w.table, alias)
	if statement.OnConflictClause != nil {
		if n.conflict, err = n.compileConflict(scope, w.table, alias, statement.OnConflictClause); err != nil {
			return nil, err
		}
	}
	if n.triggers, err = w.compileTriggers(scope, schema.Insert, nil); err != nil {
		return nil, err
	}
	sets := []*triggerSet{n.triggers}
	if n.conflict != nil {
		sets = append(sets, n.conflict.triggers)
	}
	n.findFreshKeys()
	n.xmaxSlot = scope.AddSystemColumn("xmax", types.XID)
	var operation exec.Mutation = n
	if w.table.PartitionKey != nil {
		scope.AddSystemColumn("tableoid", types.Oid)
		if operation, err = (routedInsertion{n}), n.compileRouting(scope, alias, statement.OnConflictClause); err != nil {
			return nil, err
		}
	}
	mutation := &plan.Mutation{Operation: addStatementTriggers(operation, sets...)}
	mutation.Columns, mutation.Returning, err = scope.CompileTargets(statement.ReturningList)
	requireSelectIfRead(scope, w.table, n.firstSlot, mutation.Returning)
	w.isRepeatable = w.rebuild == nil && !w.group.hasTriggers && n.canRunTwice(mutation.Returning)
	return mutation, err
}

// resolveInsertColumns returns the ordinals that rows of valueCount values fill.
func resolveInsertColumns(target *schema.Table, columns []*pg_query.Node, valueCount int) (ordinals []int, err error) {
	for _, column := range columns {
		ordinal, err := resolveColumn(target, column.GetResTarget())
		if err != nil {
			return nil, err
		}
		if first := slices.Index(ordinals, ordinal); first >= 0 &&
			(column.GetResTarget().Indirection == nil || columns[first].GetResTarget().Indirection == nil) {
			return nil, pgerror.New(pgerrcode.DuplicateColumn, `column "%s" specified more than once`,
				target.Columns[ordinal].Name)
		}
		ordinals = append(ordinals, ordinal)
	}
	for ordinal := range target.Columns {
		if len(columns) == 0 && len(ordinals) < valueCount && !target.Columns[ordinal].Hidden {
			ordinals = append(ordinals, ordinal)
		}
	}
	if valueCount > len(ordinals) {
		return nil, pgerror.New(pgerrcode.SyntaxError, "INSERT has more expressions than target columns")
	}
	if valueCount < len(ordinals) {
		return nil, pgerror.New(pgerrcode.SyntaxError, "INSERT has more target columns than expressions")
	}
	return ordinals, nil
}

func isPlainValues(query *pg_query.SelectStmt) bool {
	for _, list := range query.ValuesLists {
		if slices.ContainsFunc(list.GetList().Items, plan.IsStar) {
			return false
		}
	}
	hasLimit := query.LimitCount != nil || query.LimitOffset != nil
	hasClauses := hasLimit || query.WithClause != nil || len(query.SortClause) > 0 || len(query.LockingClause) > 0
	return len(query.ValuesLists) > 0 && !hasClauses
}

func (n *insertion) compileRows(scope *plan.Scope, statement *pg_query.InsertStmt) error {
	query := statement.SelectStmt.GetSelectStmt()
	if query == nil {
		return n.addRow(scope, nil, nil)
	}
	if !isPlainValues(query) {
		return n.compileQuery(scope, statement.Cols, query)
	}
	return n.compileValueLists(scope, statement.Cols, query.ValuesLists)
}

func (n *insertion) compileValueLists(scope *plan.Scope, columns, lists []*pg_query.Node) error {
	ordinals, err := resolveInsertColumns(n.table, columns, len(lists[0].GetList().Items))
	if err != nil {
		return err
	} else if len(ordinals) > 0 {
		scope.ReportInsertColumns(lists[0].GetList().Items[0], n.table, ordinals)
	}
	for _, list := range lists {
		items := list.GetList().Items
		if len(items) != len(ordinals) {
			return pgerror.New(pgerrcode.SyntaxError, "VALUES lists must all be the same length")
		}
		values := make([]exec.Expr, len(items))
		for i, item := range items {
			if item.GetSetToDefault() != nil && listIndirection(columns, i) == nil {
				continue
			}
			err := n.compileValue(scope, columns, ordinals, values, i, func(t types.Type) (exec.Expr, error) {
				return scope.CompileAssignment(item, t, n.table.Columns[ordinals[i]].Name)
			})
			if err != nil {
				return err
			}
		}
		if err := n.addRow(scope, ordinals, values); err != nil {
			return err
		}
	}
	if len(n.rows) > 1 { // PostgreSQL evaluates a single row in the order of the table.
		n.keepSourceOrder(ordinals)
	}
	return nil
}

// listIndirection returns the subscripts and field names of the target at index. targets may be empty.
func listIndirection(targets []*pg_query.Node, index int) []*pg_query.Node {
	if len(targets) == 0 {
		return nil
	}
	return targets[index].GetResTarget().Indirection
}

// compileValue sets values[index]. If its target is a part of a column, that absorbs the earlier value of the column.
func (n *insertion) compileValue(
	scope *plan.Scope, targets []*pg_query.Node, ordinals []int, values []exec.Expr, index int,
	compileSource func(types.Type) (exec.Expr, error),
) (err error) {
	column := &n.table.Columns[ordinals[index]]
	if listIndirection(targets, index) == nil {
		values[index], err = compileSource(column.Type)
		return err
	}
	var oldValue exec.Expr = exec.NewConstant(column.Type, types.Null)
	for earlier := range index {
		if ordinals[earlier] == ordinals[index] && values[earlier] != nil {
			oldValue, values[earlier] = plan.DeferDomainCheck(values[earlier]), nil
		}
	}
	values[index], err = scope.CompilePartAssignment(oldValue, listIndirection(targets, index), column.Name, compileSource)
	return err
}

// keepSourceOrder evaluates the values at ordinals in that order, and before the other columns, if one is volatile.
func (n *insertion) keepSourceOrder(ordinals []int) {
	isVolatile := func(row []exec.Expr) bool {
		return slices.ContainsFunc(ordinals, func(ordinal int) bool { return exec.IsVolatile(row[ordinal]) })
	}
	if !slices.ContainsFunc(n.rows, isVolatile) {
		return
	}
	n.evaluationOrder = slices.Clone(ordinals)
	for ordinal := range n.table.Columns {
		if !slices.Contains(ordinals, ordinal) {
			n.evaluationOrder = append(n.evaluationOrder, ordinal)
		}
	}
}

func (n *insertion) compileQuery(scope *plan.Scope, columns []*pg_query.Node, statement *pg_query.SelectStmt) error {
	query, err := scope.CompileQuery(statement)
	if err != nil {
		return err
	}
	ordinals, err := resolveInsertColumns(n.table, columns, len(query.Outputs))
	if err != nil {
		return err
	}
	scope.ReportInsertColumns(statement, n.table, ordinals)
	values := make([]exec.Expr, len(ordinals))
	for i, ordinal := range ordinals {
		err := n.compileValue(scope, columns, ordinals, values, i, func(t types.Type) (exec.Expr, error) {
			return scope.CoerceAssignment(query.Outputs[i], t, n.table.Columns[ordinal].Name)
		})
		if err != nil {
			return err
		}
	}
	n.source = new(newRowSource(scope, query.Node))
	if err := n.addRow(scope, ordinals, values); err != nil {
		return err
	}
	n.keepSourceOrder(ordinals)
	return nil
}

// addRow adds a row with values at ordinals. Other columns, and nil values, take their defaults.
func (n *insertion) addRow(scope *plan.Scope, ordinals []int, values []exec.Expr) (err error) {
	row := make([]exec.Expr, len(n.table.Columns))
	for i, ordinal := range ordinals {
		column := &n.table.Columns[ordinal]
		if values[i] == nil || column.Identity != 0 && n.override == pg_query.OverridingKind_OVERRIDING_USER_VALUE {
			continue
		}
		if column.Generated != "" ||
			column.Identity == schema.IdentityAlways && n.override != pg_query.OverridingKind_OVERRIDING_SYSTEM_VALUE {
			return newGeneratedAlwaysError(`cannot insert a non-DEFAULT value into column "%s"`, column)
		}
		row[ordinal] = values[i]
	}
	for ordinal := range row {
		if row[ordinal] != nil {
			continue
		}
		if n.defaults[ordinal] == nil {
			if n.defaults[ordinal], err = compileDefault(scope, &n.table.Columns[ordinal]); err != nil {
				return err
			}
		}
		row[ordinal] = n.defaults[ordinal]
	}
	if scope.IsDeniedByRowSecurity(n.table) {
		row[0] = scope.NewDeniedValue(n.table, n.table.Columns[0].Type)
	}
	n.rows = append(n.rows, row)
	return nil
}

func newGeneratedAlwaysError(format string, column *schema.Column) error {
	err := pgerror.New(pgerrcode.GeneratedAlways, format, column.Name)
	err.Detail = `Column "` + column.Name + `" is an identity column defined as GENERATED ALWAYS.`
	if column.Generated != "" {
		err.Detail = `Column "` + column.Name + `" is a generated column.`
	}
	return err
}

// findFreshKeys finds the indexes whose keys hold a fresh random UUID or a draw of a sequence in every row.
// Such a key is in no other region, so inserting it stays a local transaction.
func (n *insertion) findFreshKeys() {
	n.findSerialKeys()
	isRandomColumn := func(column schema.IndexColumn) bool {
		ordinal := n.table.GetOrdinal(column.Column)
		return ordinal >= 0 && (ordinal == n.rowIDOrdinal || !slices.ContainsFunc(n.rows, func(row []exec.Expr) bool {
			return !isRandomKey(row[ordinal])
		}))
	}
	for _, index := range n.indexes {
		if slices.ContainsFunc(index.Columns, isRandomColumn) {
			n.randomIndexes |= index.bit
			n.reservesKeys = n.reservesKeys || index.isCheckedEverywhere() && !index.Hidden
		}
	}
}

// Describe implements exec.Mutation.
func (n *insertion) Describe() exec.Description {
	description := exec.Description{Title: "Insert on " + n.table.Name, Expressions: slices.Concat(n.rows...)}
	if n.source != nil {
		description.Inputs = []exec.Node{n.source.node}
	}
	if n.conflict != nil {
		description.Details = n.conflict.describe()
		description.Expressions = append(append(description.Expressions, n.conflict.condition),
			listValues(n.conflict.assignments)...)
	}
	(&checkDescriber{description: &description}).describeInsert(n)
	return description
}
