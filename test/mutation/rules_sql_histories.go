package main

// sqlHistoryMutations restore defects of transactions and online schema changes.
var sqlHistoryMutations = []mutation{
	{"pgwire", "TestReplayedSavepointRollbackKeepsLaterPortals", "sql/replay.go",
		"portal{}, maps.Clone(named)", "unnamed, maps.Clone(named)"},
	{"pgwire", "TestSecondReplayKeepsTheMessagesBetweenSteps", "sql/replay.go",
		"recorded.end = s.getWrittenOffset()", ""},
	{"sql/ddl", "TestNoOrphanEscapesOnlineValidation", "sql/dml/event.go",
		" && !key.evadesValidation(change)", ""},
	{"sql/ddl", "TestNoOrphanEscapesOnlineValidation", "sql/dml/deferred.go",
		"child.ListEnforcedForeignKeys()", "child.ForeignKeys"},
	{"tools/faults", "TestHealthyClusterWithRandomSQL", "sql/dml/escrow_rebuild.go",
		"!slices.ContainsFunc(ids, isConverted)", "!slices.ContainsFunc(ids[:0], isConverted)"},
}
