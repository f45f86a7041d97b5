# Why a checkout costs more in five regions

## Problem

At about 2,200 checkouts a second, five regions took 4.1 ms of CPU time per checkout, and one region 1.7. We expected log shipping, with its closed
timestamps every 5 ms, to explain most of that. **That guess was wrong.**

## Method

Fifteen nodes on 15 cores of an otherwise idle 32-core machine, 100,000 Zipf products. Rates are **single trials of 10 s**, so none is a sustained rate.

Separate runs differ by more than most changes gain. A **rotation** therefore switches one change on and off every 100 or 300 ms within a run, by the wall clock,
and compares the CPU time of those periods. Its errors are standard errors. The switches are not in the product.

## The account

| Checkouts a second | Cores used | ms per checkout | Objective | With each region pinned to 2 to 4 of the cores |
| --- | --- | --- | --- | --- |
| 2,200 | 8.9 | 4.04 | Met | 3.50, met |
| 2,800 | 10.0 | 3.58 | Met | 3.08, missed |
| 3,400 | 11.3 | 3.31 | Missed in 8 of 61 rows | 2.98, missed |

0.2.0 met the objective at 1,500, with 7.45 ms, and missed it at 1,800.

**A further checkout costs 2.0 ms, little more than in one region. The other 4.5 cores do not grow with the rate in this range.** Each region runs at a fifth of the
rate, where nearly every message wakes a node and every log batch is small: at 1,200 a second the loops slept 32 times per checkout, for 79 steps.
One region alone also took 3.2 to 3.6 ms at 600 a second, on a loaded machine. Another 10 to 14% comes from letting 15 processes move over all cores, as the last column
shows. Separate machines would not pay that.

So 417 checkouts a second per core needs larger nodes, and a cheaper statement as well: at 2.0 ms and the 70% utilization at which the objective is lost, the limit
would be 350 (an **extrapolation**). Shares of a profile at 1,200 a second, on a loaded machine:

| Part | Share |
| --- | --- |
| Sessions, with their sockets and local reads | 38% |
| Reading and serving other nodes' messages, except applying | 17% |
| Applying entries, on all replicas | 6% |
| Flushing versions, over half of it Pebble's memtable | 8% |
| The loops: polling, and writes to nearby nodes | 11% |
| The Go scheduler | 5% |
| The simulator's link shaper, with the writes between regions | 4% |
| Log writes and syncs | 3% |

## Changes

| Change | Gain by itself |
| --- | --- |
| A read that waited for a closed timestamp resumes on the event loop, not on a goroutine | 2.6% ± 0.5 of the CPU time at 2,400 a second. That is over 200 µs for each goroutine |
| The same for entries that a heartbeat commits | 0.4% ± 1.1: none shown |
| The same for clock measurements | 0.3% ± 0.8: none shown |
| The same for probes and other calls that wait | Not measured. They woke a thread 40 times a second on each node |
| Read requests and replies are not copied to the heap | Frame copies fell from 8.3 to 5.4 KB per `marketplace` checkout and from 3.1 to 2.5 KB in `standard`, in profiles at different rates. No CPU time: -1.0% ± 1.2 with the replies' copy restored |
| The link shaper keeps data in one buffer; Pebble's mergers are pooled; a session keeps 128 reads instead of 64 | They had allocated 2.6 KB in five regions, 1.5 KB in a sample with a compaction, and 10 KB in `marketplace` |

## Result

On another such machine, with these changes and [those of scheduling](tail-latency.md):

| Build | Checkouts a second | ms per checkout | Worst product page p99, ms | Rows that missed |
| --- | --- | --- | --- | --- |
| 0.2.0 | 1,500 | 7.71 | 4.1 | None |
| 0.2.0 | 1,700 | 7.10 | 7.4 | 17 |
| Now | 2,800 | 3.93 | 4.8 | Bounded-stale stock in 2 regions |
| Now | 3,200 | 3.61 | 4.9 | The same in 3 |
| Now | 3,600 | 3.23 | 4.8 | The same in 3, and one cart view |
| Now | 4,000 | 3.21 | 8.8 | 29 |

**No new trial met the objective, although 2,800 had on the first machine.** 0.2.0 was slower here too, with 4.1 against 2.9 ms, but a regression is not excluded.
Two leads remain:

- By the code, a bounded-stale read calls its replica twice. The replica lowers the timestamp, and `checkResponses` moves the snapshot there and repeats the read.
- Always syncing the log on the kernel's thread would save 4.6% ± 1.3. A goroutine does it while tasks wait, which lowers the p99 in one region. Its effect on latency in five was not measured. [That saving only moves to the kernel](cpu-budget.md#cheaper-syncs).

Fifteen idle nodes used 0.51 cores and 7,400 context switches a second, against 0.59 to 0.61 and about 11,000 before. One node was above the goal of 5%, with 5.4.
The changes that showed no gain under load were kept for that.

## What did not help

| Attempt | Result |
| --- | --- |
| Shipping every 20 ms instead of 5 | -2.8% ± 1.0 of the CPU time, but not adopted. The worst median of a fresh remote read has only 4 ms to spare |
| All fresh reads of a group from one replica per region, so that the other needs fewer shipments | -1.6% ± 1.6, in periods of 7 s |
| No clock measurements between heartbeats | -0.1% ± 0.5 |
| Prefetching a session's stack, its state, or both, before its task resumes | +0.5, +1.0 and +0.6% ± 0.5; in one region -1.1, -0.9 and -0.5% ± 1.1 |
| The program's code in huge pages | Within 2% in most trials of clusters side by side, on a loaded machine |
| Profile-guided optimization; 4 MiB memtables | 4.55 to 4.88 and 5.02 to 5.07 ms, against 4.69 to 4.75, in overloaded `marketplace` clusters side by side |

Lazy applying on read replicas was not built: all applying and flushing is 14%, of which the voters need most.

## The full catalog

One region, 4 million uniformly drawn products, 1,200 checkouts a second, on a loaded machine. The load's chunks were still being rewritten 80 s after it, and the first minute cost
11.4 ms per checkout. Later it was 4.5 ms. With the default cache of 1 GiB, a quarter of the page cache's lookups missed. Reading stored rows then took 26% of the
CPU time, and compactions 12%. A mark phase took 23 to 82 ms.

## What keeps the mark phase long

A busy node has 110,000 to 150,000 live objects, and marks them in about 40 ms of CPU time. About 30% are log entries that wait for Pebble's flush, 20% a table sample
while one is taken, 10% each the built-in functions and the parser's descriptors, and most of the rest belongs to sessions. No single change would reach 20 ms, and none was made.
