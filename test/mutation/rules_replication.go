package main

var replicationMutations = []mutation{
	{"replication", "TestS3VoterWithholdsItsVoteDuringALease", "replication/election.go", "m.manager.now < m.supportUntil &&", "false &&"},
	{"replication", "TestS3VoterWithholdsItsVoteAcrossRestart", "replication/election.go", "m.supportUntil = regionalSupportDuration", ""},
	{"replication", "TestS3NewLeaderWritesAbovePredecessor", "replication/leadership.go", "clock.EstablishFloor()", "clock.Physical()"},
	{"replication", "TestS3LeaseIsTimedFromTheRequest", "replication/leadership.go", "response.sentAt+leaseDuration", "now+leaseDuration"},
	{"replication", "TestS3IsolatedLeaderStopsServingAndClosing", "replication/proposer.go", "!g.HasLease()", "false"},
	{"replication", "TestS3FailedTransferNeverResumesTheLease", "replication/leadership.go",
		`l.stepDown("the leadership transfer timed out")`, "l.phase = phaseServing; l.member.node.TransferLeader(l.member.id)"},
	{"replication", "TestS12VoterThatLostAWriteDoesNotVote", "replication/rollback.go", "incoming.startSequence < known.sequence", "false"},
	{"replication", "TestS12VoterWaitsForTheVerdictOfASlowPeer", "replication/verification.go", "m.manager.isNewDisk ||", "true ||"},
	{"replication", "TestS12PeersRememberProgressAcrossTheirRestart", "replication/rollback.go", "p.progress != p.savedProgress", "false"},
	{"replication", "TestS12SuspectDiskWaitsForEveryVoter", "replication/marker.go", "sequence >= k.sequence.Load()", "true"},
	{"replication", "TestS12SuspectDiskWaitsForEveryVoter", "replication/marker.go", "provenProcess == k.process.Load()", "true"},
	{"replication", "TestS12SnapshotWaitsForVotersThatItDoesNotKnow", "replication/verification.go", "mergeNodes(nodes, m.reportedVoters)", "mergeNodes(nodes, nil)"},
	{"replication", "TestS12SnapshotStaysSuspectForAGroupThatItDoesNotKnow", "replication/verification.go", " || !m.isTopologyConfirmed", ""},
	{"replication", "TestS12FiveRebootedVotersTolerateOneSilentVoterButNotTwo", "replication/verification.go", "2*(silentCount+1) <", "2*silentCount <"},
	{"storage/wal", "TestS12FlippedByteIsCorruptionUnlessInTheLastFrame", "storage/wal/format.go", "len(rest) >= frameHeaderSize", "false"},
	{"storage", "TestS15IngestedDeletionsHideFlushedRows", "storage/transfer.go", "options.WritingToLowestLevel = false", ""},
	{"transport/sideload", "TestS15MessageWithLostPieceIsDroppedAndSentAgainInFull", "transport/sideload/receiver.go", "data == nil", "false"},
	{"transport/sideload", "TestS15OnlyIdenticalBytesAreReplaced", "transport/sideload/sender.go", "!bytes.HasPrefix(data[start:], payload)", "false"},
	{"kv/mvcc", "TestS15IngestedRowsNeverOutliveTheirFlush", "storage/ingest.go", "folded >= through", "folded >= 0"},
}
