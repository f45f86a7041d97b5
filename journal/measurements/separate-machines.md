# Tests on separate machines

## The machines

Virtual machines with AMD EPYC processors, 4 GiB of memory a core and Linux with BBR. Between regions they had the round trips of the
default topology and 0.1% loss each way. They are noisy, and they differ from a data centre in ways that dominate every speed below:

- A round trip inside a region takes 2.2 ms at the median and 5.7 ms at p99 when idle, so the 5 ms read objective cannot be met at any rate.
- Traffic passes through a single-threaded tunnel on each machine. Under load it took 0.3 to 0.9 of a core, and round trips grew to 4 to 29 ms.
- The hypervisor took up to a third of a machine's processor time.
- Except in the TCP measurement, packets held up to 60,000 bytes, so a stream lost fewer of them than it would on Ethernet.

Server CPU is the time of the `regionsql start` processes, without the tunnel. Figures are single runs unless stated.

## TCP against the link shaper

One connection with packets of 1,500 bytes, for 20 s. The shaper's figures are its model in simulated time (`go test -v ./internal/transport/link`).

| Round trip, loss | BBR, Mbit/s | CUBIC | Shaper before | Shaper now |
| --- | --- | --- | --- | --- |
| 80 ms, 0.1% | 148 | 11.7 | 356 | 196 |
| 240 ms, 0.1% | 57 | 4.8 | 119 | 65 |
| 80 ms, 1% | 135 | 2.5 | 212 | 108 |
| 240 ms, 1% | 40 | 0.8 | 64 | 44 |

Delay beyond the shortest one-way time under BBR, p99 / p99.9 in ms, over 50 s:

| Messages | 80 ms, 0.1% | 240 ms, 0.1% | 80 ms, 1% | 240 ms, 1% |
| --- | --- | --- | --- | --- |
| 200 bytes every second | 4 / 286 | 8 / 18 | 284 / 310 | 174 / 625 |
| 200 bytes every 20 ms | 6 / 102 | 153 / 285 | 99 / 139 | 299 / 422 |
| 200 bytes every 2 ms | 84 / 130 | 311 / 550 | 103 / 155 | 387 / 617 |
| 4,000 bytes every 5 ms | 123 / 258 | 674 / 761 | 272 / 322 | 952 / 1,105 |

- **Corrected:** the shaper freed its window when data arrived, not when it was acknowledged, so it carried about twice as much. A loss on a sparse
  connection cost two round trips; in Linux it costs a round trip plus 200 ms.
- **Agrees:** on a busy connection of small messages a loss costs about one round trip.
- **Not modelled:** a stream of 6.4 Mbit/s needs up to three or four round trips to recover. After 2 s of silence, 200 KB take half a round trip
  longer at 0.1% loss. Under CUBIC that stream fell 3 to 47 s behind, so nodes now ask for BBR.

## Power loss

15 nodes of 2 cores with certificates, 100,000 products, and a driver in each region:

```sh
regionsql workload run shop --cluster cluster.json --rate 800 --duration 110s --region REGION --start-at TIME
regionsql workload run history --cluster cluster.json --clients 6 --duration 120s
regionsql workload check shop --cluster cluster.json --log-dir all-logs
```

A power loss kills the process and drops its unsynced writes. Each run cut three nodes in different regions (the global leader
among them), then the three nodes of the primary region within a second, then all 15 at once, twice. Nodes restarted 3 to 7 s later.

| Run | Clocks | Acknowledged orders checked | Lost | History | Answers during the run |
| --- | --- | --- | --- | --- | --- |
| 1 | As the machines started: up to 88 ms apart | 80,952 | 0 | Passed | **6 stale stock reads** |
| 2 | Set to within 18 ms either way | 278,108, with those of run 1 and of the TLS runs | 0 | Passed | All correct |

Two more runs had only the history workload, and passed.

The stale reads that the report lists came from one gateway, whose neighbour's clock was 76 ms ahead, with E = 50 ms. One preceded the
first fault. So the bound was broken, but no node stopped or logged anything: only one peer could prove the offset. The monitor now
stops such a node ([clock-monitor.md](../design/clock-monitor.md)); a unit test covers that, and run 2 does not, since its clocks were within the bound.

The history workload ran from one machine. Its availability probe has a timeout of 1 s, too short to connect and prepare from 160 ms
away, so it measured no availability for ap-northeast.

## TLS

The same cluster, restarted alternately with `--insecure` and `--certs-dir`; 800 checkouts a second for 20 s.

| | Server cores, three runs | Local checkout p50 in us-east, ms |
| --- | --- | --- |
| Without TLS | 7.30, 7.22, 7.20 | 106, 83, 111 |
| With TLS between nodes and to clients | 7.60, 7.35, 7.52 | 130, 133, 105 |

TLS costs 3.5% of the server CPU (1.8 to 4.4% by pair). At this low rate a checkout costs 9 ms, so the share may be higher on a busy cluster.

## The deployment guide

It worked as written from the release archive of fe57e98, on nine machines and a workstation. They have no `sudo` and run no systemd, so commands
ran as root, and the unit's command was run directly as the user `regionsql`; the unit itself was only checked by `systemd-analyze verify`.
The guide lacked BBR and how to add nodes.

## The peak: held on 111 cores, outside the latency objective

Commit 5b80719, 4 million products, `--insecure`, fsync on, clocks set to within 18 ms either way. 45 machines of 6 to 8 cores (12, 9, 12, 6 and 6 by
region, 327 cores) each ran a node with `GOMAXPROCS=5` and a driver for that node. The run followed one of 40 s, which committed 24,357 a second while
leaderships were still moving.

```sh
regionsql workload run shop --cluster cluster.json --rate 25000 --duration 600s --warmup 10s \
  --region REGION --shard-count N --shard-index I --start-at TIME
```

| Measure | Result |
| --- | --- |
| Checkouts a second | 24,737 committed and 249 sold out |
| Cores used | **Servers 111 (4.5 ms per checkout; the goal is 60)**, tunnels 24, drivers 32, stolen 11 |
| Answers | None wrong. `check shop` found all 16.3 million acknowledged orders of both runs, and the stock added up |
| Failed operations | 0.05%, and 0.08% of checkouts. 19 of the 45 drivers had none |
| Largest process | 3.7 GiB |

| Operation | p50 / p99 of the median driver, ms | p99 objective | Drivers that met it |
| --- | --- | --- | --- |
| Local checkout | 87 / 224 | 25 | 0 of 45 |
| Product page | 10 / 133 | 5 | 0 |
| Category page | 0.8 / 64 | 5 | 6 |
| Cross-region checkout | 563 / 702 | 750 | 29 |
| Fresh stock of another region | 119 / 204 | By region | 176 of 180 pairs |
| Price change | 554 / 661 | 650 | 0 of 1 |

Half of the failures were `53000`. The other half came in the last 10 s: nothing disciplines these clocks, one had drifted to 54 ms from a
neighbour's, and its node stopped serving as S2 requires. Its driver knew no other node of the region, and could not read the final state.

We tried no smaller cluster at this rate. An earlier build committed 13,200 of 14,000 a second on 18 saturated nodes at 4.2 ms, so fewer nodes would
not come near 60 cores. In the profiles of six busy nodes system calls take 20%, serving requests 19%, the Go scheduler 9%, allocation 6%, and
spinning on latches, applying and folding about 4% each. While the catalog loaded, the nodes that relay it missed heartbeats for about 7 s.

The first attempt, at an older commit, held only 14,000 a second for 40 s on 40 nodes and 98 cores, with drivers on machines of their own.
The gain since then combines [placement](../design/placement.md), [write pacing](../design/write-pacing.md), work on storage and drivers on loopback; it was not separated here.

| Problem in that attempt | Change | Effect |
| --- | --- | --- |
| Saturated machines never shed load, because the process had only 40% of the processors | Count the machine's idle time | Groups were divided within seconds |
| A copy made one commit per 256 rows: 8,000 to 20,000 rows a second | 1,024 rows, and up to 8 such pages per commit | 39,000 on a saturated leader |
| A guess: one goroutine serves a neighbour's connection | More connections under a backlog | None shown: 6,793 before and 7,075 after |

## Growth, decommissioning and loss of a node

The guide's cluster with TLS, machines of 2 cores and 400,000 products, at the change bbe227d. One driver loaded us-east, with `--pool-timeout 500ms`.

| Nodes in us-east | Offered, for 15 s each | Committed a second |
| --- | --- | --- |
| 3 | 600, 700, 800, 900 | 490, 498, 517, 524 |
| 6 | 1,100, 1,250, 1,400 | 872, 929, 906 |

That is **1.79 times** by medians, and 1.66 from the best run to the worst. These are saturation throughputs, not rates within the objective, and on
six nodes the failures were all waits for one of the driver's connections. The three nodes joined under a load of 450 a second, of which 379
operations failed, and owned half of the rows about 20 s later. The first 30 s with clients on all six committed 816 a second. The only manual step was to give the
driver their addresses. Without write pacing the gain was about 1.35 times.

On six nodes at 400 checkouts a second for 210 s, one node that led two groups was decommissioned, which took 3.8 s. Then another was killed for
good. Every group had three voters again 126 s later, of which 120 are `--dead-node-timeout`. **No operation failed** among 82,806 checkouts; the
slowest local one took 1.1 s, and `check shop` passed. (A first check, run during the load and on order logs of two formats, reported orders with
garbled identifiers as lost. Each set of logs passed with the build that wrote it.)

## One node with 21 GB

4 cores, shared with the driver, 16 GiB of memory, `--single-node --cache-size 2GiB`. The shop compresses to under 1 GB, so the rest is
19.5 million rows of 1,000 random bytes, which the mix does not read.

| Measure | Result |
| --- | --- |
| SIGKILL to ready / to the first read, empty page cache | 566 / 694, 422 / 563 and 332 / 429 ms |
| Resident memory | 0.4 GiB after a restart, 3.5 GiB after the runs, 4.7 GiB after the load |
| Shop at 300 a second, twice | Objective met: checkout p99 12.3 and 13.4 ms, worst read p99 4.9 ms. `check shop` passed |
| Shop at 600 a second | Missed: checkout p99 93 ms, reads 19 ms |
| 2,000 uniform point reads a second of the large table (pgbench) | p50 0.76, p99 12, p99.9 23, maximum 170 ms |

The first attempt filled the disk: placement divided the group at 8 GiB, which copies rows on the same node. It now divides by size only when
the region has a spare node. It has since learned to check free space. A bulk transaction in the span restarts a move.

## 300 nodes

Commit 6e9cb40. 150 machines of 4 to 8 cores (900 in all) each ran **two nodes** of one zone, with `GOMAXPROCS` 2 or 3, and a driver for them.
The shop had **400,000 products** and as many orders, and clocks were set to within 8 ms. `split_range` made each of the 2 million stock rows a range.
Every node held 1 to 7 stock groups, each of about 20,000 ranges until load divided 23 of them; the mean was 73,000 ranges per node.

The drivers offered 25,000 checkouts a second for 200 s, with `--pool-timeout 1s`. The global leader was killed at 90 s and restarted at 108 s, and
eu-west was cut off from 137 to 157 s. `workload run history` ran from 60 to 185 s.

| Period | Committed a second | Failed operations |
| --- | --- | --- |
| Before the faults | 24,716 to 25,063 | 141, all by the fifth second |
| Global leader killed; a successor was elected in about 1.3 s | At least 24,333 | None |
| eu-west cut off | 17,505 to 17,919, none of them in eu-west | 72,000 elsewhere; we expect about 100,000 to need eu-west |
| The 10 s after the cut healed | 13,516, then 28,838 | **412,000 outside eu-west** |
| Afterwards | 24,459 to 25,336 | 363 |

No answer was wrong, the history passed, and `check shop` found all 5.0 million acknowledged orders.

**Healing disturbs the other regions.** Nodes of sa-east, on the smallest machines, missed their neighbours' heartbeats. The cluster held about 100
elections, half of them there, and the history saw no commit in sa-east for 6.9 s (1.9 s or less in the other regions that were not cut off). On six sampled machines
outside eu-west, server CPU was 15 to 50% higher around the heal than afterwards. The same cut on 15 nodes failed
only operations with `58R01` outside eu-west and caused no election. The cause was not found.

For the comparison, 15 of these machines then ran two clusters of 15 nodes, each at 1,250 checkouts a second with 20,000 stock ranges per region. First 85 s:

| | 15 nodes | 300 nodes |
| --- | --- | --- |
| Server CPU per checkout | 8.1 ms | 9.2 ms (228 cores): **88% of the efficiency**; 90% on the same 15 machines |
| Tunnel CPU per checkout | 3.2 ms | 3.5 ms |
| Packets per checkout | 48 | 73 |
| Local checkout p50 by region, whole run | 30 to 106 ms | 174 to 195 ms |

The larger cluster had longer queues, so some of its efficiency may come from write pacing, at the cost of latency.
The global leader, which also had clients and two regional replicas, used 0.98 of a core, against a mean of 0.76. It sent 3.3 MB/s in 10,000 writes.
Before the load, the 300 nodes used 7% of a core each, with their clients connected.

- `init` asked the nodes in turn and exceeded its minute. Asking all at once takes 3 s.
- The rows were spread over all nodes about 65 s after the load. A query of `regionsql.ranges` took about 25 s with 200 groups, and may have
  delayed that: hand-overs wait for long readers.
- `go test ./internal/placement -run ManyNodes -regions 5 -nodes-per-region 60 -timeout 30m` runs 300 nodes in one process with the same faults, in 14 minutes
  and about 6 GB. The median node made 503 writes a second, against 284 among 15 nodes, and the global leader 962 against 464.

The first attempt, at an older commit on 300 machines, held only 12,000 a second at 23 ms each. At 25,000, with three global voters restarted within 25 s,
its global group changed leaders for about 3 minutes; [global-failover.md](../design/global-failover.md) reproduces such a collapse. Those faults were not repeated.

## Faults with the asynchronous log and event loops

Commit 48f27e2, `--insecure`, 15 nodes of 4 cores, 50,000 products, and a driver machine in each region. Clocks were set once, to within 10 ms
either way. Each fault ran once. A local checkout took 20 to 70 ms at the median without a fault.

```sh
regionsql workload run shop --cluster cluster.json --rate 1000 --duration 65s --region REGION --start-at TIME --html report.html
regionsql workload check shop --cluster cluster.json    # by each driver, on its own order logs
```

The three runs (power loss, links, slow leaders) lasted 65, 40 and 44 s. **No answer was wrong, and all 153,368 acknowledged orders were stored**,
65,062 of them from the first run. Before each restart we deleted the node's marker in `/dev/shm`, as a reboot would.

| Fault | Goal | Result |
| --- | --- | --- |
| Power loss on three leaders in different regions within 1.2 s, twice: the global leader and all five regional ones | No order lost | Met. No local checkout failed; the p99 of the worst second was 0.8 s |
| Power loss on all of us-east at once, later on all of eu-west; restarted after 3 s | No order lost | Met. The region's latency was normal about 8 s after the loss |
| us-east, with the global leader, loses its link to us-west for 10 s | Commits within 3 s | Met. Nothing failed; the slowest cross-region checkout took 2.3 s, and the slowest price change 1.8 s |
| eu-west loses its link to ap-northeast for 10 s | The same | Met. Nothing failed; 2.7 s. Neither cut stalled local checkouts |
| The leader of us-west sends with 60 ms of delay | Other nodes' clients normal within 5 s | Met. It handed over after 1.6 s, and their latency was normal within 2 s |
| The leader of eu-west loses 10% of what it sends | The same | **Missed.** It handed over after 11.4 s. Until then their p99 by second reached 1.1 s, and 106 operations got `53000` |

For the slow leaders each node had a driver of its own. Before the loss began, checkouts on the followers of eu-west already took 110 to 200 ms at
the median, and the leader finally reported a latency of only 28 ms. So its neighbours' own delays may have raised the threshold of
[slow-leaders.md](../design/slow-leaders.md); we did not confirm that.

## The peak again: a collapse, then 50 s on 87 cores

The same commit on 45 machines of 8 cores, laid out and driven as for the first peak, but with **400,000 products and far less than 10 minutes**.
Four runs followed one another. No answer was wrong, and `check shop` found all 4,033,114 acknowledged orders.

| Run | Offered | Committed a second | Failed operations | Server cores |
| --- | --- | --- | --- | --- |
| 20 s; two range moves in us-east fell into the warm-up | 25,000 | 17,168 | 7.4% | 92 |
| 120 s | 25,000 | 17,414, and **446 of 7,500 in us-east** | 5.8% | 98 |
| 50 s, after a restart of us-east's nodes | 25,000 | 24,191, and 229 sold out | **1.9%** | **87 (3.6 ms per checkout; the goal is 60)** |
| 20 s | 2,500 | 2,455 | None | 25 |

| p50 / p99 of the median driver, ms | Third run | A tenth of the load | Ratio; the goal is 2 |
| --- | --- | --- | --- |
| Local checkout | 99 / 195 | 52 / 102 | 1.9 / 1.9 |
| Cross-region checkout | 592 / 731 | 528 / 618 | 1.1 / 1.2 |
| Add to cart | 23 / 54 | 12 / 30 | 1.9 / 1.8 |
| Product page | 12 / 91 | 5.2 / 21 | **2.3 / 4.4** |
| Category page | 1.0 / 16 | 0.6 / 2.7 | 1.7 / **5.9** |

Nine in ten failures of the third run were `53000`. All came from 13 drivers, 11 of them on nodes that led a group. The hypervisor took 18 cores.
The first peak's 111 cores are not comparable: its catalog was ten times larger, and it ran long enough for compaction and garbage collection.
While the catalog loaded, nodes again missed heartbeats, and the global group changed leaders twice.

### The collapse

`pg_locks` showed 2,795 granted and 3,485 awaited exclusive locks on the stock of us-east, which checkouts should only take holds on. The cart
query and the decrement waited for seconds, and some failed with `40P01` or `53400`. That outlasted a pause in the load, and ended with the restart.

We attribute it to [learned locks](../../docs/contention.md#learned-locks). The cart query reads `stock.warehouse_id`. If that read failed two
transactions, the later decrement of `available` counted as a change of a row that it had read, so the query learned to lock exclusively. Every
wait for such a lock then counted as evidence that it was needed. A hold on other columns now neither teaches nor renews an exclusive lock.
Two tests in `internal/kv/txn/learning_columns_test.go` fail without that change. The next section has the run with it. That the range
moves caused the first failures is a guess from their timing.

## The peak for 10 minutes: no collapse, but 2% of operations failed

Commit 21de26b, 4 million products, `--insecure --cache-size 6GiB`, `GOMAXPROCS=5`. The layout was that of the first peak, on machines of 7 cores
(6 in sa-east; 309 in all, against 327). Clocks were slewed towards one machine's every 15 s. The load took 163 s, and the warm-up began 150 s after it.

```sh
regionsql workload init shop --cluster cluster.json --products 4000000
regionsql workload run shop --cluster cluster.json --rate 25000 --duration 600s --warmup 20s \
  --region REGION --shard-count N --shard-index I --start-at TIME    # then --rate 2500 --duration 30s --warmup 5s
regionsql workload check shop --cluster cluster.json --log-dir all-logs
```

| Measure | Goal | Result | First peak |
| --- | --- | --- | --- |
| Committed and sold out a second | 25,000 | **24,245** and 236; 23,924 to 24,750 committed by minute | 24,737 and 249 |
| Server cores | 60 | **105** (4.3 ms per checkout); tunnels 21, drivers 32, stolen 12 | 111 |
| Failed operations | None | **2.0%** of 194 million, and 2.1% of checkouts. 11 drivers had none | 0.05% |
| Answers | All correct | None wrong. All 15,085,576 acknowledged orders of both runs were stored, and the stock added up | The same |
| Largest process | | 8.0 GiB | 3.7 GiB |

| p50 / p99 of the median driver, ms | Peak | A tenth of the load, on 37 cores | Ratio; the goal is 2 |
| --- | --- | --- | --- |
| Local checkout | 106 / 248 | 44 / 87 | **2.4 / 2.9** |
| Cross-region checkout | 631 / 809 | 513 / 588 | 1.2 / 1.4 |
| Add to cart | 28 / 78 | 9.0 / 22 | **3.1 / 3.6** |
| Product page | 13 / 168 | 4.1 / 17 | **3.2 / 9.8** |
| Category page | 2.4 / 102 | 0.7 / 2.6 | **3.4 / 39** |

Ranges moved under load as before the collapse, and no region collapsed. One sample of `pg_locks` showed no waiter.

Nearly all failures were `53000`, and nine drivers had 89% of them. Their servers ran on about 3 of their 5 processors. On three such machines the
server's threads waited a further 2 s a second in the kernel's run queue, although a quarter of the machine was idle. Placement's formula makes such a node
about 65% busy, which is its threshold, and its neighbours 45 to 60%. So it made only two changes from the 70th to the 300th second, while those nodes went on refusing.
We did not establish why the first peak refused so much less; its machines differed too.

| Guess | Trial | Result |
| --- | --- | --- |
| `SCHED_BATCH` makes the threads wait | `chrt` alternated the policy every 3 s on four nodes, for 25 s of the run above | Wrong: the same wait, and refusals under both |
| Placement would balance further if that wait counted as busy time | Six other machines as one region, 200,000 products, 6,000 a second for 120 s | 256,000 failures before and 273,000 after. Not kept. This is one pair; a mistake in our script spoiled two more |

In the merged profiles of all nodes, system calls take 19%, folding 8%, applying 7% and spinning on latches 4%.
While the catalog loaded, nodes again missed heartbeats, and the global group changed leaders twice.

## 300 nodes with paced catch-up

Commit 6ea0863, laid out as [before](#300-nodes) on 150 machines of 4 to 7 cores (870 in all), with 400,000 products and as many orders.
Each region had about 20 leading nodes 50 s after the load. Then 3,600 connections made each of the 2 million stock rows a range, in 32 s. So the mean node voted
for 20,000 ranges. We have no count by node: a query of `regionsql.ranges` had not finished after 35 s.

```sh
regionsql workload run shop --cluster cluster.json --rate 25000 --duration 150s --warmup 20s --pool-timeout 1s \
  --region REGION --shard-count 30 --shard-index I --start-at TIME
regionsql workload run history --cluster cluster.json --clients 6 --duration 112s    # from 37 s, through 8 nodes of each region
```

| Period | Committed a second | Failed operations | Server cores |
| --- | --- | --- | --- |
| Before the faults | 24,766 to 25,088 | None | 204 |
| Global leader killed at 55 s, and restarted at 73 s | At least 24,600 | 228, all by the driver on its machine | 203 |
| eu-west cut off from 96 to 116 s | About 17,900, none of them in eu-west | 61,000 elsewhere | **Up to 302** |
| The 10 s around and after the heal | 17,860, then 24,179 | 20,000 elsewhere, against 412,000 before | **336** |
| Afterwards | 24,526 to 24,815 | None | 213 |

No answer was wrong, the history passed, and `check shop` found all 4,049,151 acknowledged orders. Outside eu-west, 76,516 failures were `58R01`.
No local checkout failed in us-west or ap-northeast. The machines of sa-east, the smallest, saturated: they refused 2,499 operations, and 343 local checkouts failed.

- A successor to the global leader was elected after 0.5 s, and every region had committed a global write 2.4 s after the kill.
- At the heal, the longest interval without a committed probe was **1.3 s** in sa-east, against 6.9 s, and under 1 s in the other three regions. Global writes, which
  pause for 0.5 s after each commit, were at most 2.2 s apart. The 15 s from the heal had 10 elections, the same rate as before the faults. eu-west committed again 7 s after it.

For the comparison, 15 further machines of the same sizes ran two clusters of 15 nodes, each at 1,250 checkouts a second with 20,000 products. First 50 s:

| | 15 nodes | 300 nodes |
| --- | --- | --- |
| Server CPU per checkout | 6.6 ms | 8.2 ms: **81% of the efficiency** |
| Tunnel CPU per checkout | 2.8 ms | 3.6 ms |
| Packets per checkout | 32 | 69 |
| Local checkout p50 of the median driver, whole run | 40 ms | 148 ms |

The margin over the goal of 80% is smaller than the differences between machines. The global leader, which also had clients, used 0.98 of a core, against a mean of 0.68
and a maximum of 1.3. It sent 3.3 MB/s in 10,400 writes.

### A cut costs the other regions CPU

Their servers went from 159 to 274 cores during the cut. The same cut without load cost about 7 cores. We attribute the difference to [pins](../../docs/implementation.md#versions).
About 1,250 statements a second each waited 5 s for eu-west, so some 5,000 were old enough to pin their timestamps. Every replica takes a storage snapshot and ends a flush step
at every pin. In one machine's profile at the heal, `mvcc.Table.Flush` took 40%, against 7% at the peak of 45 nodes. We did not count the pins.

This is not fixed. Statements could fail sooner once a region is known to be unreachable, or nearby timestamps could share a pin.

## Simulation and stress

At commit 27afd37, with `go test ./internal/tools/faults -run Simulation -seeds 1 -seed N`. Seeds from 30000 also had
`-duration 2m -checkout-rate 10`. Of the seeds 20000 to 29999, 12 failed; of 30000 to 30167, 3.

| Failure | Seeds |
| --- | --- |
| Stock does not match the orders | 30088 |
| A transaction that later failed read a row whose columns disagree (all with the small bulk budget) | 20630, 20738, 20888, 27702, 28174, 30058 |
| Staleness bound exceeded | 30167 |
| Two regions committed no probe for 3.5 s | 23108 |
| Goroutines still blocked after shutdown | 21586, 22792, 24390, 28125, 29247, 29368 |

Twelve machines ran `regionsql sim stress --duration 10m --checkout-rate 30` with seeds 9100 to 9111. Seven runs passed: two with E = 5 ms, two
with 50 ms and three with 500 ms, 70 minutes of the intended 120. Five ended early because a restarted node found its port in use, and 9108 needed
a second start for the same reason. These machines' ephemeral ports overlap the simulator's.

### Causes

- **Disagreeing columns** were a server defect. A bulk transaction did not recheck its locked reads when its snapshot moved, so after
  losing its locks it saw two snapshots before its commit failed. It now asks the leaders; a test covers it.
- **The stock mismatch** recurred once in repeats of its seed, with logs. A client in the affected region gave up on a `COMMIT` about 0.5 s before the check
  ended, and the server finished that statement one lead plus E later. The check reads orders and then stock, so a commit
  between the two looks like missing stock. We attribute the failure to that, from the timing alone. A second pass, accepted only if it found
  further orders, was tried and reverted: it would hide stock that becomes visible before its order. The check needs one snapshot;
  [fault-simulation.md](fault-simulation.md) has the fix.
- **The 3.5 s outage** was diagnosed later, in the same entry.
- **The staleness report** was the checker's: it rejected a correct read from just before the run's restock. It now accepts that one
  value, within the same bound.
- **Blocked goroutines** were forwarded statements that ignored shutdown. The simulator now also avoids the ephemeral ports.

After these changes the 685 seeds that we ran from 40000 on passed, as did 30 repeats of the five short seeds with disagreeing columns.
[final-fault-runs.md](final-fault-runs.md) has the later runs.
