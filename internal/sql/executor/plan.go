package executor

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/base/prefetch"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

// maxPlansPerStatement bounds the combinations of planKey and parameter types that are kept.
const maxPlansPerStatement = 16

// planKey is the session state on which a plan depends.
type planKey struct {
	schemaVersion  int64
	database, user schema.OID
	searchPath     string
	roundsFloats   bool
	isDayFirst     bool
	// hasForeignSearchPath is that of plan.Environment.
	hasForeignSearchPath bool
	// location matters only to a plan with DependsOnTimeZone.
	location           *time.Location
	temporaryRoutines  *schema.TemporaryRoutines
	temporaryNamespace string
}

// Plan is a compiled Statement. All executors with the same planKey share it.
type Plan struct {
	*exec.Statement
	Source        *Statement
	Effects       Effects
	DeclaredTypes []types.Type

	key planKey
	// denial is the error for a missing privilege. As in PostgreSQL, only execution reports it.
	denial     error
	tableLocks []sessionlock.Lock
	family     *planFamily
	// class and assumptions are set in the specializations of family.
	class       plan.Class
	assumptions plan.Assumptions
}

// Prefetch starts to load what Open reads.
func (p *Plan) Prefetch() {
	prefetch.Object(p.Statement)
	prefetch.Object(p.family)
	prefetch.Slice(p.tableLocks)
}

func (p *Plan) isValidFor(key planKey) bool {
	if !p.DependsOnTimeZone || p.key.location.String() == key.location.String() {
		key.location = p.key.location
	}
	return p.key == key && !p.family.isOutdated()
}

func (x *Executor) getPlanKey(literalEnv *types.Env) planKey {
	view, env := &x.Txn.Schema, cmp.Or(literalEnv, &x.Context.Env)
	return planKey{
		view.Catalog.Version, view.Resolver.Database, x.Settings.GetUser(), x.Settings.SearchPathText, x.roundsFloats(),
		env.IsDayFirst, x.Settings.HasForeignSearchPath(), env.Location, x.Settings.TemporaryRoutines, view.Resolver.TemporaryNamespace,
	}
}

// Scope is the part of an executor's state on which names and types depend. It is comparable.
type Scope struct {
	catalog *schema.Catalog
	key     planKey
}

// GetScope returns the key for a cache of what NewEnvironment resolves or compiles.
func (x *Executor) GetScope() Scope { return Scope{x.Txn.Schema.Catalog, x.getPlanKey(nil)} }

// GetTableStatistics returns the node's statistics of the table oid.
func (x *Executor) GetTableStatistics(oid schema.OID) *tablestats.Entry {
	return x.node.TableStatistics.GetEntry(x.Txn.Schema.Catalog, oid)
}

func (x *Executor) roundsFloats() bool { return x.Settings.FloatDigitsDropped > 0 }

// NewEnvironment returns the session state in which source is compiled.
func (x *Executor) NewEnvironment(source string) *plan.Environment {
	return &plan.Environment{
		Ctx: x.Context.Ctx, Catalog: x.Txn.Schema.Catalog, Database: x.Context.Session.CurrentDatabase(),
		User: x.Settings.GetUser(), SearchPath: x.Settings.SearchPath, TemporaryNamespace: x.Txn.Schema.Resolver.TemporaryNamespace,
		Regions: x.Context.Regions, Source: source, CompileMutation: dml.Compile,
		FindVirtualTable: pgcatalog.NewVirtualTableFinder(x.Txn.Schema.Catalog),
		IsDayFirst:       x.Context.IsDayFirst,
		Location:         x.Context.Location,
		Routines:         x.node.Routines, TemporaryRoutines: x.Settings.TemporaryRoutines,
		RoundsFloats: x.roundsFloats(), HasForeignSearchPath: x.Settings.HasForeignSearchPath(),
	}
}

func (x *Executor) compilePlan(st *Statement, key planKey, declaredTypes []types.Type,
	statistics *plan.Statistics) (*Plan, error) {
	x.node.Plans.Inc()
	environment := x.NewEnvironment(st.Source)
	environment.IsDayFirst, environment.Location, environment.Variables = key.isDayFirst, key.location, st.Variables
	environment.HasBoundCalls = st.HasBoundCalls
	environment.Statistics, statistics.LocalRegion = statistics, x.Context.LocalRegion
	if x.node.GetTableStatistics != nil {
		statistics.GetTable = x.node.GetTableStatistics
	}
	compiled, err := plan.Compile(environment, st.Node, slices.Clone(declaredTypes))
	// The plan outlives the session, which these refer to.
	statistics.GetTable, statistics.Arguments = nil, plan.Arguments{}
	if err != nil {
		return nil, err
	}
	x.node.Statements.ChargePlan(st, compiled.PlanBytes)
	result := &Plan{
		Statement: compiled, Source: st, Effects: findEffects(st, compiled), DeclaredTypes: slices.Clone(declaredTypes),
		key: key, tableLocks: sqltxn.ListPlanLocks(x.Txn.Schema.Catalog, compiled),
	}
	result.denial = plan.CheckPrivileges(x.Txn.Schema.Catalog, key.user, compiled)
	return result, nil
}

// CheckPrivileges returns 42501 if the user of p may not run it.
func (p *Plan) CheckPrivileges() error { return p.denial }

// AreInterchangeable reports whether a plan for a parameter of type a also suits one of type b.
func AreInterchangeable(a, b types.Type) bool {
	if a.Record == nil || b.Record == nil || a.Record == b.Record {
		return a.Record == b.Record && a.IsExactly(b)
	}
	return a.IsExactly(b) && slices.EqualFunc(a.Record.Fields, b.Record.Fields, func(x, y types.Field) bool {
		return x.Name == y.Name && AreInterchangeable(x.Type, y.Type)
	})
}

// FindPlan returns a plan of query for the executor's catalog and settings. It infers the type of each parameter
// that declaredTypes lacks. Those must be the types of query.LatestPlan.
func (x *Executor) FindPlan(query Query, declaredTypes []types.Type) (*Plan, error) {
	st, key := query.Statement, x.getPlanKey(query.LiteralEnv)
	if query.LatestPlan != nil && query.LatestPlan.isValidFor(key) {
		return query.LatestPlan, nil
	}
	var plans []*Plan
	if cached := st.plans.Load(); cached != nil {
		plans = *cached
	}
	for _, candidate := range plans {
		if candidate.isValidFor(key) && slices.EqualFunc(candidate.DeclaredTypes, declaredTypes, AreInterchangeable) {
			return candidate, nil
		}
	}
	compiled, err := x.compileFamily(st, key, declaredTypes)
	if err != nil {
		return nil, err
	}
	plans = slices.DeleteFunc(slices.Clone(plans), func(p *Plan) bool { return p.family.isOutdated() })
	// A concurrent update may be lost, which costs only another compilation.
	updated := append([]*Plan{compiled}, plans[:min(len(plans), maxPlansPerStatement-1)]...)
	st.plans.Store(&updated)
	return compiled, nil
}

// CompileForFetches returns a variant of p that locks each row, or skips it, when the client fetches it.
func (x *Executor) CompileForFetches(p *Plan) (*exec.Statement, error) {
	environment := x.NewEnvironment(p.Source.Source)
	environment.LocksRowsAtFetch = true
	environment.Statistics = &plan.Statistics{LocalRegion: x.Context.LocalRegion, GetTable: x.node.GetTableStatistics}
	return plan.Compile(environment, p.Source.Node, slices.Clone(p.ParameterTypes))
}
