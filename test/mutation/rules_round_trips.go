package main

// roundTripMutations remove the rules of deferred holds, repeated scans and distributed reports.
var roundTripMutations = []mutation{
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", " || t.reads.hasDeferredConditions()", ""},
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", "t.verifyReplacedConditions(ctx)", "error(nil)"},
	{"kv/txn", "TestConcurrentBuyersOfTheLastUnitsRarelyFail", "kv/txn/deferred_hold.go", "*int64(count.Add(1))", ""},
	{"kv/txn", "TestS26DeferralSeesEveryAcknowledgedCommit", "kv/txn/deferred_hold.go", " | hold.write.Hold.GetColumns()", ""},
	{"kv/txn", "TestHoldIsNotDeferredOnARowThatHasChangedSinceTheSnapshot", "kv/txn/deferred_hold.go", " || c.Response.LastChange > t.getValidTimestamp()", ""},
	{"kv/txn", "TestOnlyTheLockingScanOfARepeatedSpanLocks", "kv/txn/repeated_scan.go", "options.Lock != kv.NoLock || options.LockShared:", "options.LockShared:"},
	{integrationPackage, "TestReportRunsAtItsRows", "sql/exec/report.go", "return isLong && ", "return isLong && pageCount < 0 && "},
	{integrationPackage, "TestReportReadsOneSnapshot", "sql/forward/worker.go", "t.ImportSnapshot(part.snapshot)", "error(nil)"},
}
