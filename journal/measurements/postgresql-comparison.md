# Comparison with PostgreSQL

## Problem

Rates measured on a shared development machine describe its other load more than the database. This entry measures the highest
checkout rate at the latency objective on an otherwise idle machine, for regionsql and for PostgreSQL.
[baseline.md](baseline.md) compares regionsql with its baseline (commit 53d397a).

Hardware: a 32-vCPU AMD EPYC virtual machine with 125 GiB of memory. All servers share one virtual disk.

## Result

Commit e522773 and conda-forge's PostgreSQL 18.6 alternated for three rounds. Each keeps three copies in one region on the same 10 cores,
with 400,000 products; the driver has the other 22 cores. No trial had a wrong answer.

```sh
micromamba create -y -p /tmp/pg -c conda-forge postgresql=18
sysctl vm.nr_hugepages=6600
regionsql workload benchmark --server-cores 10 --distribution zipf --postgres-bin /tmp/pg/bin  # then uniform
```

At the latency objective:

| Products | System | Checkouts/s in rounds 1, 2, 3 | Median | regionsql / this | Median server CPU ms per checkout | Last write pool size |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf | regionsql | 2,645, 2,645, 2,478 | 2,645 | | 2.96 | on demand |
| Zipf | READ COMMITTED | 1,565, 1,466, 1,374 | 1,466 | 1.80 | 3.46 | 80 |
| Zipf | SERIALIZABLE | 1,004, 943, 943 | 943 | 2.80 | 4.33 | 160 |
| Uniform | regionsql | 2,923, 3,559, 3,122 | 3,122 | | 2.68 | on demand |
| Uniform | READ COMMITTED | 2,970, 2,970, 2,970 | 2,970 | 1.05 | 2.70 | 80 |
| Uniform | SERIALIZABLE | 2,022, 1,894, 1,894 | 1,894 | 1.65 | 3.34 | 40 |

At saturation:

| Products | System | Checkouts/s in rounds 1, 2, 3 | Median | regionsql / this | Median server CPU ms per checkout | Pool size |
| --- | --- | --- | --- | --- | --- | --- |
| Zipf | regionsql | 4,290, 4,348, 4,576 | 4,348 | | 2.13 | 320 |
| Zipf | READ COMMITTED | 1,502, 1,160, 1,217 | 1,217 | 3.57 | 4.11 | 160 |
| Zipf | SERIALIZABLE | 961, 963, 1,020 | 963 | 4.52 | 8.09 | 320 |
| Uniform | regionsql | 4,160, 4,426, 4,333 | 4,333 | | 2.06 | 160 |
| Uniform | READ COMMITTED | 3,046, 3,221, 3,202 | 3,202 | 1.35 | 2.67 | 160 |
| Uniform | SERIALIZABLE | 2,358, 2,365, 2,315 | 2,358 | 1.84 | 3.16 | 40 |

- **With uniform products, regionsql and READ COMMITTED are equal at the objective**, in rate and in CPU cost. PostgreSQL's result lies
  inside regionsql's range, and a search resolves only 7%.
- **The Zipf ratio of 3.57 overstates the difference in capacity.** Overloaded, READ COMMITTED committed less than at its objective.
  Against its best rate of either kind, 1,565, regionsql's median at saturation is 2.8 times as high.
- **The driver limited no search.** Its start delay had a p99 of 0.6 to 0.8 ms against regionsql and 0.6 to 1.6 ms against
  PostgreSQL, and did not grow with the rate. The latencies include it. Saturation trials do not print it.
- With Zipf products regionsql is limited by the product page: it was the first miss in eight of nine failed trials, with a p99 of 5.3 to
  7.3 ms against 5. PostgreSQL missed the local checkout's objective in every failed Zipf trial.
- A trial measures 4 s after a 1.5 s warm-up, which is too short for PostgreSQL's checkpoints or a steady state of Pebble's compactions.
  A rate counts if one of two trials meets the objective; READ COMMITTED's uniform 2,970 needed the second in rounds 2 and 3.
  320 connections is the largest pool tried.

## The first attempt

Each system keeps three copies on the same 10 cores, with 400,000 products; the driver has the other 22 cores. Commit 84e5ff1 and the
baseline alternated three times, on newly loaded data each time. The driver of 84e5ff1 drove both. PostgreSQL is conda-forge's 18.6.
Transparent huge pages were set to `madvise`; regionsql requests them, and PostgreSQL had no huge pages configured.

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

With this method PostgreSQL's uniform medians doubled, so the ratios of the first attempt were too high.
