# Shops with secondary indexes and generated keys

## Problem

The `marketplace` shop was held out, was run once, and missed the objective at every rate down to 1,070 checkouts a second. Its order
history missed first. **It has since been profiled and tuned on, like `warehouse`, so it no longer shows whether a gain carries over.**

The design itself is not at fault. On one PostgreSQL 18 server on a loaded machine, with 400,000 products and 200 checkouts a second for
30 s, its order history had a median of 0.6 ms and a p99 of 4.4 ms, and its product, category and stock reads a p99 of 3.8 to 4.0 ms.
Writes, and the cart reads that share their connections, had medians of 0.7 to 4.0 ms but stalled for up to 3 s. We did not look for the cause.

Release 0.2.0 could not load the shop: a `COPY` ended with `40P01` after the loader's minute of retries. A load task now runs alone in its region after
a conflict, and that minute starts at the first failure. The load then took 47 s.

A profile showed no expensive function, but many more calls to the leader than `standard` has. Per checkout and its queries, counted in virtual time:

| | `standard` | `warehouse` | `marketplace` |
| --- | --- | --- | --- |
| Calls from a node that leads nothing, before | 21 | 21 | 35 |
| Reads of the rows that an index scan has named | 0 | 1 | 9 |
| Locking reads of upserts | 0 | 0 | 3 |
| After | 21 | 20 | 23 |

## Joining on the leader

The node that answers a scan of a secondary index now also reads the rows that the entries name.

| Option | Verdict |
| --- | --- |
| Join inside the replica's read | Not built. The newest entries are found only under the latch, where their rows could not be read from storage. Ownership, waits and validation would each need a second path |
| **Run a second, ordinary read on that node, and use its response if the gateway's next request is the same** | Chosen. No safety rule changes, and a wrong guess costs only that read |

The node has no table descriptor, so the request carries a recipe for the primary key. Keys of other kinds than integers, strings and UUIDs, locking reads,
scans that waited, pages above 64 entries and rows in another group take two calls, as before.

**It saves little CPU time**: 1.1% ± 1.0 of `marketplace` at 1,000 checkouts a second, by [rotation](five-region-cost.md#method). We had expected 7%.
The calls shared their system calls with others, and the second read itself remains. It does take one round trip from each such query.

## Generated keys

A lone upsert [assumes that its keys are absent](assumed-absence.md) if it can run twice unnoticed. The exception for `gen_random_uuid()` had never applied,
because an earlier test refused every volatile call. So an upsert into a table with such a default made a further call. `nextval` stays
excluded, since a second execution would skip a value. The gain was counted in calls, and not timed by itself.

## Result

Single trials of 10 s with 100,000 products, one region on 6 cores of an otherwise idle machine. Passes are bold. The new build also has the
[changes of scheduling](tail-latency.md).

| | 0.2.0 | Now |
| --- | --- | --- |
| `marketplace` | 500 (the first trial), **650**, **800**, 1,000, 1,200 | **1,000**, **1,200**, **1,400**, **1,600**, 1,800 |
| Its CPU ms per checkout at 1,000 | 4.72 | 3.07 |
| `warehouse` | **700**, **900**, **1,100**, **1,300** | **1,300**, **1,600**, **1,900**, **2,200** |
| Its CPU ms per checkout at 1,300 | 3.49 | 2.32 |
