package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// RoutineLinker connects plans to the interpreter of routines, which itself runs plans.
type RoutineLinker interface {
	// LinkRoutine sets Eval or Generate of resolved, which has the types of one call of routine.
	LinkRoutine(routine *schema.Routine, resolved *builtin.Function)
	// LinkTrigger returns the function of trigger, which belongs to relation and gets records of rowType.
	LinkTrigger(
		catalog *schema.Catalog, relation *schema.Table, trigger *schema.Trigger, rowType types.Type,
	) (exec.TriggerFunction, builtin.Effects)
	// MayUseTables is false only if no call of routine can read or write a table in environment.
	MayUseTables(environment *Environment, routine *schema.Routine) bool
	// MayCall is false only if no name in the body of caller selects callee under the search path of environment.
	MayCall(environment *Environment, caller, callee *schema.Routine) bool
	// ListArgumentTypes returns those of each call of callee in the body of caller, if the types there select the overloads.
	// inputTypes, unless nil, replace the declared ones of caller. It ignores dynamic statements.
	ListArgumentTypes(
		environment *Environment, caller *schema.Routine, inputTypes []types.Type, callee *schema.Routine,
	) (argumentTypes [][]types.Type, isKnown bool)
	// ValidateRoutine reports the errors in the body of routine that show without a call. bind may be nil.
	ValidateRoutine(environment *Environment, routine *schema.Routine, bind StatementBinder) error
}

// StatementBinder gets each statement of a body in SQL, which it may modify. It calls compile at least once.
type StatementBinder func(statement *pg_query.Node, compile func(*Environment))

// routineCandidate is a routine whose parameters suit the number and the names of a call's arguments.
type routineCandidate struct {
	routine *schema.Routine
	// parameters are those that a call mentions. positions has the index among them of each argument.
	parameters []schema.RoutineParameter
	positions  []int
	// expandsVariadic is set if the last arguments are the elements of the last parameter.
	expandsVariadic bool
	// overload has the parameter type of each argument.
	overload *builtin.Function
}

// listRoutines returns the routines that the name of call can denote.
func (s *Scope) listRoutines(call *pg_query.FuncCall) []*schema.Routine {
	names := append([]string{""}, listNames(call.Funcname)...)
	if len(names) > 4 || len(names) == 4 && names[1] != s.Environment.Database {
		return nil
	}
	resolver := s.Environment.NewResolver()
	if s.Environment.IsStored {
		resolver.User = schema.RootRoleOID // The creator's right to use the schema was checked when the text was stored.
		if len(call.Funcname) == 1 {
			return nil
		}
	} else if s.Environment.HasBoundCalls && len(call.Funcname) == 1 && isBuiltinName(names[1]) {
		return nil
	}
	if len(call.Funcname) == 1 && !slices.Contains(s.statement.UnqualifiedCalls, names[1]) {
		s.statement.UnqualifiedCalls = append(s.statement.UnqualifiedCalls, names[1])
	}
	routines, err := resolver.ListOverloads(names[len(names)-2], names[len(names)-1])
	s.checkAt(call.Location, err)
	return routines
}

func isBuiltinName(name string) bool {
	return len(builtin.ListOverloads(name)) > 0 || pgnames.HasName(pgnames.Function, name)
}

func (s *Scope) getType(oid schema.OID) types.Type {
	t, exists := s.Environment.Catalog.GetType(oid)
	if !exists {
		s.raiseAt(noLocation, pgerrcode.UndefinedObject, "type with OID %d does not exist", oid)
	}
	return t
}

// matchRoutine returns nil unless routine accepts arguments with names, which are empty for the positional ones.
func (s *Scope) matchRoutine(routine *schema.Routine, names []string, passesArray bool) *routineCandidate {
	c := &routineCandidate{routine: routine, parameters: routine.ListInputs(), overload: &builtin.Function{Result: types.Record}}
	if routine.IsProcedure {
		c.parameters = routine.Parameters
	}
	last := len(c.parameters) - 1
	c.expandsVariadic = last >= 0 && c.parameters[last].Mode == schema.VariadicMode && !passesArray && len(names) > last
	for position, name := range names {
		if name != "" {
			position = slices.IndexFunc(c.parameters, func(p schema.RoutineParameter) bool { return p.Name == name })
			if position < 0 || c.expandsVariadic || slices.Contains(c.positions, position) {
				return nil
			}
		} else if position > last && !c.expandsVariadic {
			return nil
		}
		t := s.getType(c.parameters[min(position, last)].Type)
		if c.expandsVariadic && position >= last {
			t = GetVariadicElement(t)
		}
		c.positions, c.overload.Arguments = append(c.positions, min(position, last)), append(c.overload.Arguments, t)
	}
	for position, parameter := range c.parameters {
		if parameter.Default == "" && !slices.Contains(c.positions, position) {
			return nil
		}
	}
	return c
}

// GetVariadicElement returns the type of the arguments for a VARIADIC parameter of type t. Its OID is 0 if there is none.
func GetVariadicElement(t types.Type) types.Type {
	switch t.OID {
	case types.AnyArrayOID:
		t.OID = types.AnyElementOID
		return t
	case types.AnyCompatibleArrayOID:
		return types.AnyCompatible
	}
	return t.Element()
}

func haveSameArguments(a, b *builtin.Function) bool {
	return slices.EqualFunc(a.Arguments, b.Arguments, types.Type.IsExactly)
}

// listCandidates omits the routines that another with the same argument types hides: one in an earlier namespace,
// or else one that is not variadic.
func (s *Scope) listCandidates(routines []*schema.Routine, names []string, passesArray bool) (candidates []*routineCandidate) {
	for _, routine := range routines {
		c := s.matchRoutine(routine, names, passesArray)
		if c == nil {
			continue
		}
		switch i := slices.IndexFunc(candidates, func(o *routineCandidate) bool { return haveSameArguments(o.overload, c.overload) }); {
		case i >= 0 && candidates[i].routine.Namespace != routine.Namespace:
		case i < 0 || candidates[i].expandsVariadic == c.expandsVariadic:
			candidates = append(candidates, c)
		case !c.expandsVariadic:
			candidates[i] = c
		}
	}
	return candidates
}

// bindNamedArguments returns the arguments in the order of call, and the name, if any, of each.
func (s *Scope) bindNamedArguments(call *pg_query.FuncCall, isProcedure bool) (arguments []exec.Expr, names []string) {
	for _, node := range call.Args {
		name := node.GetNamedArgExpr().GetName()
		if name == "" && len(names) > 0 && names[len(names)-1] != "" {
			s.raiseAt(call.Location, pgerrcode.SyntaxError, "positional argument cannot follow named argument")
		} else if name != "" && slices.Contains(names, name) {
			s.raiseAt(call.Location, pgerrcode.SyntaxError, `argument name "%s" used more than once`, name)
		}
		argument := s.bindExpression(cmp.Or(node.GetNamedArgExpr().GetArg(), node))
		// JDBC passes the output parameters of a callable statement as void.
		if _, isParameter := argument.(*exec.Parameter); isParameter && argument.Type().OID == types.VoidOID {
			if argument = newUntypedNull(); !isProcedure {
				continue
			}
		}
		arguments, names = append(arguments, argument), append(names, name)
	}
	return arguments, names
}

// hidesBuiltin reports whether routine takes precedence over the built-in function of the same name and argument types.
func (s *Scope) hidesBuiltin(routine *schema.Routine) bool {
	e := s.Environment
	if builtin.IsExtensionFunction(routine.Name) { // In PostgreSQL that may not exist.
		return true
	} else if e.HasForeignSearchPath && !e.Catalog.HasPrivilegesOf(routine.Owner, e.User) {
		return false
	}
	return e.NewResolver().PrecedesSystemCatalog(routine.Namespace)
}

// selectRoutine returns the candidate that call denotes, or nil if it can only denote a built-in function.
func (s *Scope) selectRoutine(
	call *pg_query.FuncCall, routines []*schema.Routine, arguments []exec.Expr, names []string, noun string,
) *routineCandidate {
	candidates, name := s.listCandidates(routines, names, call.FuncVariadic), getBuiltinName(call.Funcname)
	if noun == "function" { // Only CALL has arguments for the outputs.
		candidates = filterSlice(candidates, func(c *routineCandidate) bool { return len(c.parameters) == len(c.routine.ListInputs()) })
	}
	var builtins []*builtin.Function
	if !call.FuncVariadic && strings.Join(names, "") == "" {
		builtins = builtin.ListOverloads(name)
	}
	overloads := slices.Clone(builtins)
	for _, c := range candidates {
		isSame := func(f *builtin.Function) bool { return haveSameArguments(f, c.overload) }
		if !slices.ContainsFunc(builtins, isSame) {
			overloads = append(overloads, c.overload)
		} else if s.hidesBuiltin(c.routine) {
			overloads = append(slices.DeleteFunc(overloads, func(f *builtin.Function) bool {
				return isSame(f) && slices.Contains(builtins, f)
			}), c.overload)
		}
	}
	best := builtin.SelectOverloads(overloads, mapSlice(arguments, exec.Expr.Type))
	candidates = filterSlice(candidates, func(c *routineCandidate) bool { return slices.Contains(best, c.overload) })

	reject := func(code, format, hint string) {
		s.checkAt(call.Location, &pgerror.Error{Code: code, Message: fmt.Sprintf(format, formatCall(call, arguments, names)), Hint: hint})
	}
	const castHint = ". You might need to add explicit type casts."
	switch isProcedure := len(candidates) == 1 && candidates[0].routine.IsProcedure; {
	case len(candidates) == 0 && len(builtins) > 0 && noun == "function":
		return nil
	case len(best) == 0:
		reject(pgerrcode.UndefinedFunction, noun+" %s does not exist", "No "+noun+" matches the given name and argument types"+castHint)
	case len(best) > 1:
		reject(pgerrcode.AmbiguousFunction, noun+" %s is not unique", "Could not choose a best candidate "+noun+castHint)
	case isProcedure && noun == "function":
		reject(pgerrcode.WrongObjectType, "%s is a procedure", "To call a procedure, use CALL.")
	case !isProcedure && noun == "procedure":
		reject(pgerrcode.WrongObjectType, "%s is not a procedure", "To call a function, use SELECT.")
	}
	if s.Environment.OnRoutineUse != nil && s.viewDepth == 0 {
		s.Environment.OnRoutineUse(call, candidates[0].routine)
	}
	return candidates[0]
}

// overloadsAggregate reports whether call, which has the name of an aggregate, denotes a routine.
func (s *Scope) overloadsAggregate(call *pg_query.FuncCall) bool {
	routines := s.listRoutines(call)
	if len(routines) == 0 || call.AggStar || hasAggregateClause(call) {
		return false
	}
	arguments, names := s.bindNamedArguments(call, false)
	return s.selectRoutine(call, routines, arguments, names, "function") != nil
}

func formatCall(call *pg_query.FuncCall, arguments []exec.Expr, names []string) string {
	texts := mapSlice(arguments, func(argument exec.Expr) string { return argument.Type().Base().String() })
	for i, name := range names {
		if name != "" {
			texts[i] = name + " => " + texts[i]
		}
	}
	return strings.Join(listNames(call.Funcname), ".") + "(" + strings.Join(texts, ", ") + ")"
}

// bindRoutineCall returns the function for a call of c, and one converted argument for each of its inputs.
func (s *Scope) bindRoutineCall(call *pg_query.FuncCall, c *routineCandidate, given []exec.Expr) (*builtin.Function, []exec.Expr) {
	routine, declared := c.routine, builtin.Function{Name: c.routine.Name, Result: s.getType(c.routine.Result)}
	isImmutable := routine.Volatility == "immutable"
	var arguments []exec.Expr
	for position, parameter := range c.parameters {
		switch index := slices.Index(c.positions, position); {
		case !parameter.IsInput():
			continue
		case index < 0:
			scope := s.newDetachedScope().inClause("DEFAULT expressions", 0)
			arguments = append(arguments, scope.bindExpression(pgerror.Must(parse.ParseExpression(parameter.Default))))
		case c.expandsVariadic && parameter.Mode == schema.VariadicMode:
			element := pgerror.Must(c.overload.Instantiate(mapSlice(given, exec.Expr.Type), isImmutable)).Arguments[index]
			arguments = append(arguments, s.newArray(element, mapSlice(given[index:], func(value exec.Expr) exec.Expr {
				return s.coerce(value, element, builtin.Implicit)
			})))
		default:
			arguments = append(arguments, given[index])
		}
		declared.Arguments = append(declared.Arguments, s.getType(parameter.Type))
	}
	declared.Columns = ListOutputFields(s.Environment.Catalog, routine)
	function := pgerror.Must(declared.Instantiate(mapSlice(arguments, exec.Expr.Type), isImmutable))
	for i, t := range declared.Arguments {
		if !builtin.IsPolymorphic(t) && !t.Is(types.Record) {
			function.Arguments[i] = t
		} else if given := arguments[i].Type(); given.HasDomain() && given.IsExactly(function.Arguments[i]) {
			continue // An outer join may have given a NOT NULL domain a NULL.
		} else if routine.Language == schema.SQLLanguage && given.Is(types.Unknown) && isNullConstant(arguments[i]) {
			// PostgreSQL inlines such a routine, and so checks no argument that its body skips.
			arguments[i] = exec.NewConstant(function.Arguments[i], types.Null)
			continue
		}
		arguments[i] = s.coerce(arguments[i], function.Arguments[i], builtin.Assignment)
	}
	columnName := getLastName(call.Funcname)
	if outputs := routine.ListOutputs(); len(outputs) == 1 && routine.IsProcedure {
		function.Result = types.NewRecordType(function.Columns)
	} else if len(outputs) == 1 {
		columnName = cmp.Or(outputs[0].Name, columnName)
	}
	function.Columns = []types.Field{{Name: columnName, Type: function.Result}}
	s.linkRoutine(routine, function)
	isVariable := func(argument exec.Expr) bool { return !exec.IsStatementConstant(argument) }
	if linker := s.Environment.Routines; linker != nil && function.Volatility != builtin.Volatile && !slices.ContainsFunc(arguments, isVariable) {
		function.UsesNoTable = !linker.MayUseTables(s.Environment, routine)
	}
	return function, arguments
}

// ListOutputFields returns the output parameters of routine as the fields of a record.
func ListOutputFields(catalog *schema.Catalog, routine *schema.Routine) (fields []types.Field) {
	for i, output := range routine.ListOutputs() {
		t, _ := catalog.GetType(output.Type)
		fields = append(fields, types.Field{Name: cmp.Or(output.Name, fmt.Sprint("column", i+1)), Type: t})
	}
	return fields
}

var volatilities = map[string]builtin.Volatility{
	"immutable": builtin.Immutable, "stable": builtin.Stable, "volatile": builtin.Volatile,
}

// linkRoutine completes function, which has its types, as a call of routine.
func (s *Scope) linkRoutine(routine *schema.Routine, function *builtin.Function) {
	// Calls are compared by name, and the qualifier also keeps the planner from taking one for a built-in function.
	function.Name = schema.TemporaryNamespaceName + "." + types.QuoteIdentifier(routine.Name)
	if namespace := s.Environment.Catalog.GetNamespace(routine.Namespace); namespace != nil {
		function.Name = types.QuoteIdentifier(namespace.Name) + "." + types.QuoteIdentifier(routine.Name)
	}
	function.IsRoutine, function.CalledOnNull = true, !routine.IsStrict
	function.Volatility, function.Effects = volatilities[routine.Volatility], builtin.ReadsTables
	if function.Volatility == builtin.Volatile {
		function.Effects = builtin.AllEffects
	}
	if routine.ReturnsSet {
		function.Kind = builtin.SetReturningKind
	}
	if linker := s.Environment.Routines; linker != nil {
		linker.LinkRoutine(routine, function)
		isInMutation := *s.GetMutationState() != nil // Only that needs the analysis, which may scan the catalog.
		function.UsesNoTable = isInMutation && function.Volatility == builtin.Volatile && !linker.MayUseTables(s.Environment, routine)
	} else {
		function.Eval = func(*builtin.Context, []types.Value) (types.Value, error) { return types.Null, ErrNoExecutor }
	}
	s.statement.Routines = append(s.statement.Routines, routine)
	if !s.Environment.isTableExpression {
		s.statement.NamedCalls = append(s.statement.NamedCalls, exec.RoutineCall{Routine: routine, Function: function})
	}
}

// ErrNoExecutor is the result of a routine where only built-in functions can run, as in constant folding.
var ErrNoExecutor = pgerror.Unsupported("a call of a user-defined function in this context")

// compileCall compiles the statement CALL.
func (s *Scope) compileCall(call *pg_query.FuncCall) {
	if len(parse.ListNodes[*pg_query.SubLink](call)) > 0 {
		s.raiseAt(call.Location, pgerrcode.FeatureNotSupported, "cannot use subquery in CALL argument")
	}
	given, names := s.inClause("CALL arguments", 0).bindNamedArguments(call, true)
	c := s.selectRoutine(call, s.listRoutines(call), given, names, "procedure")
	for position, parameter := range c.parameters {
		if !parameter.IsOutput() {
			continue
		}
		var argument *exec.Parameter
		if index := slices.Index(c.positions, position); index >= 0 {
			argument, _ = given[index].(*exec.Parameter)
		}
		s.statement.OutputArguments = append(s.statement.OutputArguments, argument)
	}
	function, arguments := s.bindRoutineCall(call, c, given)
	s.planProcedureCall("CALL", function, arguments)
}

// compileDo compiles the statement DO as the call of a procedure without a name.
func (s *Scope) compileDo(do *pg_query.DoStmt) {
	block := &schema.Routine{
		Object: schema.Object{Owner: s.Environment.User}, IsProcedure: true, Result: types.VoidOID,
		Language: schema.ProceduralLanguage, Volatility: "volatile",
	}
	for _, node := range do.Args {
		switch text := node.GetDefElem().Arg.GetString_().GetSval(); {
		case node.GetDefElem().Defname == "as":
			block.Body = text
		case text == schema.SQLLanguage:
			s.raiseAt(noLocation, pgerrcode.FeatureNotSupported, `language "sql" does not support inline code execution`)
		case text != schema.ProceduralLanguage:
			s.raiseAt(noLocation, pgerrcode.UndefinedObject, `language "%s" does not exist`, text)
		}
	}
	function := &builtin.Function{Result: s.getType(types.VoidOID)}
	s.linkRoutine(block, function)
	s.planProcedureCall("DO", function, nil)
}

func (s *Scope) planProcedureCall(command string, function *builtin.Function, arguments []exec.Expr) {
	statement := s.statement
	s.recordCall(function)
	if statement.Command = command; function.Result.Record == nil {
		statement.EagerConstants = append(statement.EagerConstants, s.newCall(function, arguments...))
		return
	}
	call, columns := s.newSetCall(function, arguments)
	statement.Root, _ = s.newFunctionScan([]*exec.SetCall{call})
	q := &query{columns: s.expandRecord(columns[0].value)}
	statement.Columns, statement.Outputs, statement.ReturnsRows = s.describeColumns(q), q.listOutputs(), true
}
