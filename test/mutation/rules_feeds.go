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
}
