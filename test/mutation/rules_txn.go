package main

var txnMutations = []mutation{
	{"kv/txn", "TestS1FutureTimestampsStayOutOfClocks", "kv/txn/read_batch.go",
		"t.gateway.awaitClock(ctx, batch.template.Timestamp)", "t.gateway.host.Clock.Update(batch.template.Timestamp)"},
	{"kv/txn", "TestS6GlobalReadsNeverGoBackInTime", "kv/txn/snapshot.go",
		"t.gateway.awaitAllClocks(ctx, t.reads.newestGlobalChange)", "nil"},
	{"kv/txn", "TestS8LocalCommitNeedsCurrentGlobalReads", "kv/txn/commit.go",
		"ValidateGlobalReads(effects.GlobalReads,", "ValidateGlobalReads(nil,"},
	{"kv/txn", "TestS10CommitIsSettledBeforeAcknowledgementAndRelease", "kv/txn/commit.go",
		"g.commitWait(c.outcomeCtx, effects.Timestamp)", "nil"},
	{"kv/txn", "TestS4StaleStatementRereadsWhenItsSnapshotStepsBack", "kv/txn/snapshot.go",
		"mayBeNewer := target < t.snapshot.timestamp", "mayBeNewer := false"},
	{"kv/txn", "TestS4StaleBatchRereadsWhatItsReplicasServedAtDifferentTimestamps", "kv/txn/read.go",
		"c.Response.Timestamp != timestamp", "c.Response.Timestamp < timestamp"},
	{"kv/txn", "TestS15ScanThatLocksAheadSeesTheLatestRowsAndExcludesWriters", "kv/txn/bulk.go",
		"lockedAt > t.snapshot.timestamp", "lockedAt == 0"},
	{integrationPackage, "TestRestartAtEachReadChangesNoResult", "kv/txn/restart.go",
		"return t.failStatement(kv.ErrRestartStatement)", "return kv.ErrRestartStatement"},
	{"kv/txn", "TestNextStatementAfterADroppedRestartFailsTheTransaction", "kv/txn/transaction.go",
		`_ = t.fail(newSerializationError("a discarded statement"))`, "t.AcknowledgeDiscard()"},
}
