package txn

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// maxYieldFailures is the number of transactions in a row that fail after yielding, before the
// session's next one keeps its locks.
const maxYieldFailures = 4

// mayYield reports whether the transaction has locks that it would release during a long wait for a
// row that global transactions contend for. Keeping them would spread that wait to other hot rows.
func (t *transaction) mayYield() bool {
	return len(t.lockedGroups) > 0 && t.yieldFailureCount < maxYieldFailures && !t.isBulk() &&
		!slices.Contains(t.lockedGroups, kv.GlobalGroup)
}

// yieldLocks aborts the rounds so far and releases all locks. The commit takes them again, and fails
// if what they covered has changed (S7).
func (t *transaction) yieldLocks() {
	t.hasYielded, t.abortedThrough, t.dependent = true, t.lastRound, dependentRound{}
	t.gateway.router.SendFinish(protocol.Finish{Groups: t.lockedGroups, Txn: t.id, Round: t.lastRound})
}
