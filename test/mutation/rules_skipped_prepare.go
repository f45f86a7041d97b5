package main

var skippedPrepareMutations = []mutation{
	{"kv/txn", "TestS18OnlyASingleQuerySkipsAnUnloggedPrepare", "kv/txn/skipped_prepare.go",
		"t.options.IsSingleQuery && ", ""},
	{"kv/txn", "TestS18QueryWaitsForALoggedPrepare", "kv/regional/machine.go", "max(m.outcomes.lastPrepare, ", "max(0, "},
	{"kv/txn", "TestS18QueryWaitsForAWriteThatAReadReplicaAppliedFirst", "kv/regional/machine.go",
		", now.PublishedClosed)", ", 0)"},
	{"kv/txn", "TestS18QueryWaitsForAPrepareThatAnAcknowledgedCommitMayFollow", "kv/regional/prepare.go",
		"min(request.ValidThrough, ", "min("},
	{"kv/regional", "TestS18PrepareIsNotSkippedAboveACommitThatItPrecedes", "kv/regional/prepare.go",
		", reads.nextChange-1", ""},
	{"kv/txn", "TestS18QueryWaitsForATransactionWithAssignments", "kv/txn/commit/local.go", "!hasAssignments && ", ""},
	{"kv/txn", "TestS18QuerySeesNoChangeAboveASkippedPrepare", "kv/txn/skipped_prepare.go",
		"lastChange < t.validity.skippedPrepare", "lastChange >= 0"},
	{"kv/txn", "TestS18QueryNeverSeesHalfOfASkippedCommit", "kv/txn/skipped_prepare.go", "range reads {", "range reads[:0] {"},
	{"kv/txn", "TestS18QueryNeverSeesHalfOfASkippedCommit", "kv/txn/recheck.go", "t.validity.hasSkipped()", "false"},
	{"kv/txn", "TestS18ReportedTimestampLiesBelowASkippedPrepare", "kv/txn/snapshot.go",
		"return t.validity.skippedPrepare - 1", "return t.snapshot"},
	{"kv/txn", "TestS18ReportedTimestampLiesBelowASkippedPrepare", "kv/txn/skipped_prepare.go",
		" || t.statement.exposesSnapshot", ""},
	{"replication", "TestS18NoReplicaIsClosedBeyondWhatTheLeaderReports", "replication/group.go",
		"g.publishedClosed.Store(int64(closed.timestamp))", "g.publishedClosed.Store(int64(g.appliedClosed))"},
}
