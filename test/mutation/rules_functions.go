package main

// functionMutations restore defects of built-in functions.
var functionMutations = []mutation{
	{"sql/builtin", "TestExpressionsReturnRecordedResults", "sql/builtin/json_modify.go",
		"t.parent.SortMembers()", `t.parent.SortMembers(); t.parent.Key = ""`},
	{"sql/regex", "TestCancellationEndsLongSearches", "sql/regex/search.go",
		"pgerror.Raise(context.Cause(r.ctx))", ""},
	{"sql/ddl", "TestScripts", "sql/plan/scope.go", "s.setImplicitCollation(value, definition.Collation)", ""},
	{"sql/ddl", "TestScripts", "sql/ddl/column.go", " && old.Collation == column.Collation", ""},
	{"sql/ddl", "TestScripts", "sql/exec/state.go", "s.FloatDigitsDropped = 0", ""},
	{"sql/ddl", "TestScripts", "sql/plan/table.go", "!s.Environment.RoundsFloats", "true"},
}
