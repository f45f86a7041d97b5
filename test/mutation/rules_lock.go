package main

var lockMutations = []mutation{
	{"kv/lock", "TestS11MatchesEnumerationOfOutcomes", "kv/lock/escrow.go", "lowest < 0 && worst+lowest", "false && worst+lowest"},
	{"kv/lock", "TestS11MatchesEnumerationOfOutcomes", "kv/lock/escrow.go", "case best < ", "case min(best, worst) < "},
	{"kv/txn", "TestS7NewLeaderKeepsTheReadLockOfAnEscrowRow", "kv/lock/table.go", " && own.escrow == nil", ""},
	{"kv/txn", "TestS16ReplacementKeepsPrecededHoldsValid", "kv/lock/global_txn.go", "worst < form.", "false && worst < form."},
	{"kv/lock", "TestS16PrecededHoldCoversNoLocalPrepare", "kv/lock/escrow.go", "own.mode.IsGlobalTxn ||", "true ||"},
	{"kv/lock", "TestS16PrecedingSpanLockImpliesNoOtherLock", "kv/lock/span.go", " || mode.IsPreceding", ""},
	{"kv/lock", "TestS16PrecedingSpanLockImpliesNoOtherLock", "kv/lock/span.go", " || owner.HasPreceded()", ""},
	{"kv/lock", "TestS16PrecedingSpanLockImpliesNoOtherLock", "kv/lock/span.go", "held.requestedMode", "held.mode"},
	{"kv/lock", "TestS16PrecedingSpanLockImpliesNoOtherLock", "kv/lock/table.go",
		"mode.IsPreceding = mode.isShared()", ""},
	{"kv/txn", "TestS16NothingFollowsAnUnsettledHold", "kv/lock/global_txn.go", "owner.updateHeldModes()", ""},
	{"kv/txn", "TestS16NothingFollowsAnUnsettledHold", "kv/lock/escrow.go", " - others.effective", ""},
	{"kv/regional", "TestS16HoldThatASpanReadPrecedesCoversNoLocalPrepare", "kv/lock/escrow.go",
		" || t.isSpanHeldAgainst(own.owner, kvkey.Span{Start: own.row.key}, mode, &scope{})", ""},
	{"kv/regional", "TestS16SharedLockMissesNoCommitBelowItsRead", "kv/replica/locking_read.go",
		"request.LockShared && request.MayPrecede", "false"},
	{integrationPackage, "TestRemoteWorkerThatLocksJobsInOrderDoesNotStarve", "kv/txn/retry.go", "t.retry.queueRestartCount++", ""},
	{integrationPackage, "TestRemoteWorkerThatLocksJobsInOrderDoesNotStarve", "sql/exec/lock.go", "min(2*rowCount,", "min(rowCount,"},
	{integrationPackage, "TestRetriedMigrationDoesNotDeadlockWithAnotherDatabase", "kv/txn/optional_lock.go",
		"read.LockShared && t.retry.history.hasLockedSchema", "false"},
}
