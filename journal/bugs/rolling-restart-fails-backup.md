# A rolling restart failed a running backup

**Symptom.** Found by a model testing the operator's tools. All three voters of a group restarted in turn during a backup through a fourth node. `regionsql backup` failed with `40001` and wrote no file.

**Cause.** [Pins are not durable](leader-restart-fails-backup.md), so no replica had the snapshot any more. The command did not retry.

**Fix.** After `40001` the command discards its partial file and takes a new snapshot, at most twice. That snapshot has every commit from before the command too.
On real processes, with the command paused during the restarts, it failed before the change and wrote a file that verifies after it.

**Cost.** Such a backup reads its rows again.

**What remains.** A client that runs `COPY regionsql.backup TO STDOUT` itself, or `pg_dump`, has already received rows and must retry by itself.
`test/knownissues/testdata/operator/rolling-restart-fails-backup.py` shows that for `COPY`, as an expected failure.

**Test.** `TestBackupStartsOverOnlyAfterALostSnapshot`.
