package main

// readSetMutations remove the rules that keep guards and locking reads valid.
var readSetMutations = []mutation{
	{"kv/txn", "TestS7GuardSurvivesBlindReplacement", "kv/txn/conditions.go",
		"t.addRead(condition.convertToRead(t.snapshot.timestamp))", ""},
	{"kv/txn", "TestS7GuardIsCheckedWhenTheSnapshotMoves", "kv/txn/conditions.go",
		"err != nil || areTrue", "err != nil || areTrue || true"},
	{"kv/txn", "TestS7GuardSurvivesSavepointRollback", "kv/txn/conditions.go",
		"isRolledBack = true", "isRolledBack = false"},
	{"kv/txn", "TestGrantThatNeedsARestockMovesTheSnapshot", "kv/txn/escrow.go",
		"response.LastChange > t.getValidTimestamp()", "false"},
	{"kv/txn", "TestCommitWithoutWritesVerifiesRequiredLocks", "kv/txn/required_locks.go",
		"len(t.locks.required) == 0", "true"},
	{integrationPackage, "TestLockingScanNoticesDeletionAndIdenticalInsertion", "kv/txn/recheck.go",
		"t.reads.aheadOfSnapshotFrom != 0", "false"},
	{integrationPackage, "TestGuardIsNullEvenIfItsNullColumnCancelsOut", "sql/dml/escrow/request.go",
		"form.variables&(1<<i) != 0", "form.coefficients[i] != 0"},
	{integrationPackage, "TestConditionOfADroppedHoldIsValidated", "kv/txn/escrow.go",
		"t.reads.conditions = append(", "_ = append("},
	{"kv/txn", "TestS14OutcomeTimeoutLeavesTheAttemptToTheParticipants", "kv/txn/commit/attempts.go",
		"r.inDoubt - 1", "r.inDoubt"},
	{"kv/txn/commit", "TestScripts", "kv/txn/commit/global.go", "m.attempts.removeGroup(named.Group)", "_ = named"},
	{"kv/txn", "TestUpdateWithoutChangesDoesNotCommitOnAStaleRead", "kv/txn/snapshot.go", "t.snapshot.wasStale = true", ""},
	{"kv/txn", "TestS7UpdateLockDoesNotStandInForTheRow", "kv/txn/read.go",
		" && source.getReadColumns() == kvrow.AllColumns", ""},
}
