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

## The final cluster

Since 45 of these machines refused work at 20,000 a second, this one had 60: 18, 12, 15, 6 and 9 by region, so 417 checkouts a second for each. Two more ran MinIO and the drivers
that had to outlive a node. Nodes had `--cache-size 2GiB` and `GOMAXPROCS=5`. a265e4049 loaded the shop in 6 min 15 s, and spread it in 3 minutes. All nodes then restarted with
8faafaef1, whose server differs from the frozen 0.4.0 (91a8f98ea) only in its version string. [A later entry](figures-of-0.4.0.md#the-peak) has the figures of the bursts and faults. At the peak a local checkout's median was 173 ms, and at a tenth of it 57.

```sh
regionsql workload init shop --cluster cluster.json --products 4000000 --orders 75000000
# Each run also has --cluster, --json, --region, --shard-count, --shard-index and --start-at.
regionsql workload run shop --rate 2500 --duration 60s --warmup 15s
regionsql workload run shop --rate 25000 --duration 600s --warmup 30s
regionsql workload run shop --rate 25000 --duration 125s --warmup 10s    # faults and a backup
regionsql workload run reprice --rate 12500 --duration 40s --warmup 5s
regionsql workload run flash-sale --full-checkouts --units 0 --attempt-rate 50000 --rate 2500 --duration 48s --warmup 3s
regionsql workload run shop --rate 10000 --duration 30s --warmup 3s      # sa-east is destroyed
regionsql region recover sa-east --accept-data-loss --url URL
regionsql workload check shop --cluster cluster.json --log-dir all-logs --kept-through sa-east=TIME
```

The history is about 22 GB as `COPY` text, ten times a node's cache, but only 6.7 GB as one stored copy, and the kernel cached the files. So **these runs do not show reads from a disk**.

### The peak was missed

| | The peak | A tenth | The last attempt |
| --- | --- | --- | --- |
| Committed and sold out a second | 23,439 and 218 | 2,495 and 26 | 24,245 and 236 |
| Failed operations | 3.2% of 192 million | 0.05% | 2.0% |
| Server cores | 128, or 5.4 ms per checkout | 45 | 105 |
| Drivers; tunnels and the rest; stolen | 37; 45; 76 | 15; 46; 95 | 32; 21; 12 |
| Largest process | 6.7 GiB | 4.6 GiB | 8.0 GiB |

The last attempt had 45 nodes on quieter hosts, a 6 GiB cache, and no TLS, export or long history. So the columns do not compare the two builds.

- Of the 6.2 million failures, 3.1 million were refusals, 2.3 million found no connection in their driver, and 0.8 million were checkouts whose cart had failed. Every driver had some.
- The four drivers with the most failures had 30% of them, and each of their machines lost 2.9 to 4.1 vCPUs on average. A driver stays on its node, where a load balancer would move clients.
- The best minute failed 249,000 operations, and the worst 1.4 million. In that one a leader of us-east lost 3 to 5 vCPUs while it was copying a range to another group. Its region's
  checkouts took up to 23 s. It handed its leadership over once, which restarted the move, and got it back 20 s later.
- System calls took 19% of the CPU time, applying 7%, flushes 5%, spinning on latches 3%, compactions 3%, and reads that missed the cache 2.5%.
- Round trips to us-east had medians of 83, 93, 123 and 164 ms, and p99s of 115, 127, 152 and 203.

### Faults and a backup

The six machines of one zone of us-east ran no driver, so the region's other 12 nodes and one remote driver carried its load. **That overloaded it before any fault**, which hides how long each fault lasted for clients.

| From second | Event | Failed in us-east | Elsewhere |
| --- | --- | --- | --- |
| 0 | | 12% | 1.9% |
| 15 | A node that led two groups is killed, and restarts 12 s later. Both had a leader 0.5 to 1.4 s after the kill | 24% | 1.7% |
| 45 | The zone's six machines lose power, over 8 s. Local checkouts fell from 5,800 to 4,100 a second, and were back after 8 s | 23% | 1.6% |
| 69 | They restart, serve 2 to 4 s later, and take their leaderships back with empty caches | 46% | 2.7% |
| 80 | The backup starts. It outlasts the load by 43 s | 57% | 1.6% |

We did not establish why us-east got worse after the restart. The next run, at half of the peak, failed 0.03%.

### The sale

Confirmed a second, in periods of 4 s: 44,531, 41,232, 37,597, 33,429, 21,205, 14,452, 15,033, 8,229 and 4,126. Of 1,787,103 attempts, 907,754 failed.
So did 91% of the sale's product pages, and 13% of ordinary local checkouts. The cluster no longer stops, but nothing sheds the excess. Spreading the five rows over several groups was not tried. [A later build](sale-at-full-size.md) does not collapse.

### The loss of a region

All six machines of sa-east lost power at once under load. Their data directories were deleted, and empty nodes started at the same addresses. The region's driver ran elsewhere.
For the rest of that run, the other regions failed 26% of their cross-region checkouts, of which a quarter need sa-east, and 0.6% of their local ones. The servers went from 79 to 108 cores.

`region recover` took 6 min 38 s, without load, for about 9 million orders. On the first cluster it copied about 1.5 MB a second for each group, which a larger region would wait hours for.

`check shop` then passed on 94,670,706 orders and 20 million stock rows. Of 19,658,082 acknowledged orders, **the recovery discarded 71**: local orders of sa-east that were acknowledged
after the time that it printed, as `commit_durability = 'zone'` allows. No driver saw a wrong answer in any run. Two machines were lost without a plan between the start of the recovery and the end of the check.
The check's build had 150 sessions instead of 20. The backup was not restored.
