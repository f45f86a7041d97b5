# The rate that holds for 60 s

## Problem

Release 0.2.0 reported rates from 4 s trials. Those mostly leave out garbage collections, compactions and the change of best sellers
every 30 s. So a reported rate must hold for 60 s. Below, four rates were ruled out only after 47 s or more in the second series alone.

`workload benchmark` steers with short trials and then descends, which takes many minutes. `test/benchmark/sustained-rate.sh` runs only
60 s trials from a given rate, and ends each once it cannot pass.

## Method

An otherwise idle 32-core virtual machine, a different one for each series. **In the first two, two clusters ran at once**, on disjoint cores and one disk.
0.2.0 (a587e91) and the new build alternated three times, each on 400,000 newly loaded Zipf products, with the new driver and clients on all
nodes. No trial started after about 130 s, so some searches ended without a miss or without a pass. The start delay's p99 was at most 1.2 ms
in every passing trial. No answer was wrong. The tables list every trial in order, with passes in bold.

## First series: bebca78, with 8 s of warm-up

| Build | CPU time withheld by the host, s | One region, 6 cores | Five regions, 15 cores |
| --- | --- | --- | --- |
| 0.2.0 | 368 | 1,500, 1,316, 1,154, 1,079, 946, 830, 776, 725 | 1,700, 1,491, 1,308, 1,147, 1,072, 1,002 |
| New | 63 | 2,500, 2,193, 1,924, 1,688, 1,481, **1,299** | 3,200, 2,807, 2,462, **2,301** |
| 0.2.0 | 10 | **825**, **882** | **936**, **1,001** |
| New | 2 | 1,389, 1,218, **1,068** | 2,462, **2,160** |
| 0.2.0 | 22 | **943**, **1,009** | **1,071**, **1,145** |
| New | 3 | 1,375, 1,206, **1,127** | 2,311, **2,027** |

This gives no ratio, because of two mistakes.

- Each search began near the previous result. The disturbed first run therefore left 0.2.0 below its limit in both others.
- The warm-up was too short. The new build's first trials failed within 3 s, with a write p99 of 135 ms or more, even near rates that held
  in other runs. We suspect the [prefaulting](../design/background-work.md) that starts when a node first becomes busy, and did not confirm it.
  0.2.0 passed its first trials, at lower rates.

Fifteen idle nodes used 0.63, 0.59 and 0.55 cores in consecutive 3 s samples, against 0.65, 0.63 and 0.59 for 0.2.0 beside them: no clear gain.
This build shipped closed timestamps to readers every 10 ms. The interval is 5 ms again, which costs five regions more CPU.

## Second series: 3d67960, with 24 s of warm-up

One region on 6 cores for each design. The host withheld under 1 s in each run.

| Build | `standard` | Its CPU ms and KB per checkout | `marketplace` |
| --- | --- | --- | --- |
| 0.2.0 | **1,600**, **1,712** | 2.71, 87 | The load failed |
| New | 2,800, 2,617, 2,296, **2,146** | 1.75, 21 | 1,750, 1,535, 1,435, 1,341, 1,253 |
| 0.2.0 | **1,951**, 2,087 | 2.53, 84 | The load failed |
| New | 2,296, **2,146** | 1.79, 22 | 1,225, 1,145, 1,070 |
| 0.2.0 | **2,087**, 2,233 | 2.37, 85 | The load failed |
| New | **2,296**, 2,456 | 1.73, 20 | 1,225, 1,145, 1,070 |

**The medians differ by a factor of 1.1, and the goal of 2 is missed.** The comparison favours 0.2.0 by an unknown amount: its `COPY` into
`marketplace` ended with `40P01` after about a minute, so its `standard` cluster then ran alone, while the new build's always had a busy
neighbour. [That can matter much](../design/one-region-bottleneck.md), and may be why the first series' rates are half of these.

At its limit the new build uses under 4 of its 6 cores, and 0.2.0 nearly 5. The local checkout alone misses first, with reads at 3.4 to 3.7 ms.
So the saved CPU time did not become rate. On `marketplace`, the lowest rates missed only by the order history, at 5.6 to 6.3 ms.

## One cluster at a time

These series ran alone, after 22 s of warm-up, with the driver on 8 cores (12 for five regions). No trial started after 160, 130 and 190 s respectively.
No trial above a pass started after 110, 115 and 150 s. Each search began near the build's previous result. The first two of `storefront` were steered by 4 s trials.

| Series | Build | CPU time withheld by the host, s | Trials |
| --- | --- | --- | --- |
| One region, `standard` | 0.2.0 | 0.4 | 2,100, 1,963, **1,835** |
| | f3efadd | 0.2 | **3,000**, 3,210 |
| | 0.2.0 | 194 | Thirteen misses, from 1,963 down to 462 |
| | f3efadd | 3.4 | 3,210, 2,816, 2,470, **2,308** |
| | 0.2.0 | 2.2 | **1,575**, **1,685** |
| | f3efadd | 0.4 | **2,469**, **2,641** |
| Five regions, `standard` | 0.2.0 | 179 | 1,500, 1,402, 1,310 |
| | 60501ce | 5.9 | **2,800**, **2,996** |
| | 0.2.0 | 1.2 | **1,224**, **1,309** |
| | 60501ce | 3.3 | 3,429, 3,205 |
| | 0.2.0 | 1.5 | **1,498**, **1,602** |
| | 60501ce | 0.8 | **2,995**, **3,204** |
| One region, `storefront` | 0.2.0 | 1.2 | **1,112**, 1,189 |
| | 932e69d | 0.5 | 2,122, 1,983, **1,853** |
| | 0.2.0 | 0.3 | **1,189**, **1,272** |
| | 932e69d | 0.2 | **1,982**, 2,120 |
| | 0.2.0 | 0.4 | 1,361, 1,272, **1,189** |
| | 932e69d | 0.2 | **2,120**, 2,268 |

- **One region: about 1.5, and the goal of 2 is missed.** The median of 2,641 is 1.44 times the better of 0.2.0's two results, and 1.57 times the other.
  The only pair in which both searches have a pass and a miss gives 1.63. But 0.2.0 missed 2,100 only by a product page p99 just above 5 ms.
- **Five regions: not established.** The best runs differ by 2.0, but no search has both a pass and a miss. At 1,602, 0.2.0 had a read p99 of only 3.4 ms,
  so its limit may well be higher. The new build missed 3,205 once, at 5.1 ms. We repeated the first series' mistake: a disturbed run lowered 0.2.0's later starting rates.
- **`storefront`: 1.67 between the medians, and the goal is missed.** The server had not been tuned on it. A checkout takes 2.1 to 2.4 ms of CPU time
  and allocates 39 to 44 KB, against 3.7 to 4.1 ms and 159 to 163 KB.

In one region the new build uses 4.3 to 4.7 of its 6 cores at these rates, and 0.2.0 4.5 to 4.8. Unlike in the second series, the saved CPU time became rate.

## Beside PostgreSQL 18.6

One run each on the `storefront` series' machine, with `standard` on 6 cores. `workload benchmark` set up PostgreSQL at READ COMMITTED, and 48 write connections were best.

| System and products | CPU time withheld, s | Highest pass of 5 s | Trials of 60 s | CPU ms per checkout |
| --- | --- | --- | --- | --- |
| PostgreSQL, uniform | 24 | 1,732 | 1,732, 1,619, 1,513, 1,414, 1,321, 1,235, **1,154** | 2.9 at 1,732 |
| 932e69d, uniform | 0.5 | | 2,900, 2,544, **2,378** | 1.9 |
| PostgreSQL, Zipf | 0.6 | 1,148 | None before the timeout | 3.7 |

The ratio of 2.06 is unfair to PostgreSQL. Its five misses from 1,619 to 1,235 had start delays of 1.6 to 4 ms instead of 0.6, so the host probably caused them.
Its undisturbed trial at 1,732 ended after 25 s with a checkout p99 of 26.5 ms. Against that rate the ratio is 1.37.

## Not measured in these series

The limit of 0.2.0 in five regions, PostgreSQL three times, whether the disk limits either system, leader routing, TLS, delays between zones,
and 10 minutes on the full catalog.
