package main

// backupMutations remove the rules of backups to a location, of archives and of row expiry.
var backupMutations = []mutation{
	{"sql/backup", "TestPausedBackupKeepsItsSnapshotUnlessAllReplicasRestart", "jobs/coordinator.go", "r.renewPins(records)", ""},
	{"sql/backup", "TestBackupAndRestoreResumeAcrossKillsAndMoves", "jobs/spans.go", "p.outputs, p.savedOutputCount = outputs, len(outputs)", "_ = outputs"},
	{"sql/backup", "TestArchiveHasAnIndexBuildAndARestoreThatSpanABase", "sql/backup/archive_job.go", "m.Catalog = catalog", ""},
	{"sql/backup", "TestArchiveHasAnIndexBuildAndARestoreThatSpanABase", "sql/backup/archive_job.go", "txn, restoreKind)", `txn, "")`},
	{"sql/backup", "TestReplacedWorkerOverwritesNoLaterChange", "sql/backup/replay.go", "workerID != r.workerID", "workerID == 0"},
	{"sql/backup", "TestArchiveExpiresOldFilesAndHasNoSecret", "sql/backup/change_file.go", ">= kvkey.FirstUserKeyspace", ">= kvkey.TopologyKeyspace"},
	{"sql/backup", "TestUnreachableStoreDelaysNoCommitAndItsGapIsNeverRestoredOver", "sql/backup/change_file.go", "file.after <= position && ", ""},
	{"sql/expiry", "TestRowThatIsRenewedOrLockedAfterTheScanIsKept", "sql/dml/key_deletion.go", "i.matches(row)", "row != nil"},
}
