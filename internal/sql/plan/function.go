package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/types"
)

func (s *Scope) bindFunction(call *pg_query.FuncCall) exec.Expr {
	switch kind, exists := builtin.GetKind(getBuiltinName(call.Funcname)); {
	case call.Over != nil:
		return s.bindWindowCall(call)
	case kind == builtin.AggregateKind && !s.overloadsAggregate(call):
		return s.bindAggregate(call)
	case !exists && isCastCall(call) && len(s.listRoutines(call)) == 0:
		return s.bindCast(&pg_query.TypeCast{
			Arg: call.Args[0], TypeName: &pg_query.TypeName{Names: call.Funcname, Location: call.Location},
		})
	}
	function, arguments := s.resolveCall(call)
	if function.Kind == builtin.SetReturningKind {
		return s.bindSetCall(call, function, arguments)
	}
	return s.newCall(function, arguments...)
}

// isCastCall recognizes a cast in the syntax of a call, such as date(created_at).
func isCastCall(call *pg_query.FuncCall) bool {
	t, err := types.Lookup(getBuiltinName(call.Funcname))
	hasPlainArgument := len(call.Args) == 1 && !call.FuncVariadic && !hasAggregateClause(call)
	return err == nil && t.IsStorable() && hasPlainArgument
}

func hasAggregateClause(call *pg_query.FuncCall) bool {
	return call.AggDistinct || call.AggOrder != nil || call.AggFilter != nil
}

// selectFunction returns the built-in or user-defined function of call, and its arguments by position.
func (s *Scope) selectFunction(call *pg_query.FuncCall) (*builtin.Function, []exec.Expr) {
	name, routines := getBuiltinName(call.Funcname), s.listRoutines(call)
	hasNames := slices.ContainsFunc(call.Args, func(node *pg_query.Node) bool { return node.GetNamedArgExpr() != nil })
	var arguments []exec.Expr
	if len(routines) > 0 || hasNames && !pgnames.HasName(pgnames.Function, name) {
		var names []string
		arguments, names = s.bindNamedArguments(call, false)
		if candidate := s.selectRoutine(call, routines, arguments, names, "function"); candidate != nil {
			return s.bindRoutineCall(call, candidate, arguments)
		}
	}
	if arguments == nil || call.AggWithinGroup {
		arguments = s.bindArguments(call)
	}
	resolveFunction := builtin.ResolveFunction
	if s.Environment.IsStored {
		resolveFunction = builtin.ResolveStoredFunction
	}
	function, err := resolveFunction(name, mapSlice(arguments, exec.Expr.Type))
	s.checkAt(call.Location, err)
	return function, arguments
}

func (s *Scope) recordCall(function *builtin.Function) {
	s.statement.CallEffects |= function.GetEffects()
	s.expressionEffects |= function.GetEffects()
	if function.Volatility == builtin.Volatile {
		s.sideEffectCount++
		s.statement.HasVolatileCalls = true
		if !function.IsRepeatable() {
			s.statement.UnrepeatableCallCount++
		}
	}
}

// resolveCall selects the function, converts the arguments, and checks that the call's syntax suits it.
func (s *Scope) resolveCall(call *pg_query.FuncCall) (*builtin.Function, []exec.Expr) {
	name := getBuiltinName(call.Funcname)
	function, arguments := s.selectFunction(call)
	s.recordCall(function)
	isAggregate, isWindow := function.Kind == builtin.AggregateKind, function.Kind == builtin.WindowKind
	reject := func(format string) { s.raiseAt(call.Location, pgerrcode.WrongObjectType, format, name) }
	switch {
	case !isAggregate && (call.AggStar && !isWindow || hasAggregateClause(call)):
		reject("*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function")
	case isAggregate && len(arguments) == 0 && !call.AggStar:
		reject("%s(*) must be used to call a parameterless aggregate function")
	case function.IsOrderedSet != call.AggWithinGroup:
		reject("WITHIN GROUP is required if and only if %s is an ordered-set aggregate")
	case isWindow && call.Over == nil:
		reject("window function %s requires an OVER clause")
	case !isWindow && !isAggregate && call.Over != nil:
		reject("OVER specified, but %s is not a window function nor an aggregate function")
	}
	return function, s.coerceArguments(function, arguments...)
}

var jsonPathFunctions = []string{
	"json_extract_path", "json_extract_path_text", "jsonb_extract_path", "jsonb_extract_path_text",
}

// listArguments expands VARIADIC ARRAY[...] in a call of one of jsonPathFunctions. PostgreSQL dumps every call of
// those in that form. Any other use of VARIADIC is refused.
func listArguments(call *pg_query.FuncCall) []*pg_query.Node {
	if !call.FuncVariadic {
		return call.Args
	}
	path := call.Args[len(call.Args)-1].GetAArrayExpr().GetElements()
	isArray := func(element *pg_query.Node) bool { return element.GetAArrayExpr() != nil }
	if !slices.Contains(jsonPathFunctions, getBuiltinName(call.Funcname)) || len(call.Args) != 2 ||
		len(path) == 0 || slices.ContainsFunc(path, isArray) {
		pgerror.Raise(pgerror.Unsupported("VARIADIC in a function call"))
	}
	return slices.Concat(call.Args[:1], path)
}

// bindArguments returns the arguments by position. Those of WITHIN GROUP come last.
func (s *Scope) bindArguments(call *pg_query.FuncCall) (arguments []exec.Expr) {
	name, omitted := getBuiltinName(call.Funcname), exec.Expr(exec.NewConstant(types.Int4, types.NewInt(0)))
	parameters, hasNamed := builtin.NamedParameters[name], false
	for _, node := range listArguments(call) {
		position := len(arguments)
		if named := node.GetNamedArgExpr(); named != nil && parameters != nil {
			position, node, hasNamed = slices.Index(parameters, named.Name), named.Arg, true
		} else if hasNamed {
			s.raiseAt(call.Location, pgerrcode.SyntaxError, "positional argument cannot follow named argument")
		}
		for len(arguments) <= position {
			arguments = append(arguments, omitted)
		}
		if position < 0 || arguments[position] != omitted {
			s.raiseAt(call.Location, pgerrcode.UndefinedFunction,
				"function %s with these argument names does not exist", name)
		}
		arguments[position] = s.bindExpression(node)
		// JDBC passes the output parameters of a callable statement as void.
		parameter, isParameter := arguments[position].(*exec.Parameter)
		if isParameter && parameter.Type().OID == types.VoidOID && !hasNamed && !call.AggWithinGroup {
			arguments = arguments[:position]
		}
	}
	if call.AggWithinGroup {
		for _, item := range call.AggOrder {
			arguments = append(arguments, s.bindExpression(item.GetSortBy().Node))
		}
	}
	return arguments
}

// valueFunctionSynonyms maps the keywords that have no function of the same name.
var valueFunctionSynonyms = map[string]string{
	"current_timestamp": "now", "current_role": "current_user", "user": "current_user",
	"current_catalog": "current_database",
}

func (s *Scope) bindValueFunction(node *pg_query.SQLValueFunction) exec.Expr {
	name := getValueFunctionName(node)
	if name == "current_time" {
		pgerror.Raise(pgerror.Unsupported("type time with time zone"))
	}
	if synonym, ok := valueFunctionSynonyms[name]; ok {
		name = synonym
	}
	value := s.newCall(pgerror.Must(builtin.ResolveFunction(name, nil)))
	if node.Typmod < 0 {
		return value
	}
	return s.coerce(value, pgerror.Must(types.Lookup(value.Type().Name(), node.Typmod)), builtin.Explicit)
}

// bindAggregateCall binds what an aggregate or window function evaluates on each input row.
func (s *Scope) bindAggregateCall(node *pg_query.FuncCall) *exec.AggregateCall {
	call := &exec.AggregateCall{IsDistinct: node.AggDistinct}
	call.Function, call.Arguments = s.resolveCall(node)
	if node.AggFilter != nil {
		call.Filter = s.inClause("FILTER", 0).bindCondition(node.AggFilter, "FILTER")
	}
	for _, item := range node.AggOrder {
		var value exec.Expr
		if node.AggWithinGroup {
			value = call.Arguments[len(call.Arguments)-1]
		} else {
			value = s.resolveUnknown(s.bindExpression(item.GetSortBy().Node))
		}
		requireComparable(value.Type(), "ordering")
		isArgument := slices.ContainsFunc(call.Arguments, func(argument exec.Expr) bool {
			return areSameValue(argument, value)
		})
		if call.IsDistinct && !isArgument {
			s.raiseAt(node.Location, pgerrcode.InvalidColumnReference,
				"in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		call.SortValues = append(call.SortValues, value)
		call.SortOrders = append(call.SortOrders, getSortOrder(item.GetSortBy()))
	}
	if call.IsDistinct {
		for _, argument := range call.Arguments {
			requireComparable(argument.Type(), "equality")
			// PostgreSQL removes duplicates by sorting, and applications rely on the resulting order.
			if call.Function.RetainsInput {
				call.SortValues = append(call.SortValues, argument)
				call.SortOrders = append(call.SortOrders, types.KeyOrder{})
			}
		}
	}
	return call
}

// aggregateArguments is the Scope.clause within an aggregate call.
const aggregateArguments = "the arguments of an aggregate"

func (s *Scope) bindAggregate(node *pg_query.FuncCall) exec.Expr {
	firstName := len(s.nameDepths)
	call := s.inClause(aggregateArguments, 0).bindAggregateCall(node)
	depths := s.nameDepths[firstName:]
	if len(depths) > 0 && slices.Min(depths) < s.depth && !slices.Contains(depths, s.depth) {
		s.checkAt(node.Location, pgerror.Unsupported("an aggregate over only the columns of an outer query"))
	}
	if s.allowed&aggregateCalls == 0 {
		s.raiseAt(node.Location, pgerrcode.GroupingError, "aggregate functions are not allowed in %s", s.clause)
	}
	result := s.addCall(&s.query.aggregates, call)
	if call.Function.CheckResult == nil {
		return result
	}
	check := &builtin.Function{
		Name: call.Function.Name, Result: result.Type(), CalledOnNull: true, Eval: call.Function.CheckResult,
	}
	return s.newCall(check, s.coerceOperand(s.bindExpression(node.Args[0]), call.Function.Arguments[0]), result)
}

// addCall appends call to calls unless they have an equal one, and returns its result.
func (c *compiler) addCall(calls *[]*exec.AggregateCall, call *exec.AggregateCall) exec.Expr {
	checkColumnCount(len(*calls))
	index := slices.IndexFunc(*calls, func(other *exec.AggregateCall) bool {
		return other.Function.Name == call.Function.Name && other.IsDistinct == call.IsDistinct &&
			slices.Equal(other.SortOrders, call.SortOrders) &&
			slices.EqualFunc(other.ListExpressions(), call.ListExpressions(), exec.AreEqual)
	})
	if index < 0 || slices.ContainsFunc(call.ListExpressions(), hasVolatileCall) {
		call.Slot, index, *calls = c.allocateSlots(1), len(*calls), append(*calls, call)
	}
	result := newNamedRef(call.Function.Result, (*calls)[index].Slot, call.Function.Name)
	return c.setCollation(result, c.mergeOperandCollations(call.Arguments))
}

// newSetCall allocates the columns of a call. It treats a scalar function as a set of one row.
func (c *compiler) newSetCall(function *builtin.Function, arguments []exec.Expr) (*exec.SetCall, []column) {
	fields := function.Columns
	if len(fields) == 0 {
		fields = []types.Field{{Name: function.Name, Type: function.Result}}
	}
	derived := c.mergeOperandCollations(arguments)
	function = selectForCollation(function, derived)
	if function.Kind == builtin.ScalarKind {
		function = wrapScalarAsSet(*function)
	}
	columns, slots := c.allocateColumns("", mapSlice(fields, newTemplate))
	for _, result := range columns {
		c.setImplicitCollation(result.value, derived.name)
	}
	call := &exec.SetCall{Function: function, Arguments: arguments, Slots: slots}
	if function.NeedsDomainCheck {
		call.Validators = mapSlice(fields, func(field types.Field) *exec.Validator { return c.getValidator(field.Type) })
	}
	return call, columns
}

func (c *compiler) newFunctionScan(calls []*exec.SetCall) (scan *exec.FunctionScan, outerSlots exec.SlotSet) {
	for _, call := range calls {
		outerSlots = outerSlots.With(call.Arguments...)
	}
	return &exec.FunctionScan{Calls: calls, OrdinalitySlot: c.allocateSlots(1)}, outerSlots
}

func wrapScalarAsSet(function builtin.Function) *builtin.Function {
	isStrict := !function.CalledOnNull
	function.CalledOnNull = true
	function.Generate = func(c *builtin.Context, arguments []types.Value) (generator builtin.Generator, err error) {
		value, isDone := types.Null, false
		if !isStrict || !slices.ContainsFunc(arguments, types.Value.IsNull) {
			value, err = function.Eval(c, arguments)
		}
		return func(row []types.Value) (ok bool, _ error) {
			row[0], ok, isDone = value, !isDone, true
			return ok, nil
		}, err
	}
	return &function
}

// bindSetCall binds a set-returning function in a select list.
func (s *Scope) bindSetCall(node *pg_query.FuncCall, function *builtin.Function, arguments []exec.Expr) exec.Expr {
	if s.allowed&setReturningCalls == 0 {
		s.raiseAt(node.Location, pgerrcode.FeatureNotSupported, "set-returning functions are not allowed in %s",
			s.clause)
	}
	call, columns := s.newSetCall(function, arguments)
	for i, slot := range s.query.addSetCall(call).Slots {
		columns[i].value = newNamedRef(columns[i].value.Type(), slot, columns[i].name)
		s.setCollation(columns[i].value, s.mergeOperandCollations(call.Arguments))
	}
	if len(columns) == 1 {
		return columns[0].value
	}
	return s.newRecord(columns)
}

// addSetCall returns an equal call of q, or adds call. Calls at the same depth of nesting run side by side.
func (q *query) addSetCall(call *exec.SetCall) *exec.SetCall {
	depth := 0
	argumentSlots := exec.CollectSlots(call.Arguments...)
	isVolatile := slices.ContainsFunc(call.Arguments, exec.IsVolatile)
	for i, level := range q.setCalls {
		checkColumnCount(len(level))
		for _, other := range level {
			if !isVolatile && other.Function.Name == call.Function.Name &&
				slices.EqualFunc(other.Arguments, call.Arguments, exec.AreEqual) {
				return other
			}
			if argumentSlots.Overlaps(other.Slots) {
				depth = i + 1
			}
		}
	}
	if depth == len(q.setCalls) {
		q.setCalls = append(q.setCalls, nil)
	}
	q.setCalls[depth] = append(q.setCalls[depth], call)
	return call
}
