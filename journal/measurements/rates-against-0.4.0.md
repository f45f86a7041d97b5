# Sustained rates against 0.4.0

38363e1d ("new") alternated with 0.4.0 (5dae3ed3) on an idle 32-vCPU AMD EPYC virtual machine, with 15 server cores, 400,000 products and the new driver.
No answer was wrong, and `check shop` passed after every run. The `overload` scenario was not run.

| Median of three runs | Goal | 0.4.0 | New |
| --- | --- | --- | --- |
| Five regions, checkouts a second | 6,250 | Below 4,400 | **4,700** |
| With zones and TLS | 1.5 times | 3,800 | 3,800: **1.0 times** |
| Fixed part, cores | 0.5 times | 3.3 | 2.7: **0.84 times** |
| With zones and TLS | 0.5 times | 4.1 | 3.5: **0.86 times** |

These runs show no gain in rate. The first machine became faster over its runs, and the last three held 4,700 with either build.

## Method

```sh
source test/benchmark/cluster.sh    # with DRIVER set to the new binary
start_cluster ./regionsql five-regions    # or five-regions-zones
run_workload run shop --rate 3000 --duration 20s --warmup 0s    # with zones: 2500 for 12s
for rate in 1000 3000; do run_shop --rate $rate --duration 12s --warmup 2s; done
run_shop --rate RATE --duration 60s --warmup 2s --stop-at-miss    # descending, 2 s apart, until one is met
run_workload check shop
```

No trial started after 135 s, or 115 s with zones: "below" marks a run that this ended. The fixed part is the intercept of the cores in use at 1,000 and 3,000 a second.
A cell has the seconds until the miss, and the operation that was most often slow: local checkout (L), bounded-stale stock (S), a page (P) or add to cart (C).

## Five regions

| Build, in order | 6,250 | 5,400 | 5,000 | 4,700 | 4,400 | CPU ms at 1,000; 3,000; 4,700 | Fixed cores + ms per checkout | Withheld CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 1 P | 1 P | 4 L | 4 L | 22 S | 6.65; 3.75; 2.97 | 4.3 + 2.3 | 9.8 |
| New | 1 C | 4 S | 5 L | 23 S | 14 L | 5.88; 3.56; 2.89 | 3.4 + 2.4 | 3.7 |
| 0.4.0 | 1 P | 3 L | 7 L | 13 S | 34 S | 5.34; 3.44; 2.94 | 2.9 + 2.5 | 2.1 |
| New | 2 L | 16 L | 25 L | Met | | 5.02; 3.17; 2.71 | 2.7 + 2.2 | 1.5 |
| 0.4.0 | 2 L | 15 S | 30 S | Met | | 5.60; 3.40; 2.80 | 3.3 + 2.3 | 1.6 |
| New | 4 L | 17 S | 27 S | Met | | 4.88; 3.23; 2.64 | 2.5 + 2.4 | 1.2 |

Below 6,250, the worst operation was in us-east in all but two misses. At 6,250, 373 and 174 operations failed in the first two runs of 0.4.0, and none in any other trial.
The first new run also missed at 1,000: 1.3% of the cross-region checkouts of ap-northeast were slow.

## With zones and TLS

These ran on a second machine. No rate between 3,800 and 4,500 was tried, so a gain of under 18% could not show. No operation failed.

| Build, in order | 4,500 | 3,800 | Slow S at 3,800, % (limit 1) | CPU ms at 1,000; 3,000; 3,800 | Fixed cores + ms per checkout | Withheld CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 4 L | 60 S | 1.06 | 6.46; 3.57; 3.40 | 4.3 + 2.1 | 3.2 |
| New | 42 S | Met | 0.73 | 5.65; 3.30; 3.29 | 3.5 + 2.1 | 1.0 |
| 0.4.0 | 8 L | Met | 1.00 | 6.13; 3.43; 3.40 | 4.0 + 2.1 | 1.1 |
| New | 25 L | Met | 0.85 | 5.78; 3.39; 3.23 | 3.5 + 2.2 | 0.8 |
| 0.4.0 | 19 L | Met | 0.95 | 6.08; 3.32; 3.38 | 4.1 + 1.9 | 0.9 |
| New | 23 P | Met | 0.84 | 6.03; 3.48; 3.32 | 3.9 + 2.2 | 1.2 |
