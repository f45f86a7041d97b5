package sql

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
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
	// location matters only to a plan with DependsOnTimeZone.
	location *time.Location
}

type compiledPlan struct {
	*exec.Statement
	key           planKey
	declaredTypes []types.Type
	// denial is the error for a missing privilege. As in PostgreSQL, only execution reports it.
	denial       error
	tableLocks   []sessionlock.Lock
	batchesLocks bool
	family       *planFamily
	// class and assumptions are set in the specializations of family.
	class       plan.Class
	assumptions plan.Assumptions
}

func (p *compiledPlan) isValidFor(key planKey) bool {
	if !p.DependsOnTimeZone || p.key.location.String() == key.location.String() {
		key.location = p.key.location
	}
	return p.key == key && !p.family.isOutdated()
}

func (s *Session) getPlanKey(p *prepared) planKey {
	env := &s.execution.Env
	if p.isDescribed {
		env = &p.literalEnv
	}
	return planKey{
		s.catalog.Version, s.database.OID, s.settings.GetUser(), s.settings.SearchPathText, s.roundsFloats(),
		env.IsDayFirst, env.Location,
	}
}

func (s *Session) roundsFloats() bool { return s.settings.FloatDigitsDropped > 0 }

func (s *Session) newEnvironment(source string) *plan.Environment {
	return &plan.Environment{
		Ctx: s.execution.Ctx, Catalog: s.catalog, Database: s.CurrentDatabase(),
		User: s.settings.GetUser(), SearchPath: s.settings.SearchPath,
		Regions: s.execution.Regions, Source: source, CompileMutation: dml.Compile,
		FindVirtualTable: pgcatalog.NewVirtualTableFinder(s.catalog),
		IsDayFirst:       s.execution.IsDayFirst,
		Location:         s.execution.Location,
		RoundsFloats:     s.roundsFloats(),
	}
}

func (s *Session) compilePlan(st *statement, key planKey, declaredTypes []types.Type,
	statistics *plan.Statistics) (*compiledPlan, error) {
	s.engine.metrics.plans.Inc()
	environment := s.newEnvironment(st.Source)
	environment.IsDayFirst, environment.Location = key.isDayFirst, key.location
	environment.Statistics, statistics.LocalRegion = statistics, s.execution.LocalRegion
	if s.engine.config.GetTableStatistics != nil {
		statistics.GetTable = s.engine.config.GetTableStatistics
	}
	compiled, err := plan.Compile(environment, st.Node, slices.Clone(declaredTypes))
	// The plan outlives the session, which these refer to.
	statistics.GetTable, statistics.Arguments = nil, plan.Arguments{}
	if err != nil {
		return nil, err
	}
	s.engine.statements.byText.addCharge(st.Source, compiled.PlanBytes/planChargeDivisor)
	result := &compiledPlan{Statement: compiled, key: key, declaredTypes: slices.Clone(declaredTypes)}
	result.tableLocks = s.listPlanLocks(compiled)
	// A lockBatch can restart its statement, which undoes no write.
	result.batchesLocks = len(compiled.Mutations) == 0 && canBatchLocks(st.Node)
	for _, access := range compiled.Accesses {
		role := result.key.user
		if access.View != nil {
			role = access.View.Owner
		}
		if result.denial == nil {
			result.denial = s.catalog.CheckPrivilege(role, access.Table, schema.ParsePrivilege(access.Privilege))
		}
	}
	return result, nil
}

func (s *Session) findPlan(st *statement, key planKey, declaredTypes []types.Type) (*compiledPlan, error) {
	var plans []*compiledPlan
	if cached := st.plans.Load(); cached != nil {
		plans = *cached
	}
	for _, candidate := range plans {
		if candidate.isValidFor(key) && slices.Equal(candidate.declaredTypes, declaredTypes) {
			return candidate, nil
		}
	}
	compiled, err := s.compileFamily(st, key, declaredTypes)
	if err != nil {
		return nil, err
	}
	plans = slices.DeleteFunc(slices.Clone(plans), func(p *compiledPlan) bool { return p.family.isOutdated() })
	// A concurrent update may be lost, which costs only another compilation.
	updated := append([]*compiledPlan{compiled}, plans[:min(len(plans), maxPlansPerStatement-1)]...)
	st.plans.Store(&updated)
	return compiled, nil
}

// updatePlan sets p.plan for the session's catalog. It returns the values of p's literals, if it
// has any, or else parameters.
func (s *Session) updatePlan(p *prepared, parameters []types.Value) (_ []types.Value, err error) {
	if s.proxy != nil && s.proxy.request.schemaVersion != s.catalog.Version {
		return nil, errNotForwardable
	}
	if key := s.getPlanKey(p); p.plan == nil || !p.plan.isValidFor(key) {
		p.plan, err = s.findPlan(p.statement, key, p.declaredTypes)
	}
	if s.proxy != nil && err == nil {
		return s.decodeShippedParameters(p.plan)
	} else if p.literals == nil {
		return parameters, err
	}
	if err == nil && len(p.plan.IndexParameters)+len(p.plan.InexactParameters) > 0 {
		if err := s.keepLiterals(p, slices.Concat(p.plan.IndexParameters, p.plan.InexactParameters)); err != nil {
			return nil, err
		}
		return s.updatePlan(p, nil)
	}
	if err == nil && s.convertLiterals(p) {
		return s.literalValues, nil
	}
	// The statement as the client wrote it yields the exact error.
	original, err := s.engine.findStatement(p.text)
	if err != nil {
		return nil, err
	}
	p.statement, p.plan, p.literals, p.declaredTypes = original, nil, nil, nil
	return s.updatePlan(p, nil)
}

// keepLiterals points p to the statement that has literals again in place of some parameters.
func (s *Session) keepLiterals(p *prepared, parameters []int) error {
	s.renormalizer.Scan(p.text)
	err := s.loadShape(p, &s.renormalizer, p.shape.KeepLiterals(parameters))
	p.literals = slices.Clone(p.literals)
	return err
}

// convertLiterals fills s.literalValues, and reports whether every literal is valid for its type.
func (s *Session) convertLiterals(p *prepared) bool {
	s.literalValues = s.literalValues[:0]
	env := cmp.Or(s.getLiteralEnv(p), &s.execution.Env)
	for i, literal := range p.literals {
		value, err := types.ParseText(env, p.plan.ParameterTypes[i].Base(), literal.Text)
		if err != nil {
			return false
		}
		s.literalValues = append(s.literalValues, value)
	}
	return true
}

// getLiteralEnv returns the settings and the transaction time with which p was prepared, or nil if it was not.
func (s *Session) getLiteralEnv(p *prepared) *types.Env {
	if !p.isDescribed {
		return nil
	}
	if p.literalEnv.TransactionTime.IsZero() {
		p.literalEnv.TransactionTime = s.execution.TransactionTime
	}
	return &p.literalEnv
}

// needsLiteralEnv reports whether the text of p.statement may mean something else now than when it was prepared.
func (s *Session) needsLiteralEnv(p *prepared) bool {
	if !p.isDescribed || p.plan == nil || !p.plan.HasSessionLiteral {
		return false
	}
	return p.plan.HasCurrentTimeLiteral || p.literalEnv.IsDayFirst != s.execution.IsDayFirst ||
		p.literalEnv.Location != s.execution.Location
}

// predictWrites guesses Writes of the next plan of p, on which the way to read the schema depends.
func (p *prepared) predictWrites() bool {
	if p.plan != nil {
		return p.plan.Writes
	} else if plans := p.statement.plans.Load(); plans != nil {
		return (*plans)[0].Writes
	}
	return p.statement.Node.GetSelectStmt() == nil && p.statement.Node.GetExplainStmt() == nil
}
