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
	if isPartitioned {
		// Its locks would stall the other regions for the whole timeout. A prepare takes them again (S7).
		t.sendNotice(t.attempts.ReleaseLocks())
	}
}
