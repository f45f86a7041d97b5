package main

// faultMutations remove the handling of a node's own faults: bugs, stalled stores, damaged files and bad clocks.
var faultMutations = []mutation{
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "kv/host/replica.go", "AssertNoPanic(recover())", "AssertNoPanic(nil)"},
	{"kv/host", "TestPanicInAReplicaStepEndsTheProcess", "base/invariant/invariant.go", "AssertNoPanic(recover())", ""},
	{"replication", "TestS12UnstartedLogReportsItsCommittedVoters", "replication/voter_report.go", "max(l.committedIndex, l.hardState.Commit)", "l.committedIndex"},
	{"replication", "TestReplicasWithStalledStoresBoundTheirBacklog", "replication/entry_memory.go", "!backlog.isExceeded", "true"},
	{"storage", "TestWriteStallIsMeasured", "storage/stall.go", "m.writeStall = m.beginOperation()", ""},
}
