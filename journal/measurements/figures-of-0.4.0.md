# Figures of 0.4.0 and earlier builds

These were the last figures of measurements that have not been repeated for 0.5.0, or have been replaced. [The performance page](../../docs/performance.md) has the current ones, and describes the workload and the machine.
A commit with † recorded the figure; the build that ran was not noted. Figures that have neither a comparison with 0.3.0 nor a commit of [these runs](scenarios-at-half-rate.md) mostly predate 0.3.0 and [its bug fixes](../bugs/cost-of-bug-fixes.md).
[An earlier entry](figures-before-0.3.0.md) has each of their runs. No run had a wrong answer. `workload` stands for `regionsql workload`. **Bold** marks a missed goal.

## Sustained rate

Checkouts a second that met the whole objective for 60 s, with Zipf products unless stated. "At least" means that the search ended early, and "below" that it ended before any rate held.

```sh
test/benchmark/sustained-rate.sh ./regionsql SETUP FIRST_RATE
```

| Cluster | Arguments | Each run | CPU ms per checkout | Commit |
| --- | --- | --- | --- | --- |
| One region, 6 cores | `three-nodes 3000` | 3,000; 2,308; at least 2,641 | 1.6 to 2.0 | f3efadd |
| The same with a shop that the server was not tuned on | `three-nodes 2100`, with `DESIGN=storefront` | 1,853; 1,982; 2,120 | 2.1 to 2.4 | 932e69d |
| One region with TLS and 1 ms between zones, 9 cores | `nine-nodes-zones 1200` | Below 1,192 (a); 1,365; 1,368 | 4.5 to 4.6 | 007c334f |
| The same on 0.3.0, alternated | `nine-nodes-zones 500` | Below 466 (a); 438; at least 166 (a) | 9.6; 13.7 | 16e7a3ae |

(a) The host withheld 42 to 78 s of CPU time, and a timeout ended the search.
0.3.0 runs with `test/benchmark/simulator-0.3.0.patch` and the newer driver.

Nine nodes with zones hold **3.1 times** the best run of 0.3.0 (goal 4). [The rates against 0.3.0](rates-against-0.3.0.md) have what missed first.
Before 0.3.0, a checkout allocated **19 to 21 KB** in one region and **58 KB** in five (goal 15).

With uniform products, one region on 6 cores held 3,000 at 1.7 ms of CPU, and three copies of PostgreSQL 18.6 at READ COMMITTED held 1,938 at 2.7 ms.
That is **1.55 times** (goal 2), from one search each at 91a8f98e. PostgreSQL [needs huge pages](rates-against-0.3.0.md#postgresqls-set-up) for that rate.

```sh
sysctl vm.nr_hugepages=6600
taskset -c 0-5,8-15 regionsql workload benchmark --systems read-committed --server-cores 6 \
    --rounds 1 --saturation=false --distribution uniform --rate 1700    # or --systems regionsql --rate 3000
```

## Cost of surviving a region's loss

15 nodes in five regions run 2,000 checkouts a second on 50,000 products. Each row has three runs, alternated with 0.3.0. The first three rows are
60 s each, at 2a8359db. The others are 45 s each, at 426971e0, where 0.3.0 took 5.16, 4.61 and 4.81 ms.

```sh
SIM_FLAGS='--export all' DURATION_SECONDS=60 test/benchmark/fixed-rate.sh ./regionsql five-regions 2000 [--set commit_durability=region]
```

| Configuration | Server CPU per checkout, ms | Median against 0.3.0 | Worst region's cross-region p99, ms (objective 750) |
| --- | --- | --- | --- |
| 0.3.0 | 5.14, 4.75, 4.76 | | 1,499 (a), 603, 602 |
| `export = replicated` | 5.65, 5.16, 4.95 | +8% (limit 10) | 637, 624, 660 |
| `export = all` | 4.91, 4.95, 5.02 | +4% (limit 20) | 649, **782**, 651 |
| The same, with a standby paused for 15 s | 5.44, 5.05, 5.18 | +8% | 638, 635, **890** |
| `export = all` and `commit_durability = 'region'` | 6.16, 5.90, 6.10 | +27% | 628, 712, 630 |

(a) The host withheld 36 s of CPU time. The runs vary by more than the two export settings differ.

A region-durable local checkout has the objective of the nearest round trip + 50 ms:

| | us-east | us-west | eu-west | sa-east | ap-northeast |
| --- | --- | --- | --- | --- | --- |
| Objective, ms | 130 | 130 | 140 | 170 | 160 |
| p99, ms | 118, 119, 122 | 117, 118, 123 | 127, 128, 132 | 158, 158, **178** | 146, 147, 158 |

## Cost of a change feed and an archive

Five regions run 4,000 checkouts a second, 89% of their sustained rate. Three runs of 20 s for each phase, at 54eae5f9:

```sh
PRODUCT_COUNT=400000 test/benchmark/change-feed.sh ./regionsql five-regions cost 4000
```

| Phase, in order | Server CPU per checkout, ms | Runs that met the objective |
| --- | --- | --- |
| Without a feed | 3.17, 3.17, 2.95 | 3 |
| With a consumer of all tables | 3.18, 3.25, 3.13 | 2 |
| With that consumer and an archive | 3.26, 3.32, 3.30 | **0** |
| Without a feed again | 2.96, 3.16, 3.07 | 2 |

Together they add 5 to 10% of CPU time, but **probably cost more than 10% of the rate at the objective** (limit 10). The rate that they sustain is not measured.

`test/benchmark/change-feed.sh` produced these for release 0.4.0, which had no such records, on one machine with 32 cores. Each is the median and the range of three runs.

| Figure | Arguments | Result |
| --- | --- | --- |
| Time from a commit's timestamp to its arrival, under the shop | `five-regions lag 2000` | p50 269 ms, p99 550 ms (446 to 557) |
| Added server CPU per checkout with one consumer | `five-regions cost 2500` | 7% (5 to 13) |
| The same with a consumer and an [archive](../../docs/backup.md#continuous-backup), in the next phase of each run | | 5% (2 to 10) |
| Rows of a backlog that `pgoutput` sends per second of server CPU time | `three-nodes rate 500000` | 446,000 (175,000 to 510,000); PostgreSQL 15: 206,000 (202,000 to 207,000) |
| Rows a second that one `pg_recvlogical` writes to a file | | 237,000; from PostgreSQL 15: 205,000 |

The phases of `cost` last 8 s, so its two rows are equal within their noise. The CPU time of `rate` omits the voters' capture, which `cost` includes.

## Checkouts beside an index build

One region runs 300 checkouts a second while an index of a million orders is built again and again. Three runs of 20 s alternated with 0.3.0.

```sh
ROW_COUNT=1000000 test/benchmark/index-build.sh shop ./regionsql NEW_DIRECTORY
```

| | afc96605 | 0.3.0 |
| --- | --- | --- |
| p99 of local checkouts, ms (objective 25; 12 to 13 without the build) | 19.7, 19.2, **25.6** | 100, 70.7, 71.2 |
| The first build, s | 18.1, 17.6, 18.6 | 4.0, 3.6, 3.4 |

## Backup and restore

The shop's orders in one region: a backup of three nodes to a local directory, and its restore into six. All nodes shared 6 cores with other work, at a load average of 60 to 160
on 32 cores, with `--cache-size 128MiB`. Each figure is one run.

```sh
ORDER_COUNT=7500000 test/benchmark/bulk-data.sh location ./regionsql NEW_DIRECTORY    # or faults; restore uses a single file, as 0.3.0 must
```

| | 8 million rows | The same on 0.3.0 | 30 million rows |
| --- | --- | --- | --- |
| Backup, s | 4.3 to 5.1 in six | 8.3 | 8.7, 9.3, 11.0, to a directory in memory |
| Restore, s | 6.7 while a leader is killed | 7.7, into three of the nodes | 25 |
| Files, MiB | 97 | 149 | 351 |
| A plain copy of those files, s | 0.2 to 1.0 | | |

So both miss the goals of a quarter of the rate of a plain copy, and of ten times the rate of 0.3.0. A restore takes 4 µs of CPU time per row with its three replicas, and a backup 0.9 µs.
[The journal](../design/sorted-runs.md#ingestion-at-the-flush) has the details.
**Extrapolated** linearly by cores from the 30 million rows, which take 0.7 GB per replica, 6 TB on 300 nodes of 8 cores would restore in about 9 minutes. Scaling with the number of nodes has not been measured.

## Application queries

```sh
go test -tags external ./test/differential -run '^$' -bench Application -benchtime 3x
```

Queries of ORMs and reports on a million skewed orders, on one node and on PostgreSQL 18, with one core for a query. One run at 11a088d6†, on four shared cores:

| Queries | Within 3 times PostgreSQL's time | Median ratio | Highest ratio |
| --- | --- | --- | --- |
| 40 written before the planner | 38 | 1.3 | 5.6 |
| 40 written after it, which then corrected [one cost](../design/table-statistics.md#results) | 37 | 1.4 | 3.7 |

`CREATE INDEX` with its `DROP` took 2.2 s, 2.8 times PostgreSQL's time with its default workers (goal 3). On overloaded cores it took **6.3 to 7.2 times**.

## Hot rows

Commits a second on one row, in three runs of 10 s at 18f8952b†. The [shapes](../../docs/workloads.md#contention) are the buyers' statements. Other work loaded the machine.

`workload contention --postgres --rounds 3 --local-buyers 16`, on three nodes and 8 cores:

| Shape | regionsql | PostgreSQL 18, READ COMMITTED | SERIALIZABLE |
| --- | --- | --- | --- |
| `for-update` | 588, 778, 662 | 485, 476, 439 | 478, 370, 328 |
| `returning` | 581, 627, 494 | 462, 482, 290 | 398, 439, 415 |
| `read-then-decrement` | 831, 773, 659 | 652, 524, 443 | 456, 439, 398 |
| `count-then-insert` | 742, 547, 461 | Not serializable | 375, 333, 352 |

That is **1.2 to 1.7 times** READ COMMITTED (goal 2): each lock lasts through a replication, since no client may see a value that is not durable.
With 4 buyers, **6 of 12 runs** did not match SERIALIZABLE. A row serves under two remote buyers of the last two shapes a second.

Shapes that need no exclusive lock, from `workload contention --remote-buyers 2` on 15 nodes and 12 cores:

| Shape | Local commits a second |
| --- | --- |
| `decrement` | 1,960, 2,703, 3,903 |
| `check` | 3,363, 3,971, 3,169 |
| `partial-index` | 3,210, 3,365, 4,712 |
| `updated-at` | 2,824, 2,481, 3,560 |

## Scenarios

The [method](scenarios-at-half-rate.md) is that of the performance page. Latencies are in ms. The first run is at 03a55d14, and the others at 5953ddf4.
**The host withheld up to 490 s of CPU time from the third runs marked (a).** [Restarted nodes had the driver's cores](scenarios-of-0.5.0.md#restarted-nodes-had-the-drivers-cores), which may have raised the overload's goodput.

| Scenario | Objective | Each run |
| --- | --- | --- |
| `pause-global-leader` | As for `kill-global-leader` | **743**; 72; 2,554, in one run |
| `packet-loss` | Local checkouts and catalog reads within the objective | Met in all three |
| `cut-link`; `cut-link-one-way` | Every operation within 3,000 | 2,411, 2,580, 2,348; 1,922 in one run |
| `kill-three-nodes` | The same | 2,778, 2,745, 2,621; the last two at 91a8f98e |
| `slow-leader-connection` | Other nodes within the objective after 5 s | Met, in one run |
| `overload`, at 8,800 | Goodput above 80% of 4,400; the excess fails within 500 | 129, 121, 82% (a); 320, 349, **587** (a). One run at 91a8f98e: 173%; 243 |
| `reprice` | Within 20 s; catalog reads within 75; 65 rows within the objective | 3.8, 3.2, 2.6 s; 57, 59, **228** (a); **56, 48, 20** (a) |
| `reprice-batches` | The same | 2.2, 2.8, 3.1 s; 58, 62, **failures** (a); **34, 41, 4** (a) |
| `reprice-small` | The same | 6.6, 6.3, 5.9 s; **231, 224**, 60 (a); **60, 46, 25** (a) |
| `flash-sale`, 50,000 a second | Exactly 200 units; the sale's rows within the objective | Exactly 200; **6 of 7, 0 of 7** (a), in two runs |
| `flash-sale-deep`, 50,000 a second | All confirmed; p99 of a round trip + 25, or 185 from ap-northeast | 49,936, **36,660** (a), in two runs; **338, 346, failures** (a) |
| `flash-sale-checkouts`, **8,800 a second** | Exactly 200 units; 9 rows within the objective | Exactly 200; **8, 8, 3** (a) |
| `flash-sale-deep-checkouts`, likewise | All confirmed | **7,789, 7,917, 7,109** (a) a second |
| `flash-sale-check`, likewise | Exactly 200 orders; answers within 2,000; 13 rows within the objective | Exactly 200; 899, 862, **3% failed** (a); **10, 11, 6** (a) |
| `flash-sale-updated-at`, `-pipelined`, `-cte` | The same, one run each | Exactly 200; 1,162, 915, 926; **10, 11, 11** |
| `flash-sale-deep-cte` | No attempt fails; the offered rate is confirmed | 0, 0, **17%** (a) failed; **7,418, 7,342, 6,106** (a) a second |
| `flash-sale-deep-check`, `-updated-at`, `-pipelined` | No attempt fails, one run each | **2.9, 5.5, 3.3% failed** |
| `scan-and-retention` | Both commit during the mix; 61 rows within the objective | The sum in 5, 10, 11 s (a), but the `DELETE` of 10,863 orders in **34, 55, 55 s** (a), after the mix; all 61 |
| `rolling-restart` | No failure; 61 rows within the objective | No failure; **51, 51, 55** (a) |
| `table-rewrite`, `rebalancing`, `load` | The same, one run each | No failure; **55, 55, 53**. The last two outlasted the mix |

## Bursts at full size

One machine drives a sale of deep stock by full checkouts at **14,000 a second** (goal 50,000). At 18,000 the driver exceeded its limit of open files. One run at 91a8f98e, of 9 s for each rate:

```sh
SERVER_CORE_COUNT=24 test/benchmark/flash-sale.sh ./regionsql 10000 14000 18000
```

| Attempts a second | Confirmed a second | Failed | Worst region's p99, ms | CPU per checkout at the home region's busiest node, µs | On all nodes |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 9,693 | 0 | 596 | 111 | 1,926 |
| 14,000 | 13,532 | 0 | 643 | 92 | 1,819 |

**Extrapolated** linearly, 50,000 a second need about 5 cores at the home leader and 90 in all.

At 50,000 a second, that sale ran only [on separate machines](sale-at-full-size.md).

At 1749cc3b†, repricing changes 2 million of 4 million global rows, on one 8-core machine per region with a 6 GiB cache. In four runs ap-northeast offered no load. Goals are in parentheses.

| `workload run reprice --rate 1000` | Seconds (20, except for batches of 25) | Slowest catalog read (75) | p99: product page (5) | Local checkout (25) | Cross-region checkout (750) |
| --- | --- | --- | --- | --- | --- |
| `--duration 20s` | 5.9 to 6.2 | 59, 61, **93** | 4.0, **6.0, 8.0** | 17, **26, 34** | **990 to 1,020** |
| `--duration 28s --batches 2000` | 16.3 to 16.8 | **95 to 260** | **28 to 113** | **51 to 126** | **910 to 1,110** |
| `--duration 68s --batches 80000 --batch-size 25 --by-category --batch-connections 1500 --batch-region us-west` | 51 | 57, 57, **78** | **5.7 to 7.7** | 22, **27, 30** | **760 to 790** |
| `--duration 10s --rollback`, two runs | 2.8, 3.1 | 11, 15 | 3.7, **5.7** | 17, **26** | 640, 650 |
| `--duration 88s --hold 60s`, one run, in which the primary region's machine was short of CPU | 68.4 | **353** | **56** | **155** | 680 |
| `--duration 24s --batch-region us-west`, with the primary region's only node killed after 5 s; two runs | **20.5, 23.3** | **804, 824** | **267, 272** | 17, 20 | Those that need its rows fail |

## The peak

These are single runs of 0.4.0 (8faafaef1) on 60 virtual machines of 8 vCPUs with 75 million orders, from which the hosts withheld 57 to 95 vCPUs ([commands](peak.md#the-final-cluster)):

| Test | Goal | Result |
| --- | --- | --- |
| A sale of 50,000 full checkouts a second for 36 s, beside a tenth of the peak | All confirmed | **49%**: 44,500 a second at first, and 4,100 at the end. 6% of product pages failed |
| Repricing 2 million rows, beside half of the peak | 20 s; no catalog read over 75 ms | 11.8 s; **551 ms**, against 593 before it. 0.03% of operations failed |
| At the peak, a leader of us-east is killed, and then a zone loses power | Its rows serve within 1 s | A successor within 1.5 s. The region was overloaded: **12%** of its operations failed before, **24%** during and **46%** after the faults |
| Then a backup to S3, of 392 million rows | No operation fails | 88 s for 5.6 GB. **57%** failed in us-east, and **1.6%** elsewhere, as before it |
| At 10,000 a second, sa-east loses its disks; `region recover` | Stock matches the orders | Met, after a recovery of 6 min 38 s. Of all runs' 19,658,082 acknowledged orders, only 71 local ones of sa-east after the printed time were lost |

## Separate machines

Single runs of earlier builds, on noisy virtual machines with the default topology's delays, 0.1% loss and a round trip of 2.2 ms or more inside a region, which alone rules out the 5 ms objective.
The load is `workload run shop`; [the journal](separate-machines.md) has the setups and full commands.

| Test | Goal | Result | Commit |
| --- | --- | --- | --- |
| 300 nodes on 150 machines, 2 million ranges, `--rate 25000 --duration 150s` | 80% of the efficiency of 15 nodes | 81%, with no failure in the 55 s before the faults | 6ea0863 |
| On those nodes, the global leader is killed | Commits within 3 s | Global writes after 2.4 s | 6ea0863 |
| On those nodes, a region's cut of 20 s heals | The others stall for at most 3 s | 1.3 s. During the cut they used 73% more CPU | 6ea0863 |
| Power loss on three leaders, and on whole regions; `--rate 1000 --duration 65s` | No order lost | None of 65,062 | 48f27e2 |
| A link between two regions fails | Commits within 3 s | 2.2 and 2.8 s | c7ed281f† |
| A leader with 60 ms of delay; with 10% loss | Other nodes normal within 5 s | It hands over after 1.7 s; 1.8 to 2.1 s | c7ed281f† |
| A sixth region is [added and dropped](../../docs/regions.md); one 8-core machine per region, `--rate 500` | No local checkout over 100 ms | Slowest by region: **194**, **112**, 72, 81, 87 ms. `region add` took 1.4 s, and `region drop` 14 s | 5583238a† |
| Then a region is destroyed; `region recover --accept-data-loss --backup` | | 37 s, for 400,000 rows from a read replica and the rest from the backup. No local checkout failed elsewhere | 5583238a† |
