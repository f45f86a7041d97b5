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
	// record holds the row of the latest SET (a, b) = (SELECT ...).
	record *exec.Temporary
}

// compileAssignments compiles a SET list for the row at firstSlot, and the referential actions that it may cause.
func (w *writer) compileAssignments(scope *plan.Scope, firstSlot int, targets []*pg_query.Node) (assignments []assignment, err error) {
	list := setList{scope: scope}
	var ordinals []int
	for _, node := range targets {
		target := node.GetResTarget()
		ordinal, err := resolveColumn(w.table, target)
		if err != nil {
			return nil, err
		}
		if slices.Contains(ordinals, ordinal) {
			return nil, pgerror.New(pgerrcode.SyntaxError, `multiple assignments to same column "%s"`, target.Name)
		}
		list.oldValue = exec.NewColumnRef(w.table.Columns[ordinal].Type, firstSlot+ordinal)
		value, err := list.compileValue(target, &w.table.Columns[ordinal])
		if err != nil {
			return nil, err
		}
		ordinals, assignments = append(ordinals, ordinal), append(assignments, assignment{ordinal, value})
	}
	return assignments, w.addReferences(scope, false, ordinals)
}

func (l *setList) compileValue(target *pg_query.ResTarget, column *schema.Column) (exec.Expr, error) {
	node, multiple := target.Val, target.Val.GetMultiAssignRef()
	if row := multiple.GetSource().GetRowExpr(); row != nil {
		if len(row.Args) != int(multiple.Ncolumns) {
			return nil, newColumnCountError()
		}
		node, multiple = row.Args[multiple.Colno-1], nil
	}
	switch {
	case node.GetSetToDefault() != nil && len(target.Indirection) == 0:
		return compileDefault(l.scope, column)
	case column.Generated != "" || column.Identity == schema.IdentityAlways:
		return nil, newGeneratedAlwaysError(`column "%s" can only be updated to DEFAULT`, column)
	case len(target.Indirection) > 0:
		return l.compileElement(target.Indirection, node, column)
	case multiple != nil:
		return l.compileSubqueryField(multiple, column)
	}
	return l.scope.CompileAssignment(node, column.Type, column.Name)
}

// compileElement compiles SET column[subscripts] = node.
func (l *setList) compileElement(subscripts []*pg_query.Node, node *pg_query.Node, column *schema.Column) (exec.Expr, error) {
	isSliceOrField := func(n *pg_query.Node) bool { return n.GetAIndices() == nil || n.GetAIndices().IsSlice }
	if !column.Type.IsArray() || slices.ContainsFunc(subscripts, isSliceOrField) {
		return nil, pgerror.Unsupported(`assignment to a part of column "%s" other than an array element`, column.Name)
	}
	element, err := l.scope.CompileAssignment(node, column.Type.Element(), column.Name)
	if err != nil {
		return nil, err
	}
	arguments := []exec.Expr{l.oldValue, element}
	for _, subscript := range subscripts {
		value, err := l.scope.CompileAssignment(subscript.GetAIndices().Uidx, types.Int4, column.Name)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, value)
	}
	return &exec.Call{Operation: exec.NewOperation(column.Type, arguments...), Function: setElement}, nil
}

var setElement = &builtin.Function{Name: "set_element", CalledOnNull: true,
	Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
		return builtin.SetElement(arguments[0], arguments[2:], arguments[1])
	}}

func newColumnCountError() error {
	return pgerror.New(pgerrcode.SyntaxError, "number of columns does not match number of values")
}

// compileSubqueryField runs the subquery for the first column, and keeps its row for the others.
func (l *setList) compileSubqueryField(multiple *pg_query.MultiAssignRef, column *schema.Column) (exec.Expr, error) {
	if multiple.Colno > 1 {
		l.record = &exec.Temporary{Operation: exec.NewOperation(l.record.Type()), Slot: l.record.Slot}
	} else if err := l.compileSubquery(multiple); err != nil {
		return nil, err
	}
	field := l.record.Type().Record.Fields[multiple.Colno-1]
	selectField := &builtin.Function{Name: field.Name, Volatility: builtin.Volatile,
		Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
			return arguments[0].Record().Values[multiple.Colno-1], nil
		}}
	return l.scope.CoerceAssignment(&exec.Call{Operation: exec.NewOperation(field.Type, l.record), Function: selectField}, column.Type, column.Name)
}

func (l *setList) compileSubquery(multiple *pg_query.MultiAssignRef) error {
	link := multiple.Source.GetSubLink()
	if link.GetSubLinkType() != pg_query.SubLinkType_EXPR_SUBLINK {
		return pgerror.New(pgerrcode.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	wrapper, err := parse.ParseExpression("(SELECT ROW(source.*) FROM (SELECT) source)")
	if err != nil {
		return err
	}
	wrapper.GetSubLink().Subselect.GetSelectStmt().FromClause[0].GetRangeSubselect().Subquery = link.Subselect
	row, err := l.scope.CompileExpression(wrapper)
	if err != nil {
		return err
	}
	if record := row.Type().Record; record == nil || len(record.Fields) != int(multiple.Ncolumns) {
		return newColumnCountError()
	}
	l.record = &exec.Temporary{Operation: exec.NewOperation(row.Type(), row), Slot: l.scope.AllocateSlots(1)}
	return nil
}
