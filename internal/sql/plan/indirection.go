package plan

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// bindArray binds ARRAY[...]. elementType is that of an enclosing cast, or zero.
func (s *Scope) bindArray(array *pg_query.A_ArrayExpr, elementType types.Type) exec.Expr {
	elements := mapSlice(array.Elements, func(node *pg_query.Node) exec.Expr {
		if nested := node.GetAArrayExpr(); nested != nil {
			return s.bindArray(nested, elementType)
		}
		return s.bindExpression(node)
	})
	if elementType.OID == 0 {
		if len(elements) == 0 {
			s.raiseAt(array.Location, pgerrcode.IndeterminateDatatype, "cannot determine type of empty array")
		}
		common := s.unifyTypes("ARRAY", elements)
		if common.IsDomain() && common.IsArray() {
			pgerror.Raise(errArrayOfArrayDomain)
		}
		return s.newArray(common, elements)
	}
	if slices.ContainsFunc(elements, func(element exec.Expr) bool { return element.Type().IsArray() }) {
		elementType = pgerror.Must(types.ArrayOf(elementType))
	}
	return s.newArray(elementType, mapSlice(elements, func(element exec.Expr) exec.Expr {
		return s.coerce(element, elementType, builtin.Explicit)
	}))
}

func (c *compiler) newArray(elementType types.Type, elements []exec.Expr) exec.Expr {
	areArrays := elementType.IsArray()
	return c.newCall(
		&builtin.Function{Name: "ARRAY", Result: pgerror.Must(types.ArrayOf(elementType)), CalledOnNull: true,
			Eval: func(_ *builtin.Context, values []types.Value) (types.Value, error) {
				return builtin.BuildArray(slices.Clone(values), areArrays)
			}}, elements...)
}

// bindIndirectionBase binds the operand of a field selection, which sees the column aliases of a whole row.
func (s *Scope) bindIndirectionBase(base *pg_query.Node) exec.Expr {
	if base.GetColumnRef() == nil {
		return s.bindExpression(base)
	}
	resolved := s.resolveColumn(base.GetColumnRef())
	if resolved.wholeRow == nil {
		return resolved.value
	}
	return s.newRecord(resolved.wholeRow.columns)
}

// bindIndirection binds a sequence of subscripts and field selections.
func (s *Scope) bindIndirection(base *pg_query.Node, steps []*pg_query.Node) exec.Expr {
	value := s.bindIndirectionBase(base)
	for len(steps) > 0 {
		if subscripts, rest := cutSubscripts(steps); subscripts != nil {
			value, steps = s.bindSubscripts(value, subscripts), rest
			continue
		}
		if steps[0].GetAStar() != nil {
			pgerror.Raise(pgerror.Unsupported(`row expansion via "*" in this position`))
		}
		value, steps = s.bindFieldSelection(value, steps[0].GetString_()), steps[1:]
	}
	return value
}

// cutSubscripts returns the subscripts with which steps starts.
func cutSubscripts(steps []*pg_query.Node) (subscripts []*pg_query.A_Indices, rest []*pg_query.Node) {
	for len(steps) > 0 && steps[0].GetAIndices() != nil {
		subscripts, steps = append(subscripts, steps[0].GetAIndices()), steps[1:]
	}
	return subscripts, steps
}

func newElementFunction(arrayType types.Type) *builtin.Function {
	return newPrimitive("element", arrayType.Element(), func(values []types.Value) types.Value {
		return builtin.GetElement(values[0], values[1:])
	})
}

func (s *Scope) bindSubscripts(array exec.Expr, subscripts []*pg_query.A_Indices) exec.Expr {
	if array.Type().Is(types.JSONB) {
		return s.bindJSONSubscripts(array, subscripts)
	}
	if array.Type().Is(types.Hstore) {
		pgerror.Raise(pgerror.Unsupported("a subscript of an hstore"))
	}
	if array.Type().Is(types.Name) && len(subscripts) == 1 && !subscripts[0].IsSlice {
		function := pgerror.Must(builtin.ResolveFunction("name_subscript", []types.Type{types.Name, types.Int4}))
		return s.newCall(function, s.coerceArguments(function, array, s.bindExpression(subscripts[0].Uidx))...)
	}
	if !array.Type().IsArray() {
		s.raiseAt(noLocation, pgerrcode.DatatypeMismatch,
			"cannot subscript type %s because it does not support subscripting", array.Type())
	}
	arguments := []exec.Expr{array}
	// addBound returns the bound's index in arguments, or 0 if it is omitted.
	addBound := func(node *pg_query.Node) int {
		if node == nil {
			return 0
		}
		arguments = append(arguments, s.coerceClause(s.bindExpression(node), types.Int4, "an array subscript"))
		return len(arguments) - 1
	}
	isSlice := slices.ContainsFunc(subscripts, (*pg_query.A_Indices).GetIsSlice)
	var lower, upper []int
	for _, subscript := range subscripts {
		lowerBound := subscript.Lidx
		if isSlice && !subscript.IsSlice {
			lowerBound = pg_query.MakeAConstIntNode(1, noLocation)
		}
		lower, upper = append(lower, addBound(lowerBound)), append(upper, addBound(subscript.Uidx))
	}
	function := newElementFunction(array.Type())
	if isSlice {
		function = newSliceFunction(pgerror.Must(types.ArrayOf(array.Type().Element())), lower, upper)
	}
	function.CalledOnNull = false
	return s.newCall(function, arguments...)
}

func newSliceFunction(result types.Type, lower, upper []int) *builtin.Function {
	return newPrimitive(fmt.Sprint("slice", lower, upper), result, func(values []types.Value) types.Value {
		getBound := func(index int) types.Value {
			if index == 0 {
				return types.Null
			}
			return values[index]
		}
		return builtin.GetSlice(values[0], mapSlice(lower, getBound), mapSlice(upper, getBound))
	})
}

func (s *Scope) bindJSONSubscripts(document exec.Expr, subscripts []*pg_query.A_Indices) exec.Expr {
	path := mapSlice(subscripts, func(subscript *pg_query.A_Indices) exec.Expr {
		if subscript.IsSlice {
			s.raiseAt(noLocation, pgerrcode.DatatypeMismatch, "jsonb subscript does not support slices")
		}
		step := s.bindExpression(subscript.Uidx)
		_, isIndex := builtin.FindCast(step.Type(), types.Int4, builtin.Implicit)
		_, isKey := builtin.FindCast(step.Type(), types.Text, builtin.Implicit)
		if !isIndex && !isKey {
			s.raiseAt(noLocation, pgerrcode.DatatypeMismatch, "subscript type %s is not supported", step.Type())
		}
		return s.coerce(step, types.Text, builtin.Assignment)
	})
	return s.applyOperator("#>", document, s.newArray(types.Text, path), noLocation)
}

func isRowOperand(node *pg_query.Node) bool {
	return node.GetRowExpr() != nil || node.GetSubLink().GetSubLinkType() == pg_query.SubLinkType_EXPR_SUBLINK
}

// bindRowOperand returns the fields of a row constructor or of a subquery's only row.
func (s *Scope) bindRowOperand(node *pg_query.Node) (fields []exec.Expr) {
	if row := node.GetRowExpr(); row != nil {
		return listValues(s.bindRowFields(row.Args))
	}
	link := node.GetSubLink()
	q := s.bindTypedQuery(link.Subselect.GetSelectStmt())
	q.columns = []column{{value: s.newRecord(q.columns)}}
	record := s.cacheSubquery(s.newSubquery(exec.ScalarSubquery, q.columns[0].value.Type(), q, link))
	for i := range s.listFields(record) {
		fields = append(fields, s.selectField(record, i))
	}
	return fields
}
