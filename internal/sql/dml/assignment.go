package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// setList compiles the items of a SET clause.
type setList struct {
	scope *plan.Scope
	// oldValue reads the column of the current item.
	oldValue exec.Expr
	// record holds the row of the latest SET (a, b) = (SELECT ...) or ROW(alias.*).
	record *exec.Temporary
	// firstColumn is the Colno of the item that evaluates record, or 0 if record is one of correlatedRecords.
	firstColumn int32
	// correlatedRecords are evaluated before all assignments.
	correlatedRecords []exec.Expr
	// remaining has the items of the clause from the current one on.
	remaining []*pg_query.Node
	table     *schema.Table
}

// compileAssignments compiles a SET list for the row at firstSlot, and the referential actions that it may cause.
// It returns the assignments in PostgreSQL's order of evaluation: correlated subqueries for several columns, then
// the order of the table's columns. named is the table in the statement, whose defaults apply: that of w, or an ancestor.
func (w *writer) compileAssignments(
	scope *plan.Scope, named *schema.Table, firstSlot int, targets []*pg_query.Node,
) (assignments []assignment, err error) {
	list := setList{scope: scope, table: w.table}
	var ordinals []int
	lastIndexes := map[int]int{} // The latest assignment to each column.
	for i, node := range targets {
		target := node.GetResTarget()
		list.remaining = targets[i:]
		ordinal, err := resolveColumn(w.table, target)
		if err != nil {
			return nil, err
		}
		list.oldValue = exec.NewColumnRef(w.table.Columns[ordinal].Type, firstSlot+ordinal)
		if index, isRepeated := lastIndexes[ordinal]; isRepeated {
			if len(target.Indirection) == 0 || len(targets[index].GetResTarget().Indirection) == 0 {
				return nil, pgerror.New(pgerrcode.SyntaxError, `multiple assignments to same column "%s"`, target.Name)
			}
			list.continueFrom(&assignments[index])
		}
		lastIndexes[ordinal] = len(assignments)
		value, err := list.compileValue(target, &named.Columns[named.FindColumn(target.Name)])
		if err != nil {
			return nil, err
		}
		ordinals, assignments = append(ordinals, ordinal), append(assignments, assignment{ordinal, value})
	}
	slices.SortStableFunc(assignments, func(a, b assignment) int { return a.ordinal - b.ordinal })
	if len(list.correlatedRecords) > 0 {
		first := assignments[0].value
		assignments[0].value = &exec.Call{
			Operation: exec.NewOperation(first.Type(), append(list.correlatedRecords, first)...), Function: selectLast,
		}
	}
	return assignments, w.addReferences(scope, false, ordinals)
}

// continueFrom makes the result of an earlier assignment to the same column the old value.
func (l *setList) continueFrom(previous *assignment) {
	t, slot := previous.value.Type(), l.scope.AllocateSlots(1)
	previous.value = &exec.Temporary{Operation: exec.NewOperation(t, plan.DeferDomainCheck(previous.value)), Slot: slot}
	l.oldValue = &exec.Temporary{Operation: exec.NewOperation(t), Slot: slot}
}

func (l *setList) compileValue(target *pg_query.ResTarget, column *schema.Column) (exec.Expr, error) {
	node, multiple := target.Val, target.Val.GetMultiAssignRef()
	if row := multiple.GetSource().GetRowExpr(); row != nil && !slices.ContainsFunc(row.Args, plan.IsStar) {
		if len(row.Args) != int(multiple.Ncolumns) {
			return nil, newColumnCountError()
		}
		node = row.Args[multiple.Colno-1]
	}
	switch {
	case node.GetSetToDefault() != nil && len(target.Indirection) == 0:
		return compileDefault(l.scope, column)
	case column.Generated != "" || column.Identity == schema.IdentityAlways:
		return nil, newGeneratedAlwaysError(`column "%s" can only be updated to DEFAULT`, column)
	case len(target.Indirection) > 0:
		return l.scope.CompilePartAssignment(l.oldValue, target.Indirection, column.Name,
			func(t types.Type) (exec.Expr, error) { return l.compileSource(node, t, column.Name) })
	}
	return l.compileSource(node, column.Type, column.Name)
}

// compileSource compiles the right side of one assignment as a value of type t.
func (l *setList) compileSource(node *pg_query.Node, t types.Type, columnName string) (exec.Expr, error) {
	multiple := node.GetMultiAssignRef()
	if multiple == nil {
		return l.scope.CompileAssignment(node, t, columnName)
	}
	field, err := l.compileRecordField(multiple)
	if err != nil {
		return nil, err
	}
	return l.scope.CoerceAssignment(field, t, columnName)
}

var selectLast = &builtin.Function{Name: "select_last", CalledOnNull: true, Volatility: builtin.Volatile,
	Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
		return arguments[len(arguments)-1], nil
	}}

func newColumnCountError() error {
	return pgerror.New(pgerrcode.SyntaxError, "number of columns does not match number of values")
}

// compileRecordField evaluates the source for l.firstColumn, and keeps its row for the others.
func (l *setList) compileRecordField(multiple *pg_query.MultiAssignRef) (exec.Expr, error) {
	if multiple.Colno == 1 {
		if err := l.compileRecord(multiple); err != nil {
			return nil, err
		}
		l.chooseFirstColumn(multiple)
	}
	record := l.record
	if multiple.Colno != l.firstColumn {
		record = &exec.Temporary{Operation: exec.NewOperation(record.Type()), Slot: record.Slot}
	}
	field := l.record.Type().Record.Fields[multiple.Colno-1]
	selectField := &builtin.Function{Name: field.Name, Volatility: builtin.Volatile,
		Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
			return arguments[0].Record().Values[multiple.Colno-1], nil
		}}
	return &exec.Call{Operation: exec.NewOperation(field.Type, record), Function: selectField}, nil
}

// chooseFirstColumn decides when the new l.record is evaluated.
func (l *setList) chooseFirstColumn(multiple *pg_query.MultiAssignRef) {
	if multiple.Source.GetSubLink() != nil && len(exec.CollectSlots(l.record)) > 0 {
		l.firstColumn, l.correlatedRecords = 0, append(l.correlatedRecords, l.record)
		return
	}
	ordinals := make([]int, multiple.Ncolumns)
	for i := range ordinals {
		ordinals[i], _ = resolveColumn(l.table, l.remaining[i].GetResTarget()) // compileAssignments reports the error.
	}
	l.firstColumn = int32(slices.Index(ordinals, slices.Min(ordinals)) + 1)
}

// convertToRecord returns an expression whose value is the row of a ROW constructor or subquery.
func convertToRecord(source *pg_query.Node) (*pg_query.Node, error) {
	if source.GetRowExpr() != nil {
		return source, nil
	}
	link := source.GetSubLink()
	if link.GetSubLinkType() != pg_query.SubLinkType_EXPR_SUBLINK {
		return nil, pgerror.New(pgerrcode.FeatureNotSupported,
			"source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	wrapper, err := parse.ParseExpression("(SELECT ROW(source.*) FROM (SELECT) source)")
	if err != nil {
		return nil, err
	}
	wrapper.GetSubLink().Subselect.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery = link.Subselect
	return wrapper, nil
}

func (l *setList) compileRecord(multiple *pg_query.MultiAssignRef) error {
	source, err := convertToRecord(multiple.Source)
	if err != nil {
		return err
	}
	row, err := l.scope.CompileExpression(source)
	if err != nil {
		return err
	}
	if record := row.Type().Record; record == nil || len(record.Fields) != int(multiple.Ncolumns) {
		return newColumnCountError()
	}
	l.record = &exec.Temporary{Operation: exec.NewOperation(row.Type(), row), Slot: l.scope.AllocateSlots(1)}
	return nil
}
