package main

var eventLoopMutations = []mutation{
	{"base/eventloop", "TestReplacedWorkerPassesAnInterruptOn", "base/eventloop/worker.go",
		"} else if l.isSleeping {", "} else if false {"},
	{"base/eventloop", "TestSleepEndsAfterAnotherWorkerTookTheAlarm", "base/eventloop/worker.go",
		"now = readClock()", "now = w.turnStartedAt"},
	{"base/eventloop", "TestHighPriorityDoesNotStarveTheBacklog", "base/eventloop/worker.go",
		"l.ready.getLength(), 1)", "l.ready.getLength(), 0)"},
	{"transport/socket", "TestBatchedWritesArriveCompleteAndInOrder", "transport/socket/batched.go",
		"c.err != nil || len(remainder) == 0", "len(remainder) >= 0"},
	{"storage/wal", "TestRefusedDirectWriteIsMadeSynchronously", "storage/wal/direct_linux.go",
		"end > w.fileSize {\n\t\treturn errNotSubmitted", "end > w.fileSize {\n\t\treturn nil"},
	{"storage/wal", "TestOnlyASuccessfulCompletionEndsASync", "storage/wal/direct_linux.go",
		"case done.result != int64(expectedSize):", "case false:"},
	{"storage/wal", "TestOnlyASuccessfulCompletionEndsASync", "storage/wal/direct_linux.go",
		"case done.result < 0:", "case false:"},
	{"storage/wal", "TestOnlyASuccessfulCompletionEndsASync", "storage/wal/direct_linux.go",
		"errno == 0 && count == 0", "false"},
}
