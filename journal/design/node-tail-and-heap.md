# The slowest reads of five regions, and the CPU time inside a node

## Problem

Five regions on 15 cores lose the reads' p99 of 5 ms near 4,500 checkouts a second, and saturate near 5,600. We suspected collections, flushes and latches, and looked for work to remove as a whole.
**No change moved that limit.** The changes below save about 1% with TLS, and nothing measurable without it.

## What delays the slowest product pages

A temporary build logged each turn over 1.5 ms, with its thread's wait for a core from `schedstat`. The driver logged each page over 5 ms, which was assigned to the kind of stall in its region that overlapped it most.
An otherwise idle 32-core machine, 50,000 products, 4,500 a second for 28 s. Each run mixed the scheduling variants of the next section, and had a heap headroom of 400 MB.

| Cores in use, of 15 | Slow pages, worst region | A woken worker waited for a core | A running one lost its core | A turn changed threads | Queue of tasks | Collection | No stall in a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12.6 | 0.4% | 21% | 5% | 5% | 24% | 3% | 36% |
| 13.3 | 1.5% | 20% | 43% | 10% | 5% | 2% | 13% |
| 13.5 | 5.8% | 29% | 44% | 7% | 10% | Under 1% | 3% |
| 13.7 | 6.4% | 38% | 29% | 9% | 15% | Under 1% | 4% |

**The tail is the kernel's run queues, not work inside a node.** A worker that wakes on a busy core waits for up to a time slice of 2.8 ms, which happened 94 to 350 times a second.
So the objective is lost at about 87% utilization, and only less CPU time raises the rate. In a run on a busy machine, the slow pages without a stall came in bursts, in all regions at once. We suspect the driver.

## Scheduling variants

[Rotations](tail-latency.md#method) of 300 ms in those runs, two for each row. Figures are the median count of pages over 2.5 ms, against that of the unchanged node.

| Variant | Pages over 2.5 ms |
| --- | --- |
| Time slices of 1 ms; 0.7; 0.4; 0.15 | +23, +38%; +43, -7%; +26, +61%; +39, +28% |
| Time slices of 10 ms | -1, +58% |
| `SCHED_NORMAL`; with slices of 1 ms; of 0.4 | +27, +47%; +82, +23%; +23, +231% |
| `sched_yield` after running for 0.6 ms; for 0.15 | -10, +50%; +145, +116% |
| A sleep of 1 µs after running for 0.8 ms, so that the kernel chooses a core again | +94, +130% |

Shorter slices shorten the waits of woken workers, and add more for preempted ones. None was adopted.

One further rotation, on 12 reserved cores of a busy machine at 2,600 a second, with 10 s for each variant:

| Variant | CPU time | Pages over 2.5 ms |
| --- | --- | --- |
| Yield to the Go scheduler every 7 ms, so that it never preempts a step: `Gosched`; `goyield` | -0.3%; -0.1% | +18%; +7% |
| Only one worker | -0.3% | +14% |
| Turns of 0.6 ms | -0.1% | +9% |
| No prefetch of sessions; of operators | +2.4%; +3.2% | +63%; +24% |

## A heap that grows in steps: dropped

Prefaulting the heaps had 4 to 6% of the samples in a cluster's first half minute. A collection costs a node about 60 ms, as much as the first use of 20 MiB on that machine.
So we let the headroom grow by 32 MiB per collection, instead of at once to `--cache-size`. Three alternating runs of 32 s at 4,500 a second, with the changes of the next section too:

| Build | CPU per checkout, ms | Slow pages, worst region | Resident memory of all nodes |
| --- | --- | --- | --- |
| 7ebbdb5b | 3.01, 2.77, 2.66 | 6.2, 0.3, 0.2% | 12.1 GiB |
| Growing in steps | 2.84, 2.82, 2.73 | 0.6, 0.6, 0.3% | 7.4 GiB |

It won only the first round, in which the host also withheld 7 s of CPU time from the old build. We suppose that prefaulting is expensive only until the host has backed the guest's memory, and that the further collections are then a pure cost.
Prefaulting ends once the heap has its size: it had under 0.5% of the samples at the peak on 48 machines.

## Changes

Shares of the samples, from clusters side by side on the same cores, once each.

| Change | Three nodes with zones and TLS, 1,300 a second | Five regions, 1,000 a second |
| --- | --- | --- |
| Prefetch the keys of TLS. Reflection finds those private fields, and a test notices a renaming | Encrypting and decrypting: 1.87 to 1.34% | |
| A task keeps a copy of its working set, and its list is prefetched when the task wakes | Prefetching and waking: 3.54 to 3.18% | 3.22 to 2.92% |
| A table keeps as many spare buckets as it has in use. Four did not cover a flush period, and new lists were 8% of all allocated bytes | | Adding to a bucket: 0.74 to 0.56% |
| A checkpoint skips pages of outcomes that every participant has logged. It had visited those of 10 s each second, which took 0.3% at the peak | | 0.04% to no sample |
| All, with [the latch](latch-waits.md) | 2.28 to 2.26 ms, for the first two and an earlier latch | 5.57 to 5.58 ms |

## Not built

Gains are **estimates** from profiles of five regions and of the peak on 48 machines.

| Option | Gain | Why not |
| --- | --- | --- |
| Fewer misses of the page cache | None | At the peak, 0.02% of the lookups missed. The full catalog [needs 2 GiB](page-cache.md) |
| One call for a bounded-stale read | None | It already makes one |
| Ingest each flush as a table | Under 1.5% | That is all of the memtable's time, and each table would add a sublevel |
| No tombstone for a row that no flush has stored | Under 0.5% | Only the benchmark's carts live for under a second |
| No foreign key check of a row that the transaction has read | 0.4% | Adding to a cart reads no product first |
| An index of a follower's unapplied writes | 0.2 to 0.5% | It changes the check of S26 |
| `GOAMD64=v3` | Unknown | Fused multiplication would change the results of floating-point expressions |

No source line of the program outside the prefetches and the latch has over 0.5% of the peak's samples.
