# Taking replicas off the collected heap

## Problem

In long runs, garbage collections held 59 to 78% of the product pages that took over 5 ms. Three nodes allocated 84 KB per checkout, and the
leader's mark phase took 70 to 330 ms. A heap profile at 2,000 checkouts a second showed two separate causes.

- **What makes marking slow is the number of live objects with pointers**, not their bytes: about 200,000 on each node, each a cache miss.
  Histories and their lists were 45% of the sampled objects, and the participant lists of outcomes about a tenth.
- **What makes cycles frequent** was, per checkout: histories and buckets 12 KB, the flush's list of rows 5 KB, decoded attempts 6 KB, read
  operations 6 KB, and rows and pages about 10 KB.

## Decisions

| Data | Chosen | Considered, not built |
| --- | --- | --- |
| Versions | The same structures, in a slab of unscanned 16 KiB pages that count their live objects | Records in one array per time bucket, chained by offsets: a hot row's reads need binary search and prefix sums, so it would need a second representation. Free lists by size class never return the memory of a burst |
| Values above 2 KiB | Not copied; the bucket keeps them alive | Copying a bulk chunk would hold the latch |
| A history's end | When no bucket and no intent lists it | Before, a bucket could point to a removed history, which only the collector made safe |
| Rows of a read | The caller's arenas, during the first try only | Letting a waiting read keep them needs a lock, and a rule for abandoned calls |
| Operations | Pooled unless they waited | Pooling waiters needs ownership rules in the lock table, for a few percent of requests |
| Attempts | Pooled unless retained by a checkpoint, a query or a commit wait | Reference counts |
| Outcomes | Pages without pointers | |

The slab keeps real pointers in memory that the collector does not scan, so the code that reads versions did not change. The price is one rule:
such a pointer must lead into the slab, or to something that is kept alive elsewhere. Intents and large values are. Race builds overwrite
what is freed.

An intent now remembers its histories, which saves two of three hash lookups per write. A read that waits keeps its fetched rows. Before,
each resumed lock waiter read storage under the exclusive latch, and the chunks of bulk commits were always read under the latch.

## Wrong guesses

- Empty pages were first returned to the collector at once. But the write barrier follows a pointer that is being overwritten, and a list's
  owner is updated after the list is freed. Pages are now returned only between operations (`Slab.Shrink`).
- Moving the first version out of the history's own memory cost a cache miss that the flush's prefetching no longer covered.
- A read with two cursors counted as a large scan and got a goroutine, so every lookup join over a key prefix woke a thread.

## Results

One region on 6 cores of an otherwise idle 32-core machine, beside two other clusters. Standard shop, Zipf, 60 s
(`workload run shop --rate 2200`), three alternating runs, with `GODEBUG=gctrace=1`. The rate was too high: every run saturated and missed the
objective, and the machine got faster from run to run.

| | Before | Slab, read arenas and pooled attempts |
| --- | --- | --- |
| KB allocated per offered checkout | 76, 93, 97 | 67, 69, 70 |
| Mean mark phase of each node, ms | 111 to 149 | 62 to 94 |
| Checkouts a second | 1,721, 2,121, 2,184 | 2,052, 2,160, 2,162 |
| Server CPU per checkout, ms | 2.91, 2.59, 2.54 | 2.62, 2.58, 2.59 |

So this step alone **showed no gain in rate or CPU**. The gateway did not yet pass its arenas then. With those, pooled requests and event loops,
at 2,800 offered, a committed checkout allocated 22 to 30 KB, a node collected about once a minute, and its mark phase took 42 to 60 ms on
saturated cores. **Both goals, 15 KB and 20 ms, are missed.** Live objects fell from about 200,000 to about 80,000 on each node (sampled).
What remains is sessions, prepared statements, log entries and the parser's descriptors. The largest remaining allocation is the copy of each
received frame, 4 KB.

`BenchmarkLeader` in `internal/kv/mvcc`, on a loaded machine, took 17.3 to 20.2 µs per checkout under the mutex before, and 14.0 to 14.7 µs
with the slab and the new `keylist`. Retrying reads inline, and serving short scans inline, were not measured by themselves.
