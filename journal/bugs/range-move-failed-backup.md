# A range move failed a backup that had just started

Found by a model testing the operator's tools. A move in the first 3 s of a backup failed it with `40001`.

**Cause.** The target has no older versions, and a hand-over waits only for snapshots that are more than 3 s old.

**Fix.** A backup pins a timestamp of that age, and waits until the global log has the pin. If the directory then lists a move, which may have passed
its check already, it also waits out the freezes of a hand-over. It takes its snapshot after that.

**Rejected.** Letting moves wait for every snapshot would stop them under load.

**Cost.** A backup starts a report interval and a global round trip later, or about 4 s later beside a move.

**Remaining.** A hand-over still fails a backup after its five minutes, or if a fault delays its last step beyond that wait.
The tester also saw `40001` after a pause or cut of the backup's node for 6 s at its start, which is [a separate bug](early-pause-fails-backup.md).

**Test.** `TestBackupSucceedsBesideAMove`.
