package host

import "regionsql/internal/base/memory"

// These percentages of the memory limit are for all replicas of a node. A version also keeps its log entry and, on a
// leader, its request, and a follower may flush later. So the versions take up to twice their budget.
const (
	versionBudgetPercent, minGroupVersionBytes = 30, 1 << 20
	lockBudgetPercent, minOwnerLockBytes       = 30, 64 << 10
)

// replicaAccounts is guarded by the replica's mutex.
type replicaAccounts struct{ versions, locks memory.Account }

// updateAccountsLocked ends each step. Each tick's flush has one.
func (r *Replica) updateAccountsLocked() {
	lockBytes := 0
	if leader := r.state.Leader; leader != nil {
		lockBytes = leader.Locks.CountBytes()
	}
	r.accounts.locks.SetBytes(r.host.lockBudget, lockBytes)
	r.accounts.versions.SetBytes(r.host.versionBudget, r.state.Versions.ByteCount())
}
