# Commits that a recovery still keeps in part

**Symptom.** Found by a model testing the recovery of regions on real processes. A recovery can keep one part of a transaction and lose another. It
prints their count, or `unknown`.

**A copy that lags by seconds.** The current copy no longer has the versions for a rollback, and no survivor has the missing part. Keeping all
versions until every read replica has passed them would fix that, at the cost of unbounded history while one is down. It was not attempted.

**A copy and an older backup.** No surviving disk has the later writes of the table without read replicas, so those transactions cannot be completed.
Taking all tables back to the backup would discard confirmed commits that have survived, and would split those shared with healthy regions instead.

**A recovery of the global group.** One group may have logged a commit whose record is lost, while the others aborted their prepares. Its outcome alone
cannot complete them: it does not say which attempts the transaction had abandoned. So participants now log the record of a commit without global writes,
and the recovery appends such records to the new log. That costs one more command per participant, in the entry of the outcome; its effect on speed was
not measured. `TestS21GlobalRecoveryCompletesALoggedCommit` shows it.

A commit still stays partial if it had global writes, which were only in the lost record, or if no copy has a participant's prepare. So does one whose
participant's leader did not have the record yet, or whose only copy restarted: checkpoints omit these records.
