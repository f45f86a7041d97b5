package main

// jobMutations remove the rules of the job framework.
var jobMutations = []mutation{
	{"jobs", "TestNoBatchCommitsAfterAPause", "jobs/execution.go", "err == nil && epoch != l.record.Epoch", "epoch < 0"},
	{"jobs", "TestX2JobRecordsOnlyExportedWork", "jobs/execution.go", "progress.requireExport(txn)", "_ = progress"},
	{"jobs", "TestX2JobRecordsOnlyExportedWork", "jobs/checkpoint.go", "\t\tp.requireExport(txn)\n", ""},
	{"jobs", "TestX2IndexIsCompleteAfterARecoveryDiscardsBatches", "jobs/checkpoint.go", "\t\tp.requireExport(txn)\n", ""},
	{"recovery", "TestX2ForeignKeyIsNotValidatedByUnexportedParents", "sql/ddl/online_change.go", "s.requireExportedParents()", ""},
	{"jobs", "TestOnlyTransientErrorsAreRetried", "jobs/worker.go", "remaining.Start = batch.firstKey", ""},
	{"jobs", "TestRecordOfALaterFormatIsKeptButNotRun", "jobs/storage.go", "formatVersion = 1", "formatVersion = 2"},
	{"jobs", "TestDeadlockThroughTheClientOfAJobIsDetected", "sql/sessionlock/deadlock.go", " && h.ClientPID == 0", ""},
	{"jobs", "TestLongOutageRollsBackASchemaChange", "sql/ddl/manager.go", "FailsAfterOutage: true,", ""},
	{"jobs", "TestOnlyTheClientGetsValuesOfUnreplicatedRowsInAnError", "jobs/execution.go", "= redactError(cause),", "= cause,"},
	{"jobs", "TestJobFollowsAMovedRange", "jobs/spans.go", "d.startTaskLocked(&jobspb.Span{Start: boundary, End: t.span.End})", ""},
}
