# Taking replicas off the collected heap

## Problem

In long runs, garbage collections held 59 to 78% of the product pages that took over 5 ms. Three nodes allocated 84 KB per checkout, and the
leader's mark phase took 70 to 330 ms. A heap profile at 2,000 checkouts a second showed two separate causes.

- **What makes marking slow is the number of live objects with pointers**, not their bytes: about 200,000 on each node, each a cache miss.
  Histories and their lists were 45% of the objects, and the participant lists of outcomes another 11%.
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
