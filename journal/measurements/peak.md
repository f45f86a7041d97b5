# The whole peak on separate machines

## The question

One machine of 32 cores holds 4,456 checkouts a second, a sixth of the peak. So it cannot answer these:

1. Does a cluster hold 25,000 checkouts and 300,000 other queries a second for 10 minutes with no failure, and on how many cores (goal 60)?
   [The last attempt](separate-machines.md#the-peak-for-10-minutes-no-collapse-but-2-of-operations-failed) refused 2.0% of its operations, without TLS, export or much history.
2. Do a sale of 50,000 full checkouts a second, a repricing, a backup, the loss of a leader or a zone, and the recovery of a region work at that size?

The layout is the last attempt's 45 nodes, whose busiest machines were already short of processors, so a smaller one would not answer the first question.
A first cluster looks for what limits the rate. A second runs the final code.

## Method

Each virtual machine has 8 AMD EPYC vCPUs, and runs a node and a driver that connects to it over loopback. Regions have the default topology's round trips and
0.1% loss each way. Zones have no added delay, but an idle round trip inside a region takes about 2 ms through [the machines' tunnel](separate-machines.md#the-machines).
All connections use TLS, the cluster has `--export all`, and chrony keeps the clocks within 1 ms. Every figure is a single run.

**The hosts were much busier than in the last attempt.** They withheld 68 to 90 of 360 vCPUs, against 12 of 309, and up to 5 of one machine's 8. Which machines
suffered changed within minutes. An otherwise idle machine lost up to 34% of one busy thread, so other tenants are a cause.

## The first cluster

45 nodes of 03a55d14, with 4 million products and 40 million orders, which loaded in 4 min 21 s. No answer was wrong.

| Offered, for how long | `--cache-size`, `GOMAXPROCS` | Committed a second | Failed operations | Server cores | Stolen |
| --- | --- | --- | --- | --- | --- |
| 25,000, 150 s | 1 GiB, 6 | 18,070 | 17% | 117 | 69 |
| 12,500, 50 s | 1 GiB, 6 | 11,177 | 5.7% | 82 | 90 |
| 25,000, 60 s after a restart | 4 GiB, 4 | 19,071 | 18% | 97 | 70 |
| 10,000, 80 s, with a killed node and a zone without power | 4 GiB, 4 | 9,648 | 1.9% | 56 | 74 |
| 20,000, 60 s, with the changes below | 3 GiB, 5 | 18,628 | 3.5% | 94 | 68 |

A cache of 1 GiB does not hold the catalog, and its misses took 16% of the CPU time. A backup of 209 million rows took 20 s, and the recovery of sa-east 3 min 48 s.
Afterwards `check shop` found all 9,720,451 acknowledged orders, and the stock added up.

### Nodes refused work while their processors were idle

Admission started 32 transactions per processor in each pass of its probe. They take about 10 ms of CPU time here, but a pass includes a round trip to the busiest
neighbour, behind both nodes' write intervals and any descheduled vCPU. So a node with no stolen time refused while it used 2.3 of its 4 processors.
The last attempt had the same symptom. A temporary build let the quota grow while passes stayed below a limit, and changed that limit every 10 s:

| Limit, at 20,000 a second | None: the fixed quota | 25 ms | 60 ms |
| --- | --- | --- | --- |
| Failed operations in four periods of 8 s | 694,000 | 781,000 | 388,000 |

Stolen time varied as much between periods, so this shows only a direction. The quota now grows up to a pass of 50 ms, and only while the node is under 80% busy,
so a saturated node behaves as before. The cost is that idle gateways can queue 50 ms of work at a saturated leader.

### A sale by full checkouts stopped the whole cluster

50,000 attempts a second ran beside a tenth of the mix. The five rows were in one group, which saturates below 40,000.

| Build | Confirmed a second | Other operations |
| --- | --- | --- |
| 03a55d14 | 33,000 at most, and none after 14 s | **None succeeded in any region for about 12 s** |
| With the first two fixes | 34,000 to 39,000 for 12 s, then falling to 500 | At least 69% of product pages succeeded |
| With the third, and the growing quota | 33,000 for 4 s, then 4,000, rising to 12,000 | At least 57% |

In the last run the global leader's machine lost 3.7 of its vCPUs, so it does not show the third fix's own effect.

1. The overloaded leader missed its heartbeats. Its successor inserted each inherited commit at a random index of a sorted list, which took over 10 s under the group's mutex.
   That node also led the global group, whose entries need the same mutex. It now sorts first.
2. Each flush visited every prepared transaction under the mutex. It now visits only those of local transactions.
3. A leader that hears late of outcomes started a goroutine for each transaction, to abort it through the global log. Those took 31% of its CPU time. At most 1,024 now run.

| `go test ./internal/kv/regional -bench Backlog/100000`, on shared cores | Before, ms | After |
| --- | --- | --- |
| Taking over | 2,732, 3,242, 2,889 | 515, 384, 384 |
| The flush limit | 10, 13, 20 | 0.002 |

**Not fixed:** once transactions take over 750 ms, each one pins its timestamp, and every replica in the cluster ends a flush step at each pin. Those steps took 30% of all
CPU time in the last run. [A cut has the same cost](separate-machines.md#a-cut-costs-the-other-regions-cpu). Nothing refuses a transaction because a leader in another region is overloaded.

The drivers had two defects of their own: each shard of a region offered that region's whole sale, and ran its own repricing. Both were fixed before these runs.
Each shard also read the sale's product pages at the whole rate, which the first of the three sales still had.
