# A recovery preferred an outdated copy

**Symptom.** Found by a model testing the recovery of regions on real processes. With `--backup`, the recovery used a voter that had been down since
before the backup, and kept 1 of its 1,000 rows.

**Cause.** The backup was used only for groups without any copy.

**Fix.** The plan divides the lost spans into parts with one timestamp each. A table's part comes from the backup if that is newer, and the copy's
entries are then omitted, so deleted rows do not return. A part whose move no copy completed gets the backup's rows under those that had arrived.

**Related.** The test showed a suspicion from reading to be true: an emptied node that had copied the survivor won the tie by its lower identifier.
Such a copy lacks old versions and expired outcomes, so the copy that stopped first now wins. Applying that to the global group too made
`TestConcurrentRecoveriesLoseNothing` hang, probably because two recoveries with one fence chose different sources.

**Tests.** `TestS20NewerBackupReplacesAnOutdatedCopy` and `TestS20EmptiedNodeLosesATieWithTheCopyThatFilledIt`.
