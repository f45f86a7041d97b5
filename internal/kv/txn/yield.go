package txn

import (
	"regionsql/internal/kv"
)

// maxYieldFailures is the number of transactions in a row that fail after yielding, before the
// session's next one keeps its locks.
const maxYieldFailures = 4

// mayYield reports whether the transaction has locks that it would release during a long wait for a
// row that global transactions contend for. Keeping them would spread that wait to other hot rows.
func (t *transaction) mayYield() bool {
	return t.attempts.HasLocks() && t.session.yieldFailureCount < maxYieldFailures && !t.isBulk() &&
		!t.attempts.HasLocksIn(kv.GlobalGroup)
}

// yieldLocks aborts the attempts so far and releases all locks. The commit takes them again, and fails
// if what they covered has changed (S7).
func (t *transaction) yieldLocks() {
	t.hasYielded = true
	t.sendNotice(t.attempts.Abort())
}
