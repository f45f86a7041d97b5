package main

var replicaMemoryMutations = []mutation{
	{"kv/mvcc", "TestResultsOutliveTheMemoryOfTheirVersions", "kv/mvcc/history.go",
		"return memory.Clone(stored.row)", "return stored.row"},
	{"kv/mvcc", "TestResultsOutliveTheMemoryOfTheirVersions", "kv/mvcc/read.go",
		"append(m.fetched.allocateBytes(len(key)), key...)", "key"},
	{"kv/mvcc", "TestTableKeepsLargeValuesAndIntentsAlive", "kv/mvcc/bucket.go", "isLargeValue(write.Value)", "false"},
	{"kv/regional", "TestWaitingReadLeavesTheMemoryOfItsCaller", "kv/replica/read.go", "r.fetched.MoveToHeap()", ""},
	{"kv/regional", "TestWaitingReadLeavesTheMemoryOfItsCaller", "kv/mvcc/fetch.go", "f.Memory.Bytes != nil", "false"},
	{"kv/regional", "TestCheckpointKeepsAnAttemptThatIsResolvedLater", "kv/regional/checkpoint.go",
		"pending.retain()", "pending"},
	{"kv/txn", "TestJoinedReadNeedsNoCallAndItsRowsOutliveLaterReplies", "kv/txn/read_batch.go",
		"defer batch.moveRepliesToRowMemory()", ""},
	{"kv/txn", "TestJoinedReadIsNotUsedByALaterStatement", "kv/txn/transaction.go",
		"t.session.joinedRead.joined.Clear()", ""},
	{"kv/txn", "TestS5JoinedReadSeesCommitAboveItsClock", "kv/host/join.go",
		"response.Timestamp, response.LeaderTime", "response.Timestamp, response.Timestamp"},
	{"kv/txn", "TestS18JoinedReadReportsASkippedPrepare", "kv/host/join.go",
		" SkippedPrepare: joined.SkippedPrepare,", ""},
	{integrationPackage, "TestQueryThroughAnIndexSeesOwnWrites", "kv/txn/join.go", "!hasSameKeys", "!hasSameKeys && false"},
}
