package main

// roundTripMutations remove the rules of deferred holds and repeated scans.
var roundTripMutations = []mutation{
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", " || t.reads.hasDeferredConditions()", ""},
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", "t.verifyReplacedConditions(ctx)", "error(nil)"},
	{"kv/txn", "TestConcurrentBuyersOfTheLastUnitsRarelyFail", "kv/txn/deferred_hold.go", "*int64(count.Add(1))", ""},
	{"kv/txn", "TestLaggingFollowerDecidesNoDeferral", "kv/txn/deferred_hold.go", "OldestTimestamp: oldest", "OldestTimestamp: 1"},
	{"kv/txn", "TestEarlyLockNeverWaitsAndALaterScanStillLocks", "kv/txn/repeated_scan.go", " || needsLocks && !first.isLocked", ""},
	{"kv/txn", "TestS7ReusedPageIsValidated", "kv/txn/repeated_scan.go", "t.locks.addRequiredLock(cursor.Span, first.readAt)", ""},
}
