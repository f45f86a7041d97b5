package main

var healthMutations = []mutation{
	{integrationPackage, "TestBusySlowLeaderHandsOver", "transport/latency.go", " || !mayBeLoad {", " || (false && mayBeLoad) {"},
	{"health", "TestDrainThatWouldLoseAQuorumNeedsForce", "health/stop.go", "voter == node || ", ""},
	{"health", "TestBriefOutageOfAGroupLeavesItsRegionReady", "health/groups.go", ">= minFaultDuration", ">= 0"},
	{"health", "TestNodeThatCannotReachItsLeadersIsNotReady", "health/groups.go", "!m.reachesQuorum(group)", "false"},
	{integrationPackage, "TestFullDiskOfAVoterRefusesOnlyGrowthOfItsGroups", "kv/txn/disk_space.go",
		" && len(write.Value) > 0", ""},
	{integrationPackage, "TestFullDiskOfAVoterRefusesOnlyGrowthOfItsGroups", "kv/txn/bulk.go",
		"t.gateway.checkGrowth(&written.Write)", "error(nil)"},
}
