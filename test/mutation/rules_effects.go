package main

// effectMutations each make one user of exec/effects.go ignore what an expression may do.
var effectMutations = []mutation{
	{integrationPackage, "TestForwardedUpdateValidatesTheReadsOfItsFunctions", "sql/dml/escrow/run.go", " || p.escrow.effects != 0", ""},
	{integrationPackage, "TestForwardedUpdateValidatesTheReadsOfItsFunctions", "sql/plan/domain.go", "validator.ComputeEffects()", ""},
	{integrationPackage, "TestEscrowEvaluatesChecksAsALockingUpdateDoes", "sql/dml/escrow/compile.go", " && !exec.DependsOnOtherRows(conjunct)", ""},
	{integrationPackage, "TestPlanChoiceCallsNoRoutine", "sql/exec/effects.go", "GetOwnEffects(e) != 0 && !(isCall", "false && !(isCall"},
	{integrationPackage, "TestRowFilterCallsNoRoutine", "sql/exec/effects.go", " && GetEffects(expression) == 0", ""},
	{integrationPackage, "TestCursorWithAFunctionSeesEveryAcknowledgedCommit", "sql/exec/effects.go",
		" || st.CallEffects.HasAny(builtin.ReadsTables)", ""},
	// The checker of random SQL histories reports about ten stale cursors in each seed.
	{"tools/faults", "TestRandomFunctionCalls", "sql/exec/effects.go", " || st.CallEffects.HasAny(builtin.ReadsTables)", ""},
	{integrationPackage, "TestReportUsesOneValueOfEachSubquery", "sql/exec/report_values.go", "return hasher.hash<<skipBits | hasher.skipped, err", "return 0, err"},
}
