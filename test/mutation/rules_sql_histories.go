package main

// sqlHistoryMutations restore defects of transactions and online schema changes.
var sqlHistoryMutations = []mutation{
	{"pgwire", "TestReplayedSavepointRollbackKeepsLaterPortals", "sql/portal_set.go",
		"portalSet{named: held}", "portalSet{held, set.unnamed}"},
	{"pgwire", "TestSecondReplayKeepsTheMessagesBetweenSteps", "sql/replay.go",
		"l.steps[l.repeatedCount].end = getWrittenOffset(l.client)", ""},
	{"sql/ddl", "TestNoOrphanEscapesOnlineValidation", "sql/dml/event.go",
		" && !key.evadesValidation(change)", ""},
	{"sql/ddl", "TestNoOrphanEscapesOnlineValidation", "sql/dml/deferred.go",
		"child.ListEnforcedForeignKeys()", "child.ForeignKeys"},
	{"sql/ddl", "TestKeyConversionKeepsConcurrentIncrements", "sql/dml/escrow_rebuild.go",
		"!slices.ContainsFunc(ids, isConverted)", "!slices.ContainsFunc(ids[:0], isConverted)"},
	{"kv/txn", "TestS7ChangedReadsAbort", "kv/txn/scan.go",
		"t.recordRead(source, covered)",
		"_ = covered; for _, pair := range page.Pairs { t.recordRead(source, kvkey.Span{Start: bytes.Clone(pair.Key)}) }"},
}
