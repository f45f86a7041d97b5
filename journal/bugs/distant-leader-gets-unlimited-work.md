# A leader in another region got unlimited work

**Found by** a model, on separate machines and then on one. A sale by full checkouts fell from 44,500 confirmed a second to 4,100. With 12,000 buyers of one row, commits stopped for up to 25 s. No `53000` was sent.

**Cause.** Admission probed only the processors of nearby nodes, and only before a transaction's first request. A checkout's first request is local, so nothing limited its reservation in another region. Nothing measured disks.

**Fix.** A gateway has [a window of calls for each leader](../design/admission-control.md#a-window-for-each-leader), which replaces the quotas of its peers.

**Tests.** `TestOverloadedLeaderKeepsItsThroughputAndAShortQueue`, `TestHealthyLeaderRefusesNothing` and `TestHotRowsDoNotDisplaceOtherRowsOfTheirGroup` run the windows against a model of a leader.
`TestFirstRequestToAnOverloadedGroupIsRefused`, `TestGlobalCommitIsRefusedBeforeItsPrepares` and `TestCallsThatWaitForLocksFillAWindowOnlyAtABackloggedLeader` run real transactions.

**Cost.** A block can now be refused at a later statement, since only that shows which leader it needs. On a gateway with 128 sessions, each call that leaves the node takes a mutex twice, and admission wakes 40 times a second.
