package main

// upgradeMutations remove the rules of rolling upgrades.
var upgradeMutations = []mutation{
	{integrationPackage, "TestVersionIsInactiveUntilEveryNodeHasSavedIt", "placement/upgrade.go", "c.waitForEnforcement(ctx, view, target); err != nil", "error(nil); err != nil"},
	{integrationPackage, "TestUpgradeIsReversibleUntilFinalized", "placement/upgrade.go", "reports.checkSupport(view, target)", "nil"},
	{integrationPackage, "TestOlderNodeIsRefusedAfterFinalization", "placement/membership.go",
		"checkAdmissibleVersions(view, supported); err != nil", "checkAdmissibleVersions(view, supported); false"},
	{integrationPackage, "TestOlderNodeJoinsDuringFinalization", "placement/membership.go", "node, view.EditClusterVersion()}", "node}"},
	{"transport", "TestS40RequiredVersionExcludesOlderPeers", "transport/handshake.go", "!versions.Overlaps(peerVersions)", "false"},
	{"sql/schema", "TestDescriptorWithAnUnknownFieldIsRefused", "base/codec/json.go", "decoder.DisallowUnknownFields()", ""},
}
