package main

var executorMutations = []mutation{
	{"sql/dml", "TestScripts", "sql/dml/event.go", "update.isAction && ", "false && "},
	{"sql/dml", "TestScripts", "sql/dml/event.go", "isDeferred := key.NotValid && ", "isDeferred := false && "},
	{"sql/dml", "TestScripts", "sql/dml/window.go", "!slices.Contains(oldKeys, key)", "len(oldKeys) < 0"},
	{"sql/executor", "TestNestedStatements", "sql/dml/event.go", "q.state.Depth > 0 && ", "false && "},
	{"sql/executor", "TestNestedStatements", "sql/dml/nested.go", "oldRow == nil || ", "true || "},
	{"sql/executor", "TestNestedStatements", "sql/executor/nested.go",
		"defer c.Txn.SetVisibleWrites(c.Txn.SetVisibleWrites(c.Txn.Savepoint()))", "c.Txn.SetVisibleWrites(c.Txn.Savepoint())"},
	{"sql/executor", "TestNestedStatements", "sql/executor/nested.go", "x.Context.FlushWrites()", "error(nil)"},
	{"sql/dml", "TestScripts", "sql/dml/merge.go", "m.tracksRows = true", "m.tracksRows = false"},
	{"sql/ddl", "TestScripts", "sql/ddl/materialized_view.go", "s.Context.Host.RestrictTo(view.Owner)", "s.Context.Host.RestrictTo(0)"},
	{"sql/ddl", "TestScripts", "sql/temporary.go", "if s.executor.IsRestricted {", "if false {"},
	{integrationPackage, "TestTemporaryTablesBelongToTheirSession", "sql/schema/resolver.go", "!r.AllowsOtherSessions && ", "false && "},
	{integrationPackage, "TestTemporaryTablesOfLostSessionsAreDropped", "sql/temporary.go", "} else if s.temporary.isCommitted {", "} else if false {"},
	{"sql/routine", "TestScripts", "sql/dml/pass.go", "RestrictTo(source.Owner)", "RestrictTo(0)"},
	{"sql/routine", "TestScripts", "sql/sqltxn/savepoint.go", "target.deferredKeyCount, target.deferredTriggers\n", "target.deferredKeyCount, nil\n"},
	{"sql/routine", "TestScripts", "sql/executor/host.go", "h.Settings.Replace(values, committed)", "_, _ = values, committed"},
	{"sql/executor", "TestNestedConflictRetriesTheOuterStatement", "sql/executor/nested.go",
		"hasCode && !isConflict && !pgerror.IsRetryable(err) && ", "(hasCode || isConflict || err != nil) && "},
	{integrationPackage, "TestForwardedStatementsAfterAReportAreFresh", "sql/forward/report.go", "w.executor.Txn.FinishCommit()", ""},
}
