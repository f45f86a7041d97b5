# A pending direct commit prevented a recovery's rollback

**Found by** a model testing the [recovery of pending direct commits](paused-gateway-acknowledges-aborted-commits.md), which introduced it.

**How it showed.** The copy of one table lagged while 20 transactions wrote it and a second table. A direct commit then deleted one of those rows and wrote a healthy
region. Its region, with its gateway, was lost before the last response. The recovery kept that commit, and 19 of the others in part, which it counted.
Before that change it aborted the commit, and rolled the 20 back.

**Cause.** `addPreparedCommits` commits the attempt before the recovery point is chosen. The attempt depends on a row that changed during the lag, so it cannot be replayed,
and `planRollback` refuses to undo it.

**Fix.** `omitBlockingCommits` predicts the recovery point with and without those attempts. If omitting the ones above the earlier point leaves no more
partial commits, they get no outcome in advance. They then abort everywhere, unless a survivor knows of their commit. The plan predicts the same.

A first version omitted them only if that left fewer. A model testing it found that two pending escrow updates of one row each seemed independent, because `findLastDependency` sees only
committed versions. The plan predicted a rollback, and the recovery kept 20 transactions in part. That tester proposed the present rule.

**Cost.** A paused gateway may have decided to commit such an attempt. It lies above the printed timestamp, in the loss that the operator has accepted,
and the gateway reports `40003` once it knows of the fence.

**Test.** `TestS20PendingCommitIsOmittedOnlyIfItPreventsARollback`, and `TestS20PendingCommitAfterARollbackIsOmittedEvenIfItSeemsIndependent`, unit tests of the decision. On real processes, both scenarios leave no partial commit.
