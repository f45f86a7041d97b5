# A recovery misreported partial commits

**Symptom.** Found by a model testing the recovery of regions on real processes. A commit that one of two copies lacked by 0.7 s was kept in part.
After a longer lag or a restart, 20 partial transactions were counted as none. The plan showed later timestamps than the recovery then kept.

**Cause.** Replicas dropped outcomes 10 s after them by the clock, although the log had stopped. Nothing noticed that outcomes or commit records had
been dropped. The plan did not look at outcomes at all.

**Fix.** A replica that does not lead measures the retention by its closed timestamp. The count is `unknown` if a group has no copy, or a copy ends
below its group's watermark or below what another copy loaded from storage: those are the two ways in which a commit is forgotten. The plan runs the
recovery's decisions on the summaries.

**What remains.** A rollback needs old versions, which a copy [keeps only within bounds](recovery-keeps-partial-commits.md).

**Tests.** `TestS20PlanShowsTheRollbackOfACommitBelowTheWatermarks` and `TestS20CountOfForgottenPartialCommitsIsUnknown`.
