package executor

import (
	"regexp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// Effects is what a plan can do, and so which ways to run it are safe. It is computed once, with the plan.
type Effects uint8

const (
	// MayWrite is set if the plan, or a statement nested in it, can change or lock rows.
	MayWrite Effects = 1 << iota
	// NeedsFreshReads rules out a staleness bound.
	NeedsFreshReads
	// IsForwardable lets a whole transaction run in another region, which returns its rows.
	IsForwardable
	// MaySpeculate lets a whole transaction assume that its new keys are free, and leave the check to its commit.
	MaySpeculate
	// IsSingleUpdate lets a whole transaction compute its RETURNING row after the commit, and so use escrow.
	IsSingleUpdate
	// RetainsNoRows is set for a query of which no value can outlive its row in a setting or in the transaction.
	RetainsNoRows
	// OnlyUsesAdvisoryLocks is set for a query of which every column takes or releases locks.
	OnlyUsesAdvisoryLocks

	// startEffects select how a statement begins, before its plan is known.
	startEffects = MayWrite | MaySpeculate
)

// Has reports whether e has all of others.
func (e Effects) Has(others Effects) bool { return e&others == others }

func (e *Effects) addIf(added Effects, condition bool) {
	if condition {
		*e |= added
	}
}

func findSyntacticEffects(st *Statement) (effects Effects) {
	insert := st.Node.GetInsertStmt()
	effects.addIf(MayWrite|NeedsFreshReads, st.Node.GetSelectStmt() == nil && st.Node.GetExplainStmt() == nil)
	effects.addIf(MaySpeculate, insert != nil && insert.WithClause == nil && !st.IsInner)
	return effects
}

// convertCallEffects returns the effects that calls give any statement.
func convertCallEffects(calls builtin.Effects) (effects Effects) {
	effects.addIf(MayWrite, calls.HasAny(builtin.RunsStatements))
	effects.addIf(NeedsFreshReads, calls.HasAny(builtin.ChangesSequences|builtin.UsesAdvisoryLocks))
	return effects
}

func findEffects(st *Statement, compiled *exec.Statement) (effects Effects) {
	if effects = convertCallEffects(compiled.CallEffects); effects.Has(MayWrite) {
		return effects
	}
	// EXPLAIN ANALYZE of a query would lose the round trips that precede the forwarding.
	isPureQuery := compiled.Command == "SELECT" && !compiled.Writes && !compiled.HasSideEffects
	effects |= findSyntacticEffects(st) & MaySpeculate
	effects.addIf(MayWrite|NeedsFreshReads, compiled.Writes)
	effects.addIf(IsForwardable, (compiled.Writes || isPureQuery) && !st.IsInner && !returnsRecord(compiled))
	effects.addIf(IsSingleUpdate, compiled.Command == "UPDATE" && len(compiled.Mutations) == 1)
	if compiled.HasTriggers {
		effects &^= IsSingleUpdate
	}
	if compiled.CallEffects.HasAny(builtin.Notifies) { // The gateway's commit keeps the session's notifications in order.
		effects &^= IsForwardable | IsSingleUpdate
	}
	if compiled.CallEffects.HasAny(builtin.IsIrreversible) { // Each of these may need a second attempt.
		effects &^= IsForwardable | MaySpeculate | IsSingleUpdate
	}
	effects.addIf(RetainsNoRows, isPureQuery && len(compiled.Routines) == 0)
	effects.addIf(OnlyUsesAdvisoryLocks, hasOnlyLockCalls(st.Node))
	return effects
}

// returnsRecord reports whether the response to a forwarded statement would lose the field types of a result column.
func returnsRecord(compiled *exec.Statement) bool {
	return slices.ContainsFunc(compiled.Columns, func(column exec.Column) bool {
		return column.Type.Is(types.Record) || column.Type.IsArray() && column.Type.Element().Is(types.Record)
	})
}

var (
	lockFunctionPattern  = regexp.MustCompile(`^pg_(try_)?advisory_(xact_lock|lock|unlock)(_shared)?$`)
	lockAggregatePattern = regexp.MustCompile(`^(count|bool_and|bool_or|every|array_agg)$`)
)

// hasOnlyLockCalls reports whether statement is a query of which every column takes or releases locks.
func hasOnlyLockCalls(statement *pg_query.Node) bool {
	targets := statement.GetSelectStmt().GetTargetList()
	for _, target := range targets {
		call := target.GetResTarget().GetVal().GetFuncCall()
		if matchesFunction(lockAggregatePattern, call) && len(call.Args) == 1 {
			call = call.Args[0].GetFuncCall()
		}
		if !matchesFunction(lockFunctionPattern, call) {
			return false
		}
	}
	return len(targets) > 0
}

func matchesFunction(pattern *regexp.Regexp, call *pg_query.FuncCall) bool {
	name := call.GetFuncname()
	return len(name) > 0 && pattern.MatchString(name[len(name)-1].GetString_().GetSval())
}
