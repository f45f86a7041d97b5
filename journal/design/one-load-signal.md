# One measure of load

## Problem

Five controllers could delay a request: admission, the pacer of forwarded statements, request coalescing, the write interval and the
proposal pacer. The last guessed from overlapping commits whether writers were independent. A wake-up that raced with its own batch
counted as a second writer, so a single writer was sometimes paced.

## Decision

| Was | Is |
| --- | --- |
| Request coalescing | Removed. With one write per [turn](event-loop.md) it changed nothing: 2.56 ms of CPU per checkout with it, 2.53 without |
| The pacer of forwarded statements | Part of the loop's task pool, without a probe of its own |
| The proposal pacer, with four constants | 50 times the queue delay, at most 5 ms |
| The write interval | Kept. Its heartbeat delay is the upper range of the same queue delay. We could not test on separate machines whether the loop's would do |
| Admission | Kept. Its probe is one pass through the same queues |

So there is one quantity, but still three ways to measure it.

The loop's queue delay is the mean wait of a message that arrives at a random time. The mean wait of the tasks would not do:
each batch wakes its writers together, so batching would sustain itself on an idle node.

Batches of 5 ms instead of 2 took 4.27 against 4.57 ms of CPU in five regions, in one trial each. Single-row inserts a second through
`pgbench` on three nodes, in runs of 2 s on a shared machine:

| | 1 client | 4 | 16 | 64 |
| --- | --- | --- | --- | --- |
| Before, two runs | 745, 802 | 2,045, 2,106 | 6,393, 6,148 | 16,860, 14,158 |
| With the loop and the queue delay, two runs | 1,198, 88 | 3,422, 142 | 8,694, 373 | 18,085, 1,390 |
| Before, while syncs took 2 ms | 202 | 656 | 1,791 | 5,450 |
| After, while syncs took 2 ms, three runs | 177 to 231 | 598 to 630 | 1,436 to 1,917 | 4,238 to 5,480 |

Other work probably saturated the disk during the very slow run; we measured the syncs only from then on.

## Overload

A burst waited 500 ms for admission, which is the limit on a refusal's whole latency. It now waits 400 ms, and 50 ms once the
backlog has lasted that long. `workload scenario overload --rate 1300 --duration 10s` on three nodes and 4 cores, in one run before
that change, committed 1,610 a second and refused the rest within 170 ms at p99. The rate of 1,300 was assumed, not searched.

## Batching without an event loop

With no interval on an idle node, writers that became ready together could miss one another's batch when they ran as goroutines, and
then stayed in alternating syncs. `TestGroupsShareLogSyncs` failed in 6 of 96 runs under `-race`. The first guess, syncs left over from
the test's elections, was wrong. The proposer and the log writer now yield once after a wake-up outside an event loop. One of 168 runs
still exceeds the limit by one sync, since a yield does not wait for goroutines on other processors.
They now also sleep for a nanosecond, which in virtual time does wait for those. All of 600 runs passed. In real time it remains a yield.

Batches are now 16 queue delays apart, and an attempt to replace the write interval failed ([tail-latency.md](tail-latency.md)).
