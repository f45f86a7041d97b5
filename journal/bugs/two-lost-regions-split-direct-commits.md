# Two lost regions kept a direct commit in part, and no plan said so

**Found by** a model testing the open leads of earlier testers.

**How it showed.** A direct transfer between two regions committed while the copies of one lagged. Both were lost and recovered. The balances
summed to 190 of 200. At most the second recovery counted the transaction, when the operator could no longer decide against the first.

**Cause.** The count considered only the copies of the region under recovery.

**Fix.** `countRemotePartialCommits` adds the commits that the copy of a participant in another lost region lacks, or of which it has no copy.

**Until `direct_commit` was removed,** the commit was kept in part. A rollback in the first recovery was built, for the case that no voter of the other region can return
with the commit, and [was reverted](rollback-for-read-only-participant.md): no copy records which participants wrote, so it also discarded
complete commits. And if the region with the lagging copy is recovered first, it serves again before the other could go back. A fix needs the
writing participants in each prepare, which changes the log's format, and one recovery point for both regions, stored before either serves.

**Cost.** A count above zero makes the region's secondary indexes wait for their repair; not measured.

**Test.** The tests left with the feature. `TestDirectCommitsOfRelease030AreResolved` requires that the setting is refused.
