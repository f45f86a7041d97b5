# Replacing a leader that is slow, not dead

## Problem

With 60 ms of delay or 10% loss on one machine, its leaders kept their leases. The region's median checkout went from 55 to 716 ms, for
as long as the fault lasted. A leader whose store could not sync was not replaced either.

## Options

| Option | Outcome |
| --- | --- |
| A limit on commit latency | Slow disks, distant zones and overload all exceed it on every node, so leaders would rotate. Not built. |
| Followers elect another | Costs a lease and the clock wait. A slow leader can still transfer, which costs neither. Not built. |
| **A node compares its round trips to two neighbours with theirs** | Chosen. It needs no absolute limit, and covers all of the node's groups at once. |

Loss shows only in the tail, so the statistic is the fifth highest of 128 round trips. Ten probes a second would need 13 s for that, so a
delayed probe raises the rate to 100. Probes never overlap, so a pause counts once.

## What failed

- Each link raised its own rate. 10% loss was then sometimes undetected after 4.5 s. Either link now raises both; 300 of 300 runs pass.
- Under 2% loss on every link, some node looked slow every few seconds, because the statistic is either 1 or 15 ms. A node now reports
  its second highest round trip, and must be slower than both neighbours.
- That made 10% loss harder to see, unnoticed at first: with the third highest of 64 round trips at 50 probes a second,
  `TestOnlyTheNodeWithASlowNetworkIsSlow` failed in 21 of 300 runs. Such a window holds too few losses 4% of the time on each link, which
  restarts the required second. With twice the window, outliers and rate, 1 of 300 runs fails. Detection is statistical, so it can still be late.
- In `TestGlobalLogSurvivesStarvedVoters`, the global leader's own queue of 14 ms made it hand over, and then its successor did the same.
  Each transfer stalls global commits for about 1 s: price changes took up to 4.6 s instead of 0.85. The global leadership now moves only from
  50 ms, only inside its region, and never to another degraded node.
- A limit of 2 s on a disk write replaced a leader that was committing well on its followers' disks. It is 3 s.

Pebble's `WithDiskHealthChecks` looks every 2 s and does not report the end of a stall, so the store has its own wrapper.

## Loss from TCP's counters

On separate machines that detector needed 11.4 s for 10% loss. A retransmission there costs about as much as a busy neighbour's pause, so the tail
could not tell them apart. For the same reason healthy nodes called themselves slow four times in a minute on 60 busy nodes, and the fast probes took 4% of the CPU.

Loss is now read from `TCP_INFO`, over all connections with a neighbour and in both directions. Latency is the median of nine round trips, and
probes are fast only after a loss. The loss cases of `TestOnlyTheNodeWithASlowNetworkIsSlow` passed 600 runs. Other systems than Linux detect no loss.

15 nodes on separate machines of 2 cores, 1,000 checkouts a second. No operation failed and no answer was wrong.

| Fault | Result |
| --- | --- |
| A leader loses 10% of what it sends, in three regions | Handed over after 1.8, 2.1 and 1.8 s |
| A leader sends with 60 ms of delay | 1.7 s |
| us-east and us-west, or eu-west and ap-northeast, lose their link | The slowest cross-region checkout took 2.8 and 2.2 s |

## Limits

A node above 70% of its processors was at first never slow for its latency, since its load would follow the leaderships. So a busy leader with 100 ms of delay stayed.
It is now slow if the fastest of its last nine round trips, on both links, is 25 ms above three times its neighbours' median. Waits for a processor vary from
probe to probe, and admission control starts at 5 ms. A leader whose every round trip takes 25 ms misses the objective whatever the cause. Two options were not built:
the kernel's round-trip estimate, which the simulator's delay does not reach, and the lateness of a timer, which Go's scheduler favours over other work.

A stalled store is noticed only at its next flush; until then it delays nothing.

## A node that returns under overload

The leader of us-east, with 400,000 products at 1.15 times its saturation rate, was killed for 8 s. We guessed that its empty cache should first fill while it follows, and let a busy
leader keep its groups for 30 s after the return of a voter. One run each, on a noisy machine; checkouts a second, for each 3 s from the restart:

| Build | Goodput |
| --- | --- |
| Unchanged | 670, 855, 1,078, 933, **318**, 824, 1,160, 1,336, 1,297, 1,287, 1,119, 1,243, 1,268 |
| With the delay | 832, 882, 1,088, 1,225, 1,351, 1,109, 1,227, 1,323, 1,053, **655, 545, 492**, 954 |

The drop moved to about the end of the delay, and was no smaller. So following does not prepare a node for leading, and the delay was not kept. A fix would have to read the leader's hot rows ahead.

## Scenarios

`workload scenario NAME --products 50000`, each run on its own 8-core virtual machine with 15 nodes and the driver. At `--rate 800`
(400 checkouts a second) several machines were short of CPU, and regions without a fault missed the objective too.

| Scenario | `--rate 800` | `--rate 400` |
| --- | --- | --- |
| `slow-leader-delay` | Met in 1 of 3 | 3 of 3 |
| `slow-leader-loss` | 1 of 3 | 2 of 3; in the third, 44 of 461 checkouts took over 25 ms |
| `slow-leader-connection` | 1 of 3 | 3 of 3 |
| `slow-leader-store --duration 110s` | 2 of 3; in the third all regions were slow | Not run |
| `cut-link` | 3 of 3: slowest operation 2.3 to 2.8 s | Not run |
| `cut-link-one-way` | 3 of 3: 1.8 to 2.2 s | Not run |
| `kill-three-nodes` | 3 of 3: 2.4 to 2.6 s | Not run |

The simulator's loss delays a probe by only 10 to 20 ms. We attribute the miss to scheduling delays of the neighbours that hid it, but
did not confirm that. None of these was repeated across separate machines.

With the loss counters, `--rate 800 --duration 20s` again met each of the three network scenarios in 1 of 3 runs, all on the one machine whose driver
had a start delay of 1 ms at p99 instead of 3 to 8. Nine runs in a row on 8 cores of a busy machine (3 to 12 ms) met one. They shared a cluster,
which may also have met a limit: a slow leader hands over to no voter that is still held down after an earlier fault.

## With cores for the driver

`--products 20000 --rate 1000`, with a new cluster for each run, on a shared 32-core machine. [The manual](../measurements/figures-before-0.3.0.md#faults) has the
runs with little other work on their cores. A leader under delay or loss handed over in both runs whose logs we read.
`slow-leader-delay` missed twice. Once the regions without a fault had a product page p99 of 5.0 to 5.2 ms too. Once 7 of 627 checkouts were late, for a cause that we did not find.

While other work shared the cores, with a start delay of 2 to 940 ms at p99, `slow-leader-delay`, `slow-leader-loss` (at `--rate 800`) and `kill-regional-leader` each
missed their one run, `isolate-primary` both, and `isolate-region` three of four.
