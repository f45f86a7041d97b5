// Package routine runs functions, procedures, DO blocks and trigger functions, in PL/pgSQL and SQL.
//
// The planner resolves a call, and Linker gives it an implementation. The first call parses the body into a program,
// which all sessions share for as long as the descriptor is unchanged. Each call takes an activation from the program's
// pool, and interprets the tree. An embedded statement is a nested statement of the caller's executor, and an
// expression without a subquery is evaluated directly.
//
// Within the package an error is reported by pgerror.Raise, which each call and each EXCEPTION section catches.
package routine

import (
	"cmp"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// stackBytesPerLevel approximates the interpreter's stack for one level of nested statements.
const stackBytesPerLevel = 1 << 10

// Linker implements plan.RoutineLinker.
type Linker struct{}

// program is the parsed body of a routine, with the plans of its statements.
type program struct {
	*plpgsql.Program
	routine *schema.Routine
	// statements is parallel to Queries.
	statements []executor.Statement
	// inputs and outputs hold the variable of each such parameter.
	inputs, outputs []int
	isVolatile      bool
	// transition and ignoresResult are set only in the program of a trigger.
	transition    plan.TransitionTables
	ignoresResult bool
	activations   sync.Pool
}

func getProgram(routine *schema.Routine) (*program, error) {
	if cached, ok := routine.Program.Load().(*program); ok {
		return cached, nil
	}
	p, err := parseProgram(routine, plan.TransitionTables{})
	if err == nil {
		routine.Program.Store(p)
	}
	return p, err
}

func parseProgram(routine *schema.Routine, transition plan.TransitionTables) (*program, error) {
	p := &program{routine: routine, isVolatile: routine.Volatility == "volatile", transition: transition}
	signature := plpgsql.Signature{
		Name: cmp.Or(routine.Name, anonymousName), IsProcedure: routine.IsProcedure && routine.Name != "", ReturnsSet: routine.ReturnsSet,
		IsTrigger: routine.Result == types.TriggerOID, ReturnsVoid: routine.Result == types.VoidOID,
	}
	parseBody, parameters := plpgsql.Parse, routine.Parameters
	if routine.Language == schema.SQLLanguage {
		parseBody, parameters = plpgsql.ParseSQL, routine.ListInputs()
	}
	for i, parameter := range parameters {
		if signature.ParameterNames = append(signature.ParameterNames, parameter.Name); parameter.IsInput() {
			p.inputs = append(p.inputs, plpgsql.FirstParameter+i)
		}
		if parameter.IsOutput() && routine.Language != schema.SQLLanguage {
			p.outputs, signature.HasOutputs = append(p.outputs, plpgsql.FirstParameter+i), true
		}
	}
	var err error
	if p.Program, err = parseBody(signature, routine.Body); err != nil {
		return nil, err
	}
	p.statements = make([]executor.Statement, len(p.Queries))
	for i, query := range p.Queries {
		p.statements[i].Statement, p.statements[i].IsInner = query.Statement, true
		p.statements[i].HasBoundCalls = routine.BodyForm != schema.StringBody
		p.statements[i].Variables = plan.Variables{
			Names: query.Names, PrefersColumn: p.VariableConflict == "use_column", PrefersVariable: p.VariableConflict == "use_variable",
			Transition: transition,
		}
	}
	return p, nil
}

// LinkRoutine implements plan.RoutineLinker.
func (Linker) LinkRoutine(routine *schema.Routine, resolved *builtin.Function) {
	if !routine.ReturnsSet {
		resolved.Eval = func(c *builtin.Context, arguments []types.Value) (result types.Value, err error) {
			err = runCall(c, routine, resolved, func(a *activation) {
				a.runFunction(resolved, arguments)
				result = a.result
			})
			return result, err
		}
		return
	}
	resolved.Generate = func(c *builtin.Context, arguments []types.Value) (builtin.Generator, error) {
		var results []types.Value
		err := runCall(c, routine, resolved, func(a *activation) {
			a.runFunction(resolved, arguments)
			results = a.results
		})
		return func(row []types.Value) (bool, error) {
			count := copy(row, results)
			results = results[count:]
			return count > 0, nil
		}, err
	}
}

// activation is the state of one call. Its caches outlast the call.
type activation struct {
	*program
	variables []variable
	// sites is parallel to Queries.
	sites    []site
	settings settings.RoutineSettings
	typeCache
	finalQueryCache
	callState
}

// callState is the part of an activation that each call starts from zero.
type callState struct {
	executor *executor.Executor
	caller   executor.Activation
	// current is the statement that is running, and query its SQL statement, if that is.
	current *plpgsql.Statement
	query   *executor.Statement
	// jumpTarget accompanies the flows exiting and continuing.
	jumpTarget *plpgsql.Label
	rowCount   int64
	// typesCatalog is the catalog to which refreshVariables has converted the variables.
	typesCatalog *schema.Catalog
	// handled is the error whose handler is running, and located the latest one whose context has this call.
	handled, located *pgerror.Error

	resultType types.Type
	result     types.Value
	// results has the elements of a set.
	results      []types.Value
	resultBudget rowBudget
}

// runCall calls run with a new activation of routine, under the routine's user and settings. Every call in an expression
// passes here, so none can skip the EXECUTE privilege.
func runCall(c *builtin.Context, routine *schema.Routine, resolved *builtin.Function, run func(*activation)) error {
	if x := executor.FromContext(c); x != nil && !resolved.IsAuthorized {
		if err := x.CheckExecutable(routine); err != nil {
			return err
		}
	}
	p, err := getProgram(routine)
	if err != nil {
		return err
	}
	return p.runCall(c, nil, run)
}

// runCall takes relation only for a trigger.
func (p *program) runCall(c *builtin.Context, relation *schema.Table, run func(*activation)) (err error) {
	x, routine := executor.FromContext(c), p.routine
	if x == nil {
		return plan.ErrNoExecutor
	}
	if x.Txn.GetPhase() == sqltxn.Idle { // A job evaluates a stored expression, in a transaction that x does not own.
		defer x.Txn.StartReadOnly()()
		defer x.SetDatabase(x.Txn.Schema.Resolver.Database)
		x.SetDatabase(c.Catalog.(*schema.Resolver).Database)
	}
	if restore := x.ConfineCall(relation); restore != nil {
		defer restore()
	}
	a, isReused := p.activations.Get().(*activation)
	if !isReused {
		a = &activation{program: p, variables: make([]variable, len(p.Variables)), sites: make([]site, len(p.Queries))}
	}
	outer, literalEnv := x.Call, x.Context.LiteralEnv
	a.executor, a.caller = x, outer.Activation
	defer func() {
		if x.Call, x.Context.LiteralEnv = outer, literalEnv; err != nil {
			err = a.addContext(err)
		}
		clear(a.variables)
		a.callState = callState{}
		p.activations.Put(a)
	}()
	defer pgerror.RecoverRaised(&err)
	hasOwnSettings := routine.IsSecurityDefiner || len(routine.Settings) > 0
	x.Call.Activation, x.Call.Author, x.Context.LiteralEnv = a, 0, nil
	x.Call.IsReadOnly = outer.IsReadOnly || !p.isVolatile
	x.Call.NeedsView = outer.NeedsView || !x.Call.IsReadOnly
	x.Call.IsAtomic = outer.IsAtomic || !routine.IsProcedure || hasOwnSettings
	pgerror.Raise(x.EnterCall((p.Height + 1) * stackBytesPerLevel))
	if x.Txn.Schema.RecordUse(routine.OID); hasOwnSettings {
		a.runWithSettings(run)
	} else {
		run(a)
	}
	return nil
}

func (a *activation) runWithSettings(run func(*activation)) {
	x := a.executor
	if a.routine.IsSecurityDefiner {
		defer x.Context.Host.SetActingUser(x.Context.Host.SetActingUser(a.routine.Owner))
	}
	if len(a.routine.Settings) > 0 {
		pgerror.Raise(x.Settings.BeginRoutine(&a.settings, x.Txn.Schema.Catalog, a.routine.Settings))
		defer x.Settings.EndRoutine(&a.settings)
	}
	if slices.ContainsFunc(a.routine.Settings, func(setting schema.Parameter) bool { return setting.Name == "search_path" }) {
		defer func(previous settings.UserPath) { x.Settings.RoutinePath = previous }(x.Settings.RoutinePath)
		x.Settings.RoutinePath = settings.UserPath{User: x.Settings.GetUser(), Text: x.Settings.SearchPathText}
	}
	x.Txn.Schema.RecordNames()
	run(a)
}

func (a *activation) runFunction(resolved *builtin.Function, arguments []types.Value) {
	if a.routine.Result == types.TriggerOID {
		fail(pgerrcode.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	a.resultType = resolved.Result
	for i, index := range a.outputs {
		if a.returnsOutputRecord() {
			a.variables[index].declare(a.resultType.Record.Fields[i].Type)
		} else {
			a.variables[index].declare(a.resultType)
		}
	}
	for i, index := range a.inputs {
		a.variables[index].declare(resolved.Arguments[i])
		a.variables[index].store(arguments[i], resolved.Arguments[i])
	}
	switch hasReturned := a.runBody(); {
	case a.routine.ReturnsSet:
	case a.routine.Result == types.VoidOID && a.routine.Language != schema.SQLLanguage:
		a.result = types.VoidValue
	case len(a.outputs) > 0:
		a.result = a.collectOutputs()
	case !hasReturned && a.routine.Language != schema.SQLLanguage:
		fail(pgerrcode.FunctionExecutedNoReturnStatement, "control reached end of function without RETURN")
	}
}

func (a *activation) runBody() (hasReturned bool) {
	a.variables[plpgsql.FoundVariable] = variable{value: types.False, valueType: types.Bool}
	a.variables[plpgsql.ResultVariable].declare(a.resultType)
	hasReturned = a.runStatement(&a.Body) == returning
	a.current = nil
	return hasReturned
}

func (a *activation) returnsOutputRecord() bool { return len(a.outputs) > 1 || a.routine.IsProcedure }

// collectOutputs returns the result that the output parameters form.
func (a *activation) collectOutputs() types.Value {
	if !a.returnsOutputRecord() {
		v := &a.variables[a.outputs[0]]
		return a.convertVersion(v.value, v.valueType, a.resultType)
	}
	values := make([]types.Value, len(a.outputs))
	for i, index := range a.outputs {
		v := &a.variables[index]
		values[i] = a.convertVersion(v.value, v.valueType, a.resultType.Record.Fields[i].Type)
	}
	return newRecord(a.resultType, values)
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}
