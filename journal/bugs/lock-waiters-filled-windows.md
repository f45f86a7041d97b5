# Calls that waited for a lock filled a leader's window

Found by a model testing admission control, in two forms. Each needs a gateway with 128 sessions.

- 48 blocks dequeued with `SKIP LOCKED` and then waited for one row lock. On an idle cluster, every other such query of the group got `53000` until that lock ended, on any table.
- 400 statements waited for one row lock while the leader's packets were delayed by 80 ms for 300 ms. The holder's `COMMIT`, 38 waiters and 314 writes of other rows got `53000`, up to 9.1 s after the delay.

**Cause.** A call counted in its [window](../design/admission-control.md) until its response, also while it waited for a lock. In the second form, each waiter that got the lock then waited
for admission at its commit, behind its own waiters. Their long durations also slowed the window's growth.

**Fix.** Calls that may wait for a lock leave the window once the destination, while it answers probes in time, has ended none of its older calls for a round trip, the measured delays and 50 ms.
A backlogged destination keeps ending its older calls, so none leaves its window. A transaction also does not wait for a group in which it has locks.
Both reproductions then had no refusal, and the queue below kept 106% of 6,000 a second in one run.

**Tests.** `TestLockWaitersLeaveTheLimitOfSkippingScans`, `TestLockWaitersLeaveTheWindowOfARecoveredLeader`, `TestLockHolderCommitsWhileItsWaitersFillTheWindow`.

**What remains.** Waiters count for as long as their queue moves. The cost is one more acquisition of the destination's mutex for each call that may wait for a lock.

**Failed attempt.** A call that may wait for a lock left the window once it had outlasted the round trip and the measured delays by 50 ms, unless the destination's fastest answers were late.
A hold or a commit did not wait for a group in which its transaction had locks. Both reproductions then had no refusal.
But the queue of `test/benchmark/overload.sh`, at twice 6,000 a second on 8 cores, kept 10, 11, 22 and 40% of its rate, against 49, 59 and 77% without the change.
The cause of that is unknown. The two parts were not measured separately, and the two builds also differed by commits outside admission control and locks.

**Not tried.** The leader could report that a call has begun to wait, at the cost of a message for each wait.
