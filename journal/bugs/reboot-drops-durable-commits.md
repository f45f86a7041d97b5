# A reboot during the loss of a region discarded region-durable commits

**Found by** a model that tested 0.4.0.

**How it showed.** The primary region was destroyed while a global voter elsewhere rebooted. That voter waited for the lost ones, so the global group needed a recovery.
The region's recovery then lacked 10 to 16 of 800 acknowledged commits, although the witnesses had them all.

**Cause.** A global recovery caps T at the logged frontier, so that the region keeps nothing that used a lost global entry. A gateway acknowledges at the frontier
that it computes itself, which is ahead by a trip through the global log. The design had treated every global recovery as a loss beyond k.

**Fix.** The recovery's entry first logs the frontier that the witnesses' logs prove, capped at the surviving log's closed timestamp. A gateway's cap comes from a committed entry,
so that covers every acknowledgement. It applies only if the voters without a surviving log are no quorum, and at most k regions are destroyed. A witness in another
destroyed region counts as having reported anything, so with k = 2 the result rests on as many survivors as a further loss needs. The entry uses an existing command, which 0.4.0 applies too.

| Rejected | Why |
| --- | --- |
| Acknowledge at the logged frontier | Adds a trip through the global log to every region-durable commit, and misses its objective. |
| Always cap T at the closed timestamp | That lies ahead of the entry's proposal. If committed entries are lost, the region may have used them by then: a sequence reservation, the start of a move, or a later leader's abort record. |
| Cap only in the region's plan | It cannot know whether the earlier global recovery had the logs of enough voters, without a new stored field. |

If a rebooted disk is in truth an older copy, and alone with the lost region had an entry, the second row applies to the lead time of the last surviving entry. That is a destroyed disk beyond k.
For the same reason the plan still certifies nothing after a global recovery.

**Tests.** `TestS21RebootsElsewhereLoseNoDurableCommitOfADestroyedRegion`, which lost 6 of 152 commits without the fix, and `TestS21FinalFrontierNeedsEveryCommittedGlobalEntry`.
