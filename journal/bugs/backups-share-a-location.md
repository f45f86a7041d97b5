# Backups and archives destroyed each other, or hid a gap

**Found by** models that tested and reviewed 0.4.0, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two concurrent backups both succeeded, and one was lost | `manifest` was checked at the start, and written unconditionally | `Store.PutIfEqual`: `If-None-Match` and `If-Match` in S3. The manifest's ID is compared with the job's | `TestOnlyOneOfTwoConcurrentBackupsSucceeds` |
| From reading: a replaced coordinator could revert an archive's index | The same | Each write of the index expects the bytes that its writer read or wrote last | `objectstoretest.CheckConditionalWrites`, on a directory and on MinIO |
| A second archive deleted the first one's files in a shared location of a region | Expiry deleted every chain that started before its own | The index lists the chains that it has expired, and only those are deleted | `TestArchiveDeletesNoFileOfAnotherInTheLocationOfARegion` |
| After a start from an older copy of the disks, the archive continued its chain, and a restore had commits of both histories | Only a lost feed counted as a gap | The cluster commits the end of each round before any file has it, and the index records that value. A cluster with a lower one starts a new chain | `TestArchiveStartsANewChainAfterAnOlderCopyOfTheCluster` |
| An unmounted directory left a gap that `archive status` did not show | A worker checked its directory once, and `Put` created the missing directories | Every data file is written between two checks for an earlier file | `TestUnmountedDirectoryLeavesNoGapInAnArchive`, `TestBackupFailsIfItsDirectoryIsUnmountedForOneFile` |
| An archive stopped for good after the drop of a region with its own location, and could not be started again | Only that region's nodes could write the stream's last, empty files. A start demanded the same regions | A stream records where its files end. A start needs only the locations of existing regions | `TestArchiveContinuesAndRestartsAfterTheDropOfASeparateRegion` |
| Ctrl-C cancelled a restore | pgconn sends a cancel request when it closes an interrupted connection | The command dials only once | `TestInterruptedCommandLeavesItsJobRunning` |

`PutObject` now has `Content-MD5`, which Object Lock requires, and a location that is not UTF-8 gets `22023`.

A directory has no conditional rename. A lock file was rejected, because a paused process would keep it. Each writer instead deletes the temporary files of all others
before it compares, so the loser's rename fails.

`TestBackupFailsIfAWorkerDoesNotShareTheDirectory` had an empty table. A worker that writes no file no longer checks the directory, so the table now has a row.

**Cost.** An archive writes its index twice in each round, and the nodes keep changes for one round (3 s) longer. Each data file costs two `HEAD` requests or `stat` calls.
An S3 server must support conditional writes. An older copy is detected, and a dropped region's stream ends early, only under cluster version 6.

A model that tested this fix found two faults in it, which are corrected: a stream ended early before `finalize`, which 0.4.0 took for a gap, and a restore refused
a `--region-location` that the archive had only in another period.

**Remaining, from reading.**

- A directory that is unmounted after one check and mounted again before the next loses that file. `restore --verify-only` finds that.
- Two running copies of one cluster that share an archive end each other's chains in turn. Neither chain mixes their commits.
- Files of a chain that 0.4.0 had removed from the index, but not yet deleted, stay.
