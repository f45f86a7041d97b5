package executor

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// A nested statement runs to its end while an outer one is in the middle of a row.
//
//   - It has the outer statement's snapshot, schema and timeout, and its own exec.Frame.
//   - A volatile one sees all writes so far. The outer statement goes on seeing only those that preceded its own start.
//   - So does the statement of a stable function that an expression of a volatile routine calls (Call.NeedsView).
//   - It is never retried alone: a restart unwinds to the outermost statement, and discards the writes of all.
//
// So INSERT INTO t SELECT count_rows_of_t() FROM t, on two rows, inserts 2 and 3, and then ends.

const (
	// maxDepth bounds the nested statements that run at once.
	maxDepth = 1000
	// maxNestedPlanBytes bounds the sum of their plans, and so the stack that their expressions take.
	maxNestedPlanBytes = 32 << 20
)

// RunNested runs st from within the running statement, for a function of the given volatility. A volatile function
// must have the effect builtin.RunsStatements. parameterTypes and parameters are parallel.
func (x *Executor) RunNested(
	volatility builtin.Volatility, st *Statement, parameterTypes []types.Type, parameters []types.Value, sink Sink,
) (result Result, err error) {
	plan, err := x.FindPlan(Query{Statement: st}, parameterTypes)
	if err != nil {
		return result, err
	}
	return x.RunNestedPlan(volatility, plan, parameters, sink)
}

// RunNestedPlan is RunNested for a result of FindPlan.
func (x *Executor) RunNestedPlan(
	volatility builtin.Volatility, plan *Plan, parameters []types.Value, sink Sink,
) (result Result, err error) {
	isCall := plan.Command == "CALL" || plan.Command == "DO"
	if volatility != builtin.Volatile && (plan.Writes || isCall) {
		return result, pgerror.New(pgerrcode.FeatureNotSupported, "%s is not allowed in a non-volatile function",
			strings.Replace(plan.Command, "SELECT", "SELECT FOR UPDATE", 1))
	}
	run := func() error {
		plan, err := x.preparePlan(plan, nil, parameters)
		if err == nil {
			result, err = x.Run(Frame{}, plan, parameters, sink)
		}
		return err
	}
	if isCall && plan.Source.IsInner && x.CanEndTransaction() {
		err = run() // No frame can outlast the transaction. The arguments read no table, and so need none.
	} else {
		err = x.runInNewFrame(volatility, plan.Statement, run)
	}
	return result, err
}

// RunInnerQuery runs the query of a utility statement, which has compiled and checked it, as a nested statement.
func (x *Executor) RunInnerQuery(compiled *exec.Statement, parameters []types.Value, visit func(row []types.Value) error) error {
	return x.runInNewFrame(builtin.Volatile, compiled, func() error {
		_, err := x.Run(Frame{}, &Plan{Statement: compiled}, parameters, SinkFunc(visit))
		return err
	})
}

func (x *Executor) runInNewFrame(volatility builtin.Volatility, compiled *exec.Statement, run func() error) (err error) {
	c := &x.Context
	if c.Depth == maxDepth || x.nestedPlanBytes > maxNestedPlanBytes {
		return pgerror.New(pgerrcode.StatementTooComplex, "stack depth limit exceeded")
	}
	eventloop.DetachIfSlow()
	if err := context.Cause(c.Ctx); err != nil {
		return err
	}
	inner := exec.Frame{Depth: c.Depth + 1}
	if volatility != builtin.Volatile && !x.Call.NeedsView {
		inner.ReadView, inner.ViewCatalog = c.ReadView, c.ViewCatalog
		if deferred, isDeferred := c.Writes.(*deferredFlush); isDeferred {
			if inner.Writes = deferred; readsWrittenTable(compiled, deferred) {
				if err := c.FlushWrites(); err != nil {
					return err
				}
			}
		}
	} else if c.Writes != nil && c.ReadView == nil && mayDeferFlush(volatility, compiled, c.Writes) {
		deferred := &deferredFlush{WriteBuffer: c.Writes, executor: x, frameIndex: len(x.outerFrames)}
		inner.Writes, deferred.visibleWrites = deferred, c.Txn.SetVisibleWrites(c.Txn.Savepoint())
		defer func() { c.Txn.SetVisibleWrites(deferred.visibleWrites) }()
	} else {
		if err := c.FlushWrites(); err != nil {
			return err
		}
		defer c.Txn.SetVisibleWrites(c.Txn.SetVisibleWrites(c.Txn.Savepoint()))
		if c.ReadView != nil {
			c.ReadView.SetActive(false)
			defer c.ReadView.SetActive(true)
		}
	}
	literalEnv, planBytes, needsView := c.LiteralEnv, x.nestedPlanBytes, x.Call.NeedsView
	x.outerFrames = append(x.outerFrames, c.Frame)
	defer func() {
		last := len(x.outerFrames) - 1
		c.Frame, c.LiteralEnv, x.nestedPlanBytes, x.Call.NeedsView = x.outerFrames[last], literalEnv, planBytes, needsView
		x.outerFrames = slices.Delete(x.outerFrames, last, last+1)
	}()
	c.Frame, c.LiteralEnv, x.nestedPlanBytes, x.Call.NeedsView = inner, nil, planBytes+compiled.PlanBytes, false
	defer pgerror.RecoverRaised(&err)
	return run()
}

// RunInSubtransaction runs body, which may run nested statements, from within a volatile function. If body fails with
// an error that a handler may catch, it undoes body and returns that as caught. Any other must end the outermost statement.
func (x *Executor) RunInSubtransaction(body func() error) (caught, err error) {
	// The rollback must not undo the writes that the outer statement has buffered.
	if err := x.Context.FlushWrites(); err != nil {
		return nil, err
	}
	var start sqltxn.Savepoint
	x.Txn.TakeSavepoint(&start)
	catalog, wasInSubtransaction := x.Txn.Schema.Catalog, x.Call.IsInSubtransaction
	x.Call.IsInSubtransaction = true
	defer func() { x.Call.IsInSubtransaction = wasInSubtransaction }()
	if err = body(); x.IsCatchable(err) {
		err = x.Txn.Schema.RecordFailedUse(err)
	}
	if !x.IsCatchable(err) {
		return nil, err
	} else if interruption := context.Cause(x.Context.Ctx); interruption != nil {
		return nil, interruption // The client must not get an error that the routine would have handled.
	}
	return err, x.Txn.RollBackNested(&start, catalog)
}

// IsCatchable reports whether err is a result of the statement and its data. Any other error is a signal of the server:
// a handler would turn it into a result that depends on a fault, on the load, or on where the statement runs.
func (x *Executor) IsCatchable(err error) bool {
	_, absenceError := x.GetConnection()
	if err == nil || errors.Is(err, absenceError) || errors.Is(err, context.Cause(x.Context.Ctx)) {
		return false
	}
	origin := pgerror.GetOrigin(err)
	return origin == pgerror.FromStatement || origin == pgerror.FromLock
}
