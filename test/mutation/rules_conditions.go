package main

// readSetMutations remove the rules that keep guards and locking reads valid.
var readSetMutations = []mutation{
	{"kv/txn", "TestS7GuardSurvivesBlindReplacement", "kv/txn/conditions.go",
		"t.addRead(condition.convertToRead(t.snapshot))", ""},
	{"kv/txn", "TestS7GuardIsCheckedWhenTheSnapshotMoves", "kv/txn/conditions.go",
		"err != nil || areTrue", "err != nil || areTrue || true"},
	{"kv/txn", "TestS7GuardSurvivesSavepointRollback", "kv/txn/conditions.go",
		"isRolledBack = true", "isRolledBack = false"},
	{"kv/txn", "TestGrantThatNeedsARestockMovesTheSnapshot", "kv/txn/escrow.go",
		"response.LastChange > t.snapshot", "false"},
}
