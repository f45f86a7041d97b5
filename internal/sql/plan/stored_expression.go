package plan

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// An earlier release may have stored an expression that this one rejects. Such an expression compiles to one that
// fails when it is evaluated, so that its table can still be read, dumped and altered.

// InvalidExpressionError is the result of evaluating such an expression.
type InvalidExpressionError struct{ cause *pgerror.Error }

func (e InvalidExpressionError) Error() string { return e.cause.Error() }

func (e InvalidExpressionError) Unwrap() error { return e.cause }

// CompileStoredCondition compiles the text of a check or an index predicate.
func (s *Scope) CompileStoredCondition(text string) (exec.Expr, error) {
	return s.compileStored(text, types.Bool, func(scope *Scope, node *pg_query.Node) (exec.Expr, error) {
		return scope.CompileCondition(node, "CHECK")
	})
}

// CompileStoredValue compiles the text of a default, generated column or index key of type t.
func (s *Scope) CompileStoredValue(text string, t types.Type, columnName string) (exec.Expr, error) {
	return s.compileStored(text, t, func(scope *Scope, node *pg_query.Node) (exec.Expr, error) {
		return scope.CompileAssignment(node, t, columnName)
	})
}

// CompileStoredExpression compiles the text of a partition key.
func (s *Scope) CompileStoredExpression(text string) (exec.Expr, error) {
	return s.compileStored(text, types.Unknown, (*Scope).CompileExpression)
}

// PinDateOrder makes s read date literals as MDY until the call of restore. It is for the expressions of indexes and
// generated columns: only release 0.1.0, which had no DMY, stored a literal there that depends on DateStyle.
func (s *Scope) PinDateOrder() (restore func()) {
	previous := s.readsMonthFirst
	s.readsMonthFirst = true
	return func() { s.readsMonthFirst = previous }
}

// respellMonthFirst returns value, in ISO form if it is a string constant whose value as type t depends on DateStyle.
// The text must change, because the planner takes two casts of the same text for the same value.
func respellMonthFirst(value exec.Expr, t types.Type) exec.Expr {
	literal, ok := value.(*exec.Constant)
	isString := value.Type().Is(types.Unknown) || value.Type().Category() == types.StringCategory
	isDateTime := t.Category() == types.DateTimeCategory || t.IsArray() && t.Element().Category() == types.DateTimeCategory
	if !ok || !isString || !isDateTime || literal.Value.IsNull() {
		return value
	}
	env := types.Env{TransactionTime: time.Unix(0, 0)}
	monthFirst, err := types.ParseText(&env, t, literal.Value.Text())
	if err != nil {
		return value
	}
	env.IsDayFirst = true
	if dayFirst, err := types.ParseText(&env, t, literal.Value.Text()); err == nil && types.Equal(monthFirst, dayFirst) {
		return value
	}
	return exec.NewConstant(value.Type(), types.NewString(types.FormatText(nil, t, monthFirst)))
}

func (s *Scope) compileStored(
	text string, t types.Type, compile func(*Scope, *pg_query.Node) (exec.Expr, error),
) (exec.Expr, error) {
	node, err := parse.ParseExpression(text)
	if err != nil {
		return nil, err
	}
	scope, environment := *s, *s.Environment
	scope.Environment, environment.IsStored, environment.isTableExpression = &environment, true, true
	value, err := compile(&scope, node)
	cause, ok := errors.AsType[*pgerror.Error](err)
	if !ok || !isDefinitionError(cause.Code) {
		return value, err
	}
	invalid := InvalidExpressionError{&pgerror.Error{
		Code: cause.Code, Message: cause.Message, Detail: "The error is in the stored expression " + text + ".",
		Hint: "Drop or replace the index, constraint, default or generation expression.",
	}}
	function := &builtin.Function{Name: text, Result: t, CalledOnNull: true,
		Eval: func(*builtin.Context, []types.Value) (types.Value, error) { return types.Null, invalid }}
	return catchError(func() exec.Expr {
		columns := mapSlice(parse.ListNodes[*pg_query.ColumnRef](node), func(reference *pg_query.ColumnRef) exec.Expr {
			return s.resolveColumn(reference).value
		})
		return &exec.Call{Operation: exec.NewOperation(t, columns...), Function: function}
	})
}

// isDefinitionError reports whether code rejects the text of an expression, whichever statement compiles it.
func isDefinitionError(code string) bool {
	return pgerrcode.IsDataException(code) || pgerrcode.IsFeatureNotSupported(code) ||
		pgerrcode.IsSyntaxErrororAccessRuleViolation(code) && code != pgerrcode.InsufficientPrivilege
}
