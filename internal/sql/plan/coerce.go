package plan

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxFoldedBytes bounds a computed constant, which lives as long as the cached statement.
const maxFoldedBytes = 64 << 10

// ResolveType returns the type that name denotes.
func ResolveType(resolver *schema.Resolver, name *pg_query.TypeName) (types.Type, error) {
	if name.Setof || name.PctType {
		return types.Type{}, pgerror.Unsupported("SETOF or %%TYPE in a type name")
	}
	var modifiers []int32
	for _, node := range name.Typmods {
		integer := node.GetAConst().GetIval()
		if integer == nil {
			return types.Type{}, pgerror.New(pgerrcode.SyntaxError, "type modifiers must be integer constants")
		}
		modifiers = append(modifiers, integer.Ival)
	}
	t, err := types.Lookup(getBuiltinName(name.Names), modifiers...)
	if names := append([]string{""}, listNames(name.Names)...); (err != nil || t.Is(types.Hstore)) && len(names) <= 3 {
		if defined, exists := resolver.FindType(names[len(names)-2], names[len(names)-1]); exists && modifiers == nil {
			t, err = defined, nil
		} else if exists {
			err = pgerror.New(pgerrcode.SyntaxError, `type modifier is not allowed for type "%s"`, getBuiltinName(name.Names))
		}
	}
	if err != nil || len(name.ArrayBounds) == 0 {
		return t, err
	}
	if t.IsDomain() && t.IsArray() {
		return t, errArrayOfArrayDomain
	}
	return types.ArrayOf(t)
}

func isConstant(expression exec.Expr) bool {
	_, ok := expression.(*exec.Constant)
	return ok
}

// finishOperation derives the collation of a new call or cast, and simplifies it.
func (c *compiler) finishOperation(expression exec.Expr) exec.Expr {
	c.chargeMemory(expressionBytes)
	collation := c.mergeCollations(expression)
	if call, isCall := expression.(*exec.Call); isCall {
		call.Function = selectForCollation(call.Function, collation)
	}
	return c.setCollation(c.simplify(expression), collation)
}

// simplify computes a new expression now if it is constant, or once per execution if that is worth
// it. An error is left for the execution, which may never evaluate the expression.
func (c *compiler) simplify(expression exec.Expr) exec.Expr {
	volatility := exec.GetOwnVolatility(expression)
	c.statement.HasStableOperations = c.statement.HasStableOperations || volatility != builtin.Immutable
	hasVariable := slices.ContainsFunc(exec.GetArguments(expression), func(e exec.Expr) bool { return !isConstant(e) })
	if volatility == builtin.Immutable && !hasVariable {
		value, err := expression.Eval(newFoldingState())
		if err == nil && value.MemorySize() <= maxFoldedBytes {
			c.chargeMemory(value.MemorySize())
			return exec.NewConstant(expression.Type(), value)
		}
	}
	if (volatility == builtin.Stable || !hasVariable || expression.Type().IsArray()) &&
		exec.IsStatementConstant(expression) {
		return c.evalOnce(expression)
	}
	return expression
}

// newFoldingState returns a state that is already cancelled. A function checks for cancellation when it may
// run for long, so such a call fails here and is left for the execution, where statement_timeout applies.
func newFoldingState() *exec.State {
	return exec.NewState(&exec.Context{Context: builtin.Context{Ctx: getCancelledContext()}}, exec.Layout{})
}

var getCancelledContext = sync.OnceValue(func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
})

func (c *compiler) evalOnce(expression exec.Expr) exec.Expr {
	return &exec.Once{
		Operation: exec.NewOperation(expression.Type(), expression), Local: c.allocateLocal(),
		FollowsSettings: exec.FollowsSettings(expression),
	}
}

// newCall calls function on arguments that already have its argument types.
func (c *compiler) newCall(function *builtin.Function, arguments ...exec.Expr) exec.Expr {
	return c.checkResultDomains(function, c.finishOperation(&exec.Call{
		Operation: exec.NewOperation(function.Result, arguments...), Function: function,
	}))
}

// tryCoerce converts value to target, or returns nil if context allows no such cast. It gives an
// untyped parameter its type. An assignment checks the domains of target even if value has that type: an outer join,
// a parameter or COPY can give a domain a value that it excludes.
func (c *compiler) tryCoerce(value exec.Expr, target types.Type, context builtin.CastContext) exec.Expr {
	if context == builtin.Implicit && value.Type().IsExactly(target) && !target.Is(types.Unknown) {
		return value
	}
	value = c.applyIntervalFields(value, target)
	converted := c.tryCoerceToBase(value, target.StripDomain(), c.chooseBaseContext(value, target, context))
	switch {
	case converted != nil && target.ContainsDomain():
		return c.checkDomains(converted, target)
	case converted != nil && converted.Type().Is(target) && context == builtin.Explicit:
		return c.relabelValue(converted, target)
	}
	return converted
}

// applyIntervalFields reads an untyped value with the fields of a domain over interval, which decide the unit of a bare number.
func (c *compiler) applyIntervalFields(value exec.Expr, target types.Type) exec.Expr {
	if !target.HasDomain() || !target.HasIntervalFields() || !value.Type().Is(types.Unknown) {
		return value
	}
	base := target.StripDomain()
	if parameter, isParameter := value.(*exec.Parameter); isParameter && c.statement.ParameterTypes[parameter.Index].Is(types.Unknown) {
		c.statement.ParameterTypes[parameter.Index] = base
		c.statement.InexactParameters = append(c.statement.InexactParameters, parameter.Index)
	} else if literal, isLiteral := value.(*exec.Constant); isLiteral && base.IsArray() && !literal.Value.IsNull() {
		return exec.NewConstant(base, pgerror.Must(types.ParseText(nil, base, literal.Value.Text())))
	}
	return value
}

// chooseBaseContext returns the context of the cast of value to the type that underlies target. The input function of a
// domain rejects a value that an explicit cast would truncate. It reads an untyped parameter, and the elements of a literal.
func (c *compiler) chooseBaseContext(value exec.Expr, target types.Type, context builtin.CastContext) builtin.CastContext {
	if context != builtin.Explicit || !target.HasDomain() || target.Modifier == types.NoModifier || !value.Type().Is(types.Unknown) {
		return context
	}
	if parameter, isParameter := value.(*exec.Parameter); isParameter {
		c.statement.InexactParameters = append(c.statement.InexactParameters, parameter.Index)
	} else if target.IsDomain() {
		return context
	}
	return builtin.Assignment
}

// tryCoerceToBase is tryCoerce for a target that is no domain. The result may keep the domain of value.
func (c *compiler) tryCoerceToBase(value exec.Expr, target types.Type, context builtin.CastContext) exec.Expr {
	if target.Is(types.Any) || target.Is(types.Record) && value.Type().IsComposite() {
		return value
	}
	if operands, isConstructor := c.rowOperands[value]; isConstructor && target.IsNamedComposite() {
		return c.coerceRowConstructor(operands, target, context)
	}
	if parameter, ok := value.(*exec.Parameter); ok && parameter.Result.Is(types.Unknown) {
		delete(c.hasProvisionalType, parameter.Index)
		inferred := &c.statement.ParameterTypes[parameter.Index]
		if inferred.Is(types.Unknown) {
			*inferred = target.Base()
		}
		// A literal is converted separately for each use, and takes its unit from the fields of an interval type.
		if !inferred.Is(target) || target.Is(types.Interval) && target.Modifier != types.NoModifier {
			c.statement.InexactParameters = append(c.statement.InexactParameters, parameter.Index)
		}
		value = &exec.Parameter{Operation: exec.NewOperation(*inferred), Index: parameter.Index}
	}
	source := value.Type()
	if source.Is(target) && source.Modifier == target.Modifier {
		return value
	}
	if target.Is(types.Interval) && target.Modifier != types.NoModifier && source.Category() == types.StringCategory {
		// The fields of the type decide the unit of a bare number only in a literal.
		value, source = c.tryCoerce(value, types.Interval, context), types.Interval
		if value == nil {
			return nil
		}
	}
	conversion, ok := builtin.FindCast(source, target, context)
	if !ok {
		return nil
	}
	// Only release 0.1.0, which had no DMY, stored a literal that depends on DateStyle. It did not record the time zone.
	if c.readsMonthFirst || c.isStoredLiteral[value] && source.Is(types.Unknown) && !target.Contains(types.TimestampTZ.Is) {
		value = respellMonthFirst(value, target.Base())
	}
	if literal, ok := value.(*exec.Constant); ok && source.Is(types.Unknown) && target.Is(types.RegConfig) && !literal.Value.IsNull() {
		// A constant lets the planner match the expression of an index.
		oid := pgerror.Must(c.environment.NewResolver().LookupSearchConfiguration(literal.Value.Text()))
		conversion.Volatility = builtin.Immutable
		conversion.Eval = func(*builtin.Context, types.Value) (types.Value, error) { return types.NewInt(int64(oid)), nil }
	}
	isSessionLiteral := c.isOwnLiteral[value] && conversion.Volatility == builtin.Stable
	if isSessionLiteral {
		conversion.Eval = withLiteralEnv(conversion.Eval)
	}
	converted := c.finishOperation(exec.NewCast(value, target, conversion))
	if literal, ok := value.(*exec.Constant); ok && source.Is(types.Unknown) && !isConstant(converted) {
		if literal.Value.IsNull() {
			return exec.NewConstant(target, types.Null)
		}
		c.checkLiteral(literal.Value.Text(), target)
		if isSessionLiteral {
			c.requireLiteral(literal.Value.Text(), converted)
		}
	}
	if onUse := c.literalUses[value]; onUse != nil {
		onUse(target.Base())
	}
	return converted
}

// checkLiteral rejects malformed input even if it is never evaluated. Object names need a session.
func (c *compiler) checkLiteral(text string, t types.Type) {
	if t.Contains(types.Type.IsObjectIdentifier) {
		return
	}
	if !t.Is(types.Interval) { // The fields of an interval type decide what its literal means.
		t = t.Base()
	}
	// Text that is valid in the other DateStyle fails only when it is evaluated.
	if _, err := types.ParseText(&types.Env{IsDayFirst: !c.isDayFirst}, t, text); err != nil {
		pgerror.Must(types.ParseText(&types.Env{IsDayFirst: c.isDayFirst}, t, text))
	}
}

func (c *compiler) coerce(value exec.Expr, target types.Type, context builtin.CastContext) exec.Expr {
	converted := c.tryCoerce(value, target, context)
	if converted == nil {
		pgerror.Raise(pgerror.New(pgerrcode.CannotCoerce, "cannot cast type %s to %s",
			value.Type().WithoutModifier(), target.WithoutModifier()))
	}
	return converted
}

// coerceOperand converts an argument of a function, to which type modifiers make no difference.
func (c *compiler) coerceOperand(value exec.Expr, target types.Type) exec.Expr {
	if target.HasDomain() {
		return c.coerce(value, target, builtin.Implicit)
	} else if value.Type().Is(target) {
		return value
	}
	return c.coerce(value, target.Base(), builtin.Implicit)
}

func (c *compiler) coerceArguments(function *builtin.Function, arguments ...exec.Expr) []exec.Expr {
	converted := make([]exec.Expr, len(arguments))
	for i, argument := range arguments {
		if comparesWidenedDate(function, i, argument.Type()) {
			converted[i] = c.widenComparedDate(argument, function.Arguments[i])
		} else {
			converted[i] = c.coerceOperand(argument, function.Arguments[i])
		}
	}
	return converted
}

// comparesWidenedDate reports whether function compares a date, its argument at index, as a timestamp.
func comparesWidenedDate(function *builtin.Function, index int, argumentType types.Type) bool {
	return function.IsComparison && argumentType.Is(types.Date) && !function.Arguments[index].Is(types.Date)
}

// widenComparedDate casts date, or the elements of an array of dates, to a timestamp type. A date after the last
// timestamp sorts just before infinity.
func (c *compiler) widenComparedDate(date exec.Expr, target types.Type) exec.Expr {
	conversion, _ := builtin.FindCast(types.Date, target, builtin.Implicit)
	convert := conversion.Eval
	conversion.Eval = func(context *builtin.Context, value types.Value) (types.Value, error) {
		timestamp, err := convert(context, value)
		if err != nil {
			return types.NewInt(int64(value.Sign()) * (math.MaxInt64 - 1)), nil
		}
		return timestamp, nil
	}
	if date.Type().IsArray() {
		target, conversion.Eval = pgerror.Must(types.ArrayOf(target)), builtin.NewElementCast(conversion.Eval)
	}
	return c.finishOperation(exec.NewCast(date, target, conversion))
}

// coerceClause converts the argument of a clause that requires the type target.
func (c *compiler) coerceClause(value exec.Expr, target types.Type, clause string) exec.Expr {
	converted := c.tryCoerce(value, target, builtin.Assignment)
	if converted == nil {
		pgerror.Raise(pgerror.New(pgerrcode.DatatypeMismatch, "argument of %s must be type %s, not type %s",
			clause, target, value.Type().Base()))
	}
	return converted
}

// resolveUnknown makes an untyped literal or parameter text.
func (c *compiler) resolveUnknown(value exec.Expr) exec.Expr {
	if value.Type().Is(types.Unknown) {
		parameter, ok := value.(*exec.Parameter)
		if ok && !c.statement.ParameterTypes[parameter.Index].Is(types.Unknown) {
			return c.coerce(value, c.statement.ParameterTypes[parameter.Index], builtin.Implicit)
		}
		return c.coerce(value, types.Text, builtin.Implicit)
	}
	return value
}

func (c *compiler) resolveUnknowns(columns []column) []column {
	for i := range columns {
		columns[i].value = c.resolveUnknown(columns[i].value)
	}
	return columns
}

// unifyTypes converts values, in place, to their common type. construct names them in errors.
func (c *compiler) unifyTypes(construct string, values []exec.Expr) types.Type {
	valueTypes := mapSlice(values, exec.Expr.Type)
	common := pgerror.Must(builtin.SelectCommonType(construct, valueTypes)).Base()
	first := valueTypes[0]
	if first.Is(common) &&
		!slices.ContainsFunc(valueTypes, func(t types.Type) bool { return !areTypesIdentical(t, first) }) {
		return first
	}
	if common.Definition == nil {
		common.Record = nil
	}
	for i, value := range values {
		values[i] = c.coerce(value, common, builtin.Implicit)
	}
	return common
}

func areTypesIdentical(a, b types.Type) bool {
	if a.Record == nil || b.Record == nil || a == b {
		return a.IsExactly(b) && a.Record == b.Record
	}
	return a.IsExactly(b) && slices.EqualFunc(a.Record.Fields, b.Record.Fields, func(x, y types.Field) bool {
		return areTypesIdentical(x.Type, y.Type)
	})
}

// requireComparable rejects a type that cannot be grouped or sorted. operator is "equality" or "ordering".
func requireComparable(t types.Type, operator string) {
	if !t.IsOrdered() {
		pgerror.Raise(pgerror.New(pgerrcode.UndefinedFunction, "could not identify an %s operator for type %s",
			operator, t))
	}
}
