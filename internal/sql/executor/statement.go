package executor

import (
	"sync/atomic"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// Statement is what depends only on a statement's text. All executors share it.
type Statement struct {
	parse.Statement
	// StalenessBound is that of the hint, if there is one.
	StalenessBound time.Duration
	// IsInner marks the query within a utility statement or a routine, which another node cannot find by its text.
	IsInner bool
	// Outer, unless nil, is that utility statement. It outlasts this one, which each attempt creates anew.
	Outer     *Statement
	Variables plan.Variables
	// HasBoundCalls is that of plan.Environment.
	HasBoundCalls bool
	// Fingerprint is the start of the text, without literals and comments.
	Fingerprint string
	History     sqltxn.History

	// plans is immutable, newest first.
	plans atomic.Pointer[[]*Plan]
	// innerEffects, unless nil, are those of the last mispredicted plan of a statement whose Outer is this one.
	innerEffects atomic.Pointer[Effects]
}

// Query is a Statement as one caller runs it.
type Query struct {
	*Statement
	// LatestPlan is that of the caller's previous execution, or nil.
	LatestPlan *Plan
	// LiteralEnv, unless nil, has the settings and the transaction time with which the statement was prepared.
	LiteralEnv *types.Env
	// CompileArguments, unless nil, returns the expressions that replace the parameter values of a Binder.
	CompileArguments func() (*plan.Scope, []exec.Expr, error)
}

// PredictEffects guesses the effects of the next plan, on which the way to read the schema depends.
func (q Query) PredictEffects() Effects {
	if q.LatestPlan != nil {
		return q.LatestPlan.Effects
	} else if plans := q.plans.Load(); plans != nil {
		return (*plans)[0].Effects
	} else if q.Outer != nil && q.Outer.innerEffects.Load() != nil {
		return *q.Outer.innerEffects.Load()
	}
	return findSyntacticEffects(q.Statement)
}

// NewMisplacedHintError returns the error of a statement that must not have the max_staleness hint.
func NewMisplacedHintError() error {
	return pgerror.Unsupported("the max_staleness hint on a statement other than a read-only query")
}
