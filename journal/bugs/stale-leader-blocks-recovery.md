# A stale cached leader blocked a region's recovery

**Found by** a model testing recovery. Its script is lost.

**How it showed.** A region was lost under cross-region load. `region recover` failed three times out of three with "group 4 has not logged
2 commits".

**Cause.** The recovery asks the most advanced replica of each surviving group to pass the decided commits to its leader. That replica may be
a follower or a read replica. `FinishAttempts` used `SendFinish`, which prefers the router's cached leader. Only a refused request corrects
the cache, and a notice has no response. So after a leader change, a node with no other requests for the group sent every notice to a
follower, which ignored it, until the step timed out.

**Fix.** `BroadcastFinish` sends the notice to all voters and to the leader that the local replica knows. Running the step on the surveyed
leader would not cover a leader that changes after the survey, or that only other nodes reach.

**The same mistake elsewhere.** `describeAttempts` read a surviving group only on its surveyed leader. Without one, it skipped the group, and
the plan did not count the group's partial commits. It now reads all copies in that case. The other steps address a fixed copy of a lost
group, or use requests whose refusal corrects the cache. A gateway's `SendFinish` follows its own prepare, and the leader queries an overdue
outcome.

**On real processes.** Nine nodes ran direct commits from `eu-west` to `us-west`. The link between those regions was cut, and 100 ms later
`eu-west` was killed and wiped. The recovery failed in 4 of 4 runs before the fix, and succeeded in 5 of 5 after it. One of the failing runs
had no injected leader change. Each failure named a replaced node of `eu-west`; which node it took for the leader, and why, was not traced.

**Cost.** During a recovery, one message per voter instead of one for each unresolved commit, every 100 ms.

**Tests.** `TestS20RecoveryReachesASurvivingGroupAfterALeaderChange` and
`TestS20PlanCountsADirectCommitOfASurvivingGroupWhoseLeaderIsUnreachable`.
