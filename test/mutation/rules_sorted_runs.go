package main

// sortedRunMutations remove the rules of loads, moves and index builds that write sorted runs.
var sortedRunMutations = []mutation{
	{"jobs", "TestS32SortedBuildFollowsWritesAfterItsSnapshot", "sql/dml/sorted_build.go", "b.rebuild.logsDeletions", "false"},
	{"sql/dml", "TestS32RowLosesItsEntriesDuringAnOnlineChange", "sql/dml/rebuild.go", "b.state.MutableStepCount != stepCount", "b.state.MutableStepCount < stepCount"},
	{"sql/dml", "TestS32RowLosesItsEntriesDuringAnOnlineChange", "sql/dml/sorted_build.go", "b.state.MutableStepCount != stepCount", "b.state.MutableStepCount < stepCount"},
	{"jobs", "TestS32SortedBuildFollowsWritesAfterItsSnapshot", "jobs/sorted.go", "err == nil && segment.isUnique", "false"},
	{"jobs", "TestS32SortedBuildFollowsWritesAfterItsSnapshot", "jobs/sorted.go", "|| i > 0 &&", "|| i < 0 &&"},
	{"placement", "TestS4FormerOwnerServesOnlyTimestampsOfItsOwnership", "kv/replica/ownership.go",
		"owned.CompleteSince <= first", "owned.CompleteSince >= 0"},
	{"placement", "TestS4FormerOwnerServesOnlyTimestampsOfItsOwnership", "kv/replica/ownership.go", "releasedAt >= last", "releasedAt >= 0"},
	{"placement", "TestLargeMoveEndsBesideBulkWritesAndFailsNone", "kv/regional/move_source.go", "oldest == hlc.MaxTimestamp && ", ""},
	{"placement", "TestLargeMoveEndsBesideBulkWritesAndFailsNone", "kv/move/copy.go",
		"request.Writes = append(request.Writes, protocol.NewClear(span))", "_ = span"},
	{"kv/mvcc", "TestS15IngestedRunsMatchTheModel", "kv/mvcc/ingest.go", " || t.overlapsEarlierOverlay(o)", ""},
	{"kv/mvcc", "TestS15IngestedRunsMatchTheModel", "kv/mvcc/ingest.go", "o.span, false) {\n\t\treturn false", "o.span, false) {\n\t\treturn true"},
	{"kv/mvcc", "TestS15IngestedRunsMatchTheModel", "kv/mvcc/ingest.go", "runs[len(runs)-1].timestamp == o.timestamp", "false"},
	{"kv/mvcc", "TestS15IngestedRunsMatchTheModel", "storage/ingest.go", "writer.Merge(key, value)", "writer.Set(key, value)"},
	{"kv/mvcc", "TestS15IngestedRunLeavesNoChunkAndNoOlderSnapshot", "kv/mvcc/flush.go", "for _, o := range ingested {", "for _, o := range ingested[:0] {"},
	{"kv/mvcc", "TestS15FlushesPinsAndRestartsPassUnfinishedRewrites", "kv/mvcc/rewrite.go", "len(chunks) > 0 && t.overlaps", "false && t.overlaps"},
	{"kv/txn", "TestOrderedInsertFindsCommittedAndOwnRowsAndLocksItsKeys", "kv/txn/bulk_insert.go", "len(scan.Pairs) > 0", "false"},
}
