# The first recovery of two lost regions does not count partial commits of the global log

**Found by** a model testing the open leads of earlier testers.

**How it showed.** Transactions with `direct_commit = off` wrote two regions while the copies of one lagged, and both were lost. The recovery of the other region printed no count, and the second
counted 8, the number kept in part. By then the operator could no longer decide against the first. Direct commits are counted by both.

**Cause.** `countRemotePartialCommits` in `internal/recovery` compares the copies of another lost region only with direct commits, and `countPartialGlobalCommits` reads only those of the region under recovery.

**Fix.** A recovery [replays the logs to one timestamp](../design/replay-to-one-timestamp.md), or refuses. The first plan says if the recovery of another lost region cannot keep transactions whole.

**Test.** `TestS20LossOfMoreRegionsThanToleratedIsRefusedAndTheNodesCanReturn` requires that line in the first recovery, and the refusal of the second.
