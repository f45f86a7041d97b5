# Three waits without end

## Problem

After the [lock queue was reordered](lock-queue-order.md), the audit and about 7,000 simulation seeds at `3395be3` found no wrong answer, but three losses of progress.

## A span lock that ascending keys outran

All four runs of [the audit](../measurements/release-audit.md) had serial inserts that waited for over 40 s. We first suspected a deadlock through the second transaction that starts a serial run;
a timeout on that changed nothing. `pg_locks` during a stall showed no cycle. One scan held the whole index in four regions. In the fifth it held a prefix, and waited for
an inserted key. That insert waited for the scan elsewhere, and lost the deadlock a second later. By then new inserts had locked higher keys.

| Option | Result |
| --- | --- |
| Lock every gap between the conflicting rows at the first wait | Not built: a transaction that inserts ascending keys would deadlock with any scan that waits for it |
| **Lock the suffix after the last conflicting row, from the second wait on** | No transaction over 40 s in 8 runs of the audit |

The same commit keeps that scan from taking learned locks. We did not run either change alone. Three of those 8 runs still failed, each for one refusal
0.53 to 0.63 s after `unavailable_timeout`, where 0.5 s is allowed. Fifteen nodes and the clients shared 8 cores.

## A wait without an edge

Seed 2075201 of `TestSQLHistories -concurrency 100` stalled in 8 of 200 runs. A hold had waited for the outcomes of other holds. When those ended, it stayed
parked behind an older waiter, but still reported edges only to holds. The older waiter waited for a hold of the same transaction, whose request had been sent again after
a connection reset. A waiter now loses that state whenever it stays parked without a try. The seed then passed 162 of 162 runs.

## A deadlock victim that never backed off

About 1% of `TestSimulation -checkout-rate 10` seeds stopped advancing virtual time. Our first guess, a mutex in the loader, was wrong, although that could have done the same.
Clients were retrying `40P01` thousands of times at one instant. Only a session's second deadlock since its last commit was delayed, and the stacks showed other queries between
the retries. Now the first is delayed by 1 ms too.

## A mutation that survived

`TestS5UncertaintyUsesThePrepareTime` passed without its rule after the scheduling of nodes changed. We did not find out why. It remains, and a unit test of `mvcc` now detects that mutation.

`TestS21RestartedReadReplicasEndWithTheSameRows` detected its mutation in 23 of 24 runs. Giving every test five runs would weaken the whole mutation suite,
so that was reverted. This test now requires its scenario to pass three times.
