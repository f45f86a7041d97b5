package main

var sessionMutations = []mutation{
	{"server", "TestUnavailableTimeoutCountsTheTransitOfAForwardedStatement", "sql/forward.go",
		"r.unavailableTime + transit", "r.unavailableTime"},
	{"pgwire", "TestLockHolderSeesThePreviousHoldersCommit", "sql/begin_statement.go",
		"s.execution.Txn.RefreshSnapshot(s.execution.Ctx)", "error(nil)"},
	{"pgwire", "TestTableLockConflicts", "sql/sessionlock/table.go", "m.tableGeneration.Add(1)", ""},
	{"pgwire", "TestTableLockWaitsForOpenTransactions", "sql/sessionlock/table.go",
		" || slices.ContainsFunc(h.transactional, lock.conflictsWith)", ""},
	{"pgwire", "TestTableLockFencesTheWritersOfAnUnreachableNode", "sql/sessionlock/grant.go",
		"s.writeGrant(txn, held, true)", "error(nil)"},
	{"pgwire", "TestAdvisoryLocksExcludeWithoutAClockWait", "sql/sessionlock/grant.go", " || row == nil", " && row != nil"},
	{"pgwire", "TestCommitInProgressDoesNotLandUnderATableLock", "sql/sessionlock/grant.go",
		"writeFences(txn, held)", "error(nil)"},
	{"pgwire", "TestQueryThatWritesRunsOnceIfItsTriedLockIsTaken", "sql/plan.go",
		"len(compiled.Mutations) == 0 && ", ""},
	{"pgwire", "TestOpenTransactionLosesRevokedPrivileges", "sql/access_control.go",
		"return t.overlay.merged, nil", "return snapshot, nil"},
	{"pgwire", "TestCutOffNodeStopsTrustingItsRoles", "sql/login.go",
		"staleness = min(staleness, s.settings.MaxLoginStaleness)", ""},
}
