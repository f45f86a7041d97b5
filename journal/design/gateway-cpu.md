# The gateway's CPU time

## Problem

Sessions, their socket writes and the requests that they send take over half of a checkout's CPU time ([the budget](cpu-budget.md)). The goal was to halve that.
**It was missed: the changes below save 6 to 12% of the total, which is a tenth to a fifth of that half.**

We expected planning, allocation or per-execution set-up to matter. None does: plans are cached, operators are pooled, and a round trip makes one read and one write.
But a prepared point read takes 9 µs in a loop with its client, and a step of a session takes 34 µs on one node and 47 µs in five regions.
Half of a session's samples fall on 500 instructions, mostly first loads of an object. The other half is spread over 19,000, which suggests instruction fetches.
The machines have no performance counters, so that is a guess. A dependent cache miss costs 150 to 230 ns on them, and a line that is prefetched in a batch 11 to 13 ns.

## Method

A **rotation** switches variants every 25 ms within one run, and averages the sessions' steps below 400 µs. It ignores what a prefetch evicts.
**Side by side**, two clusters run on the same cores at the same rate. Two equal binaries then differed by 0.1%, but the offered counts can differ by 2%.
Both ran once, for 14 to 17 s on 50,000 Zipf products, on reserved cores of a busy machine. The first rotation in five regions had no reserved cores.

## Changes

| Change | Method | Gain |
| --- | --- | --- |
| Prefetch 5 KiB of a session's stack before each step | Rotation | 4% of a step on one node, 3% in five regions |
| Prefetch its state too: about 200 lines, which tagged fields select | Rotation | 5% of a step, in both |
| Those two; a cache of statement names; one schema check per closed timestamp; overlapped misses of row lookups | Side by side, one node at 600 a second | 1.38 to 1.33 ms. Not measured separately |
| Prefetch a statement's operators, found by reflection | Rotation, five regions | 3.4% of a step |
| Prefetch its plan at `Bind` | Rotation, five regions | 1.2% of a step |
| [A block's first queries at followers](follower-reads.md#reads-in-blocks) | Side by side, three nodes at 1,200 a second | 2.15 to 2.11 ms, within the noise. Four round trips instead of six |
| No accounting of waits for a call that is served at once; rows that no longer escape to the heap | Not timed | Their functions had 0.7% and 0.1% of the samples |

All of them together, against the same commit with them reverted. Three alternating runs on an idle machine of
`PRODUCT_COUNT=100000 WARMUP_SECONDS=6 DURATION_SECONDS=14 test/benchmark/fixed-rate.sh ./regionsql five-regions 4000`. The host withheld CPU time in the first round.

| Build | CPU per checkout, ms | Worst checkout p99, ms | Worst product page p99, ms |
| --- | --- | --- | --- |
| Reverted | 3.39, 3.26, 2.99 | Overloaded, 22.2, 17.3 | Overloaded, 4.3, 2.9 |
| 5c68670b | 3.18, 2.88, 2.82 | 22.0, 16.2, 15.9 | 4.3, 2.8, 2.7 |
| 5c68670b, profile-guided | 3.17, 3.04, 2.97 | 30.4, 16.4, 15.1 | 6.3, 3.0, 2.8 |

The other three shops were only profiled. They have the same distribution, with 37 to 43% of the samples in sessions, and no function of their own over 0.7%.

## What failed

- **Profile-guided optimization** gained 3% side by side on one node, lost 4% on three, and gained nothing above. It takes 5 CPU minutes per uncached build.
- Prefetching pooled requests and commit plans gained nothing, and was removed.
- The first working set walked a session's fields by reflection each time, and so took 1% of the CPU with thousands of connections. The tagged fields are now cached by type.
- `prefetchSlots` had never overlapped anything: slicing the page checks its pointer with a load, which waited for the line.

## One node on 16 cores

`test/benchmark/node-scaling.sh ./regionsql 1 16`, one run of 8 s each, in that first round. **The goal of 80% is missed.**

| Build | Checkouts a second on 1 core | On 16 | Efficiency |
| --- | --- | --- | --- |
| Reverted | 709 | 4,788 | 42% |
| 5c68670b | 658 | 5,002 | 48% |

The figure for one core fell. That may be noise, or the cost of prefetches where no thread changes its core. On 16 cores, 31% of the samples spin on a latch.
On 7 cores the exclusive steps of the shop's two regional groups had 12% of the samples, about 250 µs per checkout, and no function in them had over 0.7%.
So two latches cannot serve much more than 5,000 a second. Such a node needs several groups per partition, which placement creates only to use another node.

## Distance to the floor

| Layer | Share of five regions | µs of 2,880 | Floor |
| --- | --- | --- | --- |
| Client sockets | 12% | 350 | 210 |
| Sessions, without their sockets and local replicas | 26% | 750 | 95 |
| Requests at replicas, local and remote | 13% | 370 | 65 |

The first share is from a run at 4,000 a second, and the others from an overloaded one at 2,000 on 9 cores, both before the last three changes. So the times are estimates.
On three nodes a checkout with its queries still makes 6.4 remote calls: 3.2 prepares, 0.9 outcome messages, 0.7 reads that a follower refused, 0.6 each for the
order's key and the cart's locks, and 0.3 holds. Deferring the lock of a key would let a concurrent duplicate pass its `INSERT`, so it was not built.
