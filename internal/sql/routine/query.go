package routine

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unsafe"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/types"
)

// site is the state of one embedded statement in an activation.
type site struct {
	statement      *executor.Statement
	parameters     []types.Value
	parameterTypes []types.Type
	// plan is nil until one is found for parameterTypes. rowType and scalar are derived from it.
	plan    *executor.Plan
	rowType types.Type
	scalar  *exec.Scalar
	// mutableStepCount is what each execution of plan adds to exec.Context.MutableStepCount.
	mutableStepCount uint64
	// validity is the state in which plan was last found.
	validity planValidity
}

// planValidity implies the key of a plan that reads no table, and is faster to compare.
type planValidity struct {
	catalog              *schema.Catalog
	settings             *settings.Values
	actingUser, database schema.OID
	temporaryNamespace   string
	hasForeignSearchPath bool
}

func (a *activation) getPlanValidity() planValidity {
	x, view := a.executor, &a.executor.Txn.Schema
	return planValidity{
		view.Catalog, x.Settings.Values, x.Settings.ActingUser, view.Resolver.Database, view.Resolver.TemporaryNamespace,
		x.Settings.HasForeignSearchPath(),
	}
}

// bindVariables copies the variables that query names to the parameters of its site.
func (a *activation) bindVariables(query *plpgsql.Query) *site {
	a.refreshVariables()
	s := &a.sites[query.Index]
	if s.statement == nil {
		count := len(query.References)
		s.statement, s.parameters, s.parameterTypes = &a.statements[query.Index], make([]types.Value, count), make([]types.Type, count)
	}
	for i := range query.References {
		reference := &query.References[i]
		v := &a.variables[reference.Index]
		value, t := v.value, v.valueType
		if reference.Field != "" {
			value, t = v.getField(reference.Field)
		}
		if s.parameters[i] = value; s.parameterTypes[i] != t {
			if !executor.AreInterchangeable(s.parameterTypes[i], t) {
				s.plan = nil
			}
			s.parameterTypes[i] = t
		}
	}
	return s
}

func (a *activation) updatePlan(s *site) {
	found := pgerror.Must(a.executor.FindPlan(executor.Query{Statement: s.statement, LatestPlan: s.plan}, s.parameterTypes))
	if s.validity = a.getPlanValidity(); found != s.plan {
		s.plan, s.rowType, s.scalar = found, newRowType(found.Columns), found.NewScalar()
		// The search path selects the routines that a quoted body calls.
		isOverloaded := a.executor.Txn.Schema.Resolver.MayHaveOverloaded
		dependsOnPath := !s.statement.HasBoundCalls && (len(found.Routines) > 0 || slices.ContainsFunc(found.UnqualifiedCalls, isOverloaded))
		if s.mutableStepCount = 0; !found.IsImmutable() || dependsOnPath {
			s.mutableStepCount = 1
		}
		// A stable function must not see what another call of the same expression writes, so the two need a frame.
		isStable := func(routine *schema.Routine) bool { return routine.Volatility == "stable" }
		if found.CallEffects.HasAny(builtin.RunsStatements) && slices.ContainsFunc(found.Routines, isStable) {
			s.scalar = nil
		}
	}
}

func newRowType(columns []exec.Column) types.Type {
	fields := make([]types.Field, len(columns))
	for i, column := range columns {
		fields[i] = types.Field{Name: column.Name, Type: column.Type}
	}
	return types.NewRecordType(fields)
}

// evaluate returns the value of expression, and its type.
func (a *activation) evaluate(expression *plpgsql.Query) (types.Value, types.Type) {
	s := a.bindVariables(expression)
	if s.plan == nil || s.validity != a.getPlanValidity() {
		a.updatePlan(s)
	}
	if s.scalar == nil || len(s.plan.Routines) > 0 {
		return a.evaluateWithCalls(s), s.plan.Columns[0].Type
	}
	a.executor.Context.MutableStepCount += s.mutableStepCount
	return pgerror.Must(s.scalar.Eval(&a.executor.Context, s.parameters)), s.plan.Columns[0].Type
}

func (a *activation) evaluateWithCalls(s *site) (value types.Value) {
	x := a.executor
	x.Context.MutableStepCount += s.mutableStepCount
	if s.scalar != nil && !a.restartsStatements() {
		pgerror.Raise(s.plan.CheckPrivileges())
		defer x.ReserveStack(-s.plan.PlanBytes)
		pgerror.Raise(x.ReserveStack(s.plan.PlanBytes))
		return pgerror.Must(s.scalar.Eval(&x.Context, s.parameters))
	}
	return a.evaluateQuery(s)
}

func (a *activation) evaluateQuery(s *site) types.Value {
	if count := len(s.plan.Columns); count != 1 {
		fail(pgerrcode.SyntaxError, "query returned %d columns", count)
	}
	first := firstRow{isStrict: true}
	if a.runSite(s, first.addRow); first.rowCount > 1 {
		fail(pgerrcode.CardinalityViolation, "query returned more than one row")
	} else if first.rowCount == 0 {
		return types.Null
	}
	return first.row[0]
}

func (a *activation) evaluateAs(expression *plpgsql.Query, target types.Type) types.Value {
	value, t := a.evaluate(expression)
	return a.convert(value, t, target)
}

// evaluateCondition reports whether condition is true. A nil condition is true.
func (a *activation) evaluateCondition(condition *plpgsql.Query) bool {
	return condition == nil || a.evaluateAs(condition, types.Bool).Bool()
}

// evaluateNotNull is evaluateAs for an expression whose NULL is an error with message.
func (a *activation) evaluateNotNull(expression *plpgsql.Query, target types.Type, message string) types.Value {
	value := a.evaluateAs(expression, target)
	if value.IsNull() {
		fail(pgerrcode.NullValueNotAllowedDataException, "%s", message)
	}
	return value
}

// rowVisitor receives a row, which it must not retain, and reports whether it needs further ones.
type rowVisitor func(row []types.Value, rowType types.Type) (continues bool)

// firstRow keeps the first row of a statement. If isStrict is set, it also counts a second one.
type firstRow struct {
	row      []types.Value
	rowCount int
	isStrict bool
	// readsAll lets the statement run to its end, and counts all rows.
	readsAll bool
}

func (f *firstRow) addRow(row []types.Value, _ types.Type) bool {
	if f.rowCount++; f.rowCount == 1 {
		f.row = slices.Clone(row)
	}
	return f.readsAll || f.isStrict && f.rowCount == 1
}

func discardRow([]types.Value, types.Type) bool { return true }

// outcome describes a statement that has run.
type outcome struct {
	// plan is nil for a utility statement.
	plan *executor.Plan
	// rowType is zero unless the statement returns rows.
	rowType  types.Type
	rowCount int64
}

func (o outcome) returnsRows() bool { return o.rowType.Record != nil }

// runSource runs a static or dynamic statement. Of several dynamic ones, only the last has its rows visited.
func (a *activation) runSource(source *plpgsql.RowSource, visit rowVisitor) outcome {
	s, script := a.bindSource(source)
	return a.runBoundSource(s, script, visit)
}

// bindSource evaluates the parameters of source. The site of a dynamic one has no statement, and script is its text.
func (a *activation) bindSource(source *plpgsql.RowSource) (_ *site, script string) {
	if source.Query != nil {
		return a.bindVariables(source.Query), ""
	}
	dynamic := new(site)
	script = a.evaluateNotNull(source.Text, types.Unknown, "query string argument of EXECUTE is null").Text()
	for _, argument := range source.Arguments {
		value, t := a.evaluate(argument)
		if t.Is(types.Record) {
			t = getRecordType(value, t)
		}
		dynamic.parameters, dynamic.parameterTypes = append(dynamic.parameters, value), append(dynamic.parameterTypes, t)
	}
	return dynamic, script
}

func (a *activation) runBoundSource(s *site, script string, visit rowVisitor) (result outcome) {
	if s.statement != nil {
		return a.runSite(s, visit)
	}
	for text, _, rest := parse.CutStatement(script); text != ""; {
		s.statement, s.plan = pgerror.Must(a.executor.FindStatement(text)), nil
		if a.transition.Table != 0 { // Its plans cannot be shared.
			s.statement = &executor.Statement{
				Statement: s.statement.Statement, IsInner: true, Variables: plan.Variables{Transition: a.transition},
			}
		}
		if text, _, rest = parse.CutStatement(rest); text != "" {
			a.runSite(s, discardRow)
		} else {
			result = a.runSite(s, visit)
		}
	}
	return result
}

// restartsStatements reports whether the client's statement has committed, so that only a nested one can still restart.
func (a *activation) restartsStatements() bool {
	return a.executor.Txn.Request.HasEndedTransaction && a.executor.CanEndTransaction()
}

func isProcedureStatement(node *pg_query.Node) bool {
	return node.GetCallStmt() != nil || node.GetDoStmt() != nil
}

func isProcedureCall(s *site) bool { return isProcedureStatement(s.statement.Node) }

func (a *activation) runSite(s *site, visit rowVisitor) (result outcome) {
	x := a.executor
	if !x.CanEndTransaction() || !a.MayEndTransaction && !a.restartsStatements() || isProcedureCall(s) {
		return a.streamRows(s, visit)
	}
	// The statement ends before visit, which may end the transaction or have effects that a restart would repeat.
	var rows rowStore
	attempt := func() error {
		rows = a.newRowStore()
		return pgerror.Catch(func() { result = a.streamRows(s, rows.addRow) })
	}
	if a.restartsStatements() {
		pgerror.Raise(x.Txn.RunAfterCommit(attempt))
	} else {
		pgerror.Raise(attempt())
	}
	for _, row := range rows.rows {
		if !visit(row, result.rowType) {
			break
		}
	}
	return result
}

var errEnoughRows = errors.New("routine: no further row is needed")

// visitingSink implements executor.Sink.
type visitingSink struct {
	activation *activation
	visit      rowVisitor
	rowType    types.Type
}

func (s *visitingSink) WriteRow(row []types.Value) (err error) {
	defer pgerror.RecoverRaised(&err)
	a, query, call := s.activation, s.activation.query, &s.activation.executor.Call
	defer func(needsView bool) { call.NeedsView = needsView }(call.NeedsView)
	if a.query, call.NeedsView = nil, !call.IsReadOnly; !s.visit(row, s.rowType) {
		return errEnoughRows
	}
	a.query = query
	return nil
}

// streamRows calls visit while the statement of s runs.
func (a *activation) streamRows(s *site, visit rowVisitor) (result outcome) {
	x, volatility := a.executor, builtin.Volatile
	if x.Call.IsReadOnly {
		volatility = builtin.Stable
	}
	a.query = s.statement
	pgerror.Raise(x.Txn.PrepareNestedStatement(x.Call.NeedsView))
	if !executor.IsPlanned(s.statement.Node) {
		return a.runUtility(s, visit)
	}
	a.updatePlan(s)
	x.Context.MutableStepCount += s.mutableStepCount
	if result.plan = s.plan; s.plan.ReturnsRows {
		result.rowType = s.rowType
	}
	ran, err := x.RunNestedPlan(volatility, s.plan, s.parameters, &visitingSink{a, visit, s.rowType})
	if !errors.Is(err, errEnoughRows) {
		pgerror.Raise(err)
	}
	a.query, result.rowCount = nil, ran.RowCount
	return result
}

func (a *activation) runUtility(s *site, visit rowVisitor) (result outcome) {
	x, variables := a.executor, s.statement.Variables
	if x.Call.IsReadOnly {
		fail(pgerrcode.FeatureNotSupported, "%s is not allowed in a non-volatile function",
			cmp.Or(ddl.GetTag(s.statement.Node), strings.ToUpper(parse.ListTokens(s.statement.Text)[0].Text)))
	}
	for i, value := range s.parameters {
		variables.Constants = append(variables.Constants, exec.NewConstant(s.parameterTypes[i], value))
	}
	ran := pgerror.Must(x.RunNestedUtility(s.statement, variables))
	if a.query, result.rowCount = nil, ran.RowCount; ran.Columns != nil {
		result = outcome{rowType: newRowType(ran.Columns), rowCount: int64(len(ran.Rows))}
	}
	for _, row := range ran.Rows {
		if !visit(row, result.rowType) {
			break
		}
	}
	return result
}

// rowBudget bounds rows that are kept in memory.
type rowBudget struct {
	byteCount int64
	meter     memory.Meter
}

func (b *rowBudget) charge(byteCount int, limit int64) {
	if b.byteCount += int64(byteCount); b.byteCount > limit {
		fail(pgerrcode.OutOfMemory, "the rows that a routine keeps exceed the memory budget of %d bytes", limit)
	}
	pgerror.Raise(b.meter.Add(byteCount))
}

// rowStore keeps all rows of a statement.
type rowStore struct {
	rowBudget
	rows  [][]types.Value
	limit int64
}

func (a *activation) newRowStore() rowStore {
	return rowStore{limit: a.executor.Context.GetMemoryLimit()}
}

func (s *rowStore) addRow(row []types.Value, _ types.Type) bool {
	s.charge(types.MeasureValues(row)+int(unsafe.Sizeof(row)), s.limit)
	s.rows = append(s.rows, slices.Clone(row))
	return true
}
