package main

var ddlMutations = []mutation{
	{"sql/ddl", "TestRandomWritesSurviveRandomSchemaChanges", "sql/dml/escrow_rebuild.go",
		`return source.table.Change.Conversions[id] != ""`, "return false"},
	{"sql/ddl", "TestRandomExpressionsKeepTheirValueWhenStored", "sql/parse/deparse.go",
		"\tparenthesizeOperands(statement)", "\tif true {\nreturn deparseTree(statement)\n}"},
	{"sql/parse", "TestDeparseRefusesTextWithAnotherTree", "sql/parse/deparse.go",
		"|| ComputeFingerprint(parsed.Node)", "|| false && ComputeFingerprint(parsed.Node)"},
	{"sql/parse", "TestDeepestTreesFitUnderAnyStackLimit", "sql/parse/stack.go",
		"if stackBytes <= ", "if true || stackBytes <= "},
	{"sql/pgcatalog", "TestEveryVirtualRelationIsReadable", "sql/pgcatalog/cluster_rows.go",
		"if !s.Catalog.IsSuperuser(s.User)", "if false"},
}
