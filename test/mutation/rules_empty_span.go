package main

const emptySpanTest = "TestScansThatSkipEmptySpansMatchModel"

// emptySpanMutations remove the conditions under which a scan may skip deleted rows.
var emptySpanMutations = []mutation{
	{"kv/mvcc", emptySpanTest, "kv/mvcc/index.go", "if parent.hasEmptySpans.Load() {", "if false {"},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/overlay.go", "t.emptySpans.removeKeys(added.span)", ""},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "s.epoch.Add(1)", ""},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", " || len(row.intents.writes) > 0", ""},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", " || row.globalIntentCount > 0", ""},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "since = max(since, o.timestamp)", "_ = o"},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "max(last.since, next.since)", "last.since"},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "if f.emptySince > timestamp {", "if false {"},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/read.go", "probe.LastChange = max(probe.LastChange, fetched.emptySince)", ""},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "if known.since > after {", "if false {"},
	{"kv/mvcc", emptySpanTest, "kv/mvcc/empty_span.go", "*lastChange = max(*lastChange, known.since)", ""},
	{"kv/regional", "TestStaleScanSkipsNoRowThatWasDeletedAfterItsTimestamp", "kv/replica/read.go",
		"r.fetched.SetSkipLimit(timestamp)", ""},
	{"kv/regional", "TestStaleScanSkipsNoLaterDeletionAfterItsOwnTryOutdatedTheFetch", "kv/mvcc/empty_span.go",
		"f.skipLimit = timestamp", "f.skipLimit = max(f.skipLimit, timestamp)"},
}
