# Turns for refused locks

## Problem

The [budget](lock-queue-order.md) keeps cross-region exact locks from saturating hot rows, but it [refused some clients for ever](../bugs/hot-row-refused-every-retry.md).
Only the chosen option was built, so the others have no measurements.

## Options

| Option | Verdict |
| --- | --- |
| Exempt the nth retry | An application that retries would have no budget at all. Without one, 93% of all checkouts [timed out](hot-row-locks.md#what-each-new-rule-gains) |
| A rate of exemptions for each gateway | The load on a row grows with the number of nodes |
| The request waits for its turn at the leader | Its transaction keeps its other locks meanwhile, and a waiting exact request stops cross-region holds |
| The leader admits the oldest refused transaction at intervals | A block with hot rows in two groups needs both at once. A block that locks locally and then turns cross-region is refused by its gateway, without a leader |
| **A turn in time, which the gateway reserves at the second refusal** | Chosen. The wait holds no lock, the exemption covers all groups, and no request of the fast path changes |

The first refusal reserves nothing, since the turns of clients that never retry would fill the schedule. It also stays as fast as before.
The schedule is in the memory of the first node of the row's region. If that restarts, a few turns coincide, which the lock queue resolves as it does for single statements.
