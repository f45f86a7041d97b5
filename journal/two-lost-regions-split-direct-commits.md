# Two lost regions kept a direct commit in part, and no plan said so

**Found by** a model testing the open leads of earlier testers.

**How it showed.** A direct transfer between two regions committed while the copies of one lagged. Both were lost and recovered. The balances
summed to 190 of 200. At most the second recovery counted the transaction, when the operator could no longer decide against the first.

**Cause.** The count and the rollback considered only the copies of the region under recovery.

**Fix.** `countRemotePartialCommits` adds the commits that the copy of a participant in another lost region lacks, or of which it has no copy.

`removeOrphanedCommits` rolls back before such a commit if no group outside of the recovery can ever have it. That requires that all nodes of each
such group have answered or are leaving, that no voter has a log, and that no move, backup or rewrite is newer. A region that is only down therefore
causes no rollback. Commits that the other region's copies have are replayed, as those of a survivor are. The earlier point is used only if it
lowers the count.

**Still open.** If the region whose copy lacks the commit is recovered first, the commit is counted and kept in part. By reading, the second
recovery then has neither the exact end of that copy nor the versions to go back to, since the pins end with the retired replicas. For the same
reason, if the copies of each region lack commits of the other, only the first recovery rolls back. A fix needs one recovery point for both
regions, stored and pinned before either serves; it was not built.

**Cost.** The rollback discards the region's later commits, as one within a region does; the plan prints the timestamp. Old disks that replace the
empty ones between the two recoveries would bring the other part back. A count above zero makes the region's secondary indexes wait for their repair;
not measured.

**Test.** `TestS20PlanCountsADirectCommitThatAnotherLostRegionLacks`, `TestS20RecoveryRollsBackADirectCommitThatAnotherRegionHasLost`,
`TestS20RecoveryKeepsADirectCommitOfARegionThatMayReturn`. `test/knownissues/testdata/regions/two-lost-regions-split-direct-commits.py`, an expected
failure, shows the open order.
