# Comparison with PostgreSQL and with the baseline

## Problem

Rates measured on a shared development machine describe its other load more than the database. This entry measures the highest
checkout rate at the latency objective on an otherwise idle machine, for regionsql, for its baseline (commit 53d397a) and for
PostgreSQL.

Hardware: a 32-vCPU AMD EPYC virtual machine with 125 GiB of memory. All servers share one virtual disk. Transparent huge pages are
set to `madvise`; regionsql requests them, and PostgreSQL had no huge pages configured.

## One region

Each system keeps three copies on the same 10 cores, with 400,000 products; the driver has the other 22 cores. Commit 84e5ff1 and the
baseline alternated three times, on newly loaded data each time. The driver of 84e5ff1 drove both. PostgreSQL is conda-forge's 18.6.

```sh
micromamba create -y -p /tmp/pg -c conda-forge postgresql
regionsql workload benchmark --server-cores 10 --rounds 1 --duration 5s --rate 1500 --postgres-bin /tmp/pg/bin

echo '{"primary_region":"us-east","regions":["us-east"]}' > topology.json
taskset -c 0-9 baseline/regionsql sim start --dir cluster --topology topology.json --processors-per-node 7
taskset -c 10-31 regionsql workload init shop --cluster cluster/cluster.json
taskset -c 10-31 regionsql workload run shop --cluster cluster/cluster.json --search --rate 1500 --duration 5s  # then with --uniform
```

| Products | System | Checkouts/s in runs 1, 2, 3 | Median | regionsql / this | Server CPU ms per checkout at those rates |
| --- | --- | --- | --- | --- | --- |
| Zipf | regionsql | 2,264, 2,400, 2,400 | 2,400 | | 3.15, 3.10, 3.17 |
| Zipf | Baseline | 1,258, 1,258, 1,415 | 1,258 | 1.9 | 5.08, 5.21, 4.53 |
| Zipf | PostgreSQL READ COMMITTED | 1,258, 1,186, 938 | 1,186 | 2.0 | 3.98, 3.78, 4.70 |
| Zipf | PostgreSQL SERIALIZABLE | 526, 659, 787 | 659 | 3.6 | 5.17, 5.52, 4.78 |
| Uniform | regionsql | 2,700, 2,134, 2,134 | 2,134 | | 2.92, 3.81, 3.64 |
| Uniform | Baseline | 1,500, 1,415, 1,119 | 1,415 | 1.5 | 4.39, 4.54, 5.68 |
| Uniform | PostgreSQL READ COMMITTED | 492, 1,334, 1,898 | 1,334 | 1.6 | 5.23, 3.98, 3.41 |
| Uniform | PostgreSQL SERIALIZABLE | 885, 947, 1,334 | 947 | 2.3 | 5.23, 5.17, 4.20 |

No trial had a wrong answer. PostgreSQL's best pool had 30 write connections in ten searches and 10 in two; 80 was never best.

### Limits of these figures

- **PostgreSQL was limited by tail latency, not by CPU.** At its highest rates it used 2.6 to 6.5 of the 10 cores, and regionsql 7.1
  to 8.1. In each failed trial of its searches the local checkout missed its p99 of 25 ms. With uniform products rows are not contended,
  so the likely cause is the disk's fsync latency; that was not measured. On a faster disk PostgreSQL may reach a higher rate.
- **The uniform ratio against READ COMMITTED is not reliable.** PostgreSQL's three results span a factor of 3.9. In run 1 its p99 was
  41 to 95 ms at four rates from 521 to 1,500/s, with no trend, and it ended below SERIALIZABLE. Against its best run, regionsql's
  median is 1.1 times as high, and the CPU cost at similar rates is about equal (3.41 ms at 1,898/s against 3.64 and 3.81 ms at 2,134/s).
- The Zipf ratios are steadier. regionsql's worst run is 1.8 times READ COMMITTED's best, 2.9 times SERIALIZABLE's best and 1.6 times
  the baseline's best.
- A trial measures 5 s after a 3 s warm-up. That is too short to include PostgreSQL's checkpoints or a steady state of Pebble's
  compactions, and one slow trial caps a search. The resolution is 7%.
- CPU per checkout falls as the rate rises in every system, so the last column overstates the cost of a system that stopped at a low rate.

### A fairer method

After those runs the benchmark was changed.

- PostgreSQL's WAL segments are created and recycled beforehand on all three servers. It also gets huge pages where the system has
  them, a fill factor for `stock`, and no truncation of `cart_items`. Its pool size is searched from 1 to 32 connections per core.
- A search repeats the failed trial that would end it.
- Saturation is measured through one pool, since two pools would drop reads and checkouts in different proportions.

Uniform products, 10 cores, at saturation: READ COMMITTED 3,452 and 3,805 a second with 320 connections (2,844 with 80), SERIALIZABLE
2,382 with 80, and regionsql at commit 61c679c 4,540 and 4,311 with 160. That run's rates at the objective, 1,150 to 1,620 for all three
systems, are void: the driver had too few processors (load-generator.md). The gain of each setting was not measured.

## Five regions

Commit a402f13 and the baseline alternated three times, each on a new default simulated cluster: 15 nodes, 0.1% packet loss and 400,000
products. The nodes and the driver of a402f13 shared all 32 cores.

```sh
regionsql sim start --dir cluster
regionsql workload init shop --cluster cluster/cluster.json
regionsql workload run shop --cluster cluster/cluster.json --json --rate 1000 --duration 60s  # then 2000 and 4000 for 15s
```

Each cell has runs 1, 2 and 3. Latencies are the worst region's p99 in ms. Local reads is the worst of product page, category page,
view cart, order history and bounded-stale stock.

| Rate | System | Local checkout (25) | Local reads (5) | Cross-region checkout (750) | Server CPU ms per checkout | Rows missed, of 66 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | regionsql | 11.9, 13.4, 11.5 | 3.4, 3.7, 3.3 | 597, 600, 601 | 13.5, 13.8, 13.4 | 1, 1, 1 |
| 1,000 | Baseline | 17.3, 11.1, 11.2 | 3.7, 2.1, 2.3 | 913, 617, 617 | 13.4, 13.4, 13.3 | 5, 4, 3 |
| 2,000 | regionsql | 27.1, 21.1, 16.8 | 5.7, 5.4, 4.1 | 603, 603, 600 | 8.8, 8.7, 8.6 | 5, 2, 1 |
| 2,000 | Baseline | 32.0, 20.8, 28.3 | 7.5, 4.7, 6.7 | 632, 822, 799 | 8.8, 8.6, 8.9 | 24, 5, 15 |
| 4,000 | regionsql | 119, 73, 80 | 22, 16, 14 | 622, 850, 617 | 5.1, 4.9, 5.0 | 33, 35, 33 |
| 4,000 | Baseline | 166, 110, 230 | 38, 25, 113 | 662, 638, 653 | 5.1, 5.1, 5.0 | 39, 37, 40 |

No operation failed, every check passed, and no sampled read needed a cross-region round trip. At 4,000/s regionsql committed 3,943 to
3,974 checkouts a second.

- **No run met the whole objective.** One row of fresh reads of another region's stock missed in every run of regionsql, with a p99 of
  231 to 233 ms; at 1,000/s it was the only miss. The saved output does not say which pair of regions it was, or whether its median or
  its p99 missed. The baseline missed three or four such rows at 1,000/s.
- At 2,000/s the other misses were bounded-stale stock in runs 1 and 2, and local checkout, product page and order history in run 1,
  each in one region. At 4,000/s local checkouts and local reads missed in every region; the driver's start delay had a p99 of about
  5 ms, so the machine was short of CPU.
- **Server CPU did not improve over the baseline here**, although it did in one region. The nodes used about 13.5 cores at 1,000/s and 20
  at 4,000/s, so most of their CPU time does not depend on the rate. Local reads at 1,000/s were slower than the baseline's in two runs.
- The virtual CPUs waited 79 s in total for the host during the baseline's run 1, against 6 to 22 s in the other runs, which probably
  inflates that run's latencies.
