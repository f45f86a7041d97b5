// Package plan compiles syntax trees into executable statements.
//
// Binding (Scope.bindQuery, Scope.bindExpression) resolves names and types and gives every column
// a slot. Its result is a query whose FROM and WHERE clauses, with all simple subqueries merged
// in, form one joinGraph. Planning (query.plan, joinGraph.plan, tableSource.plan) then chooses
// join order, join algorithms and indexes. Last, exec.Node.Prepare removes the unused columns.
//
// Within the package an invalid statement is reported by pgerror.Raise. Every exported function
// catches that and returns the error.
package plan

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Limits of one statement.
const (
	maxParameterCount = 65535
	maxColumnCount    = 1664
	// maxRelationCount counts FROM items, and maxSlotCount their columns, after the expansion of views.
	maxRelationCount = 2000
	maxSlotCount     = 1 << 18
	// maxExpandedNodes bounds the expression in (expression).*, which is repeated for each field.
	maxExpandedNodes = 2000
	maxViewDepth     = 32
)

// Environment is everything besides the syntax tree on which a compiled statement depends.
type Environment struct {
	// Ctx, unless nil, interrupts Compile.
	Ctx        context.Context
	Catalog    *schema.Catalog
	Database   string
	User       schema.OID
	SearchPath []string
	// HasForeignSearchPath is set if a role other than User may have chosen SearchPath, as the caller of a SECURITY DEFINER
	// routine does. Only a routine whose owner has the privileges of User can then hide a built-in function.
	HasForeignSearchPath bool
	// TemporaryNamespace is that of schema.Resolver.
	TemporaryNamespace string
	Regions            []string
	// RoundsFloats is set if extra_float_digits is below 1.
	RoundsFloats bool
	// IsDayFirst stands for the order DMY of DateStyle. It affects only errors and conflict targets.
	IsDayFirst bool
	// Location is the TimeZone, or nil for UTC. It affects only conflict targets.
	Location *time.Location
	// LocksRowsAtFetch passes every locked row through an exec.LockRows, which a suspended query needs.
	LocksRowsAtFetch bool
	// IsStored is set for text from the catalog, which may have calls that only an earlier release accepts.
	IsStored bool
	// HasBoundCalls is set for text in which each call of a routine is qualified, so that no routine on the search path
	// can hide a built-in function. IsStored implies it.
	HasBoundCalls bool
	// SkipsDomainChecks makes a cast to a domain one to its base type.
	SkipsDomainChecks bool
	// SkipsExecutionChecks accepts an ON CONFLICT clause whose columns no index has, and a change of a published table
	// without a suitable replica identity. Such a plan must not run.
	SkipsExecutionChecks bool
	// AuthorizedTarget, unless nil, is the name of a mutation's target that needs no USAGE on its schema.
	AuthorizedTarget *pg_query.RangeVar
	// isTableExpression is set for a default, check, key or condition, which a statement compiles but may never evaluate.
	isTableExpression bool
	// Statistics may be nil.
	Statistics *Statistics
	// Source is the text to which the tree's locations refer. Without it errors have no position.
	Source string
	// FindVirtualTable returns nil for a name that is no virtual table. It may be nil itself.
	FindVirtualTable func(schemaName, name string) *VirtualTable
	// CompileMutation compiles an INSERT, UPDATE, DELETE or MERGE, apart from its WITH clause, in an empty scope.
	CompileMutation func(*Scope, *pg_query.Node) (*Mutation, error)
	// Routines is nil if the plan never runs. TemporaryRoutines may be nil.
	Routines          RoutineLinker
	TemporaryRoutines *schema.TemporaryRoutines
	Variables         Variables
	// OnRoutineUse, unless nil, is called for each call of a routine in the statement's own text. It may change the name.
	OnRoutineUse func(call *pg_query.FuncCall, routine *schema.Routine)
	// OnColumnUse, unless nil, is called for each column that the statement's own text refers to.
	OnColumnUse func(tableOID uint32, number int16)
	// OnFieldUse, unless nil, is like OnColumnUse. name is nil unless the use has the form (record).name.
	OnFieldUse func(use FieldUse, name *pg_query.String)
	// OnRelationUse, unless nil, is called with the location of a ColumnRef or FOR UPDATE OF item that names a
	// relation, and with that of the relation's RangeVar.
	OnRelationUse func(referenceLocation, relationLocation int32)
	// OnAliasedJoin, unless nil, is called for each join with an alias, which it may still change. Its columns have
	// only TableOID and Number.
	OnAliasedJoin func(join *pg_query.JoinExpr, columns []exec.Column)
	// OnStarExpansion, unless nil, is called for each * or name.* with references that are equivalent to it, if any are.
	OnStarExpansion func(location int32, references [][]string)
	// OnBinding, unless nil, is called for each node that Binding lists. Some belong to the expressions of a table.
	OnBinding func(node proto.Message, binding Binding)
	// OnLiteralUse, unless nil, is called for each string literal that is converted to t.
	OnLiteralUse func(literal *pg_query.String, t types.Type)
	// OnVariableListItem, unless nil, is called for each item of an IN list that reads a column of its own query.
	OnVariableListItem func(item *pg_query.Node)
}

// NewResolver returns the resolver of stored relations.
func (e *Environment) NewResolver() *schema.Resolver {
	resolver := &schema.Resolver{Catalog: e.Catalog, User: e.User, SearchPath: e.SearchPath, Temporary: e.TemporaryRoutines,
		TemporaryNamespace: e.TemporaryNamespace, AllowsOtherSessions: e.IsStored}
	if database := e.Catalog.FindDatabase(e.Database); database != nil {
		resolver.Database = database.OID
	}
	return resolver
}

// VirtualTable is a relation that is computed: by ListRows, or as a view by the SELECT in Query.
type VirtualTable struct {
	OID      uint32
	Columns  []types.Field
	ListRows func(*exec.Context) ([][]types.Value, error)
	Query    string
}

// compiler is the state that all scopes of one statement share.
type compiler struct {
	// expressionEffects is exec.Statement.CallEffects without the functions of triggers.
	expressionEffects builtin.Effects
	statement         *exec.Statement
	// environment is that of the outermost scope.
	environment *Environment
	nesting     nesting
	meter       memory.Meter
	// ctx is set only during Compile, because a plan outlives the request that compiled it.
	ctx context.Context
	// isDayFirst is Environment.IsDayFirst.
	isDayFirst bool
	// readsMonthFirst is set between PinDateOrder and the call of its result.
	readsMonthFirst bool
	// isStoredLiteral has the string literals of text from the catalog.
	isStoredLiteral map[exec.Expr]bool
	// locksRowsAtFetch is Environment.LocksRowsAtFetch.
	locksRowsAtFetch bool
	// hasGroupedMergedQuery calls for checkGroupingUnmerged, whose own compiler has keepsSubqueries.
	hasGroupedMergedQuery, keepsSubqueries bool
	// namesUserType calls for CheckTypeNamespaces.
	namesUserType bool
	// isParameterUsed is parallel to statement.ParameterTypes.
	isParameterUsed []bool
	// references logs the slot of each resolved column. Slots are allocated in increasing order, so
	// those that a subquery logs and did not allocate belong to enclosing queries.
	references []int
	// liveReferences is references without those that constant folding removes. nullCount counts the NULL literals.
	liveReferences []int
	nullCount      int
	// nameDepths logs the depth of the scope in which each name was found.
	nameDepths []int
	// volatileInlineDepths logs the depth of the defining scope of each inlined WITH query that has side effects.
	volatileInlineDepths []int
	// sideEffectCount counts the volatile calls and locking clauses bound so far.
	sideEffectCount int
	relationCount   int
	mutationState   any
	virtualLocals   map[string]int
	// searchStepCount counts the relations and conditions that planning has considered.
	searchStepCount int
	statistics      *Statistics
	rowEstimates    map[estimateKey]float64
	cachedConstants map[exec.Expr]exec.Expr
	// tables are in the order of their slots. isSlotUsed marks the columns that the statement has named so far.
	tables     []*tableSource
	isSlotUsed map[int]bool
	// literalUses holds the call of Environment.OnLiteralUse for each string literal.
	literalUses map[exec.Expr]func(types.Type)
	// isOwnLiteral marks the string literals of the statement's text, as opposed to those of stored definitions.
	isOwnLiteral map[exec.Expr]bool
	// validators caches the results of getValidator.
	validators map[types.OID]*exec.Validator
	// rowOperands holds the fields of each row constructor before its untyped ones became text. hasProvisionalType marks
	// the parameters that are text only for that reason.
	rowOperands        map[exec.Expr][]exec.Expr
	hasProvisionalType map[int]bool
	// collations holds the collation of each expression for which it has been derived.
	collations map[exec.Expr]collation
}

// maxSearchSteps bounds planning time, which could otherwise be exponential in the nesting depth.
const maxSearchSteps = 40_000

// canSearch reports whether to compare alternative plans. Otherwise the first valid one is used.
func (c *compiler) canSearch() bool { return c.searchStepCount < maxSearchSteps }

// catchError returns the result of compile, or the error that it raised.
func catchError[T any](compile func() T) (result T, err error) {
	err = pgerror.Catch(func() { result = compile() })
	return result, err
}

// noLocation is the location of an error that has no position in the source.
const noLocation = -1

func (s *Scope) raiseAt(location int32, code, format string, arguments ...any) {
	s.checkAt(location, pgerror.New(code, format, arguments...))
}

// checkAt raises err, unless it is nil, at location.
func (s *Scope) checkAt(location int32, err error) {
	sqlError, ok := errors.AsType[*pgerror.Error](err)
	if ok && location >= 0 && int(location) < len(s.Environment.Source) {
		positioned := *sqlError
		positioned.Position = parse.GetPosition(s.Environment.Source, location)
		err = &positioned
	}
	if err != nil {
		pgerror.Raise(err)
	}
}

func (c *compiler) allocateSlots(count int) (first int) {
	layout := &c.statement.Layout
	layout.SlotCount += count
	if layout.SlotCount > maxSlotCount {
		pgerror.Raise(pgerror.New(pgerrcode.StatementTooComplex, "statement has more than %d columns", maxSlotCount))
	}
	return layout.SlotCount - count
}

func (c *compiler) allocateLocal() int {
	c.statement.Layout.LocalCount++
	return c.statement.Layout.LocalCount - 1
}

// Compile compiles a SELECT, INSERT, UPDATE, DELETE, MERGE or EXPLAIN without modifying it. It infers
// the type of each parameter that is missing from parameterTypes, or zero or Unknown there.
func Compile(environment *Environment, statement *pg_query.Node, parameterTypes []types.Type) (*exec.Statement, error) {
	return catchError(func() *exec.Statement {
		if explain := statement.GetExplainStmt(); explain != nil {
			explained := pgerror.Must(Compile(environment, explain.Query, parameterTypes))
			result := exec.NewExplain(explained, parseExplainOptions(explain.Options))
			result.PlanBytes = explained.PlanBytes
			return result
		}
		scope := NewScope(environment)
		scope.ctx, scope.locksRowsAtFetch = environment.Ctx, environment.LocksRowsAtFetch
		defer func() { scope.ctx = nil }()
		scope.declareParameters(parameterTypes)
		scope.compileStatement(statement)
		scope.finishParameters()
		scope.statement.ScheduleMutations()
		if scope.namesUserType {
			pgerror.Raise(CheckTypeNamespaces(environment.NewResolver(), statement))
		}
		if scope.hasGroupedMergedQuery {
			checkGroupingUnmerged(*environment, statement, parameterTypes)
		}
		scope.statement.HasSideEffects = scope.sideEffectCount > 0
		return scope.statement
	})
}

func (s *Scope) compileStatement(node *pg_query.Node) {
	statement := s.statement
	switch update := node.GetUpdateStmt(); {
	case node.GetCallStmt() != nil:
		s.compileCall(node.GetCallStmt().Funccall)
		return
	case node.GetDoStmt() != nil:
		s.compileDo(node.GetDoStmt())
		return
	case update != nil && update.Relation == nil:
		s.compileVariableUpdate(update.TargetList[0].GetResTarget())
		return
	}
	if selection := node.GetSelectStmt(); selection != nil {
		s.compileSelect(s.bindTypedQuery(selection))
		return
	}
	command, mutation, output := s.bindMutation(node, true)
	statement.Command = command
	if output != nil {
		statement.Columns, statement.ReturnsRows = mutation.Columns, true
		statement.Root = &exec.CommonTableScan{Table: output, FirstSlot: output.Slots[0]}
		for i, column := range mutation.Columns {
			statement.Outputs = append(statement.Outputs, exec.NewColumnRef(column.Type, output.Slots[i]))
		}
	}
}

func (s *Scope) compileSelect(q *query) {
	for _, expression := range append(q.listOutputs(), exec.NewAnd(q.from.conjuncts...), q.having) {
		s.requireConstants(expression)
	}
	statement := s.statement
	statement.Command, statement.ReturnsRows = "SELECT", true
	statement.Columns = s.describeColumns(q)
	statement.Outputs = q.listOutputs()
	statement.Root = s.planQuery(q, nil)
}

// planQuery returns the finished plan of a query whose consumer evaluates its outputs.
func (c *compiler) planQuery(q *query, rowGoal exec.Expr) exec.Node {
	node := q.plan(c, request{rowGoal: rowGoal}).node
	node.Prepare(exec.CollectSlots(q.listOutputs()...))
	return node
}

func (s *Scope) declareParameters(parameterTypes []types.Type) {
	for _, t := range parameterTypes {
		if t.OID == 0 {
			t = types.Unknown
		} else if t.GetCatalogOID() >= schema.FirstUserOID {
			t = pgerror.Must(s.Environment.Catalog.RefreshType(t))
		}
		s.statement.ParameterTypes = append(s.statement.ParameterTypes, t)
		s.isParameterUsed = append(s.isParameterUsed, false)
	}
}

func (c *compiler) finishParameters() {
	for i, t := range c.statement.ParameterTypes {
		if t.Contains(types.Type.IsEnum) {
			c.requireCurrentLabels(i, t)
		}
		if !t.Is(types.Unknown) {
			continue
		}
		if !c.isParameterUsed[i] {
			pgerror.Raise(pgerror.New(pgerrcode.IndeterminateDatatype, "could not determine data type of parameter $%d",
				i+1))
		}
		c.statement.ParameterTypes[i] = types.Text
	}
}

// parseExplainOptions accepts the options that only select details, and prints the same with or without them.
func parseExplainOptions(options []*pg_query.Node) (parsed exec.ExplainOptions) {
	for _, node := range options {
		option := node.GetDefElem()
		argument := strings.ToLower(option.Arg.GetString_().GetSval())
		switch option.Defname {
		case "analyze":
			isOn := option.Arg.GetInteger().GetIval() == 1 || slices.Contains([]string{"true", "on"}, argument)
			parsed.RunsStatement = option.Arg == nil || isOn
		case "format":
			parsed.IsJSON = argument == "json"
			if argument != "text" && !parsed.IsJSON {
				pgerror.Raise(pgerror.Unsupported("EXPLAIN format %s", argument))
			}
		case "verbose", "costs", "timing", "summary", "buffers", "settings", "wal":
		default:
			pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname))
		}
	}
	return parsed
}
