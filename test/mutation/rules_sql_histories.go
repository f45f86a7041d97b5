package main

// sqlHistoryMutations restore defects that random SQL histories find.
var sqlHistoryMutations = []mutation{
	{"pgwire", "TestReplayedSavepointRollbackKeepsLaterPortals", "sql/replay.go",
		"portal{}, maps.Clone(named)", "unnamed, maps.Clone(named)"},
	{"pgwire", "TestSecondReplayKeepsTheMessagesBetweenSteps", "sql/replay.go",
		"recorded.end = s.getWrittenOffset()", ""},
}
