# Two lost regions kept a direct commit in part, and no plan said so

**Found by** a model testing the open leads of earlier testers.

**How it showed.** A direct transfer between two regions committed while the copies of one lagged. Both were lost and recovered. The balances
summed to 190 of 200. At most the second recovery counted the transaction, when the operator could no longer decide against the first.

**Cause.** The count considered only the copies of the region under recovery.

**Fix.** `countRemotePartialCommits` adds the commits that the copy of a participant in another lost region lacks, or of which it has no copy.

**Still open.** The commit is kept in part. A rollback in the first recovery was considered and not built. The other region may be only
down and return with the commit, which the rollback would then have split. And if the region with the lagging copy is recovered first, it
serves again before the other could go back. A fix needs one recovery point for both regions, stored before either serves.

**Cost.** A count above zero makes the region's secondary indexes wait for their repair; not measured.

**Test.** `TestS20PlanCountsADirectCommitThatAnotherLostRegionLacks`.
