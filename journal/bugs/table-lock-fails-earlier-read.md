# `LOCK TABLE` failed a block that had only read

Found by a model testing clients. `BEGIN; TABLE t; LOCK other; COMMIT` got `40001` if `t` had changed. This was a regression of a4a7f12.

**Cause.** Resolving the name after the lock moved the snapshot to the present.

**Fix.** If an earlier read prevents that move, a transaction that has only read keeps its snapshot. Each further read must then be the same at the time of the lock,
so it still reflects the previous holder's commit. A write, a row lock, a staleness bound or a streamed result makes the move, and fails.

**Elsewhere.** The statement after an advisory lock follows the same rule.

**Later.** Any schema change since the snapshot also made the move, [until the used objects were checked](table-lock-fails-reader-after-ddl.md).

**Tests.** `TestLockFailsAReaderOnlyAtAChangedRow`, `TestQueryBesideACursorSeesThePreviousHoldersCommit`.
