# Admission windows wasted a leader's capacity

**Symptom.** Found by a model, in the first measurements of [the windows](../design/admission-control.md#a-window-for-each-leader). A sale below its capacity was refused. Beyond it, a sale kept about half of its rate, and a queue 6 to 56%.

**Causes and fixes.** A temporary build logged every window at every tick, beside profiles of all nodes.

| Evidence | Cause | Fix |
| --- | --- | --- |
| An idle global leader had a mean delay of 90 to 100 ms | A global commit's replication counted as queueing, of which 50 ms are tolerated nearby and 150 from afar | Requests are listed by what they wait for, and an unlisted one gives no sample |
| 500 holds under way at a row's leader, while the global window admitted 30 commits | The commit was refused after the home region had logged its hold | The first write to another region waits for both leaders |
| Refusals of a sale had a median of 302 ms and a p99 of 1,352 | Probably a window that began after the hold refused the commit | A transaction does not wait for a group in which it has locks, or for the global leader after a remote hold |
| A queue stopped for over 8 s with `58R01`, when its calls changed group, probably through a range move | Calls to another group did not count in the window of 48, which then admitted 2,400 for each gateway | All its calls in the region count there |
| 3% of a gateway's time sent aborts of refused dequeues | A group was recorded as locked before the admission | It is recorded afterwards |
| 384 calls in a window of 48, and 798 in one of 67 | An admitted transaction did not count until it sent its call, which took 100 ms on a busy gateway | An admission reserves a call, for at most 500 ms |
| 40,000 refusals a second saturated the buyers' gateways, whose windows then stayed empty | Refusals made each pass long, so the quota shrank, which made more refusals | The quota never shrinks below its base again, and a busy gateway caps its refusals again |
| On slow cores the shop kept 13 to 29% at four times its capacity, where 0.4.0 kept 41 to 69% | The same. Also, a saturated gateway's windows gave its writes' share to reads | The same, and such a gateway tolerates a longer queue nearby |
| A queue at 9% of its capacity spent half of its leader's time copying stored rows and faulting in pages | Each scan grew a new slice for up to 4,096 stored rows, and one short page enlarged the next 40 fetches | The slice is reused, and the estimate falls by a quarter with each scan |

**Wrong guess.** A refused checkout's first statements were suspected, but they run in the buyer's region. The home's waste was the hold before a refused commit.

**Failed attempt.** Allowing eight refusals for each admission, and any number after 400 ms, fixed the buyers but left the shop with half of 0.4.0's operations.

**Cost.** [Goodput now goes before prompt refusals](../design/admission-control.md#goodput-or-prompt-refusals), which take up to 3 s on a saturated gateway. A transaction that locks a remote row and then rolls back has waited for the global leader in vain.

**Tests.** `TestReplicationOfGlobalCommitsIsNoOverload`, `TestOverloadedGlobalLeaderRefusesBeforeTheFirstRemoteWrite`, `TestAdmittedTransactionFillsTheWindowBeforeItsCall`,
`TestOverloadThatBeginsAfterARemoteHoldDoesNotRefuseItsTransaction`, `TestClientsThatRetryAtOnceDoNotDisplaceAdmissions`, `TestRefusedLockingReadLeavesNothingToAbort`, `TestSaturatedGatewayToleratesTheQueueOfANearbyLeader`, `TestDequeuesThatWaitInAnotherGroupStillFillTheirWindow`, `TestScanThatSkipsManyRowsReusesItsBuffer`. [The results](../design/admission-control.md#results).
