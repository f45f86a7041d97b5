package main

// feedMutations remove the rules of change logs, streams and logical replication.
var feedMutations = []mutation{
	{"feed", "TestS33StreamHasTheRowsOfBulkCommitsButNotThoseOfMoves", "kv/mvcc/capture.go", "moved.IsMoved = true", ""},
	{"feed", "TestS33StreamHasTheRowsOfBulkCommitsButNotThoseOfMoves", "kv/mvcc/capture.go", "if len(runs) > 0 {", "if false {"},
	{"feed", "TestS33GroupRetiresOnlyAfterItsChangesAreConfirmed", "kv/host/move.go", " || h.RetainsChanges(group)", ""},
	{"feed", "TestS33StreamHasEveryCommitAcrossMovesAndFailures", "kv/host/change_log.go",
		"min(limit, feeds.KnownThrough))", "min(hlc.MaxTimestamp, feeds.KnownThrough))"},
	{"feed", "TestS33StreamHasEveryCommitAcrossMovesAndFailures", "kv/changelog/log.go", "l.publish(loaded, true)", ""},
	{"feed", "TestS34StreamWaitsForTheExportOfACommit", "feed/stream.go", "EnforcedLosses > 0", "EnforcedLosses > 9"},
	{"kv/mvcc", "TestS35OperationRecordsAreCapturedButNotStored", "kv/mvcc/flush.go", " && !kvkey.IsOperationRecord(viewAsBytes(row.key))", ""},
	{"sql/logical", "TestS35PublishedTableDeliversEachOperationInOrder", "sql/dml/operation_record.go", "return rows[0], err", "return nil, err"},
	{"sql/logical", "TestS35TextSlotDeliversEachOperationWithoutAPublication", "sql/logical/slot.go", "slot.Plugin == TextPluginName", "false"},
	{"sql/logical", "TestS35BlockIsDecodedWithTheCatalogOfEachStatement", "sql/dml/update.go", " || !run.allowsEscrow()", ""},
	{"sql/subscription", "TestLateCommitOfAnEarlierWorkerIsNotRepeated", "sql/subscription/worker.go",
		"err == nil && !reflect.DeepEqual(stored, w.progress)", "err == nil && stored.position == 1"},
	{"sql/subscription", "TestEachChangeIsAppliedOnceWhileNodesFail", "sql/subscription/worker.go",
		"start := w.progress.position", "start := pglogrepl.LSN(0)"},
	{"sql/subscription", "TestRefreshCopiesFromTheStreamsPosition", "sql/subscription/copy.go", "err == nil && hasCopiedTables", "!hasCopiedTables && false"},
	{"sql/subscription", "TestFailedChangeStopsTheSubscription", "sql/subscription/worker.go", "next.changes[:max(count, 0)]", "next.changes[:min(count, 0)]"},
}
