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

	// These show that the random histories provoke anomalies, and that their checker reports them. They are coarse,
	// so that every order of goroutines gives a violation.
	{"tools/faults", "TestHealthyClusterWithRandomSQL", "kv/txn/read.go",
		"t.recordRead(source, kvkey.Span{Start: source.read.Keys[index]})", "_ = index"},
	{"tools/faults", "TestRandomFilteredScans", "kv/txn/scan.go", "t.recordRead(source, covered)", "_ = covered"},
}

// historyViolation is the checker's verdict. The tests in historyTestFlags detect a mutation only by it.
const historyViolation = "VIOLATION: no serial order of the transactions that write"

// historyTestFlags shortens the tests of the coarse mutations, which still give dozens of violations.
var historyTestFlags = map[string][]string{
	"TestHealthyClusterWithRandomSQL": {"-seeds=1", "-duration=5s"},
	"TestRandomFilteredScans":         {"-seeds=1"},
}
