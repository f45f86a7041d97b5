# The recoveries of two lost regions needed each other

**Symptom.** Found by a model testing the recovery of regions.
Two tables exchanged their homes, the copies lacked that, and both regions were lost. Each
recovery failed with `58R01`. A regression of 9e3c95a.

**Cause.** Old rows in other regions were read in transactions, which need a quorum.

**Fix.** For a group without a leader, the recovery reads the most advanced copy, and prints its timestamp if it precedes the rewrite. In that case
it refuses while a node of the group is unreachable: that node may have newer rows, which the collector would delete after the recovery. Starting
the node with an empty disk, or decommissioning it, ends the refusal. The plan does not show this refusal in advance.

**Test.** `TestS20RecoveryReadsOldRowsFromTheCopyOfAnotherLostRegion`.
