package main

const absenceTest = "TestS19AssumedAbsenceChangesNoResult"

var absenceMutations = []mutation{
	{"server", absenceTest, "kv/regional/prepare.go", "status = o.verifyAbsence(now.Timestamp)", "_ = o.verifyAbsence"},
	{"server", absenceTest, "kv/txn/commit_plan.go", "t.assignAssumedKeys(&plan)", ""},
	{"server", absenceTest, "sql/sqltxn/retry.go", "err = t.restartIfSpeculative(err)", ""},
	{"server", absenceTest, "sql/executor/open.go", "t.Request.IsSingleStatement && ", ""},
	{"server", absenceTest, "kv/txn/snapshot_requirement.go", "if t.statement.stats.HasSpeculated {", "if false {"},
	{"server", absenceTest, "sql/dml/batch.go", "b.freshKeyCount == len(entries)", "b.freshKeyCount > 0"},
	{"server", absenceTest, "sql/dml/absence.go", "if !isRepeatable(expression)", "if false && !isRepeatable(expression)"},
	{"server", absenceTest, "sql/dml/absence.go", " && key.holdsForStoredRows()", ""},
	{"server", absenceTest, "sql/dml/absence.go", "p.childCount == keyCount", "p.childCount > 0"},
	{"server", "TestS19MovedParentIsNotNew", "kv/txn/assumption.go", " && !t.hasWrittenInOtherHome(key)", ""},
	{"server", absenceTest, "kv/txn/assumption.go", "first.Value != nil && ", ""},
	{"server", absenceTest, "kv/txn/assumption.go", " && first.Changed == kvrow.AllColumns", ""},
	{"server", absenceTest, "kv/txn/assumption.go", " || t.locks.hasSchema", ""},
	{"server", absenceTest, "kv/txn/assumption.go", " || t.writes.find(key, t.writes.getPosition()) != nil", ""},
}

var recyclingMutations = []mutation{
	{"server", "TestReplayKeepsTheLiteralsOfTheCurrentStatement", "sql/literals.go",
		"s.renormalizer.Scan(p.text)", "s.renormalizer = s.normalizer; s.renormalizer.Scan(p.text)"},
	{"server", "TestValuesSurviveTheRecyclingOfRows", "sql/executor/effects.go", " && !compiled.HasSideEffects", ""},
}
