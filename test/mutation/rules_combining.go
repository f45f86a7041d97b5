package main

var combiningMutations = []mutation{
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "0"},
	{"kv", "TestRepeatedEscrowEqualsSuccessiveUpdates", "kv/repeated_escrow.go", "min(shift, 0)", "shift"},
	{"kv", "TestRepeatedEscrowDoesNotOverflow", "kv/repeated_escrow.go", "magnitude <= maxRepeatedMagnitude", "true"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go",
		"1 + len(batch.followers)", "1"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/forward/combining.go", "count == 1", "true"},
	{"server", "TestEqualForwardedUpdatesAnswerAsIfSuccessive", "sql/dml/forwarding.go",
		" || m.escrow.fallibleGuards != nil", ""},
	{"server", "TestEqualForwardedUpdatesTakeTheUnitsThatNoHoldNeeds", "sql/forward/combining.go",
		", maxCombinedWait)", ", time.Minute)"},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/forwarding.go", "m.hasReturning || ", ""},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/forwarding.go",
		"b.state.AcceptsCommittedRow && ", ""},
	{"server", "TestForwardedUpdateWithOtherEffectsIsNotCombined", "sql/dml/forwarding.go",
		" && m.escrow.candidates == nil", ""},
	{"server", "TestForwardedUpdateSeesChangesDuringItsTransit", "sql/forward/combining.go",
		"version != w.request.schemaVersion", "version < 0"},
}
