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

// CompilePartAssignment returns the new value of the column or variable name after an assignment to the part of it
// that steps, its subscripts and field names, select. compileSource returns the assigned value, converted to t.
func (s *Scope) CompilePartAssignment(
	oldValue exec.Expr, steps []*pg_query.Node, name string, compileSource func(t types.Type) (exec.Expr, error),
) (exec.Expr, error) {
	return catchError(func() exec.Expr {
		return s.addDomainCheck(s.shareValues([]exec.Expr{oldValue}, func(shared []exec.Expr) exec.Expr {
			return partAssignment{s, name, compileSource}.replacePart(shared[0], steps)
		}), oldValue.Type(), true)
	})
}

// DeferDomainCheck removes the final check from value, a result of CompilePartAssignment that a further one modifies.
func DeferDomainCheck(value exec.Expr) exec.Expr {
	if check, ok := value.(*exec.DomainCheck); ok {
		return exec.NewCast(check.Arguments[0], check.Type(), builtin.Cast{})
	}
	return value
}

type partAssignment struct {
	*Scope
	name          string
	compileSource func(types.Type) (exec.Expr, error)
}

func (a partAssignment) replacePart(oldValue exec.Expr, steps []*pg_query.Node) exec.Expr {
	switch {
	case len(steps) == 0:
		return pgerror.Must(a.compileSource(oldValue.Type()))
	case steps[0].GetAStar() != nil:
		pgerror.Raise(pgerror.Unsupported(`row expansion via "*" in this position`))
	case steps[0].GetAIndices() != nil:
		return a.replaceElement(oldValue, steps)
	}
	return a.replaceField(oldValue, steps)
}

func (a partAssignment) replaceField(record exec.Expr, steps []*pg_query.Node) exec.Expr {
	t, fieldName := record.Type().StripDomain(), steps[0].GetString_().GetSval()
	if !t.IsComposite() {
		a.raiseAt(noLocation, pgerrcode.DatatypeMismatch,
			`cannot assign to field "%s" of column "%s" because its type %s is not a composite type`, fieldName, a.name, t)
	}
	fields := a.listFields(record)
	index := findField(t, fieldName)
	if index < 0 {
		a.raiseAt(noLocation, pgerrcode.UndefinedColumn,
			`cannot assign to field "%s" of column "%s" because there is no such column in data type %s`, fieldName, a.name, t)
	}
	return a.newCall(newPrimitive(fmt.Sprintf("set_field%d", index+1), t, func(arguments []types.Value) types.Value {
		values := make([]types.Value, len(fields))
		if old := arguments[0].Record(); old != nil {
			copy(values, old.Values)
		}
		values[index] = arguments[1]
		return types.NewRecord(fields, values)
	}), record, a.replacePart(a.selectField(record, index), steps[1:]))
}

func (a partAssignment) replaceElement(array exec.Expr, steps []*pg_query.Node) exec.Expr {
	t := array.Type().StripDomain()
	subscripts, rest := cutSubscripts(steps)
	switch {
	case t.Is(types.Hstore):
		pgerror.Raise(pgerror.Unsupported("a subscript of an hstore"))
	case t.Is(types.JSONB):
		pgerror.Raise(pgerror.Unsupported("assignment to a jsonb subscript"))
	case !t.IsArray():
		a.raiseAt(noLocation, pgerrcode.DatatypeMismatch,
			"cannot subscript type %s because it does not support subscripting", t)
	case slices.ContainsFunc(subscripts, (*pg_query.A_Indices).GetIsSlice):
		pgerror.Raise(pgerror.Unsupported("assignment to an array slice"))
	}
	indexes := mapSlice(subscripts, func(subscript *pg_query.A_Indices) exec.Expr {
		return pgerror.Must(a.CompileAssignment(subscript.Uidx, types.Int4, a.name))
	})
	setElement := &builtin.Function{Name: "set_element", Result: t, CalledOnNull: true,
		Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
			last := len(arguments) - 1
			return builtin.SetElement(arguments[0], arguments[1:last], arguments[last])
		}}
	return a.shareValues(indexes, func(indexes []exec.Expr) exec.Expr {
		arguments := append([]exec.Expr{array}, indexes...)
		oldElement := a.newCall(newElementFunction(array.Type()), slices.Clone(arguments)...)
		return a.newCall(setElement, append(arguments, a.replacePart(oldElement, rest))...)
	})
}
