# A page cache in front of Pebble

## Problem

A checkout and its queries make about 60 point reads and 5 short scans. In a profile of one region they took 17% of the server CPU.
Pebble needs about 12 µs for a point read and 24 µs for a scan there, because a miss of the processor's cache costs 170 to 340 ns on the
test machine (a shared 32-vCPU AMD EPYC), and an iterator takes dozens.

## Options

1. **A hash table of rows**, in ring buffers outside the Go heap. This was the first design. A hit took 1.2 µs, but half of the lookups of a
   30 s run with uniform products missed: each row has to miss once on each node, and the uniqueness check of a new key always does. Scans bypassed it.
2. **That, plus a cache of empty spans and read-ahead.** Three mechanisms, and index scans would still go to Pebble. Not built.
3. **Prefix Bloom filters.** Storage does not know where columns end, and the filters would not avoid the memtable or tombstones. Not built.
4. **Pages that each hold every row of a span of keys.** Chosen. One structure answers point reads, absent keys and scans, has no tombstones,
   and one miss warms its neighbours.

Pages have 4 KiB and lie in one anonymous mapping. A fold updates them in place, deltas included. A replica that nobody reads has none.
The price is granularity: a hot row among cold ones takes a whole page. Values above 1,536 bytes are not cached; the row cache held up to 8 KiB.

## Results

One region of three nodes, data in memory, 400,000 products. Variants ran at the same time on the same 8 cores, at 800 checkouts a second
each (`workload run shop --rate 800`). Single runs unless stated.

| Change | Result |
| --- | --- |
| Pages instead of rows | 3.42 to 3.11 ms per checkout with uniform products; 3.41 to 3.26 and 3.59 to 3.35 with Zipf. In separate profiles at 1,500 a second, uniform, reads of storage fell from 16.8 to 5.0% of the CPU |
| Prefetching in batches when applying and folding; flat blocks instead of a B-tree for ordered versions | Storage, versions and latch 20.1 to 17.4% of the profile: folding 5.3 to 3.8, adding intents 1.7 to 1.2, scans of versions 1.2 to 0.7. The total, 3.31 to 3.30 ms, shows no gain |
| A sorted slice instead of `sync.Map` for a group's indexes | Reads 4.9 to 4.8%. Not adopted |
| A short spin on a latch that already has parked waiters | Not measured by itself |

Estimated from the profile and not built: followers that skip the version index (about 2%, and a new leader would have to build it), and
omitting the tombstone of a row that never reached Pebble (under 0.5%: most carts outlive a fold, and the log does not mark inserts).

## What failed: one background loader

A read that misses goes to Pebble and leaves the load of its page to the background, since a load may pass any number of tombstones. The first version
had one loader, which slept as long as it had worked, and ten times as long after a load that a fold had invalidated. On a node with 22 GB and cold
caches it collapsed at 600 checkouts a second, with half of the reads timing out:

- Misses saturated the processors, so the loader waited in the run queue, counted that as work, and slept. Loads are now goroutines, limited by the
  number of entries that they pass.
- Every miss in the 20 GB table read 16 pages ahead. An index that is larger than the cache now loads one page.
- Reading Bloom filters took 9% of the CPU. A table of narrow rows has a filter of several megabytes, which does not stay in its shard of the block
  cache. Such tables now get none.
- A read that overlapped a fold was repeated under the replica's latch, and 34% of the CPU went to spinning on it. It is now repeated before.

[compaction.md](compaction.md) has the same test after these changes, which were not measured separately.

With 4 million products and a 1 GiB cache, 20% of the lookups still missed. We guessed that the catalog was admitted too slowly, and loaded a page at
every miss while any is free: still 20%. By its row sizes the catalog takes about 830 MB of pages, and each region's stock 110 MB, so it needs a 2 GiB cache.

One defect was found by reading: an import cleared the pages of `AllKeys`, which does not contain the staged chunks of bulk transactions.

## Damage

Flipping one bit in every byte of a small store in turn showed two errors that Pebble does not mark as corruption, after which
a node would have stopped for good rather than rebuilt its store. The `OPTIONS` file has no checksum, so it is deleted before
each open. A damaged manifest is read as a shorter one that names deleted tables, so a missing file counts as corruption.
