# Batches on a busy node

## Problem

Batches were 16 queue delays apart. Turns are short, so that stayed well below 5 ms until a node was saturated. Each batch costs three
syncs and four messages, and a close tick forces another one. A prototype had also suggested aligning the batches of all leaders, and
that the [write interval](write-pacing.md) starts too early.

## Options

[Rotations](tail-latency.md#method) of 500 ms at 33c7533d, before reads at followers, on an otherwise idle 32-core machine with 50,000 products. Each
variant had 7 to 10 s of one run. A cell has the CPU ms per checkout, and the percentage of product pages over 5 ms in all regions.
The variants from the third on include the second.

| Variant | Nine nodes with zones, 1,500/s | Five regions, 3,200/s | Five regions with zones, 2,400/s |
| --- | --- | --- | --- |
| Before | 4.60, 2.9 | 3.88, 5.8 | 4.72, 1.3 |
| A write interval only while a loop is 80% utilized (chosen) | 4.56, 2.5 | 3.87, 6.1 | 4.74, 1.0 |
| Batches 5 ms apart | 4.32, 1.5 | | |
| On the node's own ticks of 5 ms, which close timestamps (chosen) | | 3.73, 1.6 | 4.39, 0.5 |
| On the HLC's multiples of 5 ms | 4.31, 1.6 | 3.75, 2.2 | 4.55, 0.5 |
| On its multiples of 2.5 ms | 4.47, 1.8 | | |
| On its multiples of 1.25, 2.5 or 5 ms, by 64 queue delays | 4.44, 2.0 | | |
| Kernel time slices of 0.3 ms | 4.60, 1.7 | 3.87, 5.5 | 4.76, 0.9 |

We had expected the gain to come from alignment among leaders. It came from the longer interval, so the HLC is not used.
The condition on the write interval is within the noise here. It is kept so that a jittery network does not pace an idle node.

## When the ticks apply

Writers that wait for their own commits lose throughput to any interval. So the ticks apply only once a loop has been 40% utilized in each
50 ms of the last second. If the ticks then leave the loop idle, they end for a second. The rotations had them always on, and the 40% was not tuned.

`test/benchmark/insert-rate.sh ./regionsql three-nodes 4 16 64 256` on 4 server cores of a shared machine, one run of 4 s each:

| Inserts a second | 4 clients | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Before | 4,189 | 12,916 | 23,469 | 34,354 |
| After | 3,964 | 12,677 | 22,680 | 28,116 |

## Writers that wait for their commits

Utilization alone did not protect them, as the last column shows. Two rules now do, and the threshold has [fallen to 20%](replication-cost.md).

- Waiting for a tick is useful only while commands arrive. After four batches with none in their last millisecond, the ticks end for a second. Closed-loop writers so lose 20 ms of each second.
- The 96th command starts a batch at once. In single runs on a loaded machine, 48 was no better.

The same command with 3 s per count, on 6 server cores of an otherwise idle machine. Figures are the medians of three alternating runs, with their ranges. The later commit also has other changes, such as direct log writes.

| Inserts a second | 4 clients | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| ee1abb80, before the ticks | 3,421 (2,982 to 3,918) | 9,774 (9,605 to 10,495) | 20,095 (19,397 to 22,893) | 40,706 (32,394 to 40,721) |
| 8669a5f7, with both rules | 3,668 (3,562 to 3,702) | 10,739 (10,376 to 11,549) | 25,240 (20,679 to 25,376) | 43,795 (42,689 to 45,173) |

## Earlier batches for checkouts

With zones a checkout waits 3.6 ms for the last of its groups' ticks. We expected that skipping that wait, for blocks or only for transactions that are already old, would buy a higher rate. **It did not, and nothing was kept.**
Cells have the CPU ms per checkout, and its median and p99 at the gateway, in each rotation. The first table ran on a shared machine. The others ran on an otherwise idle one, and include
[bounded counters](bounded-counters.md). The last omits one overloaded run of each setup.

| Nine nodes with zones, 1,400/s | One run |
| --- | --- |
| Ticks | 4.15, 12.8, 27.6 |
| A block's prepare starts a batch 2.5 ms after the last; 1.2 ms | 4.32, 11.4, 23.4; 4.37, 10.7, 22.1 |

| A prepare waits only 16 queue delays | Nine nodes with zones, 1,900/s | Five regions with zones, 3,900/s | Five regions, 4,800/s |
| --- | --- | --- | --- |
| Never | 3.39, 13.4, 22.9; 3.34, 13.1, 21.6 | 3.47, 12.7, 26.9; 3.39, 13.1, 26.1 | 2.78, 9.1, 17.8; 2.71, 8.5, 15.8 |
| If its transaction is 5 ms old | 3.70, 11.4, 20.4; 3.46, 10.9, 19.4 | 3.52, 11.8, 28.1; 3.48, 12.3, 25.7 | 2.80, 8.0, 16.0; 2.75, 7.7, 15.6 |
| If it is 8 ms old | 3.55, 12.5, 20.4; 3.32, 12.2, 19.7 | 3.53, 12.7, 25.1; 3.46, 12.6, 27.9 | 2.79, 8.6, 18.9; 2.75, 8.2, 17.1 |
| The same with 4 queue delays, and ticks of 10 ms | 3.45, 14.0, 22.6; 3.31, 14.0, 21.8 | 3.48, 12.8, 24.9; 3.45, 12.9, 27.1 | 2.76, 9.5, 18.2; 2.70, 9.2, 18.5 |

| The rule of 8 ms, for local prepares only | Nine nodes with zones, 2,100/s | Five regions with zones, 3,900/s |
| --- | --- | --- |
| Without | 3.26, 13.7, 21.8; 3.30, 14.7, 25.6 | 3.21, 11.8, 20.4; 3.37, 14.4, 34.7 |
| With | 3.37, 13.0, 21.8; 3.33, 14.2, 36.6 | 3.30, 11.1, 19.0; 3.43, 13.9, 33.2 |

The median falls by about 0.6 ms, for 1 to 3% more CPU time. Near the highest rate the tail is queueing for processors, which more batches lengthen, and product pages miss their objective together with the checkouts.
Conversely, ticks of 10 ms saved under 2% against the same rule with ticks of 5 ms. So batches and their syncs are no longer a large cost on a busy node.
