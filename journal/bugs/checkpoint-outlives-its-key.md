# A resumed backup needed the key of a region that was gone

**Found by** a model that tested [encrypted checkpoints](unreplicated-keys-leave-region.md) on three processes. It paused a backup that had copied one region's
unreplicated rows, removed that region, and resumed the backup. Before that encryption, both cases below gave a complete backup at the first snapshot.

## After `region drop`

**How it showed.** The backup stayed `running`, and reported no new error.

**Cause.** The read of the key got `40001`, because its region was dropped, and the transaction retried without end.

**Fix.** Each attempt treats the key of a dropped region as lost. The job repeats that home, finds its snapshot gone, and starts over with a new one.

**Test.** `TestBackupResumesAfterTheDropOfACopiedRegion`.

## After `region recover`

The key was destroyed with the rows. The backup could not read the list of that region's files, and started over
after the recovery, without the 2,000 rows that it had copied. With `export = all` the key survived, and the backup kept its snapshot.

**First fix.** The encryption was undone for backups, since that loss is worse than the leak. So keys of such rows again reached every disk.

**Fix.** From cluster version 6 on, the coordinator writes each checkpoint and each new list of files of such a region to the backup's main location, whose manifest has the same keys.
The global row has the sizes for the job's status, and the file's name. That name is random and the file is written before the commit, so a replaced coordinator overwrites nothing.
Rows of earlier versions are still read, also beside new ones. A damaged or missing file fails the backup.

**Rejected.** A key in the coordinator's memory covers a pause, but no change of the coordinator. Deleting the files at the end would need a permission that a backup does not need today.

**Cost.** Up to two small files, and six requests, for each checkpoint of such a region: every 5 to 30 s while it makes progress. They stay in the location.

**On six processes,** a backup of 100 such tables began on 0.4.0. It kept its snapshot through a rolling upgrade, `finalize` and two kills of the coordinator, and restored each of its 20,000 rows once.
Release 0.4.0 verified it too.

**Tests.** `TestResumedBackupKeepsTheCopiedRowsOfADestroyedRegion`, `TestCheckpointOfABackupTakesNoUnreplicatedKeyToAnotherRegion`, `TestDamagedProgressFileFailsItsBackup`, and
`TestBackupOfUnreplicatedTablesHasEachRowOnceAfterFaults`, with failovers, an outage of the location and an upgrade.
