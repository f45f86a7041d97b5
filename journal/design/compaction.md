# Compaction, the tail and the size of the data

All figures are single runs on a shared, busy 32-vCPU AMD EPYC.

## Options

A short run shows almost no compaction. So a throwaway program wrote to one store what a node folds in 10 minutes at 1,500 checkouts a second:
orders, carts, and uniform deltas on three stock tables of 4 million rows, beside the catalog. The store ends at about 500 MB. CPU time includes commits
and flushes, and varied with the machine's load; the bytes are the better guide.

| Memtable, MiB | Sublevels of level 0 | Base level, MiB | Tombstone density threshold | Written, MiB | CPU per checkout, µs |
| --- | --- | --- | --- | --- | --- |
| 64 (before) | 2 | 256 | 0.1 | 3,300 | 167 |
| 32 | 2 | 128 | 0.1 | 4,373 | 205 |
| 32 | 2 | 128 | Off | 3,311 | 203 |
| 32 | 2 | 32 | Off | 2,046 | 147 |
| 32 | 6 | 128 | 0.1 | 3,392 | 165 |
| 32 | 6 | 128 | Off | 1,757 | 100 |
| 32 | 6 | 32 | Off | 1,492 | 87 |
| **32** | **6** | **32** | **0.5** | **1,653** | **118** |
| 16 | 12 | 128 | Off | 1,964 | 119 |

The threshold stays on, so that a mass deletion is still compacted. The mean read amplification rises from 2.5 to 5.1, which only reads that miss the
[page cache](page-cache.md) pay. Blocks of 16 KiB changed nothing, and tables of 2 MiB were worse. Compressing level 0 wrote 23% less for 6% more CPU, and
was not adopted.

Compaction remains the largest cost of storage in a long run, since scattered deltas make every replica rewrite its whole stock table. Two
profiles of 10 s on separate machines with the full catalog showed 11%.

## Pacing

Flushes and compactions sleep 0.5 ms after each 0.5 ms of work, unless they fall behind. That frees a processor for the network poller, and spreads
their writes among the log's syncs. **Its gain is unproven.** Three side-by-side runs with and without it overloaded their 8 cores (the driver's start
delay had a p99 of 58 to 80 ms), and both variants failed alike. The paced one took 6.05, 5.66 and 5.74 ms of CPU per checkout against 5.99, 6.08 and 6.34.

## One node with 22 GB

One node with 4 processors on the local disk: `workload init shop --products 4000000` (0.7 GB), and a copy with 20 million further orders of 1,000
random bytes, spread over all shoppers (22 GB). So every order history and every new order's uniqueness check falls in the large table. The operating
system's cache of the tables was dropped every 2 s. `workload run shop --duration 35s`, Zipf, starting from a restart with a warm-up of 15 to 25 s:

| Data, GB | Cache, GiB | Checkouts/s | Checkout p99, ms | Worst read p99, ms | Objective | Peak resident, GiB | Start to ready after SIGKILL, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7 | 2 | 600 | 15.9 | 3.7 | Met | 3.0 | |
| 22 | 2 | 600 | 16.1 | 3.9 | Met | 3.1 | |
| 22 | 1 | 300 | 8.4 | 4.3 | Met | 2.0 | |
| 0.7 | 1 | 600 | 17.2, 25.0 | 7.9, 8.9 | Missed twice | 1.9, 2.3 | 300 to 428 in six |
| 22 | 1 | 600 | 22.9, 15.5 | 10.4, 6.8 | Missed twice | 2.0, 2.0 | 351 to 432 in six |

A cache of 1 GiB does not hold the catalog. Two more runs of 22 GB at 600 a second, which kept the system's cache, missed: with 1 GiB the driver itself
started 10 ms late (checkout p99 85 ms), and with 2 GiB writes stalled for up to a second (801 ms). Other programs shared the disk; the cause of the
stall was not found. Loading peaked at 3.2 GiB resident for the shop and 5.9 GiB for the large orders, with the 1 GiB cache.

The first attempts failed:

- The page cache's loader starved ([page-cache.md](page-cache.md)).
- A restart took 3.1 to 5.1 s, because `pebble.Open` starts a compaction and then waits for it. Such a compaction is now cancelled.
- Runs that began before the loaded catalog had been rewritten from its bulk chunks cost 8.9 ms per checkout, with a read p99 of 300 to 800 ms, at either
  size. 7% of the CPU went to a search for abandoned chunks, which passed their tombstones at every fold and now runs only while there may be chunks. The
  table's runs began after the rewrite.
