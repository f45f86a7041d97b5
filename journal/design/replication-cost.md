# The nodes' share of a checkout

## Problem

Five regions missed the objective at about 3,000 checkouts a second with cores to spare, first in the local checkouts of us-east. At 1,000 a second the fifteen nodes made
6,800 syncs, 2,600 steps on goroutines and 8,200 replication writes between regions each second, none of which grows much with the rate.

A scheduler trace on a shared machine (9 cores, 1,400 a second) had 85,000 context switches a second, 24,000 of them for the kernel's workers. A buffered sync passes through
several threads, and on busy cores each of them queues for a processor. That, and not the disk, was the checkout's tail.

## Method

[Rotations](tail-latency.md#method) of 500 ms on an otherwise idle 32-core machine, with 100,000 Zipf products. Each variant had 5 to 6 s of one run, so **none is a sustained rate**,
and a backlog can spill into the next variant. "Busy" is the time for which the server cores were not idle, per checkout. It includes the kernel's threads, and has a standard error of about 0.03 ms.
"Slow" is the worst region's share beyond the objective, whose limit is 1%.

## What each change gained by itself

Five regions on 15 cores, at 3,600 a second:

| Variant | Busy, ms | Product page p99, ms | Slow | Checkout p50, ms | p99 | Slow |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3.69 | 6.4 | 3.2% | 14.2 | 41.2 | 13.1% |
| Always `fdatasync` on the kernel's thread (not chosen) | 3.63 | 4.5 | 1.2% | 12.2 | 26.8 | 3.9% |
| **Direct writes:** a frame is one asynchronous `O_DIRECT` and `O_DSYNC` write | 3.52 | 3.2 | 0.2% | 10.1 | 19.3 | 0.6% |
| **Postponed syncs:** a leader syncs every 50 ms while a quorum holds leases | 3.63 | 5.2 | 1.9% | 12.9 | 32.1 | 6.5% |
| **Shipments** follow their batch's commit, 10 ms apart instead of 5 | 3.65 | 5.6 | 2.8% | 13.4 | 40.1 | 11.9% |
| **Batches on ticks** at any utilization | 3.66 | 6.5 | 2.3% | 13.6 | 33.7 | 7.5% |

- With the first three, 0.3% of the checkouts were slow at 4,000 a second, and 2.3% at 4,600. The kernel's workers then ran 60 times a second on the server cores.
- With zones, direct writes took the checkout's median from 20.0 to 17.8 ms on nine nodes, and from 23.5 to 20.2 on three overloaded ones.
- A shipment used to leave with the proposal of a batch, and so carried the previous batch's closed timestamp. By calculation the mean lag was 7.5 ms, and is now 5 plus one commit.
- A postponed entry is on two disks when it commits, as before. The leader syncs at its next batch if the entry has not committed, since only then can it see a late holder.
- Ticks apply from a utilization of 20%, which was not rotated itself. With zones, ticks at any utilization saved 0.04 ms.

**Flushes** cover up to a second. A rotation cannot time that, so four clusters of three nodes shared nine cores of a loaded machine, at 500 a second each:

| Period | 100 ms | 500 ms | 1.5 s | 500 ms, with memtables of 4 MiB |
| --- | --- | --- | --- | --- |
| The flush's share of the samples | 5.3% | 3.7% | 2.5% | 2.9% |
| That of Pebble's flushes and compactions | 1.0% | 0.6% | 0.6% | 2.0% |

The cost is up to a third more versions in memory, and a checkpoint up to a second later.

## What did not help

Each follows the first three changes. Figures are the slow checkouts in five regions at 4,000 a second, against 0.3%, unless the row says otherwise.

| Attempt | Result |
| --- | --- |
| `sched_yield` between turns, after 0.2 ms | 2.9% |
| Poll for 0.2 ms, or 2 ms, before sleeping | 3.6% and 37%. With zones in one region the medians fell by about 1 ms, for up to 12% more CPU time |
| Turns at least 0.4 ms apart | 6.3%, and no less CPU time |
| A further worker only after 2 ms | 4.4%, for 1.5% less CPU time |
| `SCHED_NORMAL`; kernel time slices of 0.3 ms | 0.6%; 1.7% |
| Without S27 | Nine nodes with zones: 7.3% slow product pages instead of 1.4, and checkouts no faster. Five regions with zones: 0.7% slow checkouts instead of 2.8 |
| S27 only for rows that a query met within 10 ms | Nine nodes: 3.1% slow product pages |
| Batches 2.5 ms apart | With zones, medians 0.8 to 1.1 ms lower for 2% more CPU time. Slow checkouts: 10.0% instead of 7.7 on nine nodes, and 1.9 instead of 2.8 in five regions |
| The same ticks on all nodes, by the host's clock | With zones: 13.1% instead of 9.3 on nine nodes, and 0.5 instead of 2.2 in five regions |

**Wrong guesses.** [Direct I/O had tied](write-ahead-log.md) with the page cache in a loop on one thread, which has no queue for a processor. Flushes and collections were the first suspects for the tail.
Tails on reserved cores of a loaded machine also misled: there 78% of the waits over 1.5 ms began while another of those cores was idle.

## The remaining distance

One run of 150 s at 4,800 a second on 400,000 products took 2.84 ms per checkout, and **missed the objective**. The cores' use grew from 13.3 to 13.8 of 15 as compactions began.
Its last seconds divide as follows. The floors are the [estimates for one region](cpu-budget.md#the-budget), whose classification of samples differs somewhat.

| Layer | µs per checkout | Floor |
| --- | --- | --- |
| Sessions, with their local reads | 1,140 | 160, with the next row |
| Serving other nodes' requests | 220 | |
| Socket writes to clients (260) and peers (140), the shaper (45), and all socket reads (110) | 555 | 350 |
| Flush (160), compactions (80) and apply (170) | 410 | 165 |
| Event loop with its prefetches (130), polls and timers (90), Go scheduler and monitor (75) | 295 | In the sockets |
| Raft, shipping and witnesses (75), log writes (50) | 125 | 90 |
| Other | 95 | 0 |

Five regions now miss only once about 90% of their cores are busy. Half of all runs of a thread begin on another core than its last, which separate machines would not pay.
Nine nodes with zones take 4.0 ms at 2,000 a second, and 8% of their checkouts are slow. At 1,500 a second they make about 40 writes between nodes per checkout, nearly one per frame, and 11 of the calls are reads.
