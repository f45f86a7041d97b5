package main

var combiningMutations = []mutation{
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "0"},
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "shift"},
	{"kv", "TestRepeatedEscrowDoesNotOverflow", "kv/repeated_escrow.go", "magnitude <= maxRepeatedMagnitude", "true"},
	{integrationPackage, "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go",
		"len(receipt.Requests)", "1"},
	{integrationPackage, "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go", "count == 1", "true"},
	{integrationPackage, "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/dml/escrow/run.go",
		" || p.escrow.fallibleGuards != nil", ""},
	{integrationPackage, "TestEqualForwardedUpdatesTakeTheUnitsThatNoHoldNeeds", "sql/forward/combining.go",
		", maxCombinedWait)", ", time.Minute)"},
	{integrationPackage, "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go", "len(p.Returning) > 0 || ", ""},
	{integrationPackage, "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go",
		"s.AcceptsCommittedRow && ", ""},
	{integrationPackage, "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go",
		" && p.escrow.candidates == nil", ""},
	{integrationPackage, "TestForwardedUpdateSeesChangesDuringItsTransit", "sql/forward/combining.go",
		"version != w.request.schemaVersion", "version < 0"},
}
