package executor

import (
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// Binder returns the plan of a query for the executor's current catalog, by FindPlan, and its parameter values.
type Binder func() (*Plan, []types.Value, error)

// GetStaleness returns the staleness that the hint of st, or the setting max_staleness, allows a plan with effects.
func (x *Executor) GetStaleness(st *Statement, effects Effects) time.Duration {
	if effects.Has(NeedsFreshReads) || x.UsesTemporaryNamespace() { // An older schema may lack a temporary table.
		return 0
	} else if st.MaxStaleness != "" {
		return st.StalenessBound
	}
	return x.Settings.MaxStaleness
}

// Open begins a statement in the transaction. It returns the plan of query, which may then run with the returned values.
func (x *Executor) Open(query Query, bind Binder) (*Plan, []types.Value, error) {
	t := x.Txn
	x.MayHaveOutdatedTypes = x.MayHaveOutdatedTypes && x.Call.Activation != nil
	for expected := query.PredictEffects(); ; {
		start := x.chooseStart(query.Statement, expected)
		if err := t.BeginStatement(start); err != nil {
			return nil, nil, err
		}
		plan, values, err := bind()
		var arguments arguments
		if err == nil && query.CompileArguments != nil {
			arguments.scope, arguments.expressions, err = query.CompileArguments()
		}
		if err != nil {
			return nil, nil, t.RetryOnFreshSchema(err)
		}
		switch effects := plan.Effects | arguments.getEffects(); {
		case (effects^expected)&startEffects != 0, effects.Has(NeedsFreshReads) && start.Staleness > 0:
			if query.Outer != nil {
				query.Outer.innerEffects.Store(new(effects)) // A retry must not discard its transaction, which has its history.
			}
			if expected = effects; t.Request.IsSingleStatement {
				t.DiscardTxn()
			}
			continue
		case start.Txn.Forwardable && !x.CanForward(plan, query.LiteralEnv):
			t.DisableForwarding()
		}
		if arguments.scope != nil {
			x.Context.Statement = plan.Statement // No argument may change a table that the plan uses.
			if values, err = arguments.evaluate(&x.Context); err != nil {
				return nil, nil, err
			}
		}
		plan, err = x.preparePlan(plan, query.LiteralEnv, values)
		return plan, values, err
	}
}

func (x *Executor) chooseStart(st *Statement, effects Effects) sqltxn.StatementStart {
	t := x.Txn
	start := sqltxn.StatementStart{MayWrite: effects.Has(MayWrite), Staleness: t.LimitStaleness(x.GetStaleness(st, effects))}
	if request := &t.Request; request.IsSingleStatement {
		start.Txn.ReadOnly, start.Txn.IsSingleQuery = !start.MayWrite, !start.MayWrite
		start.Txn.Forwardable = start.MayWrite && !request.IsLocal && !t.Locks.HasGrants()
	} else if start.MayWrite {
		start.Locks = kv.VerifiedLocks
	} else {
		start.Locks = kv.LocksAfterHolds // A later write may reuse the learned locks of a query.
	}
	start.Txn.MaySpeculate = t.Request.IsSingleStatement && effects.Has(MaySpeculate) &&
		!t.Request.ForbidsSpeculation && !t.Request.IsIrreversible
	return start
}

// CanForward reports whether another region would give plan the same meaning. It would read the literals under the
// current settings, rather than under literalEnv.
func (x *Executor) CanForward(plan *Plan, literalEnv *types.Env) bool {
	if literalEnv != nil && plan.HasSessionLiteral && (plan.HasCurrentTimeLiteral ||
		literalEnv.IsDayFirst != x.Context.IsDayFirst || literalEnv.Location != x.Context.Location) {
		return false
	}
	return plan.Effects.Has(IsForwardable) && x.Settings.TemporaryRoutines == nil && !x.UsesTemporaryNamespace()
}

// preparePlan checks that plan may run, takes its table locks, and returns the member of its family for values.
func (x *Executor) preparePlan(plan *Plan, literalEnv *types.Env, values []types.Value) (*Plan, error) {
	t, c := x.Txn, &x.Context
	if err := x.checkPlan(plan, len(values)); err != nil {
		return nil, err
	}
	if err := x.checkAlteredRelations(plan); err != nil {
		return nil, err
	}
	plan, err := x.specializePlan(plan, literalEnv, values)
	if err != nil {
		return nil, err
	}
	if err := t.UseTables(plan.tableLocks); err != nil {
		return nil, err
	}
	if err := t.Schema.CheckUse(); err != nil {
		return nil, err
	}
	// A deferred move may restart the statement, which a session-level lock rules out.
	if plan.HasAdvisoryCalls() && plan.ReadsTables() {
		return plan, c.Txn.RequireSnapshot(c.Ctx, kv.UndeferredSnapshot)
	}
	return plan, nil
}

func (x *Executor) checkPlan(plan *Plan, valueCount int) error {
	switch {
	case valueCount < len(plan.ParameterTypes):
		return pgerror.New(pgerrcode.UndefinedParameter, "there is no parameter $%d", len(plan.ParameterTypes))
	case plan.denial != nil:
		return x.Txn.RetryOnFreshSchema(plan.denial)
	case plan.Effects.Has(NeedsFreshReads) && plan.Source.MaxStaleness != "":
		return NewMisplacedHintError()
	case plan.Source.MaxStaleness != "" && x.Context.Depth > 0 && x.Txn.StalenessBound > 0:
		bound, _ := settings.ParseDuration(plan.Source.MaxStaleness) // An invalid bound is zero.
		return x.Txn.RestartUnlessWithin(bound)
	case plan.Writes && plan.Command == "SELECT":
		return x.Txn.CheckWritable("SELECT that writes or locks rows")
	case plan.Writes:
		return x.Txn.CheckWritable(plan.Command)
	}
	return nil
}
