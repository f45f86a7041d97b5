# An independent cross-region commit prevented a rollback

**Symptom.** Found by a model that checked the argument in [recovery-keeps-partial-commits.md](recovery-keeps-partial-commits.md). One copy lagged, and a later commit wrote
another lost group and a healthy region. The recovery kept the earlier transactions in part, even if that commit had nothing to do with them.

**Cause.** A rollback must not undo a commit that a healthy region shares. Only pending attempts could be replayed, since a replica forgot the reads and writes of the others.

**Fix.** A read replica keeps the attempt of each such commit, which the log already had with its reads, until it has flushed past it. At a recovery it finds the last earlier change of
any row that the attempt read or wrote. If that is at or below the rollback in every lost participant, the commit has the same effect there, and is replayed.

**What remains.** These commits still prevent a rollback.

| Commit | Why |
| --- | --- |
| It used a row that changed after the rollback | Its replay would keep or contradict a removed commit. Any change counts, also a delta of a hot row and one by another replayed commit. The reproduction `partial-commits-before-shared-commit.py` is of this kind. |
| A lost participant's copy lacks it | Its reads there are unknown. |
| It has global writes | It may be a schema change, which the recovery repeats by other means. |
| It is a bulk transaction | The attempt does not have its rows. |
| It is a local commit with a surviving group of the same region | Every local commit would have to be kept. |
| A backup or a rewrite is newer than the rollback | Their rows replace whole indexes, so the replayed writes would be lost. |

**Cost.** A read replica holds these attempts for a few seconds, or during a lag for up to a minute. The bound of 32 MiB counts their log entries. The measurements in
[crashed-replica-splits-commits.md](crashed-replica-splits-commits.md) include this change. More recoveries now roll back, and so discard commits that some copies had.

**Test.** `TestS20RollbackReplaysOnlyIndependentSharedCommits`, with and without direct commits. Its five independent cases fail without the fix. The six others must not roll back.
