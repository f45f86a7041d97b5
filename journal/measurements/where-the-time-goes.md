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

d269a599 has the fixes after 0.4.0, which [cost no CPU time](cost-of-fixes-after-0.4.0.md), and [the corrected driver](../bugs/driver-withholds-offered-load.md). No answer was wrong.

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

## 300 nodes

The question: what do 300 nodes with 20,000 ranges each cost when idle, and at 1,000 checkouts a second (goals 15 and 28 cores)? 0.4.0 needs about 30 and 55, more than one machine has.
50 machines of 4 vCPUs with six nodes each are the fewest that have the memory. Both builds run on the same machines, one after the other.
