# One lock scheduler

## Problem

Five documented queue rules took eight ranks, five delay classes and nine outcomes of `mayPass`. Each had been added for one stall, and nothing showed that all waits end.

## Options

| Option | Verdict |
| --- | --- |
| Earliest deadline first, with a slack for each class | Not built. In a backlog every deadline has passed, so a hold waits for all exact locks |
| Every waiter ages by itself | Not built. Ten waiting cross-region locks would all go before the next local request |
| Only the head of a queue ages | Not built. All span locks share one queue, so one idle transaction would stop the aging of unrelated waiters |
| **Classes, backfilling, and promotion of the oldest starving waiter with those ahead of it** | Chosen |

The hold batch, the local batch, the drain batch, both ranks of passed waiters and the separate aging of holds follow from that one promotion.
Two exceptions avoid deadlocks and remain: readers do not bypass an upgrade, and a victim's retry bypasses nobody. The budget only denies promotions.

`TestEveryWaitIsBounded` saturates three rows with eight random clients, and bounds the wait of the oldest transaction by 1.91 s. Over 1,500 seeds the longest was 0.87 s.
Its first run found a starvation in our first version, in 12 of 3,000 seeds: a hold that alternated between a row's queue and the span queue was never reviewed.

## Measurements

Virtual time, single runs. `TestMixedCarts -rate 600 -mix-duration 60s -statement-delay 1.3ms`:

| | Ordinary local: over 25 ms | Their p99, ms | Retries of local exact checkouts | Ordinary cross-region p99, ms |
| --- | --- | --- | --- | --- |
| Ranks | 6.9% | 272 | 264 | 940 |
| Scheduler | 5.7% | 199 | 210 | **1,109** |

So the order of queues was not the cause of that miss; [aligned-commits.md](aligned-commits.md) has it. Cross-region holds lose, since they now wait for younger local locks too.

`SharedRows -mix-duration 90s`, seeds 1 to 3:

| | 9 clients: commits | 45 clients: commits | Median, s | Slowest, s |
| --- | --- | --- | --- | --- |
| Ranks | 703, 810, 746 | 618, 538, 491 | 5.4, 7.3, 8.2 | 29, 26, 26 |
| Scheduler | 732, 830, 703 | 697, 651, 568 | 3.2, 3.2, 5.1 | **32, 30, 35** |

Letting cross-region holds bypass a waiting lock that precedes them lowered their p99 by 4%. It was dropped: on a row without a gap between commits it would double that lock's wait.

## Why a lock on a hot row still admits a reservation

A cross-region hold commits without its row's leader, so an exclusive lock either waits for it, for about half a second, or [precedes it and can be lost](hot-row-locks.md).
A block that waits keeps its earlier rows locked. With `FOR UPDATE` in 5% of the carts, that would delay an estimated tenth of all checkouts, and
[it did collapse the mix](../bugs/blocks-waited-on-hot-rows.md). So exclusion on every row and the objective of that mix contradict each other. The `COMMIT` still detects the loss.

No rule of the leader avoids that choice. Let the commit record of a hold be on its way to the global leader when a lock on its row is requested. The row's leader cannot
tell that from an open transaction, and cannot stop it. If it grants the lock before it learns the outcome, the hold may take effect while a slow client keeps the lock.
If it waits, that takes at least a round trip to the global leader, on a row that almost always has such a hold. Logging an abort record for each preceded hold would exclude
the idle reservation of the known-issue script, but not one in flight, which is the usual case on a hot row. So it was not built.
