package txn

import (
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

type call = router.Call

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
