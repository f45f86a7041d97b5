# What takes one region past the latency objective

## Problem

A third less CPU time per checkout had raised the [sustained rate](../measurements/sustained-rate.md) of three nodes on 6 cores by only a tenth. The objective was
lost with two cores idle, and [an earlier search](one-region-bottleneck.md) on a loaded machine had found nothing that helped.

## Method

A temporary build recorded a histogram of each kind of wait, and could change its constants while it ran. Separate trials of one build differed
by 30% in CPU time, so variants were **rotated**: each 400 ms all nodes switched to another, in random order, for 80 to 140 s. The driver
meanwhile adjusted the rate so that 3 to 5% of the checkouts took over 25 ms. Each rotation had two identical variants, which show its noise.

Some rotations ran on an otherwise idle 32-core machine (**M32**: 6 server cores, 400,000 products). Others ran on ten 8-core machines at once
(**M8**: 5 server cores, 200,000 products, busy hosts), and give the median of the ten. **Rotations rank designs, and are no sustained rates.**
A variant's p99 rests on about 4 s, so one stall decides it. The p90 is the better guide.

## Where the time went

M32 at 2,800 checkouts a second, before any change. The checkout's median was 14 ms and its p99 31.

| Wait | A second | Mean, ms | p99, ms |
| --- | --- | --- | --- |
| A follower's read or lock request; a checkout makes about eight in series | 8,900 | 1.2 | 4.1 |
| A follower's prepare, with up to 5 ms for its batch | 3,400 | 6.3 | 12 |
| The leader's log sync | 245 | 1.9 | 6.1 |
| A task in the leader's queue | 37,000 | 0.3 | 1.3 |
| A worker of the leader parked on a latch | 930 | 0.4 | 1.8 |
| A read that waits for a prepare | 580 | 0.9 | 5.1 |
| A lock | 0 | | |

The leader's threads ran for 2.3 s a second, and waited for a core for 0.6 s. A slow checkout spent 19 ms in its statements, 8.5 ms in `COMMIT` and 0.1 ms in the
driver's pool. So Zipf rows and the driver were no cause. The causes were many short waits for a processor, and three kinds of burst:

- **The flush of versions.** On the quieter M8 machines, about half of the product pages over 4 ms began in the same 20 ms of every 100. The flush is 6% of the
  CPU time, but ran in a fifth of the time. Nodes that start together also had the same phase.
- **The engine's routine flush**, at least once a minute. Because replication waited for it, it and any compaction took 30 to 50% of a core for a second, instead of 10%.
- **Prefaulting the heap.** When a node first became busy it touched 1 GiB at once, which takes seconds of CPU time in a new virtual machine.

A garbage collection takes 17 to 47 ms, about twice a minute on the leader.

## What each change gained by itself

Changes in percent. The noise of the p90s is about 3 on M8 and 7 to 15 on M32, and that of CPU time 1 to 3.

| Change | Machine | Checkout p90 | Product page p90 | Its p99 | CPU time |
| --- | --- | --- | --- | --- | --- |
| Spread the flush of versions: pauses of 2.5 ms instead of 0.4 | M8 | -12 | -16 | -27 | -2 |
| Give the nodes different phases | M8 | -5 | -9 | -22 | 0 |
| Write a batch of replies at its end, not at the turn's | M8 | -10 | -10 | -6 | +1 |
| Turns of 0.2 ms instead of 0.5 | M32 | -7 | -5 | -11 | +3 |
| Add a worker after a wait of 0.5 ms instead of 0.2 | M32 | +8 | +3 | -4 | -10 |
| Write to clients at the end of the turn | M32, twice | -3, -10 | 0, -10 | 0, -40 | -5, -5 |
| Replies before new statements within a turn | M32 | -14 | -6 | -3 | +2 |
| Open transactions too | M32, twice | -8, -21 | +5, -5 | -5, -29 | 0, -1 |
| Spin on a latch for 0.3 ms instead of 0.015 | M32, three times | -8, -18, 0 | -7, -17, -6 | -7, -28, -35 | -1, 0, 0 |
| `SCHED_BATCH`: a waking thread preempts no worker | M32, three times | -9, -16, -30 | -10, -13, -44 | -14, -33, -85 | 0, -1, +1 |
| A goroutine's `fdatasync` instead of kernel AIO | M32, three times | -9, -16, -15 | -7, -10, -16 | -15, -24, -43 | -1, +4, +2 |
| Batches 15 queue delays apart instead of 50 (now 16) | M32 | -11 | -3 | -6 | +1 |
| The default timer slack instead of 0.25 ms, which also removes a second `exec` at the start | A loaded machine, four pairs | -18 | -14 | -20 | -2 |
| Huge pages for the whole heap, sessions and stacks included (a) | A loaded machine | | | | -5 |

(a) Clusters side by side on the same cores, one with its memory collapsed into huge pages. The node now asks for them before it allocates anything,
and prefaults only 8 to 64 MiB ahead of the heap.

AIO's kernel thread is bound to the core that submitted the sync, where we suppose it waited behind the worker. Its CPU time was not counted as the node's.
In five regions on 9 loaded cores, AIO had the lower latency (checkout p90 -6 and -12%) and 14% less counted CPU time. So a node uses AIO unless other tasks are queued.
That choice used 7% less CPU time there than a goroutine alone, with no lower latency, and was not rotated on M32.

The engine's bursts were measured by profiles of 70 s on a loaded machine, not by latency. Its busiest half second took 37% of a core. With the routine flush in the
background that was 24%. With pauses in proportion to each slice it was 21%, and the half seconds at 17% or more fell from 7 to 3.

## What did not help

| Attempt | Result |
| --- | --- |
| Batches at most 1 ms apart, which is shorter than a sync and so self-clocked | M8: checkout p90 +11%, page p90 +23%, CPU +7% |
| No sync at all, as an upper bound for any better log | M8: checkout p90 -22%. M32: -20% |
| Flush every 10 ms; also as a task of the loop | M8: page p99 -15%, but CPU +6% and +3% |
| The two regional groups led by two nodes | M32: 2,170 a second against 2,230, and page p99 5.5 against 4.4 ms. Both leaders' batches need syncs on all nodes |
| Also 2 cores for each node; or 3 for the leader and 3 for both followers | 5% less CPU time, and no lower latency |
| At most 2 or 3 workers | Checkout p90 +29% with 2; no change with 3 |
| Poll for 0.2 ms before sleeping, or keep the second worker for 0.3 ms | Medians -11 to -20%, but CPU +6 to +11%, which the limit cannot spare |
| Kernel time slices of 0.1 to 4 ms; the first worker never the one that leaves; one connection per peer | Within the noise |
| Profile-guided optimization; huge pages for the program's code | No less CPU time, side by side |
| Prefetch a task's stack and session (7 KB) before its step, or one step ahead | CPU -2 to 0%, within the noise |
| Replace the [write interval](write-pacing.md) by turns that grow with the backlog's wait | At saturation the nodes wrote to each other 64,000 to 69,000 times in 5 s, against 35,000 with the interval and 98,000 with neither. The interval stays |
| A driver with 4 or 12 cores, or fewer collections | Within the noise |

Two of our own measurements were wasted. One compared variants in a cluster's first 20 s, and one at a fixed rate that saturated a slower machine.

## A new cluster's first seconds

For 10 to 20 s after `workload init shop`, a checkout took 2.7 to 4 ms of CPU time instead of 1.7. In a profile of those seconds, rewriting the load's
chunks took 11% and reading through them 7%, and the page cache was cold. That is the load's deferred work, and it remains.

## The remaining distance

On M32 the adjusted rate was about 1,840 a second for 0.2.0 (14 s), 2,230 with the flush spread (83 s), and 2,850 to 2,910 with most of the other changes (81 s each).
Those runs had 3 to 4% of slow checkouts, mixed variants and different hosts, so they only show the direction.

The [roofline](one-region-bottleneck.md#budget) is the client sockets alone, about 0.215 ms or 28,000 checkouts a second. At 2,850, two factors separate the rate from it:

- **1.2 is utilization**: the nodes now use 4.9 of 6 cores at the limit. Scheduling has little more to give.
- **8 is work**: 1.75 ms per checkout and its 12 queries. No function of the program has over 1.5% of the profile. Twice the rate of 0.2.0 needs about 1.3 ms,
  so fewer requests between nodes, of which a follower makes over 15 per checkout, or fewer cache misses per statement.
