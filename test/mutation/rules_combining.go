package main

var combiningMutations = []mutation{
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "0"},
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "shift"},
	{"kv", "TestRepeatedEscrowDoesNotOverflow", "kv/repeated_escrow.go", "magnitude <= maxRepeatedMagnitude", "true"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go",
		"len(receipt.Requests)", "1"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go", "count == 1", "true"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/dml/escrow/run.go",
		" || p.escrow.fallibleGuards != nil", ""},
	{"server", "TestEqualForwardedUpdatesTakeTheUnitsThatNoHoldNeeds", "sql/forward/combining.go",
		", maxCombinedWait)", ", time.Minute)"},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go", "len(p.Returning) > 0 || ", ""},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go",
		"s.AcceptsCommittedRow && ", ""},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/escrow/run.go",
		" && p.escrow.candidates == nil", ""},
	{"server", "TestForwardedUpdateSeesChangesDuringItsTransit", "sql/forward/combining.go",
		"version != w.request.schemaVersion", "version < 0"},
}
