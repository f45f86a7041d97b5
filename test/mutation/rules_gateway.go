package main

const absenceTest = "TestS19AssumedAbsenceChangesNoResult"

var absenceMutations = []mutation{
	{integrationPackage, absenceTest, "kv/regional/prepare.go", "status = o.verifyAbsence(now.Timestamp)", "_ = o.verifyAbsence"},
	{integrationPackage, absenceTest, "kv/txn/commit_plan.go", "t.assignAssumedKeys(&plan)", ""},
	{integrationPackage, absenceTest, "sql/sqltxn/retry.go", "err = t.restartIfSpeculative(err)", ""},
	{integrationPackage, absenceTest, "sql/executor/open.go", "t.Request.IsSingleStatement && ", ""},
	{integrationPackage, absenceTest, "kv/txn/snapshot_requirement.go", "if t.statement.stats.HasSpeculated {", "if false {"},
	{integrationPackage, absenceTest, "sql/dml/batch.go", "b.freshKeyCount == len(entries)", "b.freshKeyCount > 0"},
	{integrationPackage, absenceTest, "sql/dml/absence.go", "if !isRepeatable(expression)", "if false && !isRepeatable(expression)"},
	{integrationPackage, absenceTest, "sql/dml/absence.go", " && key.holdsForStoredRows()", ""},
	{integrationPackage, absenceTest, "sql/dml/absence.go", "p.childCount == keyCount", "p.childCount > 0"},
	{integrationPackage, "TestS19MovedParentIsNotNew", "kv/txn/assumption.go", " && !t.hasWrittenInOtherHome(key)", ""},
	{integrationPackage, absenceTest, "kv/txn/assumption.go", "first.Value != nil && ", ""},
	{integrationPackage, absenceTest, "kv/txn/assumption.go", " && first.Changed == kvrow.AllColumns", ""},
	{integrationPackage, absenceTest, "kv/txn/assumption.go", " || t.locks.hasSchema", ""},
	{integrationPackage, absenceTest, "kv/txn/assumption.go", " || t.writes.find(key, t.writes.getPosition()) != nil", ""},
}

var recyclingMutations = []mutation{
	{integrationPackage, "TestReplayKeepsTheLiteralsOfTheCurrentStatement", "sql/literals.go",
		"s.renormalizer.Scan(p.text)", "s.renormalizer = s.normalizer; s.renormalizer.Scan(p.text)"},
	{integrationPackage, "TestValuesSurviveTheRecyclingOfRows", "sql/executor/effects.go", " && !compiled.HasSideEffects", ""},
}
