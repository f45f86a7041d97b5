# An interrupted recovery on an excluded node made it a member again

**Found by** a model that built the interleaving of a suspicion in [the design of recoveries](../design/region-recovery.md).

**How it showed.** In virtual time, the global group was recovered without two nodes that had later entries. Out of reach of the recovered cluster, those
then saved the fence of another attempt, as an interrupted `region recover global` leaves it. After the heal, that command on the recovered cluster took them
in with their replicas, and a node failed an invariant while it applied the other history's log.

**Cause.** A fence later than the last completed recovery counted as membership, because a survivor that missed the last step can have one too.

**Fix.** The new log records the period whose entries were lost. Such a node is a member only if its global replica ends before that period. A node without
the new log cannot tell, so it leaves the command to one that has it.

**Options not taken.** Excluding every such node would discard the regional rows of real survivors. Emptying only its global replica would keep regional rows that used lost entries.

An excluded node without a lost entry still rejoins this way, and that had a second bug. Its region was named as destroyed, but its group had no fence, because it had no quorum then.
It acknowledged new commits, which the region's recovery discarded. Each global recovery now also fences the running groups that an earlier one has given up.

**What remains.** If the attempt on the excluded nodes is completed, which needs `--destroyed`
with the name of a running region, that is the known split of the cluster.

**Tests.** `TestS21LaterFenceRevivesNoLostEntryOfAnExcludedNode`, `TestS21ExcludedNodeWithALaterFenceLosesNoCommit`.

**Cost.** None outside a recovery.
