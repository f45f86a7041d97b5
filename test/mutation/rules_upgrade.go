package main

// upgradeMutations remove the rules of rolling upgrades.
var upgradeMutations = []mutation{
	{"server", "TestVersionIsInactiveUntilEveryNodeHasSavedIt", "placement/upgrade.go", "c.waitForEnforcement(ctx, view, target)", "nil"},
	{"server", "TestUpgradeIsReversibleUntilFinalized", "placement/upgrade.go", "reports.checkSupport(view, target)", "nil"},
	{"server", "TestOlderNodeIsRefusedAfterFinalization", "placement/membership.go",
		"checkAdmissibleVersions(view, supported); err != nil", "checkAdmissibleVersions(view, supported); false"},
	{"server", "TestOlderNodeJoinsDuringFinalization", "placement/membership.go", "node, view.EditClusterVersion()}", "node}"},
	{"transport", "TestS40RequiredVersionExcludesOlderPeers", "transport/handshake.go", "!versions.Overlaps(peerVersions)", "false"},
	{"sql/schema", "TestDescriptorWithAnUnknownFieldIsRefused", "base/codec/json.go", "decoder.DisallowUnknownFields()", ""},
}
