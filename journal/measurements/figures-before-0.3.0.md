# Figures from before 0.3.0

Every run behind the [performance page](../../docs/performance.md) of 0.3.0, with the comparisons with 0.2.0. "Now" means builds between 0.2.0 and e00228e.

The workload is the shop of [workloads.md](../../docs/workloads.md), which also defines the latency objective. Each checkout comes with 12 other
queries, arrivals are open-loop, and every answer is checked. Unless stated, one 32-vCPU AMD EPYC virtual machine runs the driver and all
nodes on one disk, with fsync on and 400,000 products. No run on this page had a wrong answer. Figures labelled 0.2.0 have not been measured since that release.

## Sustained rate

The sustained rate is the number of checkouts a second that met the whole objective for 60 s, with Zipf products and clients spread over all nodes.

```sh
# Arguments: binary, regions, server cores, driver cores, first rate
test/benchmark/sustained-rate.sh ./regionsql 1 0-5 8-15 3000
DESIGN=storefront test/benchmark/sustained-rate.sh ./regionsql 1 0-5 8-15 2100
test/benchmark/sustained-rate.sh ./regionsql 5 0-14 16-27 3200
```

Three runs alternated with 0.2.0, one cluster at a time, in steps of 7%. "At least" means that the search ran out of time before a miss,
and "none" before a pass. [The journal](../measurements/sustained-rate.md) has the commits and trials.

| Cluster | Now | 0.2.0 | Ratio (goal 2) |
| --- | --- | --- | --- |
| One region, 6 cores | 3,000; 2,308; at least 2,641 | 1,835; none (a); at least 1,685 | **Missed**: about 1.5 |
| The same with `storefront`, a shop that the server was not tuned on | 1,853; 1,982; 2,120 | 1,112; at least 1,272; 1,189 | **Missed**: 1.7 |
| Five regions, 15 cores | At least 2,996; none (b); at least 3,204 | None (a); at least 1,309; at least 1,602 | **Not established**: 2.0 between the best runs |

(a) The host withheld over 170 s of CPU time. (b) The lowest rate tried was 3,205.

Five regions hold 200 to 214 checkouts a second per core; **the goal of 417 is missed**. At the rates of the first and third rows:

| | One region | Its 0.2.0 | Five regions | Their 0.2.0 |
| --- | --- | --- | --- | --- |
| Worst p99 of local writes, ms (objective 25) | 15 to 24 | 16 to 24 | 17 to 21 | 12 to 14 |
| Worst p99 of local reads, ms (5) | 2.4 to 4.6 | 3.8 to 4.8 | 3.7 to 4.7 | 3.2 to 3.4 |
| Server CPU per checkout, ms | 1.6 to 2.0 | 2.6 to 2.9 | 3.6 to 4.0 | 6.9 to 8.1 |
| KB allocated per checkout (goal 15, **missed**) | 19 to 21 | 87 | 58 | 147 to 157 |

Fifteen idle nodes use 0.51 cores in all. The busiest takes 5.4% of a core, above the goal of 5. In one region at 2,600 checkouts a second, the mark phase
of a garbage collection takes 19 to 45 ms, above the goal of 20.

### Other shops

Single trials of only 10 s with 100,000 products, in one region on 6 cores of an otherwise idle machine. The server has been tuned on both shops.

```sh
regionsql workload init shop --cluster cluster/cluster.json --design marketplace --products 100000
regionsql workload run shop --cluster cluster/cluster.json --rate 1600 --duration 10s --warmup 2s
```

| Shop | Within the objective | 0.2.0 | CPU ms per checkout | 0.2.0 at that rate |
| --- | --- | --- | --- | --- |
| `marketplace` | 1,600, but not 1,800 | 800, but not 1,000 | 3.07 at 1,000 a second | 4.72 |
| `warehouse` | At least 2,200 | At least 1,300 | 2.32 at 1,300 a second | 3.49 |

## Beside PostgreSQL

Three copies of each system run on the same 6 cores. These are **single runs**, so neither goal is established.

```sh
test/benchmark/sustained-rate.sh ./regionsql 1 0-5 8-15 2900 --uniform
taskset -c 0-5,8-15 regionsql workload benchmark --systems read-committed --server-cores 6 \
    --rounds 1 --saturation=false --distribution uniform --rate 2100
```

| Products | regionsql, for 60 s | PostgreSQL 18.6, READ COMMITTED | Ratio |
| --- | --- | --- | --- |
| Uniform | 2,378 | 1,154 for 60 s, on a disturbed host; 1,732 for 5 s | 1.4 to 2.1; the goal of 2 is probably **missed** |
| Zipf | 2,308 to 3,000, on another machine | 1,148 for 5 s; not measured for 60 s | Estimated at 2.0 to 2.6; the goal of 4 is probably **missed** |

Not measured: leader routing for 60 s, and whether the disk limits either system.

### Release 0.2.0

`regionsql workload benchmark --server-cores 10 --duration 4s`: three copies of each system on the same 10 cores. Checkouts a second;
median and range of three alternating runs. Trials this short leave out checkpoints, garbage collection and compaction.

| Rate | regionsql 0.2.0 | PostgreSQL 18.6, READ COMMITTED | SERIALIZABLE | Ratio to the better |
| --- | --- | --- | --- | --- |
| Within the objective, Zipf | 2,645 (2,478 to 2,645) | 1,466 (1,374 to 1,565) | 943 (943 to 1,004) | 1.8 |
| Within the objective, uniform | 3,122 (2,923 to 3,559) | 2,970 in each run | 1,894 (1,894 to 2,022) | 1.05, a tie |
| Saturation, Zipf | 4,348 (4,290 to 4,576) | 1,217 (1,160 to 1,502) | 963 (961 to 1,020) | 2.8, against 1,565 |
| Saturation, uniform | 4,333 (4,160 to 4,426) | 3,202 (3,046 to 3,221) | 2,358 (2,315 to 2,365) | 1.35 |

## Application queries

```sh
go test -tags external ./test/differential -run '^$' -bench Application -benchtime 3x
```

This runs 80 queries of ORMs and reports on a million skewed orders, alternately on one node and on the PostgreSQL on `PATH`, and checks that the results are equal.
Both run `ANALYZE` first, and use one core for a query. The figures are one run with PostgreSQL 18, on four cores of a machine that other work also used.

| Queries | Within 3 times PostgreSQL's time | Median ratio | Highest ratio |
| --- | --- | --- | --- |
| 40 written before the planner | 38 | 1.3 | 5.6 |
| 40 written after it | 37 | 1.4 | 3.7 |

The first run of the second set, before [one cost was corrected](../design/table-statistics.md#results), had 35. The slowest queries scan many rows, or read thousands through an index.

`CREATE INDEX` on those orders, with its `DROP`, took 2.2 s: 2.2 times PostgreSQL's time on one core, and 2.8 times with its default of two further workers.
**Only that run met the goal of 3 times.** An earlier build took 3.5 times the default's time, and three runs on overloaded cores 6.3 to 7.2 times.

## Hot rows

### One row

Commits a second in alternating runs of 10 s; the [shapes](../../docs/workloads.md#contention) are the buyers' statements. Other work loaded the machine
and its disk, so compare only the figures of one run. `workload contention --postgres --rounds 3 --local-buyers N`, on three nodes and 8 cores:

| Shape | Buyers | regionsql | PostgreSQL 18, READ COMMITTED | SERIALIZABLE |
| --- | --- | --- | --- | --- |
| `for-update` | 16 | 588, 778, 662 | 485, 476, 439 | 478, 370, 328 |
| `returning` | 16 | 581, 627, 494 | 462, 482, 290 | 398, 439, 415 |
| `read-then-decrement` | 4, six runs | 343 to 627 | 441 to 605 | 297 to 548 |
| | 16 | 831, 773, 659 | 652, 524, 443 | 456, 439, 398 |
| | 64 | 371, 509, 329 | 372, 347, 307 | 226, 215, 187 |
| `count-then-insert` | 4, six runs | 232 to 615 | Not serializable | 320 to 541 |
| | 16 | 742, 547, 461 | | 375, 333, 352 |
| | 64 | 436, 828, 997 | | 250, 242, 281 |

With 16 buyers that is 1.2 to 1.7 times READ COMMITTED. **The goal of 2 is missed**: each lock lasts through a replication, since
[no client may see a value that is not durable](../design/lock-queue-order.md#passing-a-lock-on-before-the-commit-is-durable).
With 4 buyers **the goal of matching SERIALIZABLE was missed in 6 of 12 runs**.

Shapes that need no exclusive lock, from `workload contention --remote-buyers 2` on 15 nodes. The goal is 80% of `decrement`.

| Shape | Local commits a second, on 12 cores | Of `decrement` | The same on a noisy 8-core machine |
| --- | --- | --- | --- |
| `decrement` | 1,960, 2,703, 3,903 | | |
| `check` | 3,363, 3,971, 3,169 | 172, 147, 81% | 101, 101, 116% |
| `partial-index` | 3,210, 3,365, 4,712 | 164, 124, 121% | 86, 120, 124% |
| `updated-at` | 2,824, 2,481, 3,560 | 144, 92, 91% | **76**, 91, 95% |

With `--local-buyers 2 --remote-buyers 2`, and with 22 and 42, `read-then-decrement` and `count-then-insert` had at most 0.99 s between commits in
three runs each. Every buyer finished, but a row serves under two remote ones a second, so the slowest of 42 took 34 s. Those of `read-then-decrement` were refused
until the 22 local ones stopped. **Transactions that lock in opposite orders miss a commit every second**: in virtual time, 12 of 120 random pairs of shapes had a gap of 1 to 2.4 s.

### The mix with all shapes

These runs predate the rule that a block's exclusive locks wait for cross-region holds on rows that are not hot. Ordinary local checkouts now [miss their goal](../bugs/cost-of-bug-fixes.md#the-mix-with-all-shapes).

`workload run shop --rate 2000 --duration 60s --warmup 15s` with 5% in each of the nine `--shapes`, on 15 nodes of an otherwise idle machine. Three runs:

| Checkouts | Goal | Result |
| --- | --- | --- |
| Ordinary local ones: p99 in the worst region | 25 ms | 20.6, 18.4, 20.6 ms |
| Cross-region shapes that read no exact stock: median | Within 10% of the ordinary one | Within 3% |
| Cross-region ones that read exact stock, with no row above 0.5 sales a second | 99% succeed | All 469, 477 and 470 |
| The same with such a row | May be [refused](../../docs/schema.md#hot-rows), quickly | 1,096 of 1,316, 1,128 of 1,336 and 1,197 of 1,419 failed. A refusal took 0.1 s at the median, and at most 0.39 s at p99 |
| Local ones that read exact stock: worst p99 | None | 1,418, 209, 243 ms |

In the first run the host withheld CPU time, and one operation timed out. The median checkout took 7 to 8 ms. The objective needs that speed: on separate machines
where it took 11 ms or more, the p99 was 26 ms or more, and one that was too slow even for the plain mix failed a third of its checkouts.

### Vendure

Of the first 48 checkouts of `test/vendure/checkouts.js`, 7 failed on different products and 10 on one, and none of the next 96, in each of three runs.
[clients.md](../../docs/clients.md#applications-that-never-retry) explains why.

## A conventional schema

One client in eu-west ran each operation of the [tutorial](../../docs/tutorial.md) 400 times per protocol, on the 15 processes of `regionsql sim start`, on a
32-core machine busy with other work. Times are in ms, each the worse of two runs; p99 and maximum are those of the worse protocol.

| Operation | Median, simple protocol | Median, extended | p99 | Maximum | p99, us-east cut off | Maximum, us-east cut off |
| --- | --- | --- | --- | --- | --- | --- |
| Create a cart | 3.8 | 3.8 | 14 | 30 | 15 | 51 |
| Checkout | 4.5 | 4.5 | 14 | 18 | 16 | 36 |
| Order page | 0.9 | 1.0 | 4.3 | 6.3 | 7.8 | 12 |
| Order history | 2.1 | 2.1 | 7.4 | 9.8 | 10 | 20 |
| Cart deletion | 2.3 | 2.3 | 8.2 | 13 | 11 | 17 |
| `COPY` of two orders | 2.3 | | 7.7 | 11 | 10 | 14 |

A sign-up took 750 ms, and the table's first checkout, which is not in the table above, 1.4 s. `go test ./internal/server -run Tutorial` runs the same in virtual time.

## Faults

`workload scenario NAME --rate 3000` offers half of that rate, which is about the highest. Three runs each, with 20,000 products, 15 nodes on 15 cores,
and the driver on others. `--duration` was 10 s, but 16 s for a slow leader and 90 s for a stalled store.

| Scenario | Goal | Result |
| --- | --- | --- |
| `cut-link`, `cut-link-one-way`, `kill-three-nodes` | Every operation within 3 s | 3 of 3 each: 1.7 to 2.8 s |
| `slow-leader-delay`, `slow-leader-loss`, `slow-leader-connection`, `slow-leader-store` | Other nodes within the objective after 5 s | 3 of 3 each. [Runs on contended cores](../design/slow-leaders.md#with-cores-for-the-driver) mostly missed |
| All of these | 99% of reads stay in their region | 20 of 21. **Missed** once by `cut-link`, with 221 of 224 sampled reads |

The next runs had 20,000 products on a shared 32-core machine, and the driver had cores of its own. The faults used `--rate 1000 --duration 12s`, and 15 nodes on 13 cores.

| Scenario | Goal | Result |
| --- | --- | --- |
| `kill-regional-leader` | Its rows serve within 1 s, others within the objective | 1 of 1: 0.53 s |
| `isolate-region` | It rejects writes after 3 s; the others carry on within 3 s | 1 of 1: at most 74 ms elsewhere |
| `isolate-primary` | Local checkouts and catalog reads elsewhere within 100 ms | Checkouts 47 ms. **Missed** by product pages, 1.1 s, and category pages, 0.9 s |

`overload --warmup 8s --duration 15s` needs a goodput of checkouts and of all operations above 80% of `--rate`, and the excess to fail within 500 ms at p99:

| Nodes, cores, `--rate` | Checkouts, % | Operations, % | p99 of failures, ms |
| --- | --- | --- | --- |
| 15 in five regions, 12, 2,040 | 186, 184, 191 | 187, 187, 193 | 159, 211, 141 |
| 15 in five regions, 6, 1,020 to 1,200 | 184, 143, 171, 169 | 189, 154, 176, 176 | 363, **615, 842, 676** |
| 3 in one region, 6, 2,760 | 93, 81, 97 | 84, **74**, 88 | 260, 326, 233 |
| 3 in one region, 6, 2,400 | 91, 83, 98 | 82, **76**, 89 | 296, 315, 249 |

Both rates for one region exceed that machine's highest: in trials of 8 s it met the objective at 2,000 and missed it at 2,400.

What the mechanisms cost the mix without a fault, at 400 to 600 checkouts a second ([method](../design/fault-tolerance-cost.md)):

| Mechanism | Share of server CPU | Latency of a global commit |
| --- | --- | --- |
| Nine global voters instead of five | 1.4%, within the noise | No change |
| Slow-leader detection | 1.1% | No change |
| Relays and connection keepalives | 0.4% | No change in noisy runs |
| Disk and memory checks | 0.1% | No change in noisy runs |
| Health diagnosis | Under 0.1% | Not measured |

The rest are single runs of 0.2.0: `workload scenario NAME --rate 2000 --duration 12s` on 15 nodes, on a noisier host with a start delay of 2 to 4 ms at p99.

| Scenario | Goal | Result of 0.2.0 |
| --- | --- | --- |
| `pause-regional-leader` | Its rows serve within 1 s, others within the objective | 0.59 s; met |
| `kill-global-leader`, `pause-global-leader`, `isolate-primary` | Local checkouts and catalog reads elsewhere within 100 ms | Checkouts at most 62 ms. **Missed** by product pages, which wait 0.9 s if the stock row has a pending cross-region reservation, and by category pages, at 140 to 418 ms |
| `kill-global-leader`, `pause-global-leader` | Everything within 3 s | 2.5 and 2.8 s |
| `pause-read-replica` | p99 at most 25 ms higher | Under 1 ms higher. **Missed** by fresh reads of remote stock, 29 ms higher |
| `packet-loss` | Local checkouts and catalog reads within the objective at 1% | **Missed** by product pages in two regions, at 5.1 ms |

## Changing and recovering regions

A sixth region of three nodes was [added and dropped](../../docs/regions.md) under the shop's mix. Every answer was correct and no local checkout failed. The goal is no local checkout over 100 ms.

| Setting | Slowest local checkout of each region, ms |
| --- | --- |
| Virtual time: `go test ./internal/tools/faults -v -run SixthRegion -checkout-rate 200` | 68, 72, 63, 42, 62 |
| Six separate machines of 8 cores, each with one region's nodes and driver; `workload run shop --rate 500`, 400,000 products, one run | **194**, **112**, 72, 81, 87: **missed**. The first machine was short of CPU, with a median of 42 ms |
| The same at `--rate 1500` | **511**, **133**, 85, **113**, 76: **missed**. The first machine's median was 115 ms |

There, `region add` took 1.4 s, the region was open 8 s after its nodes had started, and `region drop` took 14 s. Then sa-east's machine was destroyed at `--rate 500`.
`region recover` printed its plan in 15 s, and with `--accept-data-loss --backup` rebuilt 400,000 rows from a read replica and the other tables from the backup in 37 s.
None of the other regions' 30,338 local checkouts failed.

## Bursts

Each burst runs beside the mix at 1,000 checkouts a second. Ranges are over three runs unless stated, and latencies are the worst region's, in ms.

```sh
regionsql workload scenario price-churn --rate 2000 --processors-per-node 6 --duration 24s \
    --shapes cte=20,pipelined=20,updated-at=10,check=10,literals=10
regionsql workload scenario flash-sale-deep --rate 2000 --processors-per-node 6 --duration 16s \
    --attempt-rate 50000 --warmup 2s --products 50000 --packet-loss 0
```

| Scenario | Goal | Result |
| --- | --- | --- |
| `price-churn` | Checkout p99 of 1,300 across regions and 75 locally; price changes within 2,000 | 1,149 to 1,174; 54 to 58; 1,421 to 1,843. Shapes that read exact stock were not included |
| `flash-sale-deep` | 50,000 confirmed a second, with a p99 of a round trip + 25 | All: 49,920 to 50,113; a round trip + 16 to 20 |
| | p99 of 5 for the sale's product pages, and 25 for local checkouts | **Missed** twice: 4.7, 5.7, 5.9; 20 to 24 |
| `flash-sale`, 6 s | Exactly 200 units; "sold out" within 1,000 | Exactly 200; p99 191 to 221. Product pages **missed** once: 4.1, 4.6, 23 |
| `flash-sale-kill`, 8 s | No more than the 125,000 units; answers again after 1 s | Met. About 122,200 were confirmed, and 9,100 to 9,900 attempts had an unknown outcome |
| `flash-sale-isolate`, 10 s | The same with 156,250 units, and 3 s in the other regions | Met. About 155,500 were confirmed, and 2,500 to 3,400 unknown |

**A sale by full checkouts has not run at 50,000 a second.** These are single runs of `workload run flash-sale --full-checkouts`, beside a smaller mix:

| Attempts a second | Result |
| --- | --- |
| 12,000, deep stock, with each region on one 8-core machine | The home's leader used one core. The busiest buying region ran out of CPU, and failed 4% of its 4,300 a second |
| 3,000 with `--cancelled-percentage 10`, as `check`, `updated-at`, `pipelined` and `cte`, on a busy machine | Exactly 200 units, with every buyer answered within 890 ms. With deep stock no checkout failed |
| The same as `returning`, with 5 units | Exactly 5; "sold out" within 622 ms |

Repricing changes 2 million of 4 million rows. The goals are 20 s (except for batches of 25 rows), no catalog read above 75, and the mix within its objective.
**Every variant missed the last**, if only in its cross-region operations. These runs had one node with a 6 GiB cache and a driver in each region, on
[separate machines](#separate-machines) with 8 cores. In four runs of the first and third rows, ap-northeast offered no load.

| `workload run reprice --rate 1000` | Seconds | Slowest catalog read | p99: product page (5) | Local checkout (25) | Cross-region checkout (750) |
| --- | --- | --- | --- | --- | --- |
| `--duration 20s` | 5.9 to 6.2 | 59, 61, **93** | 4.0, **6.0, 8.0** | 17, **26, 34** | **990 to 1,020** |
| `--duration 28s --batches 2000` | 16.3 to 16.8 | **95 to 260** | **28 to 113** | **51 to 126** | **910 to 1,110** |
| `--duration 68s --batches 80000 --batch-size 25 --by-category --batch-connections 1500 --batch-region us-west` | 51 | 57, 57, **78** | **5.7 to 7.7** | 22, **27, 30** | **760 to 790** |
| `--duration 10s --rollback`, two runs | 2.8, 3.1 | 11, 15 | 3.7, **5.7** | 17, **26** | 640, 650 |
| `--duration 88s --hold 60s`, one run, in which the primary region's machine was short of CPU | 68.4 | **353** | **56** | **155** | 680 |
| `--duration 24s --batch-region us-west`, with the primary region's only node killed after 5 s; two runs | **20.5, 23.3** | **804, 824** | **267, 272** | 17, 20 | Those that need its rows fail |

The 2,000 batches mostly delay the node that is both their gateway and the global leader; elsewhere product pages had a p99 of at most 5.4.
Those runs predate [a change](../design/price-changes.md#the-leaders-mutex-under-2000-batches) whose effect on latency is not measured.
A killed global leader delays the product pages whose stock row has a pending cross-region reservation, because only the global log can tell whether
that has been acknowledged. [The journal](../design/global-failover.md) explains why they cannot skip it.

A restarted node serves SQL once it has caught up with the global log. With five nodes on 16 shared cores and 4 million products, `regionsql sim start`
took 7 s when one node had missed two repricings. After five, which exceed [the retained log](../../docs/replication.md), it took 27 s (single runs).
That node then copies all global tables from another region, so **this time grows with their size**.

## Size (0.2.0)

| Test | Result |
| --- | --- |
| 200 against 20,000 ranges per node, idle, medians of three ([method](../design/placement.md)) | 4.2 and 3.9% of a core (the busiest node takes 5 to 9%, above the goal of 5); 6.5 and 6.6 KB/s between regions; 295 and 312 MiB; failover in 552 and 575 ms |
| One node with 0.7 against 22 GB, a 2 GiB cache and 4 processors; `workload run shop --rate 600 --duration 35s` | Checkout p99 15.9 and 16.1 ms, reads 3.7 and 3.9 ms; 3.0 and 3.1 GiB resident; restart in 0.3 to 0.4 s at both sizes. Two other runs at 22 GB missed the objective, as does a 1 GiB cache |

By extrapolation, 6 TB with three copies on 300 nodes is 60 GB a node, plus read replicas and the catalog. That size is untested.

## Separate machines

Noisy virtual machines with the default topology's delays, 0.1% loss and a round trip of 2.2 ms or more inside a region, which
alone rules out the 5 ms objective. Single runs; [the journal](../measurements/separate-machines.md) has the setups and commands.

| Test | Goal | Result |
| --- | --- | --- |
| Power loss on three leaders, and on whole regions | No order lost | None of 65,062 |
| A link between two regions fails | Commits within 3 s | 2.2 and 2.8 s |
| A leader with 60 ms of delay; with 10% loss | Other nodes normal within 5 s | It hands over after 1.7 s; 1.8 to 2.1 s (three leaders) |
| A cut of 40 s heals, on 15 nodes of one core and 50 Mbit/s | The others stall for at most 3 s | Local writes under 0.5 s, and global ones under 1.8 s |
| Peak: 45 nodes, 4 million products, 10 minutes | 25,000 checkouts a second on 60 cores, and no failure | **Missed**: 24,245 committed and 236 sold out a second on 105 cores. 2.0% of operations failed, nearly all with `53000`. None of 15.1 million orders was lost |
| That peak against a tenth of its load | Latency within 2 times | **Missed**: p50 / p99 of a local checkout 106 / 248 ms against 44 / 87, and of a product page 13 / 168 against 4.1 / 17 |
| 300 nodes on 150 machines, 400,000 products, 2 million ranges | The peak, at 80% of the efficiency of 15 nodes | Held for the 55 s before the faults with no failure, at 81%: 8.2 against 6.6 ms of server CPU per checkout. The global leader used 1 core |
| On those nodes, the global leader is killed | Commits within 3 s | Global writes after 2.4 s. Only the clients on its machine saw failures |
| On those nodes, a region's cut of 20 s heals | The others stall for at most 3 s | 1.3 s. The history check passed, and none of 4.0 million orders was lost. **During the cut the others used 73% more CPU**. The region with the smallest machines refused 2,500 operations |

| Test of 0.2.0 | Goal | Result |
| --- | --- | --- |
| Peak: 45 nodes, 4 million products, 10 minutes | 25,000 checkouts a second on 60 cores, within the objective | 24,737 committed and 249 sold out a second. **Missed**: 111 cores, a local checkout p99 of 224 ms, and 0.05% of operations failed |
| From 3 to 6 nodes | 1.7 times the rate | 1.79 times the saturation throughput |
| Decommissioning a node, then losing another | No failed checkout | None of 82,806 |
| TLS | | 3.5% more server CPU (three runs of release 0.1.0) |
