package main

// queryMutations remove the rules that keep a result independent of the plan.
var queryMutations = []mutation{
	{integrationPackage, "TestLockingCursorConflictsOnlyWithChangesOfWhatItUses", "sql/result.go", "if isCatalogOutdated &&", "if false && isCatalogOutdated &&"},
	{"pgwire", "TestCursorRepeatsNoRowIfItsSecondExecutionDiffers", "sql/result_restart.go", "skipped == origin.fetched", "skipped.rowCount >= 0"},
	{"pgwire", "TestReplayedStatementKeepsItsProfile", "sql/retry.go", "s.txn.Request.History = st.getHistory()", ""},
	{"../test/differential", "TestBoundaryValuesAgainstPlainTables", "sql/plan/implication.go",
		"possible&^operatorOrders[goalOperator] == 0", "possible&operatorOrders[goalOperator] != 0"},
	{"../test/differential", "TestBoundaryValuesAgainstPlainTables", "sql/plan/access.go",
		"term.filter == filter && !term.isLossy", "term.filter == filter"},
	{"../test/differential", "TestBoundaryValuesAgainstPlainTables", "sql/exec/access.go",
		"isAfter = bound.IsInclusive == isEnd", "isAfter = isEnd"},
	{"../test/differential", "TestBoundaryValuesAgainstPlainTables", "sql/exec/access.go",
		"order.NullsFirst != isEnd", "false"},
	{"../test/differential", "TestStatisticsChangeNoResult", "sql/plan/pipeline_order.go",
		"sortedCount == len(keys) || input.isSingleRow", "sortedCount == len(keys) || input.rowCount == 1"},
	{"../test/differential", "TestStatisticsChangeNoResult", "sql/plan/pipeline_order.go",
		"p.isGrouped || count > maxPartialOrderKeys", "count > maxPartialOrderKeys"},
	{"sql", "TestOppositeOrderIsSortedAgain", "sql/plan/pipeline_order.go",
		"key.order != available[i].order || ", ""},
	{"../test/differential", "TestStatisticsChangeNoResult", "sql/plan/set_operation.go",
		"left.isOrdered && right.isOrdered", "left.isOrdered || right.isOrdered"},
	{"../test/differential", "TestStatisticsChangeNoResult", "sql/plan/join_method.go",
		"table.selectAccess(request{filters: r.on}).isSingleRow", "table.selectAccess(request{filters: r.on}).rowCount == 1"},
	{"sql", "TestOptionalFiltersUseAnIndexAndKeepTheirResult", "sql/executor/plan_family.go",
		" && candidate.assumptions.HoldFor(arguments)", ""},
}
