# Deferred holds and repeated scans

## Problem

With 1 ms between zones the checkout missed its objective first, far below saturation. With n lines it waited for n + 6 round trips in a row:
the cart, the stock, n holds, the order's key, the `DELETE`, the prepare and its replication.

## Options

| Request | Option | Result |
| --- | --- | --- |
| Hold | Defer unless a gateway cache lists the row as scarce or contended | Not built. Such a cache cannot be complete: each absent row, and each sold-out row that is new to the gateway, would report "1 row" and fail at `COMMIT` |
| | Defer if the transaction has read the row | Only the standard shop reads it |
| | **Also read it at a follower on the node or in the zone** | Chosen. It needs no cache, and decides row by row |
| | Send the hold without waiting | Not built. The answer is a guess all the same, and the messages remain |
| Order's key | Assume it absent | Not built. A duplicate must fail its `INSERT`, and the documented retry after `40003` relies on that |
| `DELETE` | Reuse the first scan, and lock at the prepare | Not built. The deleted rows would not be locked |
| | **Lock at the first scan, without waiting** | Chosen. The `DELETE` has real locks, and the request disappears |

A fixed margin does not prevent a wave of failures: 1,000 concurrent buyers all see the same 300 units. So the margin is multiplied by the
gateway's open deferred holds on the row. With 2,100 units and 2,500 buyers, in the worst order, two fail.

A value does not show the granted holds of others, so the margin must also exceed their number. In `workload contention --local-buyers 300 --units 5000`
on three nodes with zones, a margin of 256 gave 8 and 2 retries in two runs. The chosen 1,024 gave 2 in one run of six, and none in the others. Without deferral there were none.

A deferral changes the order of locks, so it can cause a deadlock that sorted lines would avoid. That needs an exact lock on the row, and [usually aborts nobody](../bugs/deferred-hold-deadlock.md).
So contention turns deferral off for the whole statement, and not for one row.

## Results

Serial round trips at a gateway that leads no group, with the replication, for the median cart of three lines (`TestRoundTripsOfEveryDesign`):

| Design | Before | After | Calls that remain |
| --- | --- | --- | --- |
| `standard` | 9 | 5 | Cart, stock, order's key, prepare |
| `warehouse` | 8 | 4 | Cart, order's key, prepare |
| `marketplace` | 10 | 6 | Cart, two keys, the cart's rows by primary key, prepare |
| `storefront`, held out | 9 | 5 | Not examined |

Add to cart takes two, as before. The goal of four is met only by `warehouse`.

Three alternating runs of 12 s on an otherwise idle machine, with `test/benchmark/fixed-rate.sh` against 32eb13b7. Both changes were timed together.

| Setup and rate | | Checkout p50, ms | p99, ms | CPU per checkout, ms |
| --- | --- | --- | --- | --- |
| `nine-nodes-zones 1200` | Before | 19.1, 20.2, 16.7 | 37.7, 38.2, 32.2 | 5.56, 5.63, 5.39 |
| | After | 16.0, 12.0, 12.0 | 32.9, 21.9, 20.0 | 5.52, 5.39, 5.19 |
| `three-nodes-zones 1000`, `storefront` | Before | 16.5, 17.4, 16.4 | 30.3, 31.3, 29.7 | 3.34, 3.61, 3.35 |
| | After | 14.4, 13.3, 12.6 | 25.1, 21.4, 20.8 | 3.57, 3.31, 3.12 |
| `five-regions 2500` | Before | | 39.0, 32.5, 17.7 | 4.82, 4.59, 4.37 |
| | After | | 26.6, 14.1, 14.8 | 4.57, 4.49, 4.35 |

The gain in CPU, 1 to 3%, is within the spread of the runs.

A follower of an idle group is up to 100 ms behind. So at 10 checkouts a second, the shops that do not read their stock still requested most holds.

## Two wrong choices, and their fixes

**A value up to 100 ms old decided the deferral.** After an acknowledged `SET n = 0` or `DELETE`, a new block got `UPDATE 1`, and `40001` at its `COMMIT`.
That broke the promise of freshness. An earlier read of the transaction was no better, since it had not named the counter.
The value now comes from an S26 read that names the hold's columns, and starts with the `UPDATE`. A row with a write in flight is refused by the follower, and gets a real hold.

**The first scan took the `DELETE`'s locks.** A plain `SELECT` in an idle block then blocked writers, `NOWAIT` and `SKIP LOCKED`. A lock that yields does not help:
the `DELETE` must make it firm before it answers, which is the request that it was meant to save. Revoking it through its gateway would make `SKIP LOCKED` wait.
These locks are removed, so `standard`, `warehouse` and `storefront` take 6, 5 and 6 round trips. The results above predate both fixes.

## Cost elsewhere

In `TestMixedCartsAtAHighRate`, the 114 cross-region checkouts that lock exactly had 8 retries instead of none, and the p99 of their refusals rose from 568 to 875 ms.
Ordinary local checkouts were unchanged. With a predictor that trusts one hit and has no penalty, they had 86 retries and one timed out.

## What remains in the gateway

With both changes, `kv/txn` and `kv/router` take 6.4% of the CPU of five regions at 1,200 checkouts a second, and no function of theirs over 0.3%.
Recycling the plans of cross-region commits, and two early returns, cut their allocations from 3.1 to 1.9 KB per checkout and its queries. Those were not timed.

One message for all prepares of a node was not built: the transport already puts the frames of one turn into one write, and an outcome is one message per node.
