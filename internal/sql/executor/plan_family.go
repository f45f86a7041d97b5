package executor

import (
	"cmp"
	"slices"
	"sync/atomic"

	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

// maxPlanClasses bounds the plans of a planFamily.
const maxPlanClasses = 16

// planFamily is what a plan that was compiled without parameter values shares with its specializations. Each of
// those serves one plan.Class of values.
type planFamily struct {
	// used has the tables that the statement reads or writes, and tables only those that it searches.
	used   []*tablestats.Entry
	tables []plannedTable
	// dependsOnStatistics is false for most statements that name their rows by key. They have no classes.
	dependsOnStatistics bool
	classifier          plan.Classifier
	// specializations is immutable, newest first.
	specializations atomic.Pointer[[]*Plan]
}

// plannedTable is a table of a statement, with the statistics that the family was planned for.
type plannedTable struct {
	entry      *tablestats.Entry
	statistics *tablestats.Table
}

func (f *planFamily) isOutdated() bool {
	return f.dependsOnStatistics &&
		slices.ContainsFunc(f.tables, func(t plannedTable) bool { return t.entry.GetStatistics() != t.statistics })
}

// compileFamily returns the plan of st that needs no parameter values.
func (x *Executor) compileFamily(st *Statement, key planKey, declaredTypes []types.Type) (*Plan, error) {
	family := &planFamily{}
	statistics := &plan.Statistics{GetTable: func(relation *schema.Table) *tablestats.Table {
		entry := x.GetTableStatistics(relation.OID)
		planned := plannedTable{entry, entry.GetStatistics()}
		family.tables = append(family.tables, planned)
		return planned.statistics
	}}
	compiled, err := x.compilePlan(st, key, declaredTypes, statistics)
	if err != nil {
		return nil, err
	}
	for _, access := range compiled.Accesses {
		family.used = append(family.used, x.GetTableStatistics(access.Table.OID))
	}
	if statistics.AreRelevant {
		family.dependsOnStatistics, family.classifier = true, statistics.Classifier
	}
	family.specializations.Store(new([]*Plan))
	compiled.family = family
	return compiled, nil
}

// specializePlan returns the member of the family of p that suits values. Every execution must call it, because the
// plan of the previous one may have assumptions.
func (x *Executor) specializePlan(p *Plan, literalEnv *types.Env, values []types.Value) (_ *Plan, err error) {
	family := p.family
	for _, entry := range family.used {
		entry.MarkUsed()
	}
	if !family.classifier.HasClasses() {
		return p, nil
	}
	x.Context.LiteralEnv = literalEnv
	defer func() { x.Context.LiteralEnv = nil }()
	arguments := plan.Arguments{Context: &x.Context, Parameters: values}
	// A routine's own query could call that routine, and a write has yet to choose its region.
	if family.classifier.HasBoundCalls() && x.Context.Depth == 0 && x.Call.Activation == nil && !p.Effects.Has(MayWrite) {
		if err := cmp.Or(x.Txn.UseTables(p.tableLocks), x.Txn.Schema.CheckUse()); err != nil {
			return nil, err
		}
		arguments.BoundCalls = new(plan.BoundCalls)
		defer func() { err = cmp.Or(arguments.BoundCalls.Err, err) }()
	}
	class := family.classifier.Classify(arguments)
	plans := *family.specializations.Load()
	for _, candidate := range plans {
		if candidate.class == class && candidate.assumptions.HoldFor(arguments) {
			return candidate, nil
		}
	}
	statistics := &plan.Statistics{
		GetTable:  func(t *schema.Table) *tablestats.Table { return x.GetTableStatistics(t.OID).GetStatistics() },
		Arguments: arguments,
	}
	compiled, err := x.compilePlan(p.Source, p.key, p.DeclaredTypes, statistics)
	if err != nil {
		return nil, err
	}
	compiled.family, compiled.class, compiled.assumptions = family, class, statistics.Assumptions
	// A concurrent update may be lost, which costs only another compilation.
	updated := append([]*Plan{compiled}, plans[:min(len(plans), maxPlanClasses-1)]...)
	family.specializations.Store(&updated)
	return compiled, nil
}
