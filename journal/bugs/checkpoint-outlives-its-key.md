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

**Fix.** The encryption is undone for backups, since that loss is worse than the leak. `TestResumedBackupKeepsTheCopiedRowsOfADestroyedRegion` shows the fix, and
`TestCheckpointOfABackupStillGivesAnUnreplicatedKeyToAnotherRegion` the leak.

**Not tried.** Keeping the key in the coordinator's memory would cover a pause, but no change of the coordinator. A fix would write that list to the backup's location, whose manifest
has the same keys, and leave the checkpoint of a finished home unencrypted.
