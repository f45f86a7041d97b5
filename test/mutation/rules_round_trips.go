package main

// roundTripMutations remove the rules of deferred holds, repeated scans and distributed reports.
var roundTripMutations = []mutation{
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", " || t.reads.hasDeferredConditions()", ""},
	{"kv/txn", "TestS7DeferredConditionIsValidated", "kv/txn/commit.go", "t.verifyReplacedConditions(ctx)", "error(nil)"},
	{"kv/txn", "TestConcurrentBuyersOfTheLastUnitsRarelyFail", "kv/txn/deferred_hold.go", "*int64(count.Add(1))", ""},
	{"kv/txn", "TestS26DeferralSeesEveryAcknowledgedCommit", "kv/txn/bounded_row.go", "hold.write.Hold.GetColumns()|", "kvrow.Existence|"},
	{"kv/txn", "TestHoldIsNotDeferredOnARowThatHasChangedSinceTheSnapshot", "kv/txn/bounded_row.go", "Since: t.getValidTimestamp()", "Since: now"},
	{"kv/txn", "TestS26DeviationCoversEveryAcknowledgedDecrement", "kv/host/follower_read.go", "len(deviations) > 0", "false"},
	{"kv/txn", "TestS26DeviationCoversEveryAcknowledgedDecrement", "kv/mvcc/deviation.go", "range row.intents.writes", "range row.intents.writes[:0]"},
	{"kv/txn", "TestS26DeviationCoversEveryAcknowledgedDecrement", "kv/mvcc/deviation.go", "range bounds", "range bounds[:0]"},
	{"kv/txn", "TestS26DeviationOfAnUnappliedReplacementIsUnbounded", "kv/protocol/deviation.go", "delta == nil || ", ""},
	{"kv/txn", "TestS26DeviationOfAGlobalIntentNeedsTheGlobalLog", "kv/replica/deviation.go", "< request.Timestamp", "< 0"},
	{"kv/txn", "TestUpdateReadsItsRowAgainAfterALockOrADelay", "kv/txn/bounded_row.go", " && !t.locks.hasExactLock", ""},
	{"kv/txn", "TestUpdateReadsItsRowAgainAfterALockOrADelay", "kv/txn/bounded_row.go", "now.Sub(t.id.Start) <= maxBoundedRowAge && ", ""},
	{"kv/txn", "TestOnlyTheLockingScanOfARepeatedSpanLocks", "kv/txn/repeated_scan.go", "options.Lock != kv.NoLock || options.LockShared:", "options.LockShared:"},
	{integrationPackage, "TestReportRunsAtItsRows", "sql/exec/report.go", "return isLong && ", "return isLong && pageCount < 0 && "},
	{integrationPackage, "TestReportReadsOneSnapshot", "sql/forward/worker.go", "t.ImportSnapshot(part.snapshot)", "error(nil)"},
}
