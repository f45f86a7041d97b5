# The CPU time that remains

## Problem

Five regions on 15 cores hold 297 checkouts a second per core, against a goal of 417. That needs about 30% less CPU time per checkout.
Nine nodes with zones hold 3.1 times the rate of 0.3.0, against a goal of 4. **Both are still missed: the changes below save about 2%.**

Outside the prefetches, no source line has over 0.6% of a profile of five regions. The kernel has 37 to 39%, mostly for sending and for waking threads.

## Changes

Unless stated, other work loaded the machine, so the figures are counts, or samples of clusters that ran side by side on the same cores.

| Change | Method | Gain by itself |
| --- | --- | --- |
| A log leaves a growing segment as soon as a spare is ready | System calls of `nine-nodes-zones` at 800 a second, one run each | Blocking `fdatasync` calls fell from 467 a second to none, `futex` from 3,800 to 2,700, and the monitor thread's sleeps from 2,200 to 1,350. The calls had 1.1% of the samples |
| Prefetch the layers of a connection: TLS, backlog, socket, and the reader's stack | Samples in user code of reads, writes and the loop. `three-nodes-zones` at 300 a second, twice | 419 to 398 and 450 to 405 µs per checkout: 0.5 to 1.1% of the total |
| Call a socket without `os.File`; keep deadlines in the timer heap; notify no channel without a waiter | The same runs | 398 to 382 and 405 to 384 µs: 0.4 to 0.5%. But both totals were 3% higher, in layers that it does not touch, and level with the build before the prefetches. The cause is not known |
| The uncached keys of a `MultiGet` share an iterator | `BenchmarkUncachedMultiGet`, three alternating runs | 20 keys take 171 to 201 µs instead of 239 to 280. One key takes 17 to 21 µs, against 15 to 21 |

**The growing segment.** A bulk load can fill the witness log's segments faster than spares are prepared. The next segment is then an empty file, which takes no direct writes,
and each of whose syncs commits the file system's journal. After the load, only the global group's small entries filled it, on every node.

All four together, on an otherwise idle 32-core machine, in three alternating runs. Every run missed the objective, and none had a wrong answer.

```sh
PRODUCT_COUNT=100000 WARMUP_SECONDS=12 DURATION_SECONDS=20 test/benchmark/fixed-rate.sh ./regionsql nine-nodes-zones 1750
```

| Commit | CPU per checkout, ms | Checkout p99, ms | Slow checkouts, % | Product page p99, ms |
| --- | --- | --- | --- | --- |
| 03a55d14 | 4.34, 4.41, 4.39 | 47.9, 43.6, 38.4 | 15.7, 15.8, 10.7 | 7.8, 7.0, 6.0 |
| bb882d5c, which has unrelated changes too | 4.28, 4.33, 4.30 | 42.3, 34.5, 30.7 | 13.7, 8.4, 5.6 | 6.6, 5.7, 5.1 |

The slowest checkouts of each run lay between its 12th and 17th second. Placement probably spread the partitions then: in another run it began after 8 s.

## Where a checkout with zones waits

A temporary driver timed each statement in the last of those runs, in ms:

| | `SELECT` of the cart | All `UPDATE`s | `INSERT` of the order | `DELETE` of the cart | `COMMIT` | Checkout |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 1.3 | 2.4 | 1.6 | 1.6 | 8.4 | 16.7 |
| p99 | 6.3 | 9.0 | 4.2 | 4.2 | 14.0 | 30.7 |

So the median takes two thirds of the objective, and less CPU time helps little. The commit waits for the last of several leaders' batches, and
[shorter or aligned batches](replication-cost.md#what-did-not-help) did not help. The two locks need a round trip to another zone each.

## The full catalog on separate machines

In a profile of 45 nodes with 4 million products and a cache of 1 GiB, misses of the page cache took 16%: point reads 10, scans 4 and page loads 2.
That catalog [needs 2 GiB](page-cache.md). A miss opens a table in each level, of which three sampled nodes had 5 to 8. Half of the point reads' time was in a `MultiGet`,
so the shared iterator should save about 1.5% there (an **extrapolation**). Spinning on latches took up to 4%, on hosts that withheld a fifth of the CPU time.

## Trials that end after one second

Two [trials](../measurements/rates-against-0.3.0.md) had ended after 1 s, with "100% slow" for an operation of eu-west. We suspected that region, or the start of a trial.

- A trial's first seconds take no more CPU time than the later ones: 6.0 to 6.2 cores after the first half second, against 5.7 to 6.3, at 1,200 a second.
- At the 3.06 ms per checkout of that run, its two rates needed 92 and 98% of the cores. The objective is lost at about 90%.
- In overloaded trials of 1 s, 34 rows had 100%, and the progress line named only the last such row. eu-west is the last of the three busiest regions.

So they were probably plain overload; the original reports were not kept. The line now counts the missed rows, and names the busiest of equally slow ones.
Cross-region checkouts over 750 ms are [retries after a price change](../measurements/cross-region-tail.md).

## Not built

Gains are **estimates** from shares of a profile.

| Option | Gain | Why not |
| --- | --- | --- |
| Delay TCP's acknowledgements on one-way connections | Up to 1.3% | Unacknowledged small segments fill the congestion window, which could stall replication for 40 ms |
| Prefetch the keys of TLS | Up to 1% with TLS | They are private fields of `crypto/tls` |
| Check a foreign key against a row that the transaction has read | 1% | The read set does not record whether a row existed |
| Hash the writes of a follower's unapplied entries | 0.6% | It changes the check of S26 |
| Send a witness's report on one connection | 0.4% | A lost packet would delay cross-region commits |
| Profile-guided optimization | None in [three](gateway-cpu.md#what-failed) [earlier](five-region-cost.md#what-did-not-help) [attempts](tail-latency.md#what-did-not-help) | Not repeated |

## The distance to the floor

Shares are from `perf record -F 299 -g` for 12 s at 5953ddf4, on 9 cores of a loaded machine, with 50,000 products. Five regions were overloaded at 1,700 a second, and nine nodes ran 1,300.
Both missed the objective. The shares omit the prefaulting of the new heaps (8 and 3%), and the runs were too short for compactions, which [take about 80 µs](replication-cost.md#the-remaining-distance).
They are scaled to the totals of an idle machine, so the times are **estimates**. The [floors](cpu-budget.md#the-budget) are estimates for one region without TLS.

| Layer | Five regions, µs | Nine nodes with zones | Floor | Distance of five regions |
| --- | --- | --- | --- | --- |
| Event loop, polling and the Go scheduler | 480 | 710 | In the sockets | 480 |
| pgwire, session and executor | 350 | 505 | 65 | 285 |
| Transactions and router | 290 | 495 | 30 | 260 |
| Peer sockets, with TLS and the link shaper | 380 | 1,005 | 140 | 240 |
| Raft, shipping and log writes | 265 | 270 | 90 | 175 |
| Allocation, garbage collection and other | 170 | 125 | 0 | 170 |
| Replica reads | 200 | 300 | 45 | 155 |
| Locks and prepares | 160 | 230 | 20 | 140 |
| Apply and flush | 285 | 225 | 165 | 120 |
| Client sockets, with TLS | 320 | 435 | 210 | 110 |
| **Total** | **2,900** | **4,300** | **765** | **2,135** |

The goal is about 2,100 µs. Removing all of the SQL and transaction layers would not reach it. What remains are fewer messages, which needs changes of the protocol,
and larger nodes, which need [several groups per partition](gateway-cpu.md#one-node-on-16-cores).
