# A learned lock failed a large reader at `COMMIT`

Found by a model testing the core. A block with a learned lock and 70,000 lookups got `40001` at its commit, although it had only read.

**Cause.** It had become a bulk transaction, whose locks only a prepare can verify, and that validates all reads.

**Fix.** Only locks that a statement asked for need the prepare.

**Test.** `TestLargeReaderWithALearnedLockCommits`.
