# A reservation committed under the lock of an `UPDATE`

Left open by [an earlier fix](locks-dropped-with-hold.md), and reproduced by a model testing progress. A block updated a row without escrow. An earlier cross-region
reservation of that row then committed, and the block got `40001`.

**Cause.** The lock preceded the hold (S16). Only a block with `FOR UPDATE` waited for holds.

**Fix.** No exclusive lock of a transaction with several statements precedes. That includes learned locks, which a later `UPDATE` or `FOR UPDATE` reuses.
Delaying the reservation instead is not possible: once its hold is logged, its commit does not involve the row's leader.
A single statement still precedes, because the server retries it and its client never has the lock.

Each such lock waits about half a second, so a queue in which they alternate with cross-region holds would serve two a second. Those that have waited together now go together.

**Cost.** High, on rows that have both kinds of traffic. `TestMixedCarts -mix-duration 20s`, in virtual time, has 15% of its checkouts lock their stock rows.
Single runs of the ordinary local checkout:

| Checkouts a second in each region | p99 before, in ms | After |
| --- | --- | --- |
| 150 | 9 | 245 |
| 250 | 178 | 486 |
| 350 | 1,856 | 53% time out |
| 500 | 25% time out | 70% time out |

That collapse was worse than the bug, so [the rule now ends at a hot row](blocks-waited-on-hot-rows.md).

**Tests.** `TestUpdateInABlockWaitsForACrossRegionEscrowUpdate`, and `drain_batch.txt` of the lock scripts.
