# The cost of the fixes after 0.4.0 to the shop

**Question.** Do the fixes of restarts, expressions, memory budgets, disks and feeds slow a checkout? The shop has no functions and no publication.

```sh
DURATION_SECONDS=30 test/benchmark/fixed-rate.sh ./regionsql five-regions 3000
```

15 nodes had 15 cores of an otherwise idle 32-vCPU AMD EPYC virtual machine. Each row alternated with the one beside it. Every run met the latency objective, with no failed operation and no violation.

| Commit | Server CPU per checkout, ms | Median | CPU time that the host withheld, s |
| --- | --- | --- | --- |
| 5dae3ed3 (0.4.0) | 3.43, 3.14, 3.02 | 3.14 | 6.3, 1.9, 0.5 |
| 5a28718e | 3.23, 3.17, 2.98 | 3.17 | 1.6, 1.9, 0.2 |
| 5dae3ed3, in an earlier series | 3.58, 3.26, 3.48 | 3.48 | 15.7, 1.3, 7.3 |
| 1598d980, with about half of the fixes | 3.27, 3.43, 3.30 | 3.30 | 1.3, 4.0, 1.0 |

The difference of 1% is inside the range of either commit, and the runs follow the withheld time more than the code. The sustained rate was not searched.
[Operation records](../design/operation-records.md#cost) has the cost of a published row.

## With the admission windows

```sh
WARMUP_SECONDS=6 DURATION_SECONDS=12 test/benchmark/fixed-rate.sh ./regionsql five-regions 3000,4400
```

| Commit | Rate | Server CPU per checkout, ms | Objective | Withheld CPU time, s, with the scenarios that followed |
| --- | --- | --- | --- | --- |
| 5dae3ed3 (0.4.0) | 3,000 | 3.74, 3.04, 3.21 | Missed, missed, met | **332**, 1.8, 4.3 |
| 4a7f81ad | 3,000 | 2.94, 3.07, 3.06 | Missed, met, missed | 3.0, 3.5, 14.4 |
| 5dae3ed3 | 4,400 | 4.72, 2.78, 2.94 | Missed, met, missed | As above |
| 4a7f81ad | 4,400 | 2.71, 2.85, 2.84 | Met, missed, missed | As above |

The host disturbed the first run of 0.4.0, which reached only 2,269 of 4,400 a second. Without it, the ranges overlap at both rates.
Every other miss had 1.1 to 4.2% of slow price changes, of which 12 s have only about 120. The third run of 4a7f81ad also had 1.6 and 2.6% of slow cross-region checkouts in its worst region. No run had a violation.

## With a publication

```sh
PRODUCT_COUNT=50000 DURATION_SECONDS=10 test/benchmark/change-feed.sh ./regionsql five-regions publication 3000
```

The phases alternated on one cluster at 4a7f81ad, from which the host withheld at most 3 s. The publication has all tables, and no slot.

| | Server CPU per checkout, ms | Median | Objective |
| --- | --- | --- | --- |
| Without | 2.90, 3.02, 2.98 | 2.98 | Met, met, missed |
| With | 3.07, 3.10, 3.33 | 3.10 | Met, met, missed |

That is 4% by the medians, and 6, 3 and 12% by pairs.

## All fixes

80cd3773 lacks only the last few fixes of 0.5.0, and includes its changes for speed, so their gain can hide a cost. It alternated with 0.4.0 on 400,000 products, before [the trials of the sustained rate](rates-of-0.5.0.md).

| Cluster and rate | Server CPU per checkout on 0.4.0, ms | At 80cd3773 | By the medians |
| --- | --- | --- | --- |
| Five regions, 3,000 for 30 s | 3.49, 3.42, 3.51 | 3.04, 3.06, 3.22 | -12% |
| Five regions, 5,000 until the miss, 9 to 24 s | 2.76, 2.77, 2.76 | 2.74, 2.77, 2.75 | 0% |
| One region, 1,500 for 10 s | 1.89, 1.88, 1.84 | 1.82, 1.74, 1.79 | -5% |

Every run at 3,000 and 1,500 met the objective. The host withheld 8.6, 10.8 and 7.9 s of CPU time from the whole runs of 0.4.0, and 1.8, 2.9 and 2.8 s from the others.
