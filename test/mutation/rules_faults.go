package main

// faultMutations remove the handling of a node's own faults: bugs, stalled stores, damaged files and bad clocks.
var faultMutations = []mutation{
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "kv/host/replica.go", "AssertNoPanic(recover())", "AssertNoPanic(nil)"},
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "base/invariant/invariant.go", "AssertNoPanic(recover())", ""},
	{"kv/host", "TestPanicInAReadFailsOnlyItsRequest", "kv/replica/read.go", "return refuseRead(protocol.InternalError)", "return refuseRead(protocol.NotLeader)"},
	{"replication", "TestS12UnstartedLogReportsItsCommittedVoters", "replication/voter_report.go", "max(l.committedIndex, l.hardState.Commit)", "l.committedIndex"},
	{"replication", "TestS12VoterRemembersTheCopyOfADiskThatItHasConfirmed", "replication/verification.go", "!m.confirmProcess(from)", "false"},
	{"replication", "TestS12LeaderAloneDoesNotConfirmASuspectDisk", "replication/verification.go", "voterCount >= 2*(unresponsiveCount+1)", "unresponsiveCount <= voterCount"},
	{"replication", "TestS12StartOnAnotherMachineRevokesTheProofOfAMarker", "replication/stop_record.go", "m.revokeProof()", ""},
	{"replication", "TestS12VoterRefutesTheMarkerOfALongerOriginal", "replication/verification.go", "refutesProof(from.getConfirmedProcess(), request.verifiedProcesses)", "false"},
	{"replication", "TestS12VoterRefutesTheMarkerOfALongerOriginal", "replication/log_replay.go", "confirmations: r.confirmations[node],", ""},
	{"replication", "TestS12VoterRefutesTheMarkerOfALongerOriginal", "replication/maintenance.go", "m.addObservationRecords(p)", "m.addProgressRecord(p)"},
	{"replication", "TestS12VoterRefutesTheMarkerOfALongerOriginal", "replication/rollback.go", "from.getConfirmedProcess() == 0", "false"},
	{"replication", "TestS20WitnessMarkerCountsOnlyAfterTheStartRecord", "replication/witness_marker.go", "if m.awaitsStartRecord {", "if false {"},
	{"replication", "TestS20WitnessWithoutAMarkerReportsOnlyAfterItsStartRecord", "replication/witness_store.go", " && m.mayReportAsWitness()", ""},
	{"replication", "TestS12LeaderAloneDoesNotConfirmAMarker", "replication/verification.go", " && voterCount > 2*unresponsiveCount", ""},
	{"replication", "TestS12StartRecordExposesACopyThatVotedInANewGroup", "replication/stop_record.go", " || m.mayHaveVotedOnAnotherCopy()", ""},
	{integrationPackage, "TestS12StopRecordIsConsumedOnce", "placement/run_record.go", "stop: c.Replication.PrepareStartRecord(record.stop), ", ""},
	{"replication", "TestReplicasWithStalledStoresBoundTheirBacklog", "replication/entry_memory.go", "!backlog.isExceeded", "true"},
	{"storage", "TestWriteStallIsMeasured", "storage/stall.go", "m.writeStall = m.beginOperation()", ""},
	{"hlc", "TestS2ClockFollowsTheErrorBoundOfTheTimeDaemon", "hlc/error_bound.go", "<= c.maxOffset/2", "<= c.maxOffset"},
	{"server", "TestS2ClockIsRefusedForAMeasuredErrorOfEachDaemon", "hlc/error_bound.go", "estimate <= c.maxOffset", "reported <= c.maxOffset"},
	{integrationPackage, "TestLockOutlastsAStartAfterAForwardStep", "sql/sessionlock/expiry_clock.go", "min(c.acceptedBase, reading.", "max(c.acceptedBase, reading."},
	{integrationPackage, "TestLockOutlastsARestartOfAllPeersAfterAForwardStep", "sql/sessionlock/expiry_clock.go", "if isAccounted ||", "if true || isAccounted ||"},
	{integrationPackage, "TestExpiredGrantDoesNotBlockARestartedCluster", "sql/sessionlock/expiry_clock.go", "m.requestExpiryTime(node)", ""},
}
