package txn

import (
	"regionsql/internal/kv/router"
)

type call = router.Call

// HoldsLocks implements router.Transaction.
func (t *transaction) HoldsLocks() bool { return t.attempts.HasLocks() }

// SetPartitioned implements router.Transaction.
func (t *transaction) SetPartitioned(isPartitioned bool) {
	t.attempts.SetPartitioned(isPartitioned)
	if !isPartitioned {
		return
	}
	// Its locks would stall the other regions for the whole timeout. A prepare takes them again (S7).
	if t.isCommitting {
		t.sendNotice(t.attempts.ReleaseLocks()) // Only commit.Machine knows whether an attempt may have committed.
	} else {
		t.sendNotice(t.attempts.Abort()) // A logged hold keeps its group's locks. The commit logs it again.
	}
}
