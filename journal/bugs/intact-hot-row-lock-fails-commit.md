# `COMMIT` got `40001` although the lock was kept and the row was unchanged

Found by a model testing the lock fixes. A block locked a hot row ahead of a cross-region reservation, which rolled back. If the block lasted 3 s or more while other rows of the table changed, its commit failed.

**Cause.** `HasLostLock` searched the versions in memory for a hold that had committed under the lock. After a flush it could not tell, and counted that as a change. [Prepares had begun to use that check](blocks-waited-on-hot-rows.md).

**Fix.** A row's entry in the lock table records the highest commit timestamp of its holds, and lasts as long as the lock. A new leader records the commits that it restores.

**Elsewhere.** The validation of a prepare's reads and the check before a snapshot moves also distrusted every preceding lock after a flush. They use the same record.

**Cost.** One more lookup in the lock table for each committed delta. Not measured.

**Test.** `TestPrecedingLockIsVerifiedAfterAFlush`.
