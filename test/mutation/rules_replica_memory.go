package main

var replicaMemoryMutations = []mutation{
	{"kv/mvcc", "TestResultsOutliveTheMemoryOfTheirVersions", "kv/mvcc/history.go",
		"return memory.Clone(stored.row)", "return stored.row"},
	{"kv/mvcc", "TestResultsOutliveTheMemoryOfTheirVersions", "kv/mvcc/read.go",
		"append(fetched.allocateBytes(len(key)), key...)", "key"},
	{"kv/mvcc", "TestTableKeepsLargeValuesAndIntentsAlive", "kv/mvcc/bucket.go", "isLargeValue(write.Value)", "false"},
	{"kv/regional", "TestWaitingReadLeavesTheMemoryOfItsCaller", "kv/replica/read.go", "r.fetched.MoveToHeap()", ""},
	{"kv/regional", "TestWaitingReadLeavesTheMemoryOfItsCaller", "kv/mvcc/fetch.go", "f.Memory.Bytes != nil", "false"},
	{"kv/regional", "TestCheckpointKeepsAnAttemptThatIsResolvedLater", "kv/regional/checkpoint.go",
		"pending.retain()", "pending"},
}
