# The order of lock queues, and one budget for a group

## Problem

After [the second design](hot-row-locks.md#the-second-design) the mix with all shapes still had a p99 of 77 to 124 ms, some writers waited over 40 s, and
38% of the blocks that raced for a key that is unique across regions got `40P01`. Six functions computed a request's position in its queue, once, on arrival.

## What ordinary checkouts waited for

A temporary build logged the main cause of each hold's wait. Waits of at least 17 ms among about 60,000 local checkouts, on five real nodes with 100,000
products, at 2,000 a second for 45 s. The machine was short of CPU, which inflates the last two rows.

| The row was locked by | Waits | Cause |
| --- | --- | --- |
| A cross-region transaction, on a hot row | 269 | Each row had its own account, which ended when other products became the best sellers. The new ones then each got a lock |
| The same, on any other row | 187 | The price of refusing nothing there |
| A stalled local transaction | 247 | It lost its locks only if the row was past its budget at the moment of the stall |
| A local one that waited for other local ones | 115 | |
| A running local one | 512 | After 100 ms a hold queued behind all exclusive waiters, not behind one |

We had suspected the waits of `updated_at` too. They delay only checkouts of that shape, since their holds block no other hold.

## Design

A queue is sorted by rank and age, and the release of an exact lock raises the ranks of those that waited for it. That replaces the positions and the mark on a deadlock's winner.
The budget is one decaying count of delays for each group. A stalled lock is lost when a hold waits for it on a hot row, and no longer in advance.
The policy has four constants instead of five.

`MixedCarts -statement-delay 1.3ms`, now with best sellers that change every 30 s. Ordinary local checkouts over 25 ms (the goal is 1%), in single runs of 36 and 60 s:

| Variant | At 600 a second in each region | At 200 | Retries of local exact checkouts at 600 |
| --- | --- | --- | --- |
| Before | 0.70% | 0.62% | 344 |
| Ranks, group budget and loss on demand | 0.49% | 0.30% | 256 |
| The same, but holds never pass a local waiter | 0.82% | 0.33% | 257 |
| The same, but they pass only a waiter without a lock on a hot row | 0.59% | 0.30% | 257 |
| **Final, with the changes below** | 0.58% | 0.32% | 255 |

The three changes of the second row were not timed apart. At 200 a second the gain is the budget's: waits for cross-region locks on the best sellers fell from 50 to none.
We wanted to delete the 100 ms bypass, and the third row is why it stays.

### Refusals cannot be much rarer

A cross-region exact lock lasts 0.6 s. If it is admitted on all but the k best sellers, it delays a computed 27% / k of ordinary checkouts at 600 a second. Even if nothing else
delayed any, k must be 27, and 59% of carts contain one of those products. The threshold for a hot row gives about k = 67, and 64% were refused.

### The budget's first form refused a single client

It counted every delay, against an allowance of four plus one in 2,000 requests. A client's next transaction can wait a few milliseconds for its own previous one, and its own
updates make the row hot. Two existing random tests failed that way. So a lock's first delay is free again. The term for the requests went: the count falls exponentially, so
it moved the time until the next lock by less than a factor of two (computed).

Past the budget we first raised the rank of all other waiters, instead of lowering that of the refusable ones. Cross-region requests that cannot be refused then kept the rank of
local ones, and on real processes 22 local clients of one span made 0.1 commits a second behind 42 remote ones.

One limit remains. In a group that is past its budget, four updates by one client within 2 s also make a row hot.

## Exclusive locks in no common order

`SharedRows -mix-duration 90s`, seeds 1 to 3: clients in three regions update one of six regional rows, half of them also one of four global rows, before or after.

| Variant | 9 clients: commits | p99 in s | 45 clients: commits | Slowest in s |
| --- | --- | --- | --- | --- |
| Before | 680, 785, 680 | 4.8, 4.0, 4.9 | 384, 392, 299 | 33, 57, 57 |
| Ranks | 746, 731, 693 | 4.5, 4.4, 4.5 | 447, 470, 409 | 26, 30, 24 |
| Without the rank of a waiter that was passed | 755, 604, 702 | 4.7, timeout, 4.9 | 88, 330, 156 | Timeout, 53, timeout |
| Ranks, and transactions with a lock go first | 795, 902, 809 | 4.1, 3.6, 5.3 | 639, 661, 610 | 25, 18, 26 |
| The same without alternating with the oldest waiter | 783, 934, 858 | 4.9, 3.9, 5.6 | 948, 897, 730 | 23, 25, 30 |
| **Final: alternating, and a waiter that was passed twice goes before holds** | 775, 883, 792 | 4.1, 3.7, 6.0 | 616, 602, 543 | 27, 21, 23 |

The old waits came from a whole batch of local requests that had passed a waiter and then each turned cross-region. Not alternating commits the most, but a row that
others always lock second could starve its remaining writers. The last rank prevents a livelock that we found by reasoning: holds that upgrade, deadlock and return.
**The p99 with nine clients did not improve.** Each row serves two cross-region locks a second, and a transaction keeps its first row while it queues for the second.

At first a waiter kept any rank when it waited again in the same queue. A prepare that was an upgrade for one span then seemed to wait for nobody at the next, and its deadlock
was never found. A script reproduces that. Seed 2 of the random schema test hung in 10 of 109 runs before the fix, and in none of 152 after it.

Cross-region waits now reach the cluster's deadlock detector at once instead of after 200 ms. In single runs of 60 s that raised the commits of 45 clients from 244 to 280.
Ending a batch of calls at its first deadlock, instead of awaiting the others, gave 341 against 315, within the noise, and was dropped.

Over 120 rounds of `RandomShapesMakeProgress`, 12 have a gap above 1 s, against 14 before, and the longest is 2.4 s in both. **A commit every second is still missed there.** Those rounds
lock in opposite orders, and a deadlock and the winner's commit each take about 0.5 s. Only aborting a younger holder without proof of a cycle would be faster.

## Races for a unique key

An insert locks such a key in all regions at once, and an upsert locks its own region's first, so two of them from different regions always deadlock.

| Option | Verdict |
| --- | --- |
| Lock in one region first | Adds a round trip to every insert. Not built |
| Release only that statement's locks | A prepare trusts a locked read as long as its owner exists, so a partial release would skip a validation. Not built |
| Release all locks and repeat the call | 9% of the audit's blocks got `40001`: an upsert had already read its own region's key |
| **Release all locks and restart the statement** | Chosen |

Of nine blocks in virtual time, two or three inserts and eight upserts used to get `40P01`; now none does. The last loser learns of the duplicate later: after 2.3 to 4.5 s instead of 1.7.
Two rare failures remained at first. Reads still marked as locked could not be rechecked after 3 s, and the detector chose a victim again for locks that it had released.

## Passing a lock on before the commit is durable

Exact local transactions on one row run one after another, and each includes a replication. Granting the next lock at the proposal would overlap those.
If the reply still waited for the predecessor, nothing would be gained, because the leader already grants it in the step that applies the commit. If it did not, a client
would see a value that a leader's failure can undo, and could report "sold out" and roll back. No later error can retract that, so it was not built.
With its data in memory, and so without the wait for a disk, `FOR UPDATE` ran 1.8, 2.3 and 1.7 times as fast (alternating runs of 5 s). That is a lower bound of the gain.

## Real processes

[figures-before-0.3.0.md](../measurements/figures-before-0.3.0.md#hot-rows) has the results. Before those, the mix ran on clusters of five separate machines, one for each region. Their speed varied too much to judge the
objective: the plain mix alone had a p99 of 11 to 135 ms, and one machine a median of 244 ms. That one failed a third of its checkouts with all shapes. The best seller needs
about 14 local exact locks a second there, so its queue grows without bound once each takes 70 ms, and uses up the client's connections. Nothing refuses a local lock.
