# Where the time goes at the peak

## The question

One machine of 32 cores holds a sixth of the peak, on nodes that share their cores and their disk. So it cannot answer these:

1. At 25,000 checkouts and 300,000 other queries a second, with the full catalog, TLS and `export = all`, how much of the machines' time is computing, sending, disk and waiting?
2. Which messages grow with the number of nodes rather than with the rate?
3. Which machines are the slowest, and why do operations fail there?

45 machines of 8 vCPUs [refused work at 20,000 a second](peak.md#the-first-cluster), and 60 failed 3.2% of the peak. The smallest layout that can hold it is therefore
about 48: 15, 9, 12, 6 and 6 by region. It runs once before the changes for speed, and once after them.

## Method

Each virtual machine has 8 AMD EPYC vCPUs. It runs a node with `--cache-size 3GiB` and `GOMAXPROCS=5`, and a driver that connects to that node over loopback, so no load balancer moves clients off a slow machine.
Regions have the default round trips and 0.1% loss each way. Traffic between machines passes [a tunnel](separate-machines.md#the-machines). chrony keeps the clocks within 1 ms.
The three machines that lost the most CPU time under a busy loop were replaced first. Every figure is a single run, and every driver checks every answer.

```sh
regionsql workload init shop --cluster cluster.json --products 4000000 --orders 10000000
# Each run also has --cluster, --json, --region, --shard-count, --shard-index and --start-at.
regionsql workload run shop --rate 12500 --warmup 60s --duration 60s     # placement spreads the rows
regionsql workload run shop --rate 25000 --warmup 30s --duration 600s
regionsql workload run shop --rate 2500 --warmup 10s --duration 40s
```

CPU time is from `/proc` every 5 s, and its division from a profile of 20 s of every node. The network's round trip is the time in which a neighbour's kernel refuses a connection.
A temporary patch counted the messages. An open-loop job has no phases that finish, so the tail is given over machines: the median one, the one at 90%, and the last.

## Before

d269a599 has the fixes after 0.4.0, which [cost no CPU time](cost-of-fixes-after-0.4.0.md), and [the corrected driver](../bugs/driver-withholds-offered-load.md). No driver saw a wrong answer; `check shop` did not run.
The processors were of family 25. The counting patch marked peers as used, which added some heartbeats to this run only.

| | Measured | The limit | How the limit is counted |
| --- | --- | --- | --- |
| Checkouts a second, with those sold out | 23,108 | 25,000 | The offered rate |
| Failed operations | **5.5%** of 191 million | 0 | |
| Server cores | **103**, or 4.5 ms per checkout | 19 | [The floor](../design/cpu-budget.md#the-budget) of 0.77 ms, which omits TLS and other regions |
| Local checkout, median | 144 ms | 21 | Five round trips of the measured 4.2 ms |
| Product page, median | 18 ms | 4.2 | One round trip |

| Ms at the peak | Median: median machine | Machine at 90% | Last | p99 | Failed |
| --- | --- | --- | --- | --- | --- |
| The network's round trip in a region | 4.2 | 6.0 | 18 | 47 | |
| Local checkout | 144 | 208 | Infinite | Infinite | 7.6% |
| Cross-region checkout | 779 | 855 | Infinite | Infinite | 7.6% |
| Add to cart | 33 | 42 | 364 | Infinite | 2.6% |
| Product page | 18 | 37 | Infinite | Infinite | 7.0% |
| Category page, which needs no other node | 2.5 | 5.5 | Infinite | Infinite | 7.0% |

| Of 384 vCPUs | The peak | A tenth of it | Idle |
| --- | --- | --- | --- |
| Nodes: computing | 76 | 21 | 4.6 |
| Nodes: sending and receiving, with TLS | 21 | 8.1 | 1.2 |
| Nodes: writing logs | 2.9 | 3.0 | 0.6 |
| Nodes: spinning on a latch | 3.1 | 0.1 | 0 |
| Drivers | 33 | 12 | |
| The tunnels and the kernel's threads | 33 | 41 | 15 |
| Waiting for a disk | 1.3 | 1.8 | 0.2 |
| Stolen by the hosts | 56 | 70 | 18 |
| Idle | 156 | 223 | 352 |
| Threads of nodes that were waiting for a vCPU | 38 | 6.2 | 0.3 |

The rows overlap a little, since a process is also charged for some stolen time. Computing at the peak is the transaction layer and router (14% of the nodes' time), SQL (14), the event loop and scheduler (11),
replica reads (8), locks and prepares (7), applying (6), flushing (5), compactions (3), and memory management (3).

| Thousands a second | The peak | A tenth of it | Idle |
| --- | --- | --- | --- |
| Socket writes within a region; between regions | 244; 43 | 163; 38 | 14; 13 |
| Calls within a region: reads; prepares; holds | 331; 129; 37 | 33; 14; 3.7 | |
| Notices of outcomes; of pins and watermarks | 51; 11 | 5.9; 14 | 0; 3.7 |
| Raft appends; grants of follower leases | 17; 13 | 25; 23 | |
| Shipments to witnesses; to read replicas | 8.7; 4.7 | 13; 8.9 | 2.0; 1.0 |
| Disk writes | 54 | 83 | 7.2 |

**The machines mostly waited, and refused work while they did.** Nine tenths of the failures were `53000`, with 40% of the vCPUs idle. Machines without stolen time refused 1 to 4%, because admission waits for the busiest peer.

**The last machines were slower, not busier.** Nodes used 2.2 cores at the median, 2.5 at 90% and 2.9 at most. The five with the most failures lost 1.8 to 4.0 vCPUs to their hosts, against a median of 1.0, and the last one failed 55% of its operations.
Placement took that for load. It moved ranges 14 times, and leaders and replicas throughout the run, which ended with 50 groups.

**The fixed part is replication's rhythm.** At a tenth of the rate there were more appends, grants, shipments and disk writes than at the peak, since each group works at its shortest interval.
**The part for each checkout is calls within its region:** 22 of them, because a gateway has a replica of few of its region's groups.

## After

e0700979 ran on new machines of the same size, of which one was replaced. **Their processors were of family 26, and the round trip was shorter**, so the tables above do not isolate the changes.
0.4.0 (5dae3ed3) therefore ran afterwards on these machines, with the same driver, load and warm-up, but for 240 s.
No driver saw a wrong answer. After e0700979, `check shop` found all 17,143,067 acknowledged orders, none of the 159,038 rejected ones, and stock that added up.

| At the peak, on the same machines | 0.4.0, 240 s | e0700979, 600 s | The limit |
| --- | --- | --- | --- |
| Checkouts a second, with those sold out | 24,026 | 24,927 | 25,000 |
| Failed operations | 1.6% | **0.20%** of 195 million | 0 |
| Failed product pages in the first 240 s | 2.1% | 0.33% | 0 |
| Server cores | 82.5 | **80.3** | 19 |
| CPU per committed checkout, ms | 3.47 | 3.25 | 0.77 |
| Local checkout, median; p99, at the median machine | 73; 297 | 53; 383 | 12 |
| Product page, likewise | 7.1; 185 | 6.7; 203 | 2.4 |
| Stolen vCPUs; the network's round trip, median and p99 | 41; 2.5 and 46 | 41; 2.4 and 27 | |
| At half of the peak: cores; failed operations | 50.2; 0.24% | 48.6; 0.03% | |

So **most of the fall from 103 to 80 cores is the hardware**, and about 6% per checkout is the changes. Failures fell to an eighth, in single runs on hosts whose noise varies.
Work now waits where it was refused, so the median machine's p99 is no better. The other tables are of e0700979.

| Ms at the peak | Median: median machine | Machine at 90% | Last | p99: median machine | Machine at 90% | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| The network's round trip in a region | 2.4 | 3.1 | 8.3 | 27 | | |
| Local checkout | 53 | 77 | 194 | 383 | 777 | 0.31% |
| Cross-region checkout | 628 | 678 | 747 | 973 | 1,408 | 0.31% |
| Add to cart | 20 | 25 | 46 | 112 | 336 | 0.10% |
| Product page | 6.7 | 12 | 39 | 203 | 550 | 0.25% |
| Category page | 1.0 | 1.9 | 9.1 | 25 | 469 | 0.24% |

| Of 384 vCPUs | The peak | A tenth of it | Idle |
| --- | --- | --- | --- |
| Nodes | 80 | 24 | 3.5 |
| Of that: computing; sending and receiving; writing logs; spinning | 61; 17; 2.1; 0.7 | | |
| Drivers | 31 | 12 | |
| The tunnels and the kernel's threads | 37 | 35 | 9.1 |
| Waiting for a disk | 0.8 | 1.2 | 0.1 |
| Stolen by the hosts | 41 | 48 | 11 |
| Idle | 192 | 262 | 365 |
| Threads of nodes that were waiting for a vCPU | 22 | 2.5 | 0.2 |

| Thousands a second | The peak | A tenth of it | Idle |
| --- | --- | --- | --- |
| Socket writes within a region; between regions | 279; 37 | 124; 24 | 7.5; 6.0 |
| Calls within a region: reads; prepares; holds | 279; 135; 0.5 | 27; 14; under 0.1 | |
| Notices of outcomes; of pins and watermarks | 45; 2.9 | 4.8; 3.0 | 0; 1.0 |
| Raft appends; grants of follower leases | 14; 11 | 23; 21 | |
| Disk writes | 38 | 62 | 3.0 |

**The last machines now fail alone.** 26 of 48 drivers had no failure, and two had 71% of all. Nearly all were `53000`. Those two machines lost 2.5 and 1.3 vCPUs on average, but one that lost 3.4 failed only 0.2%.
Stolen time comes in bursts, and a burst probably decides; we did not correlate them. Placement moved ranges once, and the run ended with 33 groups.

**A hard case: starvation moves around.** Leaders left a starved node 45 times in 13 minutes. The cost of those transfers was not separated.

### What stands in the way

| Missed | Cause | Measurement |
| --- | --- | --- |
| No failed operation | A starved node refuses its own clients, and each driver stays on one node. A load balancer would move them; that was not tried | The distribution of failures above |
| 60 cores | A line through both rates gives 18 cores and 2.5 ms per checkout. Even without the fixed part that is 63 cores. Each checkout still makes 17 calls in its region, and 11 socket writes | The profile is flat: transactions and router 14%, client sockets 14, SQL 13, loop 10, replica reads 9, locks 7, peer sockets 7, applying 7, flushing 5 |
| The latency objective | The network's own p99 is 27 ms, over five times the objective of a read | The first row of the latencies |
| [6,250 a second on 15 cores](rates-against-0.4.0.md) | The objective is lost when about 13 of 15 cores are busy, since [workers then wait for a core](../design/node-tail-and-heap.md). That rate needs 2.1 ms per checkout | 2.6 ms at saturation |

Fewer and larger nodes would make more of those calls local, but [the group's latch still limits a large node](../design/latch-waits.md). No smaller layout was tried, and relays for the WAN were not built.

## 300 nodes

The question: what do 300 nodes with 20,000 ranges each cost when idle, and at 1,000 checkouts a second (goals 15 and 28 cores)? 0.4.0 needs about 30 and 55, more than one machine has.
50 machines of 4 vCPUs with six nodes each are the fewest that have the memory. Both builds run on the same machines, one after the other.

The nodes had `--insecure --export all --cache-size 256MiB`, `GOMAXPROCS=2` and 400,000 products. 0.4.0 loaded them, and `split_range` gave each stock row its own range: 2 million, or 20,000 for the mean voter.
All nodes were then killed, restarted with 38363e1d and finalized, which took 3 s. So the new build kept the old placement, and [its fewer groups](../design/placement.md) are not in these figures.
It began its idle run about 80 s after that. Single runs of 30 and 45 s; no operation failed, and no answer was wrong.

| | Idle: 0.4.0 | 38363e1d | 1,000 a second: 0.4.0 | 38363e1d |
| --- | --- | --- | --- | --- |
| Server cores (goals 15 and 28) | 26.0 | **21.7** | 54.9 | **47.1** |
| Stolen, of 200 vCPUs | 18 | 18 | 15 | 19 |
| Groups | 203 | 218 | 217 | 218 |
| Socket writes between regions, thousands a second | 61 | 42 | 181 | 136 |
| Within regions | 137 | 126 | 333 | 268 |
| Syncs of witnesses | 8.6 | 6.1 | 40 | 23 |
| Local checkout, median ms | | | 112 | 47 |

**Both goals are missed.** An idle node still wakes 390 times a second and makes 560 socket writes, three quarters of them within its region. The event loop and the scheduler take 34% of its time,
sockets 18% and the transport's monitoring 14%. Under load, each of 218 groups ships, closes and syncs at its shortest interval for a few writes a second.
[Traffic still grows with groups and replicas](../design/shipping-cost.md), at lower rates.

Splitting from all 50 machines at once took 9 minutes. One session for each region had taken 57 s in an earlier run.
