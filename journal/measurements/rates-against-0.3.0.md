# Sustained rates against 0.3.0

Three searches of each commit alternated on an otherwise idle 32-vCPU AMD EPYC virtual machine, whose host has other tenants. Products are Zipf, 400,000 of them.
0.3.0 (16e7a3ae) has [the corrected simulator](zones-and-search.md), and the newer commit's driver loads both. No trial had a wrong answer.

```sh
DRIVER=NEW_BINARY timeout SECONDS test/benchmark/sustained-rate.sh SERVER_BINARY SETUP FIRST_RATE
```

## Five regions on 15 cores, at the release

The first rates were 2,800 for 0.3.0 and 4,200 for 91a8f98e, with `WARMUP_SECONDS=15`, `--warmup 4s` and a timeout of 300 s. The rows are in the order of the runs.

| Commit | Held for 60 s | CPU per checkout, ms | Lowest miss of a long trial | CPU time that the host withheld, s |
| --- | --- | --- | --- | --- |
| 0.3.0 | At least 2,286 | 4.83 | 2,617: bounded-stale stock, 1.3% | 18 |
| 91a8f98e | 4,799 | 2.77 | 5,135: bounded-stale stock, 2.1% | 3 |
| 0.3.0 | 3,186 | 3.77 | 3,409: cart views, 1.8% | 2 |
| 91a8f98e | At least 3,909 | 3.05 | 4,475: bounded-stale stock, 2.3% | 4 |
| 0.3.0 | 2,983 | 3.98 | 3,192: local checkouts, 14.5% | 2 |
| 91a8f98e | 4,475 | 2.94 | 4,788: bounded-stale stock, 1.7% | 2 |

**The goal of 2 times is missed:** the medians give 1.50. The timeout ended two searches in their last trial, before `check shop`. Their misses bound them below the medians.

- No trial ended after 1 s. The earlier line that blamed eu-west printed the last of several equally slow rows, so those trials probably began with a stall of every region. Its cause is not known.
- The warm-up starts a new cluster at the full first rate. In all three runs of 91a8f98e, 5,188 to 25,932 of its operations failed with `53000`, and in one of 0.3.0, 16,510.

## Five regions on 15 cores, earlier

The first rates were 2,700 for 0.3.0 and 4,200 for b3d7880f, and the timeout was 340 s. The rows are in the order of the runs.

| Commit | Held for 60 s | CPU per checkout, ms | Lowest miss of a long trial, with its share of slow operations | CPU time that the host withheld, s |
| --- | --- | --- | --- | --- |
| 0.3.0 | At least 508 | 10.81 | 582: local checkouts, 26.9% | 416 |
| b3d7880f | 4,210 | 3.06 | 4,505: adds to a cart in eu-west, 100% in the first second | 7 |
| 0.3.0 | 887 | 6.77 | 949: cart views, 1.6% | 7 |
| b3d7880f | 4,475 | 2.95 | 4,788: bounded-stale stock, 6.1% | 4 |
| 0.3.0 | 3,287 | 3.65 | 3,517: cart views, 1.5% | 2 |
| b3d7880f | 4,456 | 2.82 | 4,768: bounded-stale stock, 1.8% | 3 |

**The goal of 2 times is missed.** The median of 4,456 is 1.36 times the third run of 0.3.0, the only one near its earlier results of about 3,000.
The ratio of the medians, 5.0, is not a gain. The host disturbed the first run. The second took 4.78 ms per checkout at 2,700 a second, where the third took 4.00, and the cause is not known.

- The timeout ended the first run of 0.3.0 during its search, and the second during the final `check shop`. The other four passed that check.
- Bounded-stale stock reads now miss first. At the sustained rate their p99 was 3.5 to 4.9 ms, and that of local checkouts 16.4 to 22.5 ms.
- In the first run of b3d7880f, the trials at 4,820 and 4,505 both ended after 1 s, with an operation of eu-west slow every time. That was [probably overload](../design/remaining-cpu.md#trials-that-end-after-one-second).
- In the first two runs of each commit, 7,272 to 39,091 operations of the 20 s warm-up failed with `53000`. It starts a new cluster at the full first rate.

## Nine nodes with zones on 9 cores

The first rates were 500 for 0.3.0 and 1,200 for 007c334f, and the timeout was 280 s. Local checkouts were the worst operation of every long trial that missed.

| Commit | Held for 60 s | CPU per checkout, ms | Lowest miss of a long trial, with its share of slow checkouts | CPU time that the host withheld, s |
| --- | --- | --- | --- | --- |
| 0.3.0 | None before the timeout | | 466: 1.1% | 42 |
| 007c334f | None before the timeout | | 1,192: 1.7% | 47 |
| 0.3.0 | 438 | 9.59 | 469: 1.2% | 6 |
| 007c334f | 1,365 | 4.64 | 1,461: 4.8% | 3 |
| 0.3.0 | At least 166 | 13.69 | 218: 1.9% | 78 |
| 007c334f | 1,368 | 4.47 | 1,464: 1.5% | 1 |

**The goal of 4 times is missed.** The three complete searches give 3.1 times, from one run of 0.3.0. They passed `check shop`; the timeout ended the others before it.

At the sustained rate both commits have a checkout p50 of about 14 ms and a p99 of 24.6 to 24.8 ms. The servers of 007c334f then use about 70% of their cores.
Its share of slow checkouts rises slowly: two of three trials of 5 s at 1,778 a second had about 2%, and the third 1.2%.

At a fixed 1,750 a second on 100,000 products, three alternating runs of 20 s gave 4.34, 4.41 and 4.39 ms of CPU at 03a55d14, and 4.28, 4.33 and 4.30 at bb882d5c.
The checkouts' p99 was 48, 44 and 38 ms, against 42, 35 and 31. So neither holds 4 times the rate of 0.3.0.

## PostgreSQL's set-up

Earlier comparisons ran PostgreSQL 18.6 without huge pages, which handicaps it. Trials of 12 s with uniform products on 6 cores sampled `pg_stat_activity` every 50 ms.
The table has the worst operation's share of slow runs, in two clusters each.

| Rate and write connections | Without huge pages | With `vm.nr_hugepages=6600` |
| --- | --- | --- |
| 1,700 and 96 | 3.7%, 60% | 0.5%, 0.2% |
| 1,700 and 24 | 14%, 87% | 5.7%, 0.2% |
| 2,200 and 96 | 96%, 100% | 56%, 25% |
| CPU per checkout at 1,700 and 96, ms | 3.05, 3.23 | 2.91, 2.87 |

No WAL segment was created in any trial, and the settings allow no checkpoint in one. Backends waited mostly in `SyncRep` and `WALWrite`, and without huge pages also in `BufferContent`.
At 2,200 a second it uses over 90% of its cores. With Zipf products at 1,700 a second and 96 connections, most waits are for row locks.

One search each at 91a8f98e, with uniform products: PostgreSQL with huge pages and 96 write connections held 1,938 and missed at 2,074. regionsql held 3,000 and missed at 3,210.
**The goal of 2 times is missed:** that is 1.55. The earlier ratios, 1.4 to 2.1 and an estimated 2.0 to 2.6 with Zipf products, had no huge pages and are withdrawn.

## Not measured

Five regions with uniform products or with zones, 10 minutes on the full catalog, and PostgreSQL's rate with Zipf products.
