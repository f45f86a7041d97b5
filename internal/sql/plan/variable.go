package plan

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// Variables lets the names in a statement of a routine refer to the statement's parameters.
type Variables struct {
	// Names has the index of the parameter for each name that may be a variable, or a field of one.
	Names map[*pg_query.ColumnRef]int
	// PrefersColumn and PrefersVariable decide a name that is both. Without them it is an error.
	PrefersColumn, PrefersVariable bool
	// Constants, unless nil, replace the parameters.
	Constants  []exec.Expr
	Transition TransitionTables
}

// The types of a parameter for variable.field that has no value. The name may still be that of a column.
var (
	MissingField    = types.Type{OID: types.AnyOID, Modifier: 1}
	UnassignedField = types.Type{OID: types.AnyOID, Modifier: 2}
	FieldOfScalar   = types.Type{OID: types.AnyOID, Modifier: 3}
)

// findVariable returns the parameter that reference denotes, or nil if it denotes a column or nothing.
func (s *Scope) findVariable(reference *pg_query.ColumnRef) exec.Expr {
	variables := s.Environment.Variables
	index, isCandidate := variables.Names[reference]
	if !isCandidate {
		return nil
	}
	parameter, names := s.bindParameter(&pg_query.ParamRef{Number: int32(index + 1)}), listNames(reference.Fields)
	t, isColumn := parameter.Type(), !variables.PrefersVariable && s.namesColumn(names, reference.Location)
	switch {
	case t == FieldOfScalar, endsWithStar(reference.Fields) && !t.IsComposite():
		return nil
	case isColumn && (variables.PrefersColumn || t == MissingField):
		return nil
	case t == UnassignedField:
		s.raiseAt(reference.Location, pgerrcode.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`,
			names[len(names)-2])
	case t == MissingField:
		s.raiseAt(reference.Location, pgerrcode.UndefinedColumn, `record "%s" has no field "%s"`,
			names[len(names)-2], names[len(names)-1])
	case isColumn:
		err := pgerror.New(pgerrcode.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, "."))
		err.Detail = "It could refer to either a PL/pgSQL variable or a table column."
		s.checkAt(reference.Location, err)
	}
	return parameter
}

// namesColumn reports whether names denote a column or a whole row. The name of * is empty.
func (s *Scope) namesColumn(names []string, location int32) bool {
	defer func(count int) { s.nameDepths = s.nameDepths[:count] }(len(s.nameDepths))
	name := names[len(names)-1]
	if len(names) > 1 {
		item := s.findItem(strings.Join(names[:len(names)-2], "."), names[len(names)-2])
		return item != nil && (name == "" || s.findColumn([]*rangeItem{item}, name, location) != nil)
	}
	for scope := s; scope != nil; scope = scope.parent {
		if s.findColumn(scope.listUnqualifiedItems(), name, location) != nil {
			return true
		}
	}
	return s.findItem("", name) != nil
}

// convertVariable converts value as PL/pgSQL does: by an assignment cast, or else through its text.
func (s *Scope) convertVariable(value exec.Expr, target types.Type) exec.Expr {
	if converted := s.tryCoerce(value, target, builtin.Assignment); converted != nil {
		return converted
	}
	return s.coerce(s.formatValue(value), target, builtin.Assignment)
}

// formatValue returns the text that a client would receive for value, as an untyped literal.
func (s *Scope) formatValue(value exec.Expr) exec.Expr {
	t := value.Type()
	if !t.Is(types.Bool) && !t.Is(types.BPChar) && t.OID != types.VoidOID { // Their casts differ from their output.
		return exec.NewCast(s.coerce(value, types.Text, builtin.Explicit), types.Unknown, builtin.Cast{})
	}
	return exec.NewCast(value, types.Unknown, builtin.Cast{Eval: func(_ *builtin.Context, v types.Value) (types.Value, error) {
		return types.NewString(types.FormatText(nil, t, v)), nil
	}})
}

// CompileConversion returns a statement whose only output is its parameter, of type source, as a variable of type
// target would store it. The target Unknown stands for the text of the value.
func CompileConversion(environment *Environment, source, target types.Type) (*exec.Statement, error) {
	return catchError(func() *exec.Statement {
		s := NewScope(environment)
		var value exec.Expr = &exec.Parameter{Operation: exec.NewOperation(source)}
		if target.Is(types.Unknown) {
			value = s.formatValue(value)
		} else {
			value = s.convertVariable(value, target)
		}
		s.statement.Root, s.statement.Outputs = exec.SingleRow, []exec.Expr{value}
		return s.statement
	})
}

// compileVariableUpdate makes the statement return its first parameter, with the part that target assigns replaced.
func (s *Scope) compileVariableUpdate(target *pg_query.ResTarget) {
	variable := s.bindParameter(&pg_query.ParamRef{Number: 1})
	value := pgerror.Must(s.CompilePartAssignment(variable, target.Indirection, target.Name, func(t types.Type) (exec.Expr, error) {
		return s.convertVariable(pgerror.Must(s.CompileExpression(target.Val)), t), nil
	}))
	statement := s.statement
	statement.Command, statement.ReturnsRows, statement.Root = "SELECT", true, exec.SingleRow
	statement.Columns, statement.Outputs = []exec.Column{{Name: target.Name, Type: value.Type()}}, []exec.Expr{value}
}
