package main

// functionMutations restore defects of built-in functions.
var functionMutations = []mutation{
	{"sql/builtin", "TestExpressionsReturnRecordedResults", "sql/builtin/json_modify.go",
		"t.parent.SortMembers()", `t.parent.SortMembers(); t.parent.Key = ""`},
	{"sql/regex", "TestCancellationEndsLongSearches", "sql/regex/search.go",
		"pgerror.Raise(context.Cause(r.ctx))", ""},
}
