package txn

import (
	"cmp"
	"context"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

type call = router.Call

func (t *transaction) newRetryBudget() router.RetryBudget {
	used := cmp.Or(t.statement.UnavailableTime, &t.statement.unavailableTime)
	return t.gateway.router.NewRetryBudget(t.statement.UnavailableTimeout, used)
}

// startOutcomeBudget returns the budget for learning the outcome of a commit.
func (t *transaction) startOutcomeBudget() router.RetryBudget {
	budget := t.newRetryBudget()
	budget.StartForOutcome()
	return budget
}

// addStatementOptions completes options with those of the current statement.
func (t *transaction) addStatementOptions(options router.CallOptions) router.CallOptions {
	options.LockTimeout, options.Stats = t.statement.LockTimeout, &t.statement.stats
	return options
}

func (t *transaction) runCalls(ctx context.Context, calls []*call, options router.CallOptions, retry *router.RetryBudget) error {
	return t.calls.RunCalls(ctx, calls, t.addStatementOptions(options), retry)
}

func (t *transaction) startCalls(calls []*call) {
	t.calls.StartCalls(calls, t.addStatementOptions(router.CallOptions{}))
}

func (t *transaction) awaitCalls(ctx context.Context, calls []*call, options router.CallOptions, retry *router.RetryBudget) error {
	return t.calls.AwaitCalls(ctx, calls, t.addStatementOptions(options), retry)
}

// HoldsLocks implements router.Transaction.
func (t *transaction) HoldsLocks() bool { return len(t.lockedGroups) > 0 }

// SetPartitioned implements router.Transaction.
func (t *transaction) SetPartitioned(isPartitioned bool) {
	t.awaitsPartitionedRegion = isPartitioned
	if isPartitioned {
		// Its locks would stall the other regions for the whole timeout. A prepare takes them again (S7).
		t.gateway.router.SendFinish(protocol.Finish{Groups: t.lockedGroups, Txn: t.id})
	}
}
