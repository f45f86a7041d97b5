package main

// faultMutations remove the handling of a node's own faults: bugs, stalled stores, damaged files and bad clocks.
var faultMutations = []mutation{
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "kv/host/replica.go", "AssertNoPanic(recover())", "AssertNoPanic(nil)"},
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "base/invariant/invariant.go", "AssertNoPanic(recover())", ""},
	{"replication", "TestS12UnstartedLogReportsItsCommittedVoters", "replication/voter_report.go", "max(l.committedIndex, l.hardState.Commit)", "l.committedIndex"},
	{"replication", "TestS12VoterRemembersTheCopyOfADiskThatItHasConfirmed", "replication/verification.go", "!m.ensureProcessSaved(from)", "false"},
	{"replication", "TestS12LeaderAloneDoesNotConfirmASuspectDisk", "replication/verification.go", "voterCount >= 2*(unresponsiveCount+1)", "unresponsiveCount <= voterCount"},
	{"replication", "TestS12StartOnAnotherMachineRevokesTheProofOfAMarker", "replication/stop_record.go", "if m.isProofRefutedBy(record) {", "if false {"},
	{"replication", "TestS12StartOnAnotherMachineRevokesTheProofOfAMarker", "replication/stop_record.go", "if m.isProofRefutedBy(previous) {", "if false {"},
	{"server", "TestS12StopRecordIsConsumedOnce", "placement/run_record.go", "stop: c.Replication.GetStartRecord(record.stop), ", ""},
	{"replication", "TestReplicasWithStalledStoresBoundTheirBacklog", "replication/entry_memory.go", "!backlog.isExceeded", "true"},
	{"storage", "TestWriteStallIsMeasured", "storage/stall.go", "m.writeStall = m.beginOperation()", ""},
	{"hlc", "TestS2ClockFollowsTheErrorBoundOfTheTimeDaemon", "hlc/error_bound.go", "<= c.maxOffset/2", "<= c.maxOffset"},
	{"server", "TestS2ClockIsRefusedForAMeasuredErrorOfEachDaemon", "hlc/error_bound.go", "estimate <= c.maxOffset", "reported <= c.maxOffset"},
	{"replication", "TestS12PersistentMarkerExposesALongerLogOfAnotherProcess", "replication/persistent_marker.go", "sequence > 0 &&", "false &&"},
	{"server", "TestLockOutlastsAStartAfterAForwardStep", "sql/sessionlock/expiry_clock.go", "min(c.acceptedBase, reading.", "max(c.acceptedBase, reading."},
	{"server", "TestLockOutlastsARestartOfAllPeersAfterAForwardStep", "sql/sessionlock/expiry_clock.go", "if isAccounted ||", "if true || isAccounted ||"},
	{"server", "TestExpiredGrantDoesNotBlockARestartedCluster", "sql/sessionlock/expiry_clock.go", "m.requestExpiryTime(node)", ""},
}
