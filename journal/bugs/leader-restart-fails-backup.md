# One restart of a leader failed a running backup

**Symptom.** Found by a model testing the operator's tools. A leader restarted during a backup and took its leadership back. The backup failed with `40001`, although both other voters had its snapshot.

**Cause.** Pinned versions are snapshots of the store, which a restart loses once the store has flushed newer ones. A read fell back from a nearby replica to the leader, but never from the leader to another replica.

**Fix.** If a regional leader answers that the snapshot is too old, the read goes once to each other reachable replica, which serves it below its closed timestamp (S4). This applies to fixed snapshots, cursors and read-only transactions, so to `pg_dump` too. A transaction that may write moves its snapshot as before.

**Cost.** Each such read asks the leader first, so it takes at least two requests. Not measured.

**What remains.** A restart of every replica of a group during one backup can still lose its snapshot, since pins are not durable. That would need a new stored format, and was not attempted.
The command then [starts over](rolling-restart-fails-backup.md).

**Test.** `TestPinnedSnapshotOutlastsARestartOfALeader`. Its first versions wiped the leader and passed without the fix, probably because the new replica replayed the whole log. It now flushes the store and restarts.
